#include "control/policy/repair_plan.h"

#include "control/policy/health.h"
#include "control/policy/permits.h"
#include "control/policy/redundancy.h"
#include "control/policy/repair.h"

namespace vrlog::control {
namespace {

// Returns how many more members the group can lose before it has no majority.
std::ptrdiff_t count_spare_members(const ClusterView& view, const GroupObservation& report) {
  return std::ranges::count_if(report.in_sync_nodes,
                               [&](NodeId node) { return is_in_sync(view, report, node); }) -
         static_cast<std::ptrdiff_t>(report.membership.get_majority_size());
}

// Without the sizes of a disk, no plan could tell that a cancelled copy will not fit the next time
// either. Such a copy therefore waits until appends need its space. The node is nearly full.
bool should_cancel_copies(const ClusterView& view, NodeId node) {
  const NodeReport& report = view.get_observation(node).report;
  return report.is_disk_full || !report.disks.empty();
}

class RepairPlanner {
 public:
  RepairPlanner(const ClusterView& view, const std::set<NodeId>& evicted_nodes,
                const std::vector<NodeId>& forced_nodes)
      : view_(view), evicted_nodes_(evicted_nodes), forced_nodes_(forced_nodes) {
    for (const auto& [id, node] : metadata_.nodes) {
      if (has_permit(metadata_, id)) permit_holders_.insert(id);
      if (has_only_nearly_full_disks(view, id)) stopped_receivers_.insert(id);
    }
    for (const NodeId node : list_data_nodes(metadata_)) {
      if (view.is_down(node)) (is_evicted(node) ? lost_nodes_ : down_nodes_).push_back(node);
    }
  }

  // Returns the groups that may need other targets.
  std::vector<GroupId> list_candidates() const {
    std::vector<GroupId> groups;
    for (const auto& [id, topic] : metadata_.topics) {
      for (GroupId group{id, 0}; group.partition < topic->partitions.size(); ++group.partition) {
        const Assignment& assignment = *topic->partitions[group.partition];
        const auto needs_change = [&](NodeId node) {
          return is_evicted(node) || is_stopped_learner(group, assignment, node);
        };
        if (assignment.target_nodes.size() != topic->replica_count ||
            std::ranges::any_of(assignment.target_nodes, needs_change))
          groups.push_back(group);
      }
    }
    return groups;
  }

  RepairPlan make_plan(std::size_t max_move_count) && {
    std::set<std::pair<std::ptrdiff_t, GroupId>> groups_by_urgency;
    for (const GroupId group : list_candidates()) {
      // A group with no primary cannot change its members, and its last copies must stay where they
      // are.
      if (const GroupObservation* report = view_.find_serving_report(group))
        groups_by_urgency.emplace(count_spare_members(view_, *report), group);
    }
    for (const auto& [spare_count, group] : groups_by_urgency) {
      if (plan_.moves.size() == max_move_count) break;
      if (!cancel_copies(group)) repair_group(group);
    }
    return std::move(plan_);
  }

 private:
  bool is_evicted(NodeId node) const { return evicted_nodes_.contains(node); }

  bool is_stopped_learner(GroupId group, const Assignment& assignment, NodeId node) const {
    return stopped_receivers_.contains(node) && group.topic >= kFirstUserTopic &&
           assignment.membership.find_member(node) == nullptr;
  }

  bool cancel_copies(GroupId group) {
    const Assignment& assignment = *metadata_.find_assignment(group);
    for (const NodeId target : assignment.target_nodes) {
      if (is_stopped_learner(group, assignment, target)) plan_.unplaced_groups.push_back(group);
    }
    Move move{group, assignment.target_nodes, remove_stopped_learners(view_, group, assignment)};
    // can_change_targets does not count the learners that an earlier change has dropped.
    if (move.new_targets == move.old_targets || assignment.has_abandoned_move) return false;
    if (!can_change_targets(view_, assignment, move.new_targets)) {
      // record_memberships cancels the copies.
      move.new_targets = move.old_targets;
      move.needs_new_epoch = true;
    }
    plan_.moves.push_back(std::move(move));
    return true;
  }

