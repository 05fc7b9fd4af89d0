#include "control/policy/permits.h"

#include <cstring>

#include "base/log.h"
#include "base/probe.h"
#include "control/policy/health.h"
#include "control/rate_limit.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr Duration kRequestLifetime = 5s;
// Each upgrade costs every control node a TLS handshake, and the primary dozens of messages.
constexpr Duration kPermitInterval = 50ms;
constexpr int kMaxPermitBurstCount = 25;

// Returns true only if every group of node is known to work without it.
bool is_voting_nowhere(const ClusterView& view, NodeId node) {
  if (view.is_down(node)) return true;
  const std::vector<GroupId>& groups = view.list_groups(node);
  return !groups.empty() && std::ranges::all_of(groups, [&](GroupId group) {
    const GroupObservation* report = view.find_serving_report(group);
    return report != nullptr && std::ranges::count(report->in_sync_nodes, node) == 0;
  });
}

std::string find_group_blocker(const ClusterView& view, GroupId group, NodeId node) {
  const ClusterMetadata& metadata = view.get_metadata();
  const Assignment& assignment = *metadata.find_assignment(group);
  if (!is_in_service(view, group) || assignment.membership.members.size() == 1) return {};
  const GroupObservation* report = view.find_serving_report(group);
  // A diverged group gets its majority back only through the rollback that needs this permit.
  const bool is_diverged = view.get_mismatched_groups().contains(group);
  std::size_t remaining_count = 0;
  NodeId other_holder;
  for (const format::Member& member : assignment.membership.members) {
    if (member.node == node) continue;
    if (has_permit(metadata, member.node)) {
      other_holder = member.node;
    } else if ((is_diverged && !view.is_down(member.node)) ||
               (report != nullptr && is_in_sync(view, *report, member.node))) {
      ++remaining_count;
    }
  }
  // The targets can become the members at any time.
  std::size_t absent_target_count = 0;
  for (const NodeId target : assignment.target_nodes) {
    if (target != node && has_permit(metadata, target)) other_holder = target;
    if (target == node || has_permit(metadata, target)) ++absent_target_count;
  }
  if (remaining_count >= assignment.membership.get_majority_size() &&
      absent_target_count <= std::max<std::size_t>(1, assignment.target_nodes.size() / 2)) {
    return {};
  }
  return fmt::format("{} would have no caught-up majority: {}", view.format_group(group),
                     other_holder != NodeId{}
                         ? fmt::format("node {} holds a restart permit", other_holder)
                         : get_group_health(view, group).reason);
}

// Until one node runs a build, one node at a time tries it.
std::string find_canary_blocker(const ClusterMetadata& metadata, NodeId node,
                                const std::string& build_id) {
  NodeId canary;
  for (const auto& [id, info] : metadata.nodes) {
    if (info->build_id == build_id && !info->permit) return {};
    if (id != node && info->permit && info->permit->target_build_id == build_id) canary = id;
  }
  if (canary == NodeId{}) return {};
  return fmt::format("node {} is the first to try build {:?}", canary, build_id);
}

// After a rollback, the node's previous build is the newer one.
bool is_rollback(const ClusterView& view, const NodeInfo& node, const std::string& build_id,
                 const std::string& build_version) {
  if (build_id != node.previous_build_id || view.rolled_back_builds.contains(build_id))
    return false;
  return strverscmp(build_version.c_str(), node.build_version.c_str()) <= 0;
}

// A group that lacks a member stays at kPending until that member returns, and holds up no permit.
bool is_comparing_digests(const ClusterView& view, GroupId group) {
  const GroupObservation* report = view.find_serving_report(group);
  return report != nullptr && (report->digest_state == DigestState::kPendingInSync ||
                               (report->digest_state == DigestState::kPending &&
                                report->in_sync_nodes.size() == report->membership.members.size()));
}

// A new primary knows of no mismatch that its predecessor has found.
std::string find_digest_blocker(const ClusterView& view, NodeId node, const std::string& build_id) {
  if (!view.get_mismatched_groups().empty()) {
    return fmt::format("the state digests of {} differ, so only a rollback is permitted",
                       view.format_group(*view.get_mismatched_groups().begin()));
  }
  const auto runs_build = [&](NodeId member) {
    const NodeInfo* info = view.get_metadata().find_node(member);
    return info != nullptr && info->build_id == build_id;
  };
  if (runs_build(node)) return {};
  for (const GroupId group : view.list_groups(node)) {
    if (is_comparing_digests(view, group) &&
        std::ranges::any_of(view.find_serving_report(group)->in_sync_nodes, runs_build))
      return fmt::format("{} has not compared state digests", view.format_group(group));
  }
  return {};
}

