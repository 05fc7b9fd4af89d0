#include "control/policy/rebalance.h"

#include "base/log.h"
#include "control/policy/permits.h"
#include "control/policy/primary_balancer.h"
#include "control/policy/replica_balancer.h"

namespace vrlog::control {

std::vector<Move> plan_rebalance(const ClusterView& view) {
  std::vector<Move> moves;
  for (const TopicId topic : {kConsumerGroupTopic, kFirstUserTopic}) {
    Layout layout(view, topic);
    balance_replicas(layout, list_dedicated_nodes(view.get_metadata()));
    balance_primaries(layout, 0);
    spread_topic_primaries(layout);
    for (Layout::Group& group : layout.groups) {
      const std::vector<NodeId>& old_targets =
          view.get_metadata().find_assignment(group.id)->target_nodes;
      if (group.targets != old_targets)
        moves.push_back({group.id, old_targets, std::move(group.targets)});
    }
  }
  return moves;
}

std::vector<NodeId> list_added_nodes(const Move& move) {
  std::vector<NodeId> nodes = move.new_targets;
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(move.old_targets, node) > 0; });
  return nodes;
}

void advance_rebalance(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  const bool is_running = metadata.rebalance.is_running;
  if (!is_running && metadata.rebalance.bytes_per_second == 0) return;
  std::map<NodeId, std::uint32_t> learner_counts;
  metadata.for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
    for (const NodeId node : assignment.target_nodes) {
      if (!assignment.is_sealed && assignment.membership.find_member(node) == nullptr)
        ++learner_counts[node];
    }
  });
  if (!is_running) {
    // After a pause, the limit stays until the moves that had started are finished.
    if (learner_counts.empty()) view.change_metadata({.rebalance = RebalanceState{}});
    return;
  }
  if (!view.pending_moves) view.pending_moves = plan_rebalance(view);
  if (view.pending_moves->empty() && learner_counts.empty()) {
    log_info("event=rebalance_finished");
    view.pending_moves.reset();
    view.change_metadata({.rebalance = RebalanceState{}});
    return;
  }
  std::vector<Move> started_moves;
  std::map<NodeId, NodeCapacity> capacities;
  std::erase_if(*view.pending_moves, [&](const Move& move) {
    const Assignment* assignment = metadata.find_assignment(move.group);
    const std::vector<NodeId> added_nodes = list_added_nodes(move);
    const auto is_retired = [&](NodeId node) {
      return metadata.find_node(node)->state != NodeState::kActive ||
             (view.is_down(node) && view.now - view.get_observation(node).liveness_change_time >=
                                        view.options.rereplication_delay);
    };
    if (assignment == nullptr || assignment->is_sealed ||
        assignment->target_nodes != move.old_targets ||
        std::ranges::any_of(added_nodes, is_retired)) {
      return true;
    }
    const auto is_busy = [&](NodeId node) {
      return !view.is_up(node) || learner_counts[node] >= view.options.max_moves_per_node;
    };
    if (assignment->is_moving() || std::ranges::any_of(added_nodes, is_busy) ||
        !find_move_blocker(view, move).empty())
      return false;
    const ReplicaDemand demand = estimate_demand(view, move.group);
    for (const NodeId node : added_nodes) {
      if (!capacities.contains(node)) capacities[node] = measure_capacity(view, node);
      // The copies in flight count twice in part, so the move may still fit after them.
      if (!capacities[node].can_store(demand)) return learner_counts[node] == 0;
    }
    for (const NodeId node : added_nodes) {
      ++learner_counts[node];
      capacities[node].add_copies(demand);
    }
    started_moves.push_back(move);
    return true;
  });
  view.change_targets(started_moves);
}

}  // namespace vrlog::control
