#include "control/policy/health.h"

#include "control/text.h"

namespace vrlog::control {
namespace {

// Returns an empty string if nothing is known to be wrong with the member on node.
std::string describe_member_problem(const ClusterView& view, GroupId group, NodeId node) {
  const NodeObservation& observation = view.get_observation(node);
  if (observation.liveness == Liveness::kDown) return fmt::format("node {} is down", node);
  if (observation.liveness == Liveness::kUnknown)
    return fmt::format("node {} has not reported", node);
  const auto problem = observation.replica_problems.find(group);
  if (problem == observation.replica_problems.end()) return {};
  return fmt::format("node {}: {}", node, problem->second);
}

// Adds a reason for each member whose disk is full or stalled. Returns whether too few others
// remain.
bool add_disk_problems(const ClusterView& view, GroupId group, std::vector<std::string>& reasons) {
  const format::Membership& membership = view.get_metadata().find_assignment(group)->membership;
  std::size_t problem_count = 0;
  std::size_t full_count = 0;
  std::size_t writable_count = 0;
  for (const format::Member& member : membership.members) {
    const NodeObservation& observation = view.get_observation(member.node);
    if (observation.liveness == Liveness::kDown) continue;
    // The control group keeps committing on a full disk.
    const bool is_full = observation.report.is_disk_full && group != kControlGroup;
    if (is_full ||
        observation.replica_problems.contains(get_problem_key(NodeProblem::kDiskStall))) {
      reasons.push_back(
          fmt::format("the disk of node {} is {}", member.node, is_full ? "full" : "stalled"));
      ++problem_count;
      if (is_full) ++full_count;
    } else {
      ++writable_count;
    }
  }
  if (problem_count == 0 || writable_count >= membership.get_majority_size()) return false;
  if (writable_count + full_count >= membership.get_majority_size()) {
    reasons.push_back(fmt::format("appends resume once {} more of its nodes have space",
                                  membership.get_majority_size() - writable_count));
  }
  return true;
}

// A node that left the group while it was down keeps a replica with another history.
void add_departed_forks(const ClusterView& view, GroupId group, std::vector<std::string>& reasons) {
  for (const NodeId node : view.get_forked_nodes()) {
    if (view.get_problem_code(node, group) == ReplicaProblem::kForked &&
        view.get_metadata().find_assignment(group)->membership.find_member(node) == nullptr) {
      reasons.push_back(describe_member_problem(view, group, node));
    }
  }
}

// A backup reports a problem soon after it has lost its primary. If none comes, that primary has
// probably lost only its control session.
bool has_unreported_primary(const ClusterView& view, GroupId group) {
  const Assignment& assignment = *view.get_metadata().find_assignment(group);
  std::size_t down_count = 0;
  std::size_t backup_count = 0;
  for (const format::Member& member : assignment.membership.members) {
    const NodeObservation& observation = view.get_observation(member.node);
    if (view.now - observation.liveness_change_time < view.options.session_timeout) return false;
    if (view.is_down(member.node)) ++down_count;
    if (view.is_up(member.node) && !observation.replica_problems.contains(group)) ++backup_count;
  }
  return !assignment.is_sealed && down_count > 0 && backup_count > 0 &&
         1 + backup_count >= assignment.membership.get_majority_size();
}

// For a group without a primary. A handover, a view change or a takeover of a process needs a
// moment, and its reports another, during which clients only wait.
bool is_changing_primary(const ClusterView& view, GroupId group) {
  const auto is_recent = [&](MonotonicTime time) {
    return view.now - time < view.options.session_timeout;
  };
  const ClusterMetadata& metadata = view.get_metadata();
  const format::Membership& membership = metadata.find_assignment(group)->membership;
  MonotonicTime first_report_time = view.now;
  std::size_t present_count = 0;
  for (const format::Member& member : membership.members) {
    const MonotonicTime change_time = view.get_observation(member.node).liveness_change_time;
    const bool is_upgrading =
        metadata.find_node(member.node)->has_upgrade_permit() && is_recent(change_time);
    if (!view.is_up(member.node) && !is_upgrading) continue;
    ++present_count;
    first_report_time = std::min(first_report_time, change_time);
  }
  // Without a control quorum, the view is built for one request and knows no times.
  return view.has_control_quorum() && present_count >= membership.get_majority_size() &&
         is_recent(view.find_primary_loss_time(group).value_or(first_report_time));
}

}  // namespace

NodeProblems list_node_problems(const ClusterView& view, NodeId node) {
  NodeProblems problems;
  const NodeObservation& observation = view.get_observation(node);
  if (observation.liveness == Liveness::kDown) return problems;
  if (observation.report.is_disk_full) problems[NodeProblem::kDiskSpace] = "its disk is full";
  const auto& reported = observation.replica_problems;
  for (auto entry = reported.upper_bound(kControlGroup);
       entry != reported.end() && entry->first.topic == kControlTopic; ++entry) {
    problems[static_cast<NodeProblem>(entry->first.partition)] = entry->second;
  }
  return problems;
}

bool is_in_service(const ClusterMetadata& metadata, GroupId group, bool has_majority) {
  const Assignment* assignment = metadata.find_assignment(group);
  if (assignment == nullptr || (assignment->is_sealed && !has_majority)) return false;
  const std::optional<TopicDeletion>& deletion = metadata.find_topic(group.topic)->config.deletion;
  return !deletion || !deletion->is_purged();
}

std::size_t count_unreplicated_groups(const ClusterMetadata& metadata,
                                      const std::optional<std::vector<NodeId>>& nodes) {
  std::size_t count = 0;
  for (const auto& [id, topic] : metadata.topics) {
    if (topic->config.deletion) continue;
    count += std::ranges::count_if(topic->partitions, [&](const auto& assignment) {
      const std::vector<format::Member>& members = assignment->membership.members;
      return members.size() == 1 &&
             (!nodes || std::ranges::count(*nodes, members.front().node) > 0);
    });
  }
  return count;
}

bool is_in_service(const ClusterView& view, GroupId group) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Assignment* assignment = metadata.find_assignment(group);
  const auto may_vote = [&](const format::Member& member) {
    return !view.is_down(member.node) &&
           metadata.find_node(member.node)->state != NodeState::kDecommissioned &&
           !view.get_observation(member.node).replica_problems.contains(group);
  };
  return is_in_service(
      metadata, group,
      assignment != nullptr && assignment->is_sealed &&
          (view.find_serving_report(group) != nullptr ||
           std::cmp_greater_equal(std::ranges::count_if(assignment->membership.members, may_vote),
                                  assignment->membership.get_majority_size())));
}

