#include "control/policy/repair.h"

#include "base/log.h"
#include "control/policy/repair_plan.h"

namespace vrlog::control {
namespace {

bool is_lost(const ClusterView& view, const NodeInfo& node) {
  if (!view.is_down(node.id)) return false;
  const auto& lost_nodes = view.get_metadata().find_topic(kControlTopic)->state.lost_nodes;
  const auto lost = lost_nodes.find(node.id);
  return lost != lost_nodes.end() && lost->second == node.registration_version;
}

void forget_returned_nodes(ClusterView& view) {
  TopicDefinition topic = *view.get_metadata().find_topic(kControlTopic);
  std::size_t erased_count = 0;
  for (const auto& [id, node] : view.get_metadata().nodes) {
    if (view.is_up(id) || node->state == NodeState::kDecommissioned)
      erased_count += topic.state.lost_nodes.erase(id);
  }
  if (erased_count > 0) view.change_metadata({.topics = {std::move(topic)}});
}

// Returns the active nodes whose rereplication_delay has expired. It does not run while a node's
// whole rack is down, and starts again afterwards, because the nodes of a rack boot one by one.
std::vector<NodeId> list_overdue_nodes(const ClusterView& view) {
  std::vector<NodeId> nodes;
  std::optional<std::set<std::string>> down_racks;
  for (const NodeId node : view.get_down_nodes()) {
    const NodeInfo& info = *view.get_metadata().find_node(node);
    MonotonicTime start_time = view.get_observation(node).liveness_change_time;
    if (const auto rack = view.rack_outage_times.find(info.rack);
        rack != view.rack_outage_times.end())
      start_time = std::max(start_time, rack->second);
    if (info.state != NodeState::kActive ||
        view.now - start_time < view.options.rereplication_delay)
      continue;
    if (!down_racks) down_racks = list_down_racks(view);
    if (!down_racks->contains(info.rack)) nodes.push_back(node);
  }
  return nodes;
}

// The delay of the next control primary would start again, and the rebuild of a control node itself
// starts one.
void record_overdue_nodes(ClusterView& view) {
  if (view.get_down_nodes().empty()) return;
  for (const std::string& rack : list_down_racks(view)) view.rack_outage_times[rack] = view.now;
  std::vector<NodeId> nodes = list_overdue_nodes(view);
  std::erase_if(nodes,
                [&](NodeId node) { return is_lost(view, *view.get_metadata().find_node(node)); });
  if (!nodes.empty()) record_lost_nodes(view, nodes);
}

bool is_decommissioned(const ClusterView& view, NodeId node) {
  return view.get_metadata().find_node(node)->state == NodeState::kDecommissioned;
}

// Returns whether node reports that it has lost its member of group.
bool has_only_learner(const ClusterView& view, NodeId node, GroupId group) {
  return view.get_problem_code(node, group) == ReplicaProblem::kNeedsPrimary;
}

// Returns whether group holds consumer offsets, has no primary, and has a member for whose node
// is_absent is true. The other nodes that still have their members must be no majority.
bool is_coordinator_lost(const ClusterView& view, GroupId group, auto is_absent) {
  if (group.topic != kConsumerGroupTopic || view.find_serving_report(group) != nullptr)
    return false;
  const auto has_member = [&](NodeId node) {
    return !is_absent(node) && !has_only_learner(view, node, group);
  };
  const std::vector<NodeId> nodes = view.get_metadata().find_assignment(group)->list_member_nodes();
  return std::ranges::any_of(nodes, is_absent) &&
         2 * std::ranges::count_if(nodes, has_member) <= std::ssize(nodes);
}

// Such a partition cannot be salvaged or deleted, and no decommissioned member votes again. It gets
// other members, which resume from the survivors after `node confirm-restore`.
void replace_lost_coordinators(ClusterView& view, const std::set<NodeId>& evicted_nodes) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Topic* topic = metadata.find_topic(kConsumerGroupTopic);
  MetadataDelta delta;
  for (std::uint32_t index = 0; topic != nullptr && index < topic->partitions.size(); ++index) {
    const GroupId group{kConsumerGroupTopic, index};
    const auto is_retired = [&](NodeId node) { return is_decommissioned(view, node); };
    if (!is_coordinator_lost(view, group, is_retired)) continue;
    Assignment assignment = *metadata.find_assignment(group);
    const std::vector<NodeId> old_nodes = assignment.list_member_nodes();
    // A survivor has the last copy, even if it is down or being decommissioned.
    std::set<NodeId> replaced_nodes = evicted_nodes;
    std::erase_if(replaced_nodes, std::not_fn(is_retired));
    Layout layout(view, group.topic);
    assignment.target_nodes = repair_targets(view, layout, layout.find_or_add_group(view, group),
                                             old_nodes, old_nodes.size(), replaced_nodes);
    if (std::ranges::any_of(assignment.target_nodes, is_retired)) continue;
    // The lost members may have started the next epoch without a report.
    format::Membership membership{.epoch = assignment.membership.epoch + 2};
    for (const NodeId node : assignment.target_nodes)
      membership.members.push_back({node, Incarnation{metadata.version.value}});
    assignment.membership = std::move(membership);
    log_warning("event=lost_members_replaced group={} epoch={}", group,
                assignment.membership.epoch);
    delta.assignments[group] = std::move(assignment);
  }
  if (!delta.assignments.empty()) view.change_metadata(std::move(delta));
}

}  // namespace

