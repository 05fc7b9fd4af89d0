#include "base/byte_size.h"
#include "base/log.h"
#include "control/admin/handlers.h"
#include "control/policy/deferred_plan.h"
#include "control/policy/health.h"
#include "control/policy/layout.h"
#include "control/policy/permits.h"
#include "control/policy/redundancy.h"
#include "control/policy/repair.h"
#include "control/policy/repair_plan.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

Result<> check_decommission(const ClusterView& view, const std::vector<NodeId>& nodes,
                            bool is_forced) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::string prefix = fmt::format(
      "cannot decommission {} {}", nodes.size() == 1 ? "node" : "nodes", join_values(nodes, ", "));
  const std::string_view remedy = nodes.size() == 1 ? "add a node to its rack" : "add a rack";
  std::vector<NodeId> remaining_nodes = list_active_nodes(metadata);
  for (const NodeId node : nodes) std::erase(remaining_nodes, node);
  const std::size_t rack_count = count_racks(metadata, remaining_nodes);
  std::set<std::size_t> replica_counts;
  for (const auto& [id, topic] : metadata.topics) {
    replica_counts.insert(topic->replica_count);
    if (topic->replica_count <= remaining_nodes.size()) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{}: topic {:?} has replicas={} and {} nodes would remain; add a node{} first", prefix,
        topic->name, topic->replica_count, remaining_nodes.size(),
        topic->config.deletion ? " or purge that topic" : "");
  }
  for (const NodeId node : nodes) {
    for (const GroupId group : view.list_distinct_groups(node)) {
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
                        "{}: {} would be in only {} racks; {}, or use force", prefix,
                        view.format_group(group), rack_count, remedy);
    }
  }
  for (const std::size_t replica_count : replica_counts) {
    if (is_forced || can_survive_rack_loss(list_racks(metadata, remaining_nodes), replica_count) ||
        !can_survive_rack_loss(list_racks(metadata, list_active_nodes(metadata)), replica_count))
      continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{}: one rack would hold a majority of each group with replicas={}; {}, or use force",
        prefix, replica_count, remedy);
  }
  return {};
}

// Plans the whole decommission on a copy of the view.
Result<> check_decommission_space(ClusterView view, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes)
    view.change_node(node, [](NodeInfo& info) { info.state = NodeState::kDecommissioning; });
  RepairPlan plan = plan_repairs(view, list_evicted_nodes(view), {}, SIZE_MAX);
  std::erase_if(plan.unplaced_groups, [&](GroupId group) {
    const std::vector<NodeId>& targets = view.get_metadata().find_assignment(group)->target_nodes;
    return std::ranges::find_first_of(targets, nodes) == targets.end();
  });
  const SpaceShortfall shortfall = sum_shortfall(view, plan.unplaced_groups);
  if (shortfall.replica_count == 0) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "cannot decommission {} {}: {} replicas ({}) fit on no other node of a suitable "
      "rack, first that of {}; add nodes or disks, free space, or use force",
      nodes.size() == 1 ? "node" : "nodes", join_values(nodes, ", "), shortfall.replica_count,
      format_bytes(shortfall.size), view.format_group(shortfall.first_group));
}

// Marks all of nodes or none, so that no replica moves from one of them to another.
Result<> start_decommission(ClusterView& view, std::vector<NodeId> nodes, bool is_forced) {
  std::erase_if(nodes, [&](NodeId node) {
    return view.get_metadata().find_node(node)->state != NodeState::kActive;
  });
  if (nodes.empty()) return {};
  TRY(check_nodes_reported(view));
  TRY(check_decommission(view, nodes, is_forced));
  if (!is_forced) {
    TRY(get_deferred_plan(
        view, [nodes](const ClusterView& copy) { return check_decommission_space(copy, nodes); }));
  }
  for (const NodeId node : nodes)
    view.change_node(node, [](NodeInfo& info) { info.state = NodeState::kDecommissioning; });
  // Otherwise the next round of the PlacementPlanner starts the moves.
  if (is_forced || !view.defers_planning)
    repair_assignments(view, is_forced ? nodes : std::vector<NodeId>());
  return {};
}