  void repair_group(GroupId group) {
    const Assignment& assignment = *metadata_.find_assignment(group);
    const std::vector<NodeId>& old_targets = assignment.target_nodes;
    const std::size_t replica_count = metadata_.find_topic(group.topic)->replica_count;
    if (old_targets.size() == replica_count && count_kept_nodes(old_targets) == replica_count)
      return;
    Layout& layout =
        layouts_.try_emplace(std::min(group.topic, kFirstUserTopic), view_, group.topic)
            .first->second;
    const std::size_t index = layout.find_or_add_group(view_, group);
    Move move{group, old_targets,
              repair_targets(view_, layout, index, old_targets, replica_count, evicted_nodes_)};
    if (!find_move_blocker(view_, move).empty()) {
      move.new_targets = repair_targets(view_, layout, index, old_targets, replica_count,
                                        evicted_nodes_, permit_holders_);
    }
    std::vector<NodeId> full_nodes;
    for (const Layout::Node& node : layout.ring) {
      if (std::ranges::count(move.new_targets, node.id) == 0 && !layout.can_store(index, node))
        full_nodes.push_back(node.id);
    }
    if (should_await_better_rack(layout, move, full_nodes)) move.new_targets = old_targets;
    const std::size_t missing_count =
        replica_count - std::min(replica_count, count_kept_nodes(move.new_targets));
    plan_.unplaced_groups.insert(plan_.unplaced_groups.end(),
                                 std::min(missing_count, full_nodes.size()), group);
    if (move.new_targets == old_targets ||
        !can_change_targets(view_, assignment, move.new_targets) ||
        !find_move_blocker(view_, move).empty() ||
        should_await_better_rack(layout, move, down_nodes_) ||
        (loses_rack_diversity(move) && !replaces_down_node(move) &&
         should_await_better_rack(layout, move, lost_nodes_)))
      return;
    layout.set_targets(index, move.new_targets);
    plan_.moves.push_back(std::move(move));
  }

  bool replaces_down_node(const Move& move) const {
    return std::ranges::any_of(move.old_targets, [&](NodeId node) {
      return view_.is_down(node) && std::ranges::count(move.new_targets, node) == 0;
    });
  }

  // Only for a move that keeps the number of replicas.
  bool loses_rack_diversity(const Move& move) const {
    const auto has_rack_majority = [this](const std::vector<NodeId>& nodes) {
      return has_majority_in_one_rack(list_racks(metadata_, nodes));
    };
    return move.new_targets.size() == move.old_targets.size() &&
           (count_racks(metadata_, move.new_targets) < count_racks(metadata_, move.old_targets) ||
            (has_rack_majority(move.new_targets) && !has_rack_majority(move.old_targets)));
  }

  std::size_t count_kept_nodes(const std::vector<NodeId>& nodes) const {
    return std::ranges::count_if(nodes, [this](NodeId node) { return !is_evicted(node); });
  }

  // Returns whether move replaces no failed or forced node, and one of unusable_nodes would spread
  // the group over more racks than a node that move adds.
  bool should_await_better_rack(const Layout& layout, const Move& move,
                                const std::vector<NodeId>& unusable_nodes) const {
    const auto is_urgent = [&](NodeId node) {
      return std::ranges::count(forced_nodes_, node) > 0 ||
             (is_evicted(node) && metadata_.find_node(node)->state == NodeState::kActive);
    };
    const auto count_in_rack = [&](NodeId node) {
      return layout.count_in_rack(move.new_targets, layout.get_rack_index(node));
    };
    const auto has_better_rack = [&](NodeId target) {
      return std::ranges::count(move.old_targets, target) == 0 &&
             std::ranges::any_of(unusable_nodes, [&](NodeId node) {
               return std::ranges::count(move.new_targets, node) == 0 &&
                      count_in_rack(node) + 1 < count_in_rack(target);
             });
    };
    return std::ranges::none_of(move.old_targets, is_urgent) &&
           std::ranges::any_of(move.new_targets, has_better_rack);
  }