bool can_change_targets(const ClusterView& view, const Assignment& assignment,
                        const std::vector<NodeId>& new_targets) {
  const std::vector<NodeId>& old_targets = assignment.target_nodes;
  const auto is_dropped_learner = [&](NodeId node) {
    return assignment.membership.find_member(node) == nullptr &&
           std::ranges::count(new_targets, node) == 0 && !view.is_down(node);
  };
  return 2 * std::ranges::count_if(old_targets, is_dropped_learner) < std::ssize(old_targets);
}

std::set<std::string> list_down_racks(const ClusterView& view) {
  std::map<std::string, std::vector<NodeId>> racks;
  for (const auto& node : view.list_nodes()) racks[node->rack].push_back(node->id);
  std::set<std::string> down_racks;
  for (const auto& [rack, nodes] : racks) {
    if (nodes.size() > 1 && std::ranges::includes(view.get_down_nodes(), nodes))
      down_racks.insert(rack);
  }
  return down_racks;
}

std::set<NodeId> list_evicted_nodes(const ClusterView& view) {
  std::set<NodeId> nodes;
  for (const auto& [id, node] : view.get_metadata().nodes) {
    if (node->state != NodeState::kActive || is_lost(view, *node)) nodes.insert(id);
  }
  for (const NodeId node : list_overdue_nodes(view)) nodes.insert(node);
  return nodes;
}

void prepare_repairs(ClusterView& view) {
  forget_returned_nodes(view);
  record_overdue_nodes(view);
  replace_lost_coordinators(view, list_evicted_nodes(view));
}

Result<> check_nodes_reported(const ClusterView& view) {
  for (const auto& node : view.list_nodes()) {
    if (view.get_observation(node->id).liveness == Liveness::kUnknown)
      return make_error(ErrorCode::kUnavailable, "node {} has not reported", node->id);
  }
  return {};
}

std::size_t repair_assignments(ClusterView& view, const std::vector<NodeId>& forced_nodes) {
  if (!check_nodes_reported(view)) return 0;
  prepare_repairs(view);
  const RepairPlan plan = plan_repairs(view, list_evicted_nodes(view), forced_nodes);
  view.repair_shortfall = sum_shortfall(view, plan.unplaced_groups);
  view.change_targets(plan.moves);
  return plan.moves.size();
}

void record_lost_nodes(ClusterView& view, const std::vector<NodeId>& nodes) {
  TopicDefinition topic = *view.get_metadata().find_topic(kControlTopic);
  for (const NodeId node : nodes)
    topic.state.lost_nodes[node] = view.get_metadata().find_node(node)->registration_version;
  view.change_metadata({.topics = {std::move(topic)}});
}

std::optional<GroupId> find_abandoned_move(const ClusterView& view) {
  for (const auto& [group, group_count] : view.list_group_classes()) {
    const Assignment& assignment = *view.get_metadata().find_assignment(group);
    if (assignment.has_abandoned_move && !assignment.is_sealed) return group;
  }
  return std::nullopt;
}

bool is_immovable(const ClusterView& view, GroupId group) {
  return view.get_metadata().find_assignment(group)->is_sealed &&
         view.find_serving_report(group) == nullptr;
}

bool can_abandon_replica(const ClusterView& view, GroupId group, NodeId node, bool is_forced) {
  if (!is_forced || !view.is_down(node)) return false;
  const auto is_absent = [&](NodeId member) {
    return view.is_down(member) || is_decommissioned(view, member);
  };
  return is_coordinator_lost(view, group, is_absent) || is_immovable(view, group);
}

void finish_decommissions(ClusterView& view, NodeId forced_node) {
  for (const auto& node : view.list_nodes()) {
    const auto can_abandon = [&](GroupId group) {
      return can_abandon_replica(view, group, node->id, node->id == forced_node);
    };
    if (node->state != NodeState::kDecommissioning ||
        !std::ranges::all_of(view.list_distinct_groups(node->id), can_abandon))
      continue;
    // A reconfiguration that no primary has reported yet can name a replica that the node holds.
    const NodeObservation& observation = view.get_observation(node->id);
    if (observation.liveness != Liveness::kDown &&
        observation.report.converted_version < view.get_metadata().version)
      continue;
    if (observation.liveness == Liveness::kDown && find_abandoned_move(view)) continue;
    log_info("event=node_decommissioned node={}", node->id);
    view.change_node(node->id, [](NodeInfo& info) {
      info.state = NodeState::kDecommissioned;
      info.is_draining = false;
      info.permit.reset();
    });
  }
}

}  // namespace vrlog::control
