#include "control/policy/permits.h"

#include <cstring>

#include "base/log.h"
#include "base/probe.h"
#include "control/policy/health.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr Duration kRequestLifetime = 5s;
// While the metadata is unchanged. Reports can end a wait too.
constexpr Duration kReservationInterval = 50ms;

// Until one node runs a build, one node at a time tries it.
std::string find_canary_blocker(const ClusterMetadata& metadata, NodeId node,
                                const std::string& build_id) {
  if (metadata.node_summary.settled_builds.contains(build_id)) return {};
  NodeId canary;
  for (const NodeId holder : metadata.node_summary.permit_holders) {
    if (holder != node && metadata.find_node(holder)->permit->target_build_id == build_id)
      canary = holder;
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
  for (const GroupId group : view.list_distinct_groups(node)) {
    if (is_comparing_digests(view, group) &&
        std::ranges::any_of(view.find_serving_report(group)->in_sync_nodes, runs_build))
      return fmt::format("{} has not compared state digests", view.format_group(group));
  }
  return {};
}

bool is_new_rollback(const ClusterView& view, const NodeInfo& node, const PermitRequest& request) {
  return !request.build_id.empty() && !request.precedes_pause &&
         is_rollback(view, node, request.build_id, request.build_version);
}

bool is_waiting_for_upgrade(const ClusterView& view, NodeId node, const PermitRequest& request) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  return !request.build_id.empty() && !info.permit && info.process_id == request.process_id &&
         view.is_up(node);
}

// Returns why an upgrade that is safe must wait in a large cluster.
std::string find_load_blocker(const ClusterView& view, NodeId node) {
  const std::size_t upgrade_count = view.permit_window.count_upgrades();
  if (view.permit_window.is_full())
    return "as many nodes are upgrading as the load of the cluster allows";
  const auto is_other_waiting = [&](const auto& entry) {
    return entry.first != node && is_waiting_for_upgrade(view, entry.first, entry.second);
  };
  // Its successor would have to learn of the waiting nodes again.
  if (node == view.control_primary && upgrade_count > 0 &&
      std::ranges::any_of(view.permit_requests, is_other_waiting))
    return "the control primary follows the other nodes that wait";
  return {};
}

std::string find_permit_blocker(const ClusterView& view, const NodeInfo& node,
                                const PermitRequest& request) {
  const ClusterMetadata& metadata = view.get_metadata();
  const std::string& build_id = request.build_id;
  const bool is_exempt_from_pause = build_id.empty() || is_new_rollback(view, node, request);
  if (const auto blocked = metadata.roll.blocked_builds.find(build_id);
      blocked != metadata.roll.blocked_builds.end()) {
    return fmt::format("build {:?} is blocked until `vrlog upgrade resume`: {}", build_id,
                       blocked->second);
  }
  if (metadata.formats.pending_finalize) return "`vrlog upgrade finalize` is in progress";
  if (is_voting_nowhere(view, node.id)) return find_restart_blocker(view, node.id);
  if (!is_exempt_from_pause && !metadata.roll.pause_reason.empty()) {
    return fmt::format("the roll is paused: {}", metadata.roll.pause_reason);
  }
  if (!is_exempt_from_pause && view.now < view.overload_end_time)
    return "some nodes answer the control primary late";
  if (!build_id.empty() && !is_rollback(view, node, build_id, request.build_version)) {
    if (std::string blocker = find_digest_blocker(view, node.id, build_id); !blocker.empty())
      return blocker;
  }
  if (std::string blocker = find_restart_blocker(view, node.id); !blocker.empty()) return blocker;
  if (build_id.empty()) return {};
  if (view.is_large() && !request.is_reserved) {
    if (std::string blocker = find_load_blocker(view, node.id); !blocker.empty()) return blocker;
  }
  return find_canary_blocker(metadata, node.id, build_id);
}

