#include "control/admin/handlers.h"
#include "control/policy/health.h"
#include "control/policy/layout.h"
#include "control/policy/permits.h"
#include "control/policy/redundancy.h"
#include "control/policy/repair.h"

namespace vrlog::control {
namespace {

Result<> check_decommission(const ClusterView& view, NodeId node, bool is_forced) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<NodeId> remaining_nodes = list_active_nodes(metadata);
  std::erase(remaining_nodes, node);
  const std::size_t rack_count = count_racks(metadata, remaining_nodes);
  std::set<std::size_t> replica_counts;
  for (const auto& [id, topic] : metadata.topics) {
    replica_counts.insert(topic->replica_count);
    if (topic->replica_count <= remaining_nodes.size()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decommission node {}: topic {:?} has replicas={} and {} nodes would "
                      "remain; add a node{} first",
                      node, topic->name, topic->replica_count, remaining_nodes.size(),
                      topic->config.deletion ? " or purge that topic" : "");
  }
  for (const GroupId group : view.list_groups(node)) {
    if (is_immovable(view, group) && !can_abandon_replica(view, group, node, is_forced)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "cannot decommission node {}: it may hold the last records of {}, which is "
          "sealed and has no primary to move them; salvage the partition, and then delete "
          "its topic, or stop the node and use force",
          node, view.format_group(group));
    }
    if (is_forced ||
        count_racks(metadata, metadata.find_assignment(group)->target_nodes) <= rack_count)
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decommission node {}: {} would be in only {} racks; add a node to "
                      "its rack, or use force",
                      node, view.format_group(group), rack_count);
  }
  for (const std::size_t replica_count : replica_counts) {
    if (is_forced || can_survive_rack_loss(list_racks(metadata, remaining_nodes), replica_count) ||
        !can_survive_rack_loss(list_racks(metadata, list_active_nodes(metadata)), replica_count))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot decommission node {}: one rack would hold a majority of each group "
                      "with replicas={}; add a node to its rack, or use force",
                      node, replica_count);
  }
  return {};
}

}  // namespace

Result<Json> drain_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  if (!node->is_draining) {
    if (const std::string blocker = acquire_permit(view, node->id, ""); !blocker.empty())
      return make_progress_json(blocker);
    view.change_node(node->id, [](NodeInfo& info) { info.is_draining = true; });
  }
  const NodeObservation& observation = view.get_observation(node->id);
  if (observation.liveness == Liveness::kUnknown)
    return make_progress_json(fmt::format("node {} has not reported", node->id));
  const auto primary_count = std::ranges::count_if(observation.led_groups, [&](GroupId group) {
    const Assignment& assignment = *view.get_metadata().find_assignment(group);
    return !assignment.is_sealed && assignment.membership.members.size() > 1;
  });
  return make_progress_json(
      primary_count == 0 ? ""
                         : fmt::format("node {} still leads {} groups", node->id, primary_count));
}

Result<Json> undrain_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  if (node->state == NodeState::kDecommissioned)
    return make_error(ErrorCode::kFailedPrecondition, "node {} is decommissioned", node->id);
  release_permit(view, node->id);
  if (node->state != NodeState::kActive)
    view.change_node(node->id, [](NodeInfo& info) { info.state = NodeState::kActive; });
  return make_progress_json("");
}

Result<Json> decommission_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  const bool is_forced = TRY(arguments.get_value("force", false));
  if (node->state == NodeState::kActive) {
    TRY(check_decommission(view, node->id, is_forced));
    view.change_node(node->id, [](NodeInfo& info) { info.state = NodeState::kDecommissioning; });
    repair_assignments(view);
  }
  finish_decommissions(view, is_forced ? node->id : NodeId{});
  std::size_t remaining_count = 0;
  std::string problem;
  for (const GroupId group : view.list_groups(node->id)) {
    if (can_abandon_replica(view, group, node->id, is_forced)) continue;
    ++remaining_count;
    if (view.find_serving_report(group) == nullptr) {
      problem = fmt::format("; {} cannot move: {}", view.format_group(group),
                            get_group_health(view, group).reason);
    }
  }
  std::string waiting_for;
  if (remaining_count > 0) {
    waiting_for =
        fmt::format("node {} still holds {} replicas{}", node->id, remaining_count, problem);
  } else if (view.get_metadata().find_node(node->id)->state != NodeState::kDecommissioned) {
    waiting_for = fmt::format("node {} has not deleted its former replicas", node->id);
    if (const std::optional<GroupId> group = find_abandoned_move(view))
      waiting_for +=
          fmt::format(", which may include the only one of {}", view.format_group(*group));
  }
  Json json = make_progress_json(waiting_for);
  json["remaining_replica_count"] = remaining_count;
  return json;
}

Result<Json> confirm_rack_loss(ClusterView& view, const Arguments& arguments) {
  const std::string rack = TRY(arguments.get_value<std::string>("rack"));
  std::set<NodeId> nodes;
  for (const auto& node : view.list_nodes()) {
    if (node->rack != rack) continue;
    if (!view.is_down(node->id)) {
      return make_error(ErrorCode::kFailedPrecondition, "node {} of rack {:?} is not down",
                        node->id, rack);
    }
    nodes.insert(node->id);
  }
  if (nodes.empty()) return make_error(ErrorCode::kNotFound, "rack {:?} has no node", rack);
  view.lost_nodes.merge(nodes);
  return Json{{"move_count", repair_assignments(view)}};
}

}  // namespace vrlog::control