// Returns what node waits for, or an empty string. Adds its replicas to total_count.
std::string advance_decommission(ClusterView& view, NodeId node, bool is_forced,
                                 std::size_t& total_count) {
  finish_decommissions(view, is_forced ? node : NodeId{});
  std::size_t remaining_count = 0;
  std::string problem;
  for (const auto& [group, group_count] : view.list_group_classes(node)) {
    if (can_abandon_replica(view, group, node, is_forced)) continue;
    remaining_count += group_count;
    if (view.find_serving_report(group) == nullptr) {
      problem = fmt::format("; {} cannot move: {}", view.format_group(group),
                            get_group_health(view, group).reason);
    } else if (problem.empty() && view.get_metadata().find_assignment(group)->has_target(node)) {
      problem = fmt::format(
          "; {} has no destination yet: it may await a node that is down, full or drained",
          view.format_group(group));
    }
  }
  total_count += remaining_count;
  if (remaining_count > 0)
    return fmt::format("node {} still holds {} replicas{}", node, remaining_count, problem);
  if (view.get_metadata().find_node(node)->state == NodeState::kDecommissioned) return {};
  if (const std::optional<GroupId> group = find_abandoned_move(view))
    problem = fmt::format(", which may include a member of {}", view.format_group(*group));
  return fmt::format("node {} has not deleted its former replicas{}", node, problem);
}

// Calls advance_node for each node. The response has the first reason to wait that it returns.
Json advance_nodes(const std::vector<NodeId>& nodes, auto advance_node) {
  std::string first_reason;
  for (const NodeId node : nodes) {
    const std::string reason = advance_node(node);
    if (first_reason.empty()) first_reason = reason;
  }
  Json json = make_progress_json(first_reason);
  json["node_ids"] = nodes;
  return json;
}

Result<Json> decommission_nodes(ClusterView& view, const std::vector<NodeId>& nodes,
                                const Arguments& arguments) {
  const bool is_forced = TRY(arguments.get_value("force", false));
  const auto is_active = [&](NodeId node) {
    return view.get_metadata().find_node(node)->state == NodeState::kActive;
  };
  if (std::ranges::any_of(nodes, is_active)) {
    TRY(check_may_start(arguments, "decommission"));
    TRY(start_decommission(view, nodes, is_forced));
  } else if (is_forced) {
    repair_assignments(view, nodes);
  }
  std::size_t remaining_count = 0;
  Json json = advance_nodes(nodes, [&](NodeId node) {
    return advance_decommission(view, node, is_forced, remaining_count);
  });
  json["has_started"] = true;
  json["remaining_replica_count"] = remaining_count;
  return json;
}

// Returns what node waits for, or an empty string.
std::string advance_drain(ClusterView& view, NodeId node) {
  const auto info = view.get_metadata().nodes.at(node);
  // It has no replica and gets no permit, so a drain would outlive its recommission.
  if (info->state == NodeState::kDecommissioned) return {};
  if (!info->is_draining || !info->permit) {
    if (std::string blocker = acquire_permit(view, node, ""); !blocker.empty()) return blocker;
    view.change_node(node, [](NodeInfo& changed) { changed.is_draining = true; });
  } else if (std::string blocker = find_restart_blocker(view, node); !blocker.empty()) {
    return blocker;
  }
  const NodeObservation& observation = view.get_observation(node);
  if (observation.liveness == Liveness::kUnknown)
    return fmt::format("node {} has not reported", node);
  std::size_t primary_count = 0;
  for (const auto& [group, group_count] : view.list_group_classes(node)) {
    const Assignment& assignment = *view.get_metadata().find_assignment(group);
    if (observation.led_groups.contains(group) && !assignment.is_sealed &&
        assignment.membership.members.size() > 1)
      primary_count += group_count;
  }
  return primary_count == 0 ? ""
                            : fmt::format("node {} still leads {} groups", node, primary_count);
}

// A drain that still waits for its first permit has changed nothing that an undrain could end.
Result<Json> drain_nodes(ClusterView& view, const std::vector<NodeId>& nodes,
                         const Arguments& arguments) {
  const auto is_draining = [&](NodeId node) {
    return view.get_metadata().find_node(node)->is_draining;
  };
  const auto started_nodes = TRY(arguments.get_value("started_node_ids", std::vector<NodeId>()));
  const auto is_undrained = [&](NodeId node) {
    return !is_draining(node) && std::ranges::count(started_nodes, node) > 0;
  };
  if (std::ranges::none_of(nodes, is_draining) || std::ranges::any_of(nodes, is_undrained))
    TRY(check_may_start(arguments, "drain"));
  Json json = advance_nodes(nodes, [&](NodeId node) { return advance_drain(view, node); });
  json["has_started"] = std::ranges::any_of(nodes, is_draining);
  if (json.at("is_complete") == true)
    json["unreplicated_group_count"] = count_unreplicated_groups(view.get_metadata(), nodes);
  return json;
}

Json activate_nodes(ClusterView& view, const std::vector<NodeId>& nodes) {
  return advance_nodes(nodes, [&](NodeId node) {
    release_drain_permit(view, node);
    if (view.get_metadata().find_node(node)->state != NodeState::kActive)
      view.change_node(node, [](NodeInfo& info) { info.state = NodeState::kActive; });
    return "";
  });
}

