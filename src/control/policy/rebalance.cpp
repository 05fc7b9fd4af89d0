#include "control/policy/rebalance.h"

#include "base/log.h"
#include "control/policy/balance_blocker.h"
#include "control/policy/permits.h"
#include "control/policy/primary_balancer.h"
#include "control/policy/repair.h"
#include "control/policy/replica_balancer.h"
#include "control/policy/traffic_balancer.h"

namespace vrlog::control {
namespace {

// Bounds the time for which applying one step occupies the event loop.
constexpr std::size_t kMaxStartedMoveCount = 256;

enum class Admission : std::uint8_t { kStart, kWait, kDrop };

// Decides which planned moves start, given those in flight and those that it has admitted.
class MoveScheduler {
 public:
  explicit MoveScheduler(const ClusterView& view) : view_(view) {
    metadata_.for_each_group([&](GroupId /*group*/, const Assignment& assignment) {
      for (const NodeId node : assignment.target_nodes) {
        if (!assignment.is_sealed && assignment.membership.find_member(node) == nullptr)
          ++learner_counts_[node];
      }
    });
  }

  bool has_learners() const { return !learner_counts_.empty(); }

  bool is_outdated(const Move& move) const {
    const Assignment* assignment = metadata_.find_assignment(move.group);
    const auto is_retired = [&](NodeId node) {
      return metadata_.find_node(node)->state != NodeState::kActive ||
             (view_.is_down(node) && view_.now - view_.get_observation(node).liveness_change_time >=
                                         view_.options.rereplication_delay);
    };
    return assignment == nullptr || assignment->is_sealed ||
           assignment->target_nodes != move.old_targets ||
           (assignment->is_pinned && metadata_.rebalance.is_automatic) ||
           std::ranges::any_of(list_added_nodes(move), is_retired);
  }

  Admission admit_move(const Move& move) {
    const std::vector<NodeId> added_nodes = list_added_nodes(move);
    const auto is_busy = [&](NodeId node) {
      return !view_.is_up(node) || count_learners(node) >= view_.options.max_moves_per_node;
    };
    if (metadata_.find_assignment(move.group)->is_moving() ||
        std::ranges::any_of(added_nodes, is_busy) || !find_move_blocker(view_, move).empty())
      return Admission::kWait;
    const NodeId primary = move.new_targets.front();
    const bool is_paced = metadata_.rebalance.is_automatic && primary != move.old_targets.front();
    if (is_paced && gained_primary_counts_[primary] >= view_.options.max_moves_per_node)
      return Admission::kWait;
    const ReplicaDemand demand = estimate_demand(view_, move.group);
    for (const NodeId node : added_nodes) {
      if (!capacities_.contains(node)) capacities_[node] = measure_capacity(view_, node);
      // The copies in flight count twice in part, so the move may still fit after them.
      if (!capacities_[node].can_store(demand))
        return count_learners(node) == 0 ? Admission::kDrop : Admission::kWait;
    }
    for (const NodeId node : added_nodes) {
      ++learner_counts_[node];
      capacities_[node].add_copies(demand);
    }
    if (is_paced) ++gained_primary_counts_[primary];
    return Admission::kStart;
  }

 private:
  std::uint32_t count_learners(NodeId node) const {
    return learner_counts_.contains(node) ? learner_counts_.at(node) : 0;
  }