bool is_in_sync(const ClusterView& view, const GroupObservation& report, NodeId node) {
  const NodeObservation& observation = view.get_observation(node);
  return std::ranges::count(report.in_sync_nodes, node) > 0 &&
         observation.liveness == Liveness::kUp &&
         !observation.replica_problems.contains(report.group);
}

GroupHealth get_group_health(const ClusterView& view, GroupId group) {
  const GroupObservation* report = view.find_serving_report(group);
  std::vector<std::string> reasons;
  const bool may_serve = report == nullptr && has_unreported_primary(view, group);
  if (report == nullptr)
    reasons.emplace_back(may_serve ? "its backups follow a primary that does not report"
                                   : "no primary");
  if (view.get_mismatched_groups().contains(group))
    reasons.emplace_back("the state digests differ");
  std::size_t unknown_count = 0;
  for (const format::Member& member :
       view.get_metadata().find_assignment(group)->membership.members) {
    if (report != nullptr && is_in_sync(view, *report, member.node)) continue;
    if (view.get_observation(member.node).liveness == Liveness::kUnknown) ++unknown_count;
    std::string problem = describe_member_problem(view, group, member.node);
    if (!problem.empty()) {
      reasons.push_back(std::move(problem));
    } else if (report != nullptr) {
      reasons.push_back(fmt::format("node {} is catching up", member.node));
    }
  }
  const bool lacks_disks = add_disk_problems(view, group, reasons);
  add_departed_forks(view, group, reasons);
  if (reasons.empty()) return {};
  Health health = unknown_count == reasons.size() ? Health::kUnknown : Health::kDegraded;
  if (report == nullptr && (unknown_count > 0 || may_serve)) {
    health = Health::kUnknown;
  } else if (report == nullptr) {
    health = is_changing_primary(view, group) ? Health::kDegraded : Health::kUnavailable;
  }
  if (lacks_disks) health = Health::kUnavailable;
  return {.health = health, .reason = join_values(reasons, "; ")};
}

std::size_t count_lagging_replicas(const ClusterView& view, NodeId node,
                                   std::size_t min_member_count) {
  const auto is_lagging = [&](GroupId group) {
    const Assignment& assignment = *view.get_metadata().find_assignment(group);
    if (!is_in_service(view, group) || assignment.membership.members.size() < min_member_count ||
        assignment.membership.find_member(node) == nullptr)
      return false;
    const GroupObservation* report = view.find_serving_report(group);
    return report == nullptr || !is_in_sync(view, *report, node);
  };
  std::size_t replica_count = 0;
  for (const auto& [group, group_count] : view.list_group_classes(node))
    replica_count += is_lagging(group) ? group_count : 0;
  return replica_count;
}

}  // namespace vrlog::control