void store_permit(ClusterView& view, NodeId node, const std::string& build_id) {
  log_info("event=permit_granted node={} target_build_id={:?}", node, build_id);
  if (!build_id.empty()) view.permit_window.record_grant(node, view.now);
  view.change_node(node, [&](NodeInfo& changed) {
    changed.permit = {.process_id = changed.process_id, .target_build_id = build_id};
  });
}

void end_permit(ClusterView& view, NodeId node) {
  // Release 1.6.0 can leave a drain without a permit.
  const NodeInfo& holder = *view.get_metadata().find_node(node);
  if (!holder.permit && !holder.is_draining) return;
  log_info("event=permit_released node={}", node);
  view.permit_window.record_release(node);
  view.change_node(node, [](NodeInfo& info) {
    info.permit.reset();
    info.is_draining = false;
  });
}

void end_upgrade_permit(ClusterView& view, NodeId node) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  if (!info.is_draining || !info.permit) return end_permit(view, node);
  if (!info.has_upgrade_permit()) return;
  view.permit_window.record_release(node);
  // The drain passes to the process that serves the node now, and ends with the next one.
  view.change_node(node,
                   [](NodeInfo& changed) { changed.permit = {.process_id = changed.process_id}; });
}

// Returns a permit holder in a group of node that has no further spare member, or NodeId{}.
NodeId find_conflicting_holder(const ClusterView& view, NodeId node) {
  const ClusterMetadata& metadata = view.get_metadata();
  for (const GroupId group : view.list_distinct_groups(node)) {
    const std::vector<format::Member>& members =
        metadata.find_assignment(group)->membership.members;
    std::size_t holder_count = 0;
    for (const format::Member& member : members) {
      if (has_permit(metadata, member.node) &&
          ++holder_count == count_spare_members(members.size()))
        return member.node;
    }
  }
  return {};
}

// Primaries need a moment to report that the previous process has left.
bool has_current_reports(const ClusterView& view, NodeId node) {
  return view.now - view.get_observation(node).liveness_change_time >=
         view.options.heartbeat_interval;
}

bool has_pending_digests(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(view.list_distinct_groups(node),
                             [&](GroupId group) { return is_comparing_digests(view, group); });
}

