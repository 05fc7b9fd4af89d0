#include "control/admin/balance_status.h"
#include "control/admin/capacity_status.h"
#include "control/admin/handlers.h"
#include "control/policy/formats.h"
#include "control/policy/health.h"
#include "control/policy/layout.h"
#include "control/policy/repair.h"
#include "control/policy/transfer_progress.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr std::array kHealthNames{"healthy", "unknown", "degraded", "unavailable"};
constexpr std::array kLivenessNames{"unknown", "up", "down"};
constexpr std::size_t kMaxListedNodeCount = 10;

Json make_node_json(const ClusterView& view, const NodeInfo& node) {
  const NodeObservation& observation = view.get_observation(node.id);
  std::uint64_t stored_size = 0;
  std::size_t preferred_count = 0;
  for (const GroupId group : view.list_groups(node.id)) {
    stored_size += view.get_stored_size(group);
    if (view.get_metadata().find_assignment(group)->target_nodes.front() == node.id)
      ++preferred_count;
  }
  Json json;
  json["node_id"] = node.id;
  json["rack"] = node.rack;
  json["liveness"] = kLivenessNames.at(static_cast<std::size_t>(observation.liveness));
  json["state"] = node.state == NodeState::kActive ? "active" : "decommissioning";
  json["is_draining"] = node.is_draining;
  json["has_permit"] = node.permit.has_value();
  json["is_disk_full"] = observation.report.is_disk_full;
  json["problems"] = Json::array();
  json["has_append_problem"] = false;
  for (const auto& [problem, description] : list_node_problems(view, node.id)) {
    json["problems"].push_back(description);
    if (can_fail_appends(problem)) json["has_append_problem"] = true;
  }
  json["build_version"] = node.build_version;
  json["build_id"] = node.build_id;
  json["min_format_version"] = node.format_versions.min;
  json["max_format_version"] = node.format_versions.max;
  json["kafka_address"] = fmt::format("{}", node.kafka_address);
  json["peer_address"] = fmt::format("{}", node.peer_address);
  json["admin_address"] = fmt::format("{}", node.admin_address);
  json["replica_count"] = view.list_groups(node.id).size();
  json["lagging_replica_count"] = count_lagging_replicas(view, node.id);
  json["primary_count"] = observation.led_groups.size();
  json["preferred_primary_count"] = preferred_count;
  json["stored_bytes"] = stored_size;
  if (is_transferring(view, node.id)) {
    const TransferProgress progress = get_transfer_progress(view, node.id);
    json["transfer"] = {
        {"remaining_bytes", progress.remaining_size},
        {"bytes_per_second", progress.bytes_per_second},
        {"remaining_ms", progress.estimate_remaining_time().value_or(Duration{}) / 1ms}};
  }
  json["records_per_second"] = observation.report.records_per_second;
  json["append_p99_us"] = observation.report.append_p99_us;
  return json;
}

// Without a majority they count for no health state, so that they block no restart.
void add_sealed_partitions(const ClusterMetadata& metadata, std::vector<std::string>& warnings) {
  std::vector<GroupId> groups;
  metadata.for_each_group([&](GroupId group, const Assignment& assignment) {
    if (assignment.is_sealed && !metadata.find_topic(group.topic)->config.deletion)
      groups.push_back(group);
  });
  if (groups.empty()) return;
  warnings.push_back(fmt::format("{} partitions are sealed and refuse appends, such as {}/{}",
                                 groups.size(), metadata.find_topic(groups[0].topic)->name,
                                 groups[0].partition));
}

// They block no restart, because no wait restores such records.
void add_lost_records(const ClusterView& view, Json& status) {
  std::size_t group_count = 0;
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& /*assignment*/) {
    const GroupObservation* report = view.find_serving_report(group);
    if (report == nullptr || !report->first_lost_offset || !is_in_service(view, group)) return;
    if (++group_count > kMaxListedNodeCount) return;
    status["warnings"].push_back(fmt::format("no member of {} can read its records at offset={}",
                                             view.format_group(group), *report->first_lost_offset));
  });
  status["unreadable_group_count"] = group_count;
}

bool has_needed_replica(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(view.list_groups(node),
                             [&](GroupId group) { return is_in_service(view, group); });
}

void add_finalize_advice(const ClusterView& view, std::vector<std::string>& warnings) {
  const FormatVersion common = get_common_versions(view).max;
  if (common <= get_active_versions(view.get_metadata()).min) return;
  std::string advice = "run `vrlog upgrade finalize` before the next release";
  if (const std::vector<std::string> blockers = list_finalize_blockers(view, common);
      !blockers.empty())
    advice = "`vrlog upgrade finalize` is blocked: " + blockers.front();
  if (view.get_metadata().formats.pending_finalize) advice = "a finalize is in progress";
  warnings.push_back(fmt::format("all nodes support format version {}, which is not finalized; {}",
                                 common, advice));
}