  const ClusterView& view_;
  const ClusterMetadata& metadata_ = view_.get_metadata();
  std::map<NodeId, std::uint32_t> learner_counts_;
  std::map<NodeId, std::uint32_t> gained_primary_counts_;
  std::map<NodeId, NodeCapacity> capacities_;
};

// A rebuild or a revert can wait for the learners of a paused rebalance, which its limit delays.
bool has_urgent_learners(const ClusterView& view) {
  if (view.get_metadata().formats.pending_revert) return true;
  return std::ranges::any_of(list_evicted_nodes(view), [&](NodeId node) {
    return std::ranges::any_of(view.list_groups(node), [&](GroupId group) {
      return !view.get_metadata().find_assignment(group)->has_target(node);
    });
  });
}

}  // namespace

std::vector<Move> balance_layout(const ClusterView& view, Layout& layout, BalancePass& pass) {
  balance_replicas(layout, list_dedicated_nodes(view.get_metadata()), pass);
  balance_traffic(layout, pass);
  balance_primaries(layout, 0, pass);
  spread_topic_primaries(layout, pass);
  std::vector<Move> moves;
  for (const Layout::Group& group : layout.groups) {
    if (group.targets != group.assignment->target_nodes)
      moves.push_back(
          {group.id, group.assignment->target_nodes, group.targets, /*is_pinned=*/false});
  }
  return moves;
}

std::vector<Move> plan_rebalance(const ClusterView& view) {
  std::vector<Move> moves;
  for (const TopicId topic : {kConsumerGroupTopic, kFirstUserTopic}) {
    Layout layout(view, topic);
    measure_traffic(view, layout);
    BalancePass pass;
    std::ranges::move(balance_layout(view, layout, pass), std::back_inserter(moves));
  }
  return moves;
}

std::vector<NodeId> list_added_nodes(const Move& move) {
  std::vector<NodeId> nodes = move.new_targets;
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(move.old_targets, node) > 0; });
  return nodes;
}

bool has_rebalance(const ClusterMetadata& metadata) {
  return metadata.rebalance.is_running || metadata.rebalance.bytes_per_second > 0;
}

RebalanceStep plan_rebalance_step(const ClusterView& view) {
  if (!has_rebalance(view.get_metadata())) return {.pending_moves = view.pending_moves};
  if (view.get_metadata().rebalance.is_automatic) {
    // A plan that is made now would count the copies in flight twice.
    if (!view.balance.has_pending_moves) return {.stop_reason = "the control primary has changed"};
    if (std::string blocker = find_balance_blocker(view); !blocker.empty())
      return {.stop_reason = std::move(blocker)};
  }
  MoveScheduler scheduler(view);
  // After a pause, the limit stays until the moves that had started are finished.
  if (!view.get_metadata().rebalance.is_running) {
    return {.pending_moves = view.balance.has_pending_moves ? nullptr : view.pending_moves,
            .is_finished = !scheduler.has_learners() || has_urgent_learners(view)};
  }
  std::vector<Move> pending_moves = view.pending_moves ? *view.pending_moves : plan_rebalance(view);
  RebalanceStep step;
  std::erase_if(pending_moves, [&](const Move& move) {
    if (scheduler.is_outdated(move)) return true;
    if (step.moves.size() == kMaxStartedMoveCount) return false;
    const Admission admission = scheduler.admit_move(move);
    if (admission == Admission::kStart) step.moves.push_back(move);
    return admission == Admission::kDrop;
  });
  step.is_finished = pending_moves.empty() && !scheduler.has_learners();
  if (!step.is_finished)
    step.pending_moves = std::make_shared<const std::vector<Move>>(std::move(pending_moves));
  return step;
}

void apply_rebalance_step(ClusterView& view, const RebalanceStep& step) {
  view.pending_moves = step.pending_moves;
  view.change_targets(step.moves);
  if (!step.is_finished && step.stop_reason.empty()) return;
  const RebalanceState state = view.get_metadata().rebalance;
  if (!step.is_finished) {
    log_info("event=automatic_rebalance_stopped reason={:?}", step.stop_reason);
  } else if (state.is_running) {
    log_info("event=rebalance_finished");
  }
  view.balance = {};
  view.change_metadata({.rebalance = RebalanceState{
                            .bytes_per_second = step.is_finished ? 0 : state.bytes_per_second,
                            .is_auto_balance_paused = state.is_auto_balance_paused}});
}

}  // namespace vrlog::control
