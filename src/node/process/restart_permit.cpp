#include "node/process/restart_permit.h"

#include <nlohmann/json.hpp>

#include "node/process/channel.h"

namespace vrlog::node {
namespace {

constexpr Duration kReleaseTimeout = 3s;
constexpr Duration kReleaseRetryInterval = 100ms;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

bool is_voting(NodeRuntime& runtime) {
  const Result<nlohmann::json> status = runtime.call_admin("node.status", nlohmann::json::object());
  return !status || status->at("is_voting").get<bool>();
}

// A permit that outlasts the timeout ends by itself.
void request_release(NodeRuntime& runtime, nlohmann::json arguments) {
  arguments["node_id"] = runtime.get_config().options.node_id.value;
  const MonotonicTime deadline = get_current_time() + kReleaseTimeout;
  while (true) {
    const Result<nlohmann::json> reply = runtime.call_admin("permit.release", arguments);
    if (reply && reply->at("is_complete") == true) return;
    if ((!reply && !is_transient(reply.error())) || get_current_time() >= deadline) {
      return log_warning(
          "event=permit_not_released reason={:?}",
          reply ? reply->at("waiting_for").get<std::string>() : reply.error().message);
    }
    std::this_thread::sleep_for(kReleaseRetryInterval);
  }
}

}  // namespace

Result<std::optional<std::string>> RestartPermit::request_permit(const ChannelHello& target) {
  nlohmann::json arguments{{"node_id", runtime_.get_config().options.node_id.value},
                           {"build_id", target.build.id},
                           {"build_version", target.build.version},
                           {"min_format_version", target.versions.min.value},
                           {"max_format_version", target.versions.max.value}};
  if (abort_count_) arguments["abort_count"] = *abort_count_;
  was_requested_ = true;
  const Result<nlohmann::json> reply = runtime_.call_admin("permit.request", arguments);
  if (!reply) {
    if (!is_transient(reply.error())) return tl::make_unexpected(reply.error());
    if (!requires_control_group_ && !is_voting(runtime_)) return std::nullopt;
    return "the control group is unavailable: " + reply.error().message;
  }
  abort_count_ = abort_count_.value_or(reply->at("abort_count").get<std::uint64_t>());
  delivery_delay_ = std::chrono::milliseconds(reply->value("delivery_delay_ms", 0));
  if (reply->at("state") == "granted") return std::nullopt;
  if (reply->at("state") == "waiting") {
    poll_interval_ = std::chrono::milliseconds(reply->value("poll_interval_ms", 100));
    return reply->at("reason").get<std::string>();
  }
  return make_error(ErrorCode::kFailedPrecondition, ErrorCause::kEndedProcess,
                    "`vrlog upgrade abort` ended the upgrade");
}

void RestartPermit::withdraw_request() {
  if (std::exchange(was_requested_, false)) request_release(runtime_, nlohmann::json::object());
}

void release_permit(NodeRuntime& runtime, const std::optional<FailedBuild>& failed_build) {
  nlohmann::json arguments{{"build_id", runtime.get_config().options.build_id}};
  if (failed_build) {
    arguments["failed_build_id"] = failed_build->build.id;
    arguments["reason"] = failed_build->reason;
  }
  request_release(runtime, std::move(arguments));
}

}  // namespace vrlog::node