std::string find_permit_blocker(const ClusterView& view, const NodeInfo& node,
                                const std::string& build_id, const std::string& build_version,
                                bool is_exempt_from_pause) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (const auto blocked = metadata.roll.blocked_builds.find(build_id);
      blocked != metadata.roll.blocked_builds.end()) {
    return fmt::format("build {:?} is blocked until `vrlog upgrade resume`: {}", build_id,
                       blocked->second);
  }
  if (metadata.formats.pending_finalize) return "`vrlog upgrade finalize` is in progress";
  if (is_voting_nowhere(view, node.id)) return {};
  if (!is_exempt_from_pause && !metadata.roll.pause_reason.empty()) {
    return fmt::format("the roll is paused: {}", metadata.roll.pause_reason);
  }
  if (!build_id.empty() && !is_rollback(view, node, build_id, build_version)) {
    if (std::string blocker = find_digest_blocker(view, node.id, build_id); !blocker.empty())
      return blocker;
  }
  if (std::string blocker = find_restart_blocker(view, node.id); !blocker.empty()) return blocker;
  if (build_id.empty()) return {};
  if (metadata.nodes.size() >= kMinLargeClusterSize && view.now < view.next_permit_time)
    return fmt::format("at most {} nodes a second start an upgrade", 1s / kPermitInterval);
  return find_canary_blocker(metadata, node.id, build_id);
}

// Primaries need a moment to report that the previous process has left.
bool has_current_reports(const ClusterView& view, NodeId node) {
  return view.now - view.get_observation(node).liveness_change_time >=
         view.options.heartbeat_interval;
}

bool has_pending_digests(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(view.list_groups(node),
                             [&](GroupId group) { return is_comparing_digests(view, group); });
}

bool has_permit_ended(const ClusterView& view, const NodeInfo& node) {
  if (!view.is_up(node.id)) return false;
  if (node.process_id == node.permit->process_id) {
    const auto request = view.permit_requests.find(node.id);
    return !node.is_draining && request != view.permit_requests.end() &&
           view.now - request->second.last_poll_time > view.options.permit_timeout;
  }
  // The next restart would send the clients to a node that they cannot reach yet.
  if (list_node_problems(view, node.id).contains(NodeProblem::kNewAddress)) return false;
  return has_current_reports(view, node.id) && !has_pending_digests(view, node.id) &&
         count_lagging_replicas(view, node.id, /*min_member_count=*/2) == 0;
}

void update_automatic_pause(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  RollState roll = metadata.roll;
  // Such a roll has gates of its own, and continues around a node that has failed.
  if (roll.fleet_roll && roll.fleet_roll->is_active()) return;
  if (!roll.pause_reason.empty() && roll.failed_nodes.empty()) return;
  for (const NodeId node : view.get_down_nodes()) {
    const NodeObservation& observation = view.get_observation(node);
    if (view.roll_start_time && observation.was_ever_up &&
        observation.liveness_change_time > *view.roll_start_time && !has_permit(metadata, node)) {
      roll.failed_nodes.insert(node);
    }
  }
  std::erase_if(roll.failed_nodes, [&](NodeId node) {
    return view.is_up(node) || metadata.find_node(node)->state != NodeState::kActive;
  });
  if (roll.failed_nodes == metadata.roll.failed_nodes) return;
  if (roll.failed_nodes.empty()) {
    roll.pause_reason.clear();
    log_info("event=roll_resumed");
  } else {
    hit_probe<"control.roll_paused_by_failure">();
    roll.pause_reason = fmt::format("node {} failed; start it, or run `vrlog upgrade resume`",
                                    join_values(roll.failed_nodes, ", "));
    log_warning("event=roll_paused failed_nodes={}", join_values(roll.failed_nodes, ","));
  }
  view.change_metadata({.roll = std::move(roll)});
}

}  // namespace

void record_process_activity(ClusterView& view, NodeId node) {
  const std::optional<RestartPermit>& permit = view.get_metadata().find_node(node)->permit;
  // During a takeover, the predecessor sends heartbeats while its successor already replicates.
  if (permit && !permit->target_build_id.empty()) return;
  if (view.get_mismatched_groups().empty()) {
    view.nodes_heard_during_mismatch.erase(node);
  } else {
    view.nodes_heard_during_mismatch.insert(node);
  }
}