  const ClusterView& view_;
  const ClusterMetadata& metadata_ = view_.get_metadata();
  const std::set<NodeId>& evicted_nodes_;
  const std::vector<NodeId>& forced_nodes_;
  std::set<NodeId> permit_holders_;
  std::set<NodeId> stopped_receivers_;
  // The data nodes that are down and not evicted yet.
  std::vector<NodeId> down_nodes_;
  // Those that are down and evicted.
  std::vector<NodeId> lost_nodes_;
  std::map<TopicId, Layout> layouts_;
  RepairPlan plan_;
};

}  // namespace

std::vector<NodeId> remove_stopped_learners(const ClusterView& view, GroupId group,
                                            const Assignment& assignment) {
  const ClusterMetadata& metadata = view.get_metadata();
  std::vector<NodeId> leaving_nodes = assignment.list_member_nodes();
  std::erase_if(leaving_nodes, [&](NodeId node) { return assignment.has_target(node); });
  Move move{group, assignment.target_nodes, assignment.target_nodes};
  for (NodeId& target : move.new_targets) {
    if (leaving_nodes.empty() || group.topic < kFirstUserTopic ||
        assignment.membership.find_member(target) != nullptr ||
        !has_only_nearly_full_disks(view, target) || !should_cancel_copies(view, target))
      continue;
    const auto get_cost = [&](NodeId node) {
      const NodeInfo& info = *metadata.find_node(node);
      const auto shares_rack = [&](NodeId other) {
        return other != target && metadata.find_node(other)->rack == info.rack;
      };
      return std::tuple(!view.is_up(node), info.state != NodeState::kActive,
                        std::ranges::count_if(move.new_targets, shares_rack));
    };
    target = std::ranges::min(leaving_nodes, {}, get_cost);
    std::erase(leaving_nodes, target);
  }
  return find_move_blocker(view, move).empty() ? move.new_targets : move.old_targets;
}

SpaceShortfall sum_shortfall(const ClusterView& view, const std::vector<GroupId>& unplaced_groups) {
  if (unplaced_groups.empty()) return {};
  SpaceShortfall shortfall{.replica_count = unplaced_groups.size(),
                           .first_group = unplaced_groups.front()};
  for (const GroupId group : unplaced_groups)
    shortfall.size += estimate_demand(view, group).get_planned_size();
  return shortfall;
}

std::vector<NodeId> repair_targets(const ClusterView& view, const Layout& layout,
                                   std::size_t group_index, std::vector<NodeId> targets,
                                   std::size_t replica_count, const std::set<NodeId>& evicted_nodes,
                                   const std::set<NodeId>& avoided_nodes) {
  const auto get_removal_priority = [&](NodeId node) {
    const std::optional<std::size_t> index = layout.find_ring_index(node);
    return std::tuple(evicted_nodes.contains(node), !view.is_up(node), node != targets.front(),
                      layout.count_in_rack(targets, layout.get_rack_index(node)),
                      index ? layout.ring[*index].groups.size() : SIZE_MAX);
  };
  while (targets.size() > replica_count) {
    targets.erase(std::ranges::max_element(targets, {}, get_removal_priority));
  }
  for (NodeId& target : targets) {
    if (!evicted_nodes.contains(target)) continue;
    std::vector<NodeId> remaining = targets;
    std::erase_if(remaining, [&](NodeId node) { return evicted_nodes.contains(node); });
    target = layout.choose_additional_node(group_index, remaining, avoided_nodes).value_or(target);
  }
  while (targets.size() < replica_count) {
    const std::optional<NodeId> node =
        layout.choose_additional_node(group_index, targets, avoided_nodes);
    if (!node) break;
    targets.push_back(*node);
  }
  // An even number of members tolerates no more failures than one fewer.
  if (targets.size() % 2 == 0) targets.pop_back();
  return targets;
}

bool may_need_repairs(const ClusterView& view, const std::set<NodeId>& evicted_nodes) {
  const std::vector<NodeId> forced_nodes;
  return !RepairPlanner(view, evicted_nodes, forced_nodes).list_candidates().empty();
}

RepairPlan plan_repairs(const ClusterView& view, const std::set<NodeId>& evicted_nodes,
                        const std::vector<NodeId>& forced_nodes, std::size_t max_move_count) {
  return RepairPlanner(view, evicted_nodes, forced_nodes).make_plan(max_move_count);
}

}  // namespace vrlog::control
