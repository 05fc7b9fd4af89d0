#include "control/policy/restart_safety.h"

#include "control/policy/health.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

// Selects the members of one group that remain while another one stops.
class RemainingMembers {
 public:
  RemainingMembers(const ClusterView& view, GroupId group) : view_(view), group_(group) {}

  // Counts the members that a restart cannot make less useful to a group that is already impaired.
  void allow_remedies() {
    // A diverged group gets its majority back only through the rollback that needs a permit.
    counts_lagging_ = view_.get_mismatched_groups().contains(group_);
    const auto full_count = std::ranges::count_if(
        members_, [this](const format::Member& member) { return has_full_disk(member.node); });
    counts_full_ |= 2 * full_count >= std::ssize(members_);
  }

  bool contains(NodeId node) const {
    if (has_permit(view_.get_metadata(), node)) return false;
    if (counts_lagging_) return !view_.is_down(node);
    return report_ != nullptr && is_in_sync(view_, *report_, node) &&
           !has_problem(node, NodeProblem::kDiskStall) && (counts_full_ || !has_full_disk(node));
  }

  std::string find_blocker(NodeId stopped_node) const {
    if (!is_in_service(view_, group_) ||
        (keeps_member_majority(stopped_node) && keeps_target_majority(stopped_node))) {
      return {};
    }
    return describe_blocker(stopped_node);
  }

  bool is_needed_as_learner(NodeId node) const {
    return assignment_.membership.find_member(node) == nullptr && is_in_service(view_, group_) &&
           !keeps_target_majority(node);
  }

  std::string describe_blocker(NodeId stopped_node) const {
    std::vector<NodeId> nodes = assignment_.list_member_nodes();
    std::ranges::copy(assignment_.target_nodes, std::back_inserter(nodes));
    std::string reason = get_group_health(view_, group_).reason;
    for (const NodeId node : nodes) {
      if (node == stopped_node) continue;
      if (has_permit(view_.get_metadata(), node)) {
        reason = fmt::format("node {} holds a restart permit", node);
      } else if (reason.empty() && has_full_disk(node)) {
        reason = fmt::format("a disk of node {} is full", node);
      }
    }
    return fmt::format("{} would have no caught-up majority: {}", view_.format_group(group_),
                       reason);
  }

 private:
  bool has_problem(NodeId node, NodeProblem problem) const {
    return view_.get_observation(node).replica_problems.contains(get_problem_key(problem));
  }

  // A member with a full disk stays in sync until the next append. With several disks, any one of
  // them may be that of the replica.
  bool has_full_disk(NodeId node) const {
    return view_.get_observation(node).report.is_disk_full ||
           has_problem(node, NodeProblem::kDiskSpace);
  }

  bool keeps_member_majority(NodeId stopped_node) const {
    const auto remaining_count = std::ranges::count_if(members_, [&](const format::Member& member) {
      return member.node != stopped_node && contains(member.node);
    });
    return members_.size() == 1 ||
           std::cmp_greater_equal(remaining_count, assignment_.membership.get_majority_size());
  }

  // The targets can become the members at any time. A learner does so only once it is caught up.
  bool keeps_target_majority(NodeId stopped_node) const {
    const std::vector<NodeId>& targets = assignment_.target_nodes;
    const auto absent_count = std::ranges::count_if(targets, [&](NodeId node) {
      const bool is_member = assignment_.membership.find_member(node) != nullptr;
      return node == stopped_node ||
             (is_member ? !contains(node) : has_permit(view_.get_metadata(), node));
    });
    return absent_count <= std::max<std::ptrdiff_t>(1, std::ssize(targets) / 2);
  }

  const ClusterView& view_;
  GroupId group_;
  const Assignment& assignment_ = *view_.get_metadata().find_assignment(group_);
  const std::vector<format::Member>& members_ = assignment_.membership.members;
  const GroupObservation* report_ = view_.find_serving_report(group_);
  bool counts_lagging_ = false;
  // The control group keeps committing on a full disk.
  bool counts_full_ = group_ == kControlGroup;
};

}  // namespace

bool has_permit(const ClusterMetadata& metadata, NodeId node) {
  return metadata.find_node(node)->permit.has_value();
}

bool is_voting_nowhere(const ClusterView& view, NodeId node) {
  if (view.is_down(node)) return true;
  const std::vector<GroupId> groups = view.list_distinct_groups(node);
  return !groups.empty() && std::ranges::all_of(groups, [&](GroupId group) {
    const GroupObservation* report = view.find_serving_report(group);
    return report != nullptr && std::ranges::count(report->in_sync_nodes, node) == 0;
  });
}

std::string find_restart_blocker(const ClusterView& view, NodeId node) {
  if (view.is_down(node)) return {};
  const bool is_voting = !is_voting_nowhere(view, node);
  for (const GroupId group : view.list_distinct_groups(node)) {
    RemainingMembers members(view, group);
    members.allow_remedies();
    if (is_voting) {
      if (std::string blocker = members.find_blocker(node); !blocker.empty()) return blocker;
    } else if (members.is_needed_as_learner(node)) {
      return members.describe_blocker(node);
    }
  }
  return {};
}

std::string find_readiness_blocker(const ClusterView& view, NodeId node) {
  for (const GroupId group : view.list_distinct_groups(node)) {
    const format::Membership& membership = view.get_metadata().find_assignment(group)->membership;
    const RemainingMembers members(view, group);
    if (membership.members.size() > 1 && membership.find_member(node) != nullptr &&
        !members.contains(node) && is_in_service(view, group)) {
      return members.describe_blocker(NodeId{});
    }
    for (const format::Member& member : membership.members) {
      if (std::string blocker = members.find_blocker(member.node); !blocker.empty()) return blocker;
    }
  }
  return {};
}

std::string find_move_blocker(const ClusterView& view, const Move& move) {
  // Permits do not protect a group of one.
  if (move.old_targets.size() == 1 && move.new_targets.size() == 1) return {};
  std::vector<NodeId> holders;
  std::size_t absent_count = 0;
  bool is_less_safe = move.new_targets.size() < move.old_targets.size();
  for (const NodeId node : move.new_targets) {
    const bool is_holder = has_permit(view.get_metadata(), node);
    if (is_holder || view.is_down(node)) ++absent_count;
    if (is_holder) holders.push_back(node);
    is_less_safe |= is_holder && std::ranges::count(move.old_targets, node) == 0;
  }
  if (holders.empty() || !is_less_safe || absent_count <= move.new_targets.size() / 2) return {};
  return fmt::format("{} would have no majority without nodes [{}], which hold restart permits",
                     view.format_group(move.group), join_values(holders, ", "));
}

}  // namespace vrlog::control
