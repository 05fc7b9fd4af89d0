#include "node/process/upgrade_node.h"

#include <filesystem>
#include <thread>

#include "io/linux/linux_event_loop.h"
#include "node/config/stored_settings.h"
#include "node/process/successor_process.h"
#include "node/process/upgrade_socket.h"

namespace vrlog::node {
namespace {

using ProgressCallback = Function<void(const std::string&)>;

// A process that is starting or exiting holds its directory without listening, but only briefly.
constexpr Duration kUnreachableTimeout = 5s;
constexpr Duration kRetryInterval = 50ms;

std::uint32_t to_milliseconds(Duration duration) {
  return std::clamp<std::int64_t>(duration / 1ms, 0, UINT32_MAX);
}

// A node serves one command at a time, and none while it boots.
Result<Channel> open_command_channel(const NodeOptions& options, MonotonicTime deadline,
                                     ProgressCallback& on_progress) {
  Channel channel = TRY(connect_upgrade_channel(options));
  if (wait_until_readable({channel.get_descriptor()}, 1s) < 0) {
    const std::string reason = "the node is booting, stopping or busy with another upgrade";
    on_progress("waiting: " + reason);
    if (wait_until_readable({channel.get_descriptor()}, deadline - get_current_time()) < 0) {
      return make_error(ErrorCode::kTimeout, "timed out: {}", reason);
    }
  }
  TRY(channel.negotiate_version());
  return channel;
}

Result<UpgradeOutcome> upgrade_running_node(Channel& channel, const UpgradeRequest& request,
                                            ProgressCallback& on_progress) {
  TRY(channel.send_message(request));
  while (true) {
    wait_until_readable({channel.get_descriptor()}, Duration::max());
    const Result<UpgradeProgress> result = channel.receive_message<UpgradeProgress>();
    if (!result && result.error().code == ErrorCode::kUnavailable) {
      return make_error(ErrorCode::kUnavailable,
                        "the node's process ended during the upgrade; see its log, and run the "
                        "command again");
    }
    const UpgradeProgress progress = TRY(result);
    if (progress.serving_build) return UpgradeOutcome{*progress.serving_build, true};
    on_progress(progress.text);
  }
}

Result<UpgradeOutcome> switch_stopped_node(const ConfigSource& source, const NodeConfig& config,
                                           const std::string& binary) {
  const PreflightRequest request{.peer_addresses = config.options.seeds,
                                 .socket_name = TRY(make_upgrade_socket_name(config.options))};
  const ChannelHello hello =
      TRY(SuccessorProcess::start_process(binary, source, request, nullptr))->get_hello();
  if (config.binary_link.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the node is down and has no binary_link to change; {} passed its preflight, "
                      "so start the node with it",
                      binary);
  }
  TRY(update_binary_link(config.binary_link, binary));
  return UpgradeOutcome{hello.build, false};
}

}  // namespace

UpgradeRequest make_upgrade_request(const std::string& binary, const UpgradeOptions& options) {
  return {binary, to_milliseconds(options.permit_timeout),
          to_milliseconds(options.catch_up_timeout)};
}

Result<UpgradeOutcome> upgrade_node(const ConfigSource& source, const UpgradeOptions& options,
                                    ProgressCallback on_progress) {
  const NodeConfig config = TRY(load_config(source));
  const std::string directory = choose_data_directory(config.options);
  std::error_code error;
  const std::string binary =
      options.binary.empty() ? "" : std::filesystem::canonical(options.binary, error);
  if (error) return io::make_system_error("find the binary", options.binary, error.value());

  const MonotonicTime deadline = get_current_time() + options.permit_timeout;
  for (Duration waited{}; waited < kUnreachableTimeout; waited += kRetryInterval) {
    Result<Channel> channel = open_command_channel(config.options, deadline, on_progress);
    if (channel) {
      UpgradeRequest request = make_upgrade_request(binary, options);
      request.permit_timeout_ms = to_milliseconds(deadline - get_current_time());
      return upgrade_running_node(*channel, request, on_progress);
    }
    // Another user's socket does not show that the node runs.
    const bool is_denied = channel.error().code == ErrorCode::kPermissionDenied;
    if (channel.error().code != ErrorCode::kUnavailable && !is_denied)
      return tl::make_unexpected(channel.error());
    // The lock is released at once: a supervisor may be restarting the node.
    if (io::get_linux_disk().lock_directory(directory)) {
      if (binary.empty()) return UpgradeOutcome{};
      on_progress("the node is down; running the preflight");
      return switch_stopped_node(source, config, binary);
    }
    if (is_denied) return tl::make_unexpected(channel.error());
    std::this_thread::sleep_for(kRetryInterval);
  }
  return make_error(ErrorCode::kUnavailable,
                    "{} is in use, but its node does not answer; run the command in the node's "
                    "network namespace",
                    directory);
}

}  // namespace vrlog::node