std::vector<std::string> list_warnings(const ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<std::string> warnings;
  for (const auto& node : view.list_nodes()) {
    for (const auto& [problem, description] : list_node_problems(view, node->id))
      warnings.push_back(fmt::format("node {}: {}", node->id, description));
  }
  for (const NodeId node : view.get_down_nodes()) {
    if (metadata.find_node(node)->state != NodeState::kDecommissioned &&
        !has_needed_replica(view, node))
      warnings.push_back(
          fmt::format("node {} is down and has no replica; start or decommission it", node));
  }
  add_finalize_advice(view, warnings);
  if (!metadata.roll.pause_reason.empty())
    warnings.push_back("the roll is paused: " + metadata.roll.pause_reason);
  for (const auto& [build_id, reason] : metadata.roll.blocked_builds) {
    warnings.push_back(fmt::format("build {:?} is blocked: {}", build_id, reason));
  }
  for (const std::string& rack : list_down_racks(view)) {
    warnings.push_back(
        fmt::format("all nodes of rack {:?} are down; their replicas are rebuilt only after its "
                    "loss is confirmed",
                    rack));
  }
  const std::vector<NodeId> active_nodes = list_active_nodes(metadata);
  const std::vector<NodeId>& control_nodes = metadata.find_assignment(kControlGroup)->target_nodes;
  if (active_nodes.size() >= 3 && control_nodes.size() == 1) {
    warnings.emplace_back("the control group has one member; give it three");
  } else if (count_racks(metadata, control_nodes) <
             std::min(control_nodes.size(), count_racks(metadata, active_nodes))) {
    warnings.emplace_back("two control nodes share a rack although another rack is available");
  }
  add_sealed_partitions(metadata, warnings);
  return warnings;
}

void add_node_blocker(std::span<const NodeId> nodes, std::string_view singular,
                      std::string_view plural, std::vector<std::string>& blockers) {
  if (nodes.size() == 1) blockers.push_back(fmt::format("node {} {}", nodes.front(), singular));
  if (nodes.size() <= 1) return;
  const auto listed = nodes.first(std::min(nodes.size(), kMaxListedNodeCount));
  blockers.push_back(fmt::format("{} nodes {}: {}{}", nodes.size(), plural,
                                 join_values(listed, ", "),
                                 listed.size() < nodes.size() ? ", ..." : ""));
}

// Each adds its fields to status, and its reasons against a restart to blockers.
void add_node_status(const ClusterView& view, Json& status, std::vector<std::string>& blockers) {
  Json nodes = Json::array();
  std::vector<NodeId> down_nodes;
  std::vector<NodeId> unknown_nodes;
  std::vector<NodeId> permit_holders;
  std::vector<NodeId> impaired_nodes;
  for (const auto& node : view.list_nodes()) {
    nodes.push_back(make_node_json(view, *node));
    if (nodes.back()["has_append_problem"]) impaired_nodes.push_back(node->id);
    if (view.is_down(node->id)) {
      down_nodes.push_back(node->id);
    } else if (!view.is_up(node->id)) {
      unknown_nodes.push_back(node->id);
    } else if (node->permit) {
      permit_holders.push_back(node->id);
    }
  }
  status["live_node_count"] = nodes.size() - down_nodes.size() - unknown_nodes.size();
  std::erase_if(down_nodes, [&](NodeId node) { return !has_needed_replica(view, node); });
  add_node_blocker(down_nodes, "is down", "are down", blockers);
  add_node_blocker(unknown_nodes, "has not reported", "have not reported", blockers);
  add_node_blocker(permit_holders, "holds a restart permit", "hold restart permits", blockers);
  add_node_blocker(impaired_nodes, "has a problem that can fail appends",
                   "have problems that can fail appends", blockers);
  status["impaired_node_count"] = impaired_nodes.size();
  status["node_count"] = nodes.size();
  status["nodes"] = std::move(nodes);
}

// Returns the nodes of the one `vrlog node attest-disk` that ends every such wait of groups.
std::set<NodeId> list_nodes_to_attest(const ClusterView& view, const auto& groups) {
  std::set<NodeId> nodes;
  for (const auto& [health, group] : groups) {
    for (const NodeId node : view.get_metadata().find_assignment(group)->list_member_nodes()) {
      if (!view.is_down(node) &&
          view.get_problem_code(node, group) == ReplicaProblem::kAwaitsAttestation)
        nodes.insert(node);
    }
  }
  return nodes;
}