// Returns the rack's nodes among node_ids or, without that argument, all that are not
// decommissioned.
Result<std::vector<NodeId>> select_rack_nodes(const ClusterView& view, const Arguments& arguments) {
  const std::string rack = TRY(arguments.get_value<std::string>("rack"));
  const auto node_ids = TRY(arguments.find_value<std::vector<NodeId>>("node_ids"));
  std::vector<NodeId> nodes;
  std::set<std::string> racks;
  for (const auto& [id, node] : view.get_metadata().nodes) {
    const bool is_present = node->state != NodeState::kDecommissioned;
    if (is_present) racks.insert(fmt::format("{:?}", node->rack));
    if (node->rack == rack && (node_ids ? std::ranges::count(*node_ids, id) > 0 : is_present))
      nodes.push_back(id);
  }
  if (node_ids && node_ids->size() != nodes.size())
    return make_error(ErrorCode::kInvalidArgument, "node_ids has a node outside rack {:?}", rack);
  if (!nodes.empty()) return nodes;
  return make_error(ErrorCode::kNotFound, "rack {:?} has no node; the racks are {}", rack,
                    join_values(racks, ", "));
}

// The permits of such a rack would wait for each other without end.
Result<> check_rack_minority(const ClusterView& view, const std::vector<NodeId>& nodes) {
  const ClusterMetadata& metadata = view.get_metadata();
  const auto is_in_rack = [&](NodeId node) { return std::ranges::binary_search(nodes, node); };
  for (const NodeId node : nodes) {
    for (const GroupId group : view.list_distinct_groups(node)) {
      const std::vector<NodeId>& targets = metadata.find_assignment(group)->target_nodes;
      const std::size_t count = std::ranges::count_if(targets, is_in_rack);
      if (count <= std::max<std::size_t>(1, targets.size() / 2) || !is_in_service(view, group))
        continue;
      return make_error(
          ErrorCode::kFailedPrecondition,
          "cannot drain rack {:?}: it holds {} of the {} replicas of {}; drain one node at a time",
          metadata.find_node(node)->rack, count, targets.size(), view.format_group(group));
    }
  }
  return {};
}

}  // namespace

Result<Json> drain_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  return drain_nodes(view, {node->id}, arguments);
}

Result<Json> undrain_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  if (node->state == NodeState::kDecommissioned)
    return make_error(ErrorCode::kFailedPrecondition, "node {} is decommissioned", node->id);
  return activate_nodes(view, {node->id});
}

Result<Json> recommission_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  if (node->state == NodeState::kDecommissioning) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node {} is being decommissioned; `vrlog node undrain` cancels that",
                      node->id);
  }
  if (node->state == NodeState::kDecommissioned) {
    log_info("event=node_recommissioned node={}", node->id);
    activate_nodes(view, {node->id});
  }
  return Json{{"node_id", node->id}};
}

Result<Json> decommission_node(ClusterView& view, const Arguments& arguments) {
  const auto node = TRY(get_node(view, TRY(arguments.get_value<NodeId>("node_id"))));
  return decommission_nodes(view, {node->id}, arguments);
}

Result<Json> drain_rack(ClusterView& view, const Arguments& arguments) {
  const std::vector<NodeId> nodes = TRY(select_rack_nodes(view, arguments));
  TRY(check_rack_minority(view, nodes));
  Json json = TRY(drain_nodes(view, nodes, arguments));
  std::vector<NodeId> started_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(started_nodes), [&](NodeId node) {
    return view.get_metadata().find_node(node)->is_draining;
  });
  json["started_node_ids"] = started_nodes;
  return json;
}

Result<Json> undrain_rack(ClusterView& view, const Arguments& arguments) {
  return activate_nodes(view, TRY(select_rack_nodes(view, arguments)));
}

Result<Json> decommission_rack(ClusterView& view, const Arguments& arguments) {
  return decommission_nodes(view, TRY(select_rack_nodes(view, arguments)), arguments);
}

Result<Json> confirm_rack_loss(ClusterView& view, const Arguments& arguments) {
  const std::vector<NodeId> nodes = TRY(select_rack_nodes(view, arguments));
  TRY(check_nodes_reported(view));
  for (const NodeId node : nodes) {
    if (view.is_down(node)) continue;
    return make_error(ErrorCode::kFailedPrecondition, "node {} of rack {:?} is not down", node,
                      view.get_metadata().find_node(node)->rack);
  }
  record_lost_nodes(view, nodes);
  return Json{{"move_count", repair_assignments(view)}};
}

}  // namespace vrlog::control