bool has_permit(const ClusterMetadata& metadata, NodeId node) {
  return metadata.find_node(node)->permit.has_value();
}

std::string find_restart_blocker(const ClusterView& view, NodeId node) {
  if (is_voting_nowhere(view, node)) return {};
  for (const GroupId group : view.list_groups(node)) {
    std::string blocker = find_group_blocker(view, group, node);
    if (!blocker.empty()) return blocker;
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

std::string acquire_permit(ClusterView& view, NodeId node, const std::string& target_build_id,
                           const std::string& target_build_version) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  if (info.state == NodeState::kDecommissioned) return {};
  if (!target_build_id.empty()) record_process_activity(view, node);
  if (!target_build_id.empty() && !view.roll_start_time) view.roll_start_time = view.now;
  // A drain shares the permit of a running upgrade.
  const bool is_held = info.permit && info.permit->process_id == info.process_id &&
                       (target_build_id.empty() || info.permit->target_build_id == target_build_id);
  PermitRequest& request = view.permit_requests[node];
  if (request.build_id != target_build_id) request = {.build_id = target_build_id};
  const bool is_new_rollback = !target_build_id.empty() && !request.precedes_pause &&
                               is_rollback(view, info, target_build_id, target_build_version);
  const bool is_exempt_from_pause = target_build_id.empty() || is_new_rollback;
  std::string blocker = is_held ? find_restart_blocker(view, node)
                                : find_permit_blocker(view, info, target_build_id,
                                                      target_build_version, is_exempt_from_pause);
  request.last_poll_time = view.now;
  request.waiting_reason = blocker;
  if (!is_held && blocker.empty()) {
    charge_event(view.next_permit_time, view.now, kPermitInterval, kMaxPermitBurstCount);
    if (is_new_rollback) view.rolled_back_builds.insert(info.build_id);
    log_info("event=permit_granted node={} target_build_id={:?}", node, target_build_id);
    view.change_node(node, [&](NodeInfo& changed) {
      changed.permit = {.process_id = changed.process_id, .target_build_id = target_build_id};
    });
  }
  return blocker;
}

bool awaits_digests(const ClusterView& view, const NodeInfo& node, const std::string& build_id) {
  if (!node.permit || build_id.empty() || node.permit->target_build_id != build_id) return false;
  return node.process_id == node.permit->process_id || !has_current_reports(view, node.id) ||
         has_pending_digests(view, node.id);
}

void release_permit(ClusterView& view, NodeId node) {
  view.permit_requests.erase(node);
  if (!has_permit(view.get_metadata(), node)) return;
  log_info("event=permit_released node={}", node);
  view.change_node(node, [](NodeInfo& info) {
    info.permit.reset();
    info.is_draining = false;
  });
}

void release_upgrade_permit(ClusterView& view, NodeId node) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  if (!info.is_draining || !info.permit) return release_permit(view, node);
  view.permit_requests.erase(node);
  if (info.permit->target_build_id.empty()) return;
  // The drain passes to the process that serves the node now, and ends with the next one.
  view.change_node(node,
                   [](NodeInfo& changed) { changed.permit = {.process_id = changed.process_id}; });
}

void release_drain_permit(ClusterView& view, NodeId node) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  if (info.permit && !info.permit->target_build_id.empty()) {
    if (info.is_draining)
      view.change_node(node, [](NodeInfo& changed) { changed.is_draining = false; });
    return;
  }
  release_permit(view, node);
}

std::vector<NodeId> list_permit_holders(const ClusterMetadata& metadata) {
  std::vector<NodeId> holders;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->permit) holders.push_back(id);
  }
  return holders;
}

void advance_roll(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  for (const NodeId node : list_permit_holders(metadata)) {
    // The timeout of a permit from an earlier control primary starts now.
    view.permit_requests.try_emplace(node, PermitRequest{.last_poll_time = view.now});
    if (has_permit_ended(view, *metadata.find_node(node))) release_upgrade_permit(view, node);
  }
  std::erase_if(view.permit_requests, [&](const auto& entry) {
    return view.now - entry.second.last_poll_time > kRequestLifetime &&
           !has_permit(metadata, entry.first);
  });
  if (metadata.roll.pause_reason.empty()) view.rolled_back_builds.clear();
  if (view.permit_requests.empty()) view.roll_start_time.reset();
  update_automatic_pause(view);
}

}  // namespace vrlog::control