void add_group_status(const ClusterView& view, std::size_t max_groups, Json& status,
                      std::vector<std::string>& blockers) {
  std::multimap<Health, GroupId, std::greater<>> unhealthy_groups;
  std::size_t group_count = 0;
  std::size_t moving_count = 0;
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    const auto& deletion = view.get_metadata().find_topic(group.topic)->config.deletion;
    if (deletion && deletion->is_purged()) return;
    ++group_count;
    if (!is_in_service(view, group)) return;
    if (assignment.is_moving()) ++moving_count;
    const Health health = get_group_health(view, group).health;
    if (health != Health::kHealthy) unhealthy_groups.emplace(health, group);
  });
  Json groups = Json::array();
  for (const auto& [health, group] : unhealthy_groups) {
    if (groups.size() == max_groups) break;
    groups.push_back(make_partition_json(view, group));
    groups.back()["has_forked_replica"] =
        std::ranges::any_of(view.get_forked_nodes(), [&view, group = group](NodeId node) {
          return view.is_up(node) && view.get_problem_code(node, group) == ReplicaProblem::kForked;
        });
  }
  if (!unhealthy_groups.empty()) {
    const GroupId worst = unhealthy_groups.begin()->second;
    blockers.push_back(fmt::format("{} of {} groups are unhealthy, such as {}: {}",
                                   unhealthy_groups.size(), group_count, view.format_group(worst),
                                   get_group_health(view, worst).reason));
  }
  status["group_count"] = group_count;
  status["unhealthy_group_count"] = unhealthy_groups.size();
  status["unavailable_group_count"] = unhealthy_groups.count(Health::kUnavailable);
  status["nodes_to_attest"] = list_nodes_to_attest(view, unhealthy_groups);
  status["moving_group_count"] = moving_count;
  status["unhealthy_groups"] = std::move(groups);
}

}  // namespace

Json make_partition_json(const ClusterView& view, GroupId group) {
  const Assignment& assignment = *view.get_metadata().find_assignment(group);
  const GroupObservation* last = view.find_last_report(group);
  const GroupObservation* serving = view.find_serving_report(group);
  const GroupHealth health = get_group_health(view, group);
  Json json;
  json["topic"] = view.get_metadata().find_topic(group.topic)->name;
  json["partition"] = group.partition;
  json["leader"] = serving == nullptr ? Json() : Json(serving->leader);
  json["leader_epoch"] = last == nullptr ? LeaderEpoch{} : last->leader_epoch;
  json["replicas"] = assignment.list_member_nodes();
  json["in_sync_replicas"] = Json::array();
  for (const format::Member& member : assignment.membership.members) {
    if (serving != nullptr && is_in_sync(view, *serving, member.node))
      json["in_sync_replicas"].push_back(member.node);
  }
  json["target_nodes"] = assignment.target_nodes;
  json["membership_epoch"] = assignment.membership.epoch;
  json["stored_bytes"] = view.get_stored_size(group);
  json["is_pinned"] = assignment.is_pinned;
  json["is_sealed"] = assignment.is_sealed;
  json["health"] = kHealthNames.at(static_cast<std::size_t>(health.health));
  json["reason"] = health.reason;
  return json;
}

Json make_builds_json(const ClusterView& view) {
  std::map<std::pair<std::string, std::string>, std::pair<format::VersionRange, std::size_t>>
      builds;
  for (const auto& node : view.list_nodes()) {
    auto& [versions, node_count] = builds[{node->build_version, node->build_id}];
    versions = node->format_versions;
    ++node_count;
  }
  Json json = Json::array();
  for (const auto& [build, usage] : builds) {
    json.push_back({{"build_version", build.first},
                    {"build_id", build.second},
                    {"node_count", usage.second},
                    {"min_format_version", usage.first.min},
                    {"max_format_version", usage.first.max}});
  }
  return json;
}

Result<Json> get_cluster_status(ClusterView& view, const Arguments& arguments) {
  const std::uint32_t max_groups = TRY(arguments.get_value<std::uint32_t>("max_groups", 100));
  const ClusterMetadata& metadata = view.get_metadata();
  const bool has_quorum = view.has_control_quorum();
  const auto topic_count = std::ranges::count_if(metadata.topics, [](const auto& entry) {
    return !entry.second->is_internal() && !entry.second->config.deletion;
  });
  Json status{{"cluster_id", fmt::format("{:016x}", metadata.cluster_id)},
              {"metadata_version", metadata.version},
              {"has_control_quorum", has_quorum},
              {"roll", make_roll_json(view)},
              {"control_primary", has_quorum ? Json(view.control_primary) : Json()},
              {"control_nodes", metadata.find_assignment(kControlGroup)->list_member_nodes()},
              {"format_level", metadata.formats.level},
              {"format_floor", metadata.formats.floor},
              {"topic_count", topic_count},
              {"builds", make_builds_json(view)},
              {"warnings", list_warnings(view)},
              {"hints", list_balance_hints(view)}};
  std::vector<std::string> blockers;
  if (!has_quorum) blockers.emplace_back("the control group has no quorum");
  add_node_status(view, status, blockers);
  add_group_status(view, max_groups, status, blockers);
  add_capacity_status(view, status);
  add_lost_records(view, status);
  status["is_healthy"] = has_quorum && status["live_node_count"] == status["node_count"] &&
                         status["impaired_node_count"] == 0 &&
                         status["unhealthy_group_count"] == 0 &&
                         status["unreadable_group_count"] == 0;
  status["is_restart_safe"] = blockers.empty();
  status["restart_blockers"] = blockers;
  status["unreplicated_group_count"] = count_unreplicated_groups(metadata);
  return status;
}

}  // namespace vrlog::control