bool has_permit_ended(const ClusterView& view, const NodeInfo& node) {
  if (!view.is_up(node.id)) return false;
  if (node.process_id == node.permit->process_id) {
    const auto request = view.permit_requests.find(node.id);
    if (request == view.permit_requests.end()) return false;
    const Duration silence = view.now - request->second.last_poll_time;
    return request->second.is_reserved ? silence > kRequestLifetime
                                       : !node.is_draining && silence > view.options.permit_timeout;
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
    if (view.roll_start_time && observation.was_ever_up && view.now >= observation.grace_end_time &&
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

bool needs_restart_waves(const ClusterView& view) {
  const std::optional<FleetRoll>& roll = view.get_metadata().roll.fleet_roll;
  return view.is_large() && (view.permit_requests.size() > 1 || (roll && roll->is_active()));
}

std::size_t get_restart_wave(const ClusterView& view, NodeId node) {
  if (!view.restart_waves) return 0;
  const auto found = view.restart_waves->find(node);
  return found != view.restart_waves->end() ? found->second : 0;
}

void record_process_activity(ClusterView& view, NodeId node) {
  // During a takeover, the predecessor sends heartbeats while its successor already replicates.
  if (view.get_metadata().find_node(node)->has_upgrade_permit()) return;
  if (view.get_mismatched_groups().empty()) {
    view.nodes_heard_during_mismatch.erase(node);
  } else {
    view.nodes_heard_during_mismatch.insert(node);
  }
}

// This skips the nodes that are unlikely to get a permit. Their polls examine every rule.
void reserve_permits(ClusterView& view) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (!view.restart_waves || view.permit_window.is_full() || !metadata.roll.pause_reason.empty() ||
      !view.get_mismatched_groups().empty() || view.now < view.overload_end_time ||
      (metadata.version == view.reservation_version &&
       view.now - view.reservation_time < kReservationInterval))
    return;
  std::vector<std::pair<std::size_t, NodeId>> candidates;
  for (const auto& [node, request] : view.permit_requests) {
    if ((request.conflicting_holder == NodeId{} ||
         !has_permit(metadata, request.conflicting_holder)) &&
        metadata.node_summary.settled_builds.contains(request.build_id) &&
        is_waiting_for_upgrade(view, node, request))
      candidates.emplace_back(
          node == view.control_primary ? SIZE_MAX : get_restart_wave(view, node), node);
  }
  std::ranges::sort(candidates);
  for (const auto& [wave, node] : candidates) {
    if (view.permit_window.is_full()) break;
    PermitRequest& request = view.permit_requests.at(node);
    request.conflicting_holder = find_conflicting_holder(view, node);
    if (request.conflicting_holder != NodeId{} ||
        !find_permit_blocker(view, *metadata.find_node(node), request).empty())
      continue;
    request.is_reserved = true;
    request.waiting_reason.clear();
    store_permit(view, node, request.build_id);
  }
  view.reservation_version = metadata.version;
  view.reservation_time = view.now;
}

std::string acquire_permit(ClusterView& view, NodeId node, const std::string& target_build_id,
                           const std::string& target_build_version) {
  if (view.get_metadata().find_node(node)->state == NodeState::kDecommissioned) return {};
  if (!target_build_id.empty()) record_process_activity(view, node);
  if (!target_build_id.empty() && !view.roll_start_time) view.roll_start_time = view.now;
  // The nodes that wait precede this one.
  reserve_permits(view);
  PermitRequest& request = view.permit_requests[node];
  if (request.build_id != target_build_id) {
    if (request.is_reserved) end_upgrade_permit(view, node);
    request = {.build_id = target_build_id};
  }
  const std::shared_ptr<const NodeInfo> info = view.get_metadata().nodes.at(node);
  request.build_version = target_build_version;
  request.process_id = info->process_id;
  request.last_poll_time = view.now;
  // A drain shares the permit of a running upgrade.
  const bool is_held =
      info->permit && info->permit->process_id == info->process_id &&
      (target_build_id.empty() || info->permit->target_build_id == target_build_id);
  if (is_held && !request.is_reserved)
    return request.waiting_reason = find_restart_blocker(view, node);
  // What has happened since a reservation can still prevent the restart.
  request.waiting_reason = find_permit_blocker(view, *info, request);
  const bool was_reserved = std::exchange(request.is_reserved, false);
  if (request.waiting_reason.empty()) {
    if (is_new_rollback(view, *info, request)) view.rolled_back_builds.insert(info->build_id);
    if (!is_held) store_permit(view, node, target_build_id);
  } else if (was_reserved) {
    end_upgrade_permit(view, node);
  }
  return request.waiting_reason;
}

bool awaits_digests(const ClusterView& view, const NodeInfo& node, const std::string& build_id) {
  if (!node.permit || build_id.empty() || node.permit->target_build_id != build_id) return false;
  return node.process_id == node.permit->process_id || !has_current_reports(view, node.id) ||
         has_pending_digests(view, node.id);
}

void release_permit(ClusterView& view, NodeId node) {
  view.permit_requests.erase(node);
  end_permit(view, node);
}

void release_upgrade_permit(ClusterView& view, NodeId node) {
  view.permit_requests.erase(node);
  end_upgrade_permit(view, node);
}

void release_drain_permit(ClusterView& view, NodeId node) {
  const NodeInfo& info = *view.get_metadata().find_node(node);
  if (info.has_upgrade_permit()) {
    if (info.is_draining)
      view.change_node(node, [](NodeInfo& changed) { changed.is_draining = false; });
    return;
  }
  release_permit(view, node);
}

std::vector<NodeId> list_permit_holders(const ClusterMetadata& metadata) {
  const std::set<NodeId>& holders = metadata.node_summary.permit_holders;
  return {holders.begin(), holders.end()};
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
  reserve_permits(view);
  view.permit_window.adjust_limit(view.now, /*is_rolling=*/!view.permit_requests.empty());
}

}  // namespace vrlog::control
