#include "cli/roll_command.h"

#include <map>

#include "cli/progress.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxProblemCount = 10;

Parameter make_wait_parameter(const std::string& description) {
  return {"", {"--wait", description, ValueType::kFlag}};
}

// Nodes with the same reason share a line.
Json list_problems(const Json& roll) {
  std::map<std::string, std::vector<std::int64_t>> nodes_by_reason;
  for (const Json& problem : roll.at("problems"))
    nodes_by_reason[problem.at("reason")].push_back(problem.at("node_id"));
  Json lines = Json::array();
  for (const auto& [reason, nodes] : nodes_by_reason) {
    lines.push_back(
        fmt::format("node{} {}: {}", nodes.size() == 1 ? "" : "s", format_ranges(nodes), reason));
  }
  return lines;
}

// Polls until the roll has passed its check or, with should_wait, until it stops. Returns its
// last status. --timeout limits the check, and each outage of the admin API.
Result<Json> follow_roll(AdminCall& call, Json roll, bool should_wait) {
  const Duration timeout = call.arguments.get_duration("--timeout");
  MonotonicTime answer_time = std::chrono::steady_clock::now();
  TRY(wait_until_done(should_wait ? Duration::max() : timeout, [&]() -> Result<std::string> {
    const Result<Json> response = call.client.call_operation("roll.status");
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (!response && now - answer_time > timeout) return tl::make_unexpected(response.error());
    if (!response) return describe_transient_error(response.error());
    answer_time = now;
    const Json& latest = response->at("roll");
    // A node without a control quorum answers from its own metadata.
    if (latest.is_null() || latest.at("roll_id") < roll.at("roll_id")) return describe_roll(roll);
    if (latest.at("roll_id") != roll.at("roll_id")) {
      return make_error(ErrorCode::kFailedPrecondition, "another command has replaced the roll: {}",
                        describe_roll(latest));
    }
    roll = latest;
    const std::string state = roll.at("state");
    const bool is_running = state == "canary" || state == "soaking" || state == "rolling";
    return state == "checking" || (should_wait && is_running) ? describe_roll(roll) : "";
  }));
  return roll;
}

Result<Json> call_start(AdminCall& call) {
  const Json response = TRY(call_once(call));
  return Json{
      {"roll", TRY(follow_roll(call, response.at("roll"), call.arguments.has_value("--wait")))}};
}

Result<> check_roll(const Json& response) {
  const Json& roll = response.at("roll");
  if (roll.at("state") == "refused") {
    std::vector<std::int64_t> nodes;
    for (const Json& problem : roll.at("problems")) nodes.push_back(problem.at("node_id"));
    return make_error(ErrorCode::kFailedPrecondition,
                      "no node was upgraded, because release {} failed the check on node{} {}. A "
                      "release before 1.6.0 needs `vrlog upgrade revert` and `vrlog node upgrade`",
                      format_value(roll.at("release")), nodes.size() == 1 ? "" : "s",
                      format_ranges(nodes));
  }
  if (roll.at("state") != "paused" && roll.at("state") != "aborted") return {};
  return make_error(ErrorCode::kFailedPrecondition, "the roll is {}",
                    format_value(roll.at("state")));
}

}  // namespace

std::string describe_roll(const Json& roll) {
  std::string text = fmt::format(
      "{} release {}: {}, {} of {} nodes", roll.at("is_roll_back") ? "Roll-back from" : "Roll to",
      format_value(roll.at("release")), format_value(roll.at("state")),
      format_value(roll.at("finished_node_count")), format_value(roll.at("node_count")));
  text += describe_remaining_time(roll);
  if (!roll.at("waiting_for").get_ref<const std::string&>().empty())
    text += "; waiting for " + format_value(roll.at("waiting_for"));
  return text;
}

void print_roll(const Json& status) {
  const Json roll = status.value("roll", Json());
  if (roll.is_null()) return;
  fmt::print("{}\n", describe_roll(roll));
  print_first_lines(list_problems(roll), kMaxProblemCount);
}

AdminCommand make_roll_start_command() {
  return {
      .operation = "upgrade.start",
      .description = "Roll every node to a release that is installed on its machine.",
      .parameters =
          {{"release",
            {.name = "--release",
             .description = "Each node runs <release_directory>/NAME/vrlog.",
             .placeholder = "NAME",
             .is_required = true}},
           {"duration_ms",
            {"--duration", "Spread the roll over this time. Default: as fast as is safe.",
             ValueType::kDuration}},
           {"soak_ms",
            {"--soak",
             "How long the first node runs the release alone. Default: a tenth of --duration, from "
             "10s to 30m.",
             ValueType::kDuration}},
           make_wait_parameter("Return when the roll is complete, and fail if it pauses or ends.")},
      .print_text = print_roll,
      .run_call = call_start,
      .default_timeout = "5m",
      .check_response = check_roll};
}

AdminCommand make_roll_abort_command(std::function<void(const Json&)> print_status,
                                     std::function<Result<Json>(AdminCall&)> fetch_status) {
  auto call_abort = [fetch_status = std::move(fetch_status)](AdminCall& call) -> Result<Json> {
    Json status = TRY(fetch_status(call));
    if (!call.arguments.has_value("--wait") || !call.arguments.has_value("--roll-back"))
      return status;
    const Json roll = TRY(follow_roll(call, status.at("roll"), /*should_wait=*/true));
    if (roll.at("state") != "complete")
      return make_error(ErrorCode::kFailedPrecondition, "{}", describe_roll(roll));
    AdminCall status_call{call.client, call.arguments, "upgrade.status", Json::object()};
    return fetch_status(status_call);
  };
  return {.operation = "upgrade.abort",
          .description =
              "End the roll, and fail every `node upgrade` that waits for a permit. It "
              "does not end `pause`.",
          .parameters = {{"roll_back",
                          {"--roll-back",
                           "Also end any pause, and return the nodes that the last roll has "
                           "upgraded to their previous binaries.",
                           ValueType::kFlag}},
                         make_wait_parameter("With --roll-back, return when all nodes are back.")},
          .print_text = std::move(print_status),
          .run_call = std::move(call_abort)};
}

}  // namespace vrlog::cli
