#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/progress.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxRowCount = 20;

void print_plan(const Json& plan) {
  make_line_printer(
      "Replica moves: {move_count} ({move_bytes}). Changes of the preferred primary: "
      "{primary_change_count}.")(plan);
  print_first_objects(plan.at("moves"), {"topic", "partition", "from", "to", "bytes"},
                      kMaxRowCount);
}

// Release 1.5.0 reports neither field.
std::string describe_remaining_work(const Json& status) {
  if (status.value("remaining_bytes", std::uint64_t{0}) == 0) return "";
  return fmt::format("{} to copy{}", format_bytes(status.at("remaining_bytes")),
                     describe_remaining_time(status));
}

void print_auto_balance(const Json& balance) {
  make_line_printer(
      "Automatic balancing: {state}; {reason}. Pinned partitions: {pinned_partition_count}.")(
      balance);
  for (const Json& imbalance : balance.at("imbalances")) {
    fmt::print("  {} for {} s: {}\n", format_value(imbalance.at("goal")),
               imbalance.at("age_ms").get<std::int64_t>() / 1000,
               format_value(imbalance.at("description")));
  }
}

void print_status(const Json& status) {
  make_line_printer(
      "Running: {is_running}. Complete: {is_complete}. Pending moves: "
      "{pending_move_count} ({pending_bytes}).")(status);
  if (const std::string work = describe_remaining_work(status); !work.empty())
    fmt::print("{}.\n", work);
  // Release 1.5.0 lacks the field.
  if (status.contains("auto_balance")) print_auto_balance(status.at("auto_balance"));
  print_first_objects(status.at("moving_groups"),
                      {"topic", "partition", "replicas", "target_nodes", "stored_bytes"},
                      kMaxRowCount);
}

Result<Json> start_rebalance(AdminCall& call) {
  call.request.erase("wait");
  Json plan = TRY(call_once(call));
  if (!call.arguments.is_enabled("--wait")) return plan;
  TRY(wait_until_done(Duration::max(), [&]() -> Result<std::string> {
    const auto status = call.client.call_operation("rebalance.status");
    if (!status) return describe_transient_error(status.error());
    if (status->at("is_complete")) return "";
    const std::string work = describe_remaining_work(*status);
    return fmt::format("{}{}{} groups are moving, {} moves ({}) are pending{}", work,
                       work.empty() ? "" : "; ", format_value(status->at("moving_group_count")),
                       format_value(status->at("pending_move_count")),
                       format_bytes(status->at("pending_bytes")),
                       status->at("is_running") ? "" : "; the rebalance is paused");
  }));
  return plan;
}

}  // namespace

Command make_rebalance_command() {
  const std::vector<Parameter> start_parameters{
      {"bytes_per_second",
       {"--rate", "Bytes a second that each node receives. 0 means no limit.", ValueType::kSize}},
      {"wait", {"--wait", "Show progress until all moves are complete.", ValueType::kFlag}}};
  return make_admin_group(
      "rebalance", "Balance replicas and primaries across nodes.",
      {{"rebalance.plan", "Show the moves that a rebalance would make.", {}, print_plan},
       {"rebalance.start", "Start or resume a rebalance.", start_parameters, print_plan,
        start_rebalance},
       {"rebalance.status",
        "Show the progress of a rebalance, and what automatic balancing does.",
        {},
        print_status},
       {"rebalance.pause", "Start no further moves, also no automatic ones.", {}, print_status}});
}

}  // namespace vrlog::cli
