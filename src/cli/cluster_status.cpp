#include "cli/cluster_status.h"

#include <fmt/ranges.h>

#include "cli/admin_command.h"
#include "cli/roll_command.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxNodeRowCount = 9;
constexpr std::size_t kMaxRowCount = 3;

std::string format_build(const Json& node) {
  return format_value(
      fmt::format("{}+{:.8}", node.value("build_version", ""), node.value("build_id", "")));
}

std::string describe_node(const Json& node) {
  std::vector<std::string> states{node.at("liveness")};
  if (node.at("state") != "active") states.push_back(node.at("state"));
  if (node.at("is_draining")) states.emplace_back("draining");
  if (node.at("has_permit")) states.emplace_back("restarting");
  if (node.at("is_disk_full")) {
    states.emplace_back("disk full");
  } else if (node.value("has_append_problem", false)) {
    states.emplace_back("impaired");
  }
  if (states[0] == "up" && node.at("lagging_replica_count") != 0)
    states.emplace_back("catching up");
  return fmt::to_string(fmt::join(states, ", "));
}

void print_builds(const Json& nodes) {
  std::map<std::string, std::vector<std::int64_t>> nodes_by_build;
  for (const Json& node : nodes) nodes_by_build[format_build(node)].push_back(node.at("node_id"));
  Json lines;
  for (const auto& [build, node_ids] : nodes_by_build) {
    lines.push_back(fmt::format("{} on {} of {} nodes: {}", build, node_ids.size(), nodes.size(),
                                format_ranges(node_ids)));
  }
  fmt::print("Builds:\n");
  print_first_lines(lines, kMaxRowCount);
}

// A large cluster lists only the nodes that are not simply up.
void print_nodes(const Json& nodes) {
  Json rows;
  for (const Json& node : nodes) {
    const std::string state = describe_node(node);
    if (nodes.size() > kMaxNodeRowCount && state == "up") continue;
    rows.push_back({{"node", node.at("node_id")},
                    {"rack", node.at("rack")},
                    {"kafka_address", node.at("kafka_address")},
                    {"build", format_build(node)},
                    {"replicas", node.at("replica_count")},
                    {"primaries", node.at("primary_count")},
                    {"stored", format_bytes(node.at("stored_bytes"))},
                    {"state", state}});
  }
  print_first_objects(
      rows, {"node", "rack", "kafka_address", "build", "replicas", "primaries", "stored", "state"},
      kMaxNodeRowCount);
}

// The nodes that need the most time come first.
void print_transfers(const Json& nodes) {
  std::multimap<std::int64_t, std::string, std::greater<>> lines_by_time;
  for (const Json& node : nodes) {
    const Json transfer = node.value("transfer", Json());
    if (transfer.is_null() || transfer.at("remaining_bytes") == 0) continue;
    lines_by_time.emplace(
        transfer.at("remaining_ms"),
        fmt::format(
            "node {} lacks {} of {}, and copies {}/s{}", format_value(node.at("node_id")),
            format_bytes(transfer.at("remaining_bytes")), format_bytes(node.at("stored_bytes")),
            format_bytes(transfer.at("bytes_per_second")), describe_remaining_time(transfer)));
  }
  if (lines_by_time.empty()) return;
  fmt::print("Copying: {}{}\n", lines_by_time.begin()->second,
             lines_by_time.size() > 1
                 ? fmt::format("; {} other nodes finish sooner", lines_by_time.size() - 1)
                 : "");
}

// Partitions of one topic that share a reason share a row. Unavailable ones come first.
void print_unhealthy_groups(const Json& status) {
  const Json& groups = status.at("unhealthy_groups");
  std::map<Json, std::vector<std::int64_t>, std::greater<>> partitions_by_cause;
  for (const Json& group : groups) {
    const Json cause{{"health", group.at("health")},
                     {"reason", group.at("reason")},
                     {"topic", group.at("topic")}};
    partitions_by_cause[cause].push_back(group.at("partition"));
  }
  Json rows;
  std::size_t omitted_count = status.at("unhealthy_group_count");
  for (const auto& [cause, partitions] : partitions_by_cause) {
    if (rows.size() > kMaxRowCount) break;
    rows.emplace_back(cause)["partitions"] = format_ranges(partitions);
    omitted_count -= partitions.size();
  }
  print_first_objects(rows, {"topic", "partitions", "health", "reason"}, rows.size());
  if (omitted_count > 0) fmt::print("... and {} more groups (see --json)\n", omitted_count);
}

void print_spare_space(const Json& status) {
  std::vector<std::string> parts;
  for (const char* unit : {"node", "rack"}) {
    const Json shortfall = status.value(fmt::format("{}_loss_shortfall_bytes", unit), Json());
    if (shortfall.is_null()) return;
    parts.push_back(fmt::format("{} to rebuild the largest {}",
                                shortfall == 0 ? "enough" : format_bytes(shortfall) + " too little",
                                unit));
  }
  fmt::print("Space:   {}\n", fmt::join(parts, "; "));
}

}  // namespace

void print_unreplicated_groups(const Json& response) {
  if (const std::uint64_t count = response.value("unreplicated_group_count", 0U); count > 0)
    fmt::print(
        "  Partitions with one replica are unavailable while their node restarts: {} in all.\n",
        count);
}

void print_cluster_status(const Json& status) {
  fmt::print("Cluster {} is {}.\n", format_value(status.at("cluster_id")),
             status.at("is_healthy") ? "healthy" : "NOT healthy");
  fmt::print("Safe to restart the next node: {}\n", status.at("is_restart_safe") ? "yes" : "NO");
  print_first_lines(status.at("restart_blockers"), kMaxRowCount);
  print_unreplicated_groups(status);
  if (!status.at("warnings").empty()) fmt::print("Warnings:\n");
  print_first_lines(status.at("warnings"), kMaxRowCount);
  print_hints(status);
  make_line_printer(
      "Nodes:   {live_node_count} of {node_count} up; format version {format_level}\n"
      "Groups:  {group_count} in all; {unhealthy_group_count} unhealthy, {unavailable_group_count} "
      "unavailable, {moving_group_count} moving")(status);
  make_line_printer(status.at("has_control_quorum")
                        ? "Control: nodes {control_nodes}; primary {control_primary}"
                        : "Control: nodes {control_nodes}; NO quorum, so this status may be stale")(
      status);
  print_spare_space(status);
  if (const Json roll = status.value("roll", Json()); !roll.is_null() && roll.at("is_active"))
    fmt::print("{}\n", describe_roll(roll));
  print_transfers(status.at("nodes"));
  print_builds(status.at("nodes"));
  print_nodes(status.at("nodes"));
  print_unhealthy_groups(status);
  if (const auto nodes = status.value("nodes_to_attest", std::vector<std::uint32_t>());
      !nodes.empty()) {
    fmt::print(
        "Groups wait for an absent member. Start it, or, if none of these disks was restored or "
        "cloned, run this with the same --admin (and --stopped-node ID if that member's machine is "
        "off):\n  vrlog node attest-disk {}\n",
        fmt::join(nodes, " "));
  }
}

}  // namespace vrlog::cli
