#include "control/agent/leader_tracker.h"

#include "base/probe.h"
#include "control/rate_limit.h"

namespace vrlog::control {
namespace {

// The interval between two lookups at one node grows with the number of nodes that were asked,
// which limits a node to 200 lookups a second.
constexpr Duration kMinLookupInterval = 100ms;
constexpr Duration kLookupIntervalPerNode = 5ms;
// The first lookup at a node opens a connection. Without a limit, clients that list all partitions
// would connect every node to every other, and that overload would prolong the outage.
constexpr Duration kContactInterval = 200ms;
constexpr int kMaxContactBurstCount = 64;
// All nodes of a large cluster together open at most 500 connections a second.
constexpr Duration kContactIntervalPerNode = 2ms;
constexpr int kMaxLargeContactBurstCount = 8;

}  // namespace

void LeaderTracker::merge_leader(const LeaderInfo& leader) {
  if (cache_.get_latest().is_topic_deleted(leader.group.topic) || !table_.merge_leader(leader))
    return;
  if (changed_groups_.empty())
    context_.loop.defer_task(lifetime_.guard_callback([this] { publish_changes(); }));
  changed_groups_.insert(leader.group);
}

void LeaderTracker::look_up_leader(GroupId group) {
  if (const LeaderInfo* known = table_.find_leader(group)) {
    query_node(known->leader);
    Lookup& lookup = lookups_[known->leader];
    if (lookup.led_groups.contains(group) && !lookup.is_pending) return;
    // A leader that is slow to answer is not waited for.
    if (lookup.is_pending && context_.get_time() < lookup.next_time) {
      lookup.expected_groups.insert(group);
      return;
    }
  }
  query_replicas(group);
}

void LeaderTracker::query_replicas(GroupId group) {
  const Assignment* assignment = cache_.get_latest().find_assignment(group);
  if (assignment == nullptr) return;
  for (const format::Member& member : assignment->membership.members) query_node(member.node);
  for (const NodeId node : assignment->target_nodes) query_node(node);
}

bool LeaderTracker::try_charge_contact(NodeId node) {
  const std::size_t node_count = cache_.get_latest().nodes.size();
  const bool is_large = node_count >= kMinLargeClusterSize;
  // The node's own groups come first. Their members are few, and answer in any case.
  if (is_large && context_.network.is_connected(node, net::Lane::kReplication)) return true;
  const MonotonicTime now = context_.get_time();
  if (now < next_contact_time_) return false;
  charge_event(
      next_contact_time_, now,
      std::max(kContactInterval, kContactIntervalPerNode * static_cast<std::int64_t>(node_count)),
      is_large ? kMaxLargeContactBurstCount : kMaxContactBurstCount);
  return true;
}

void LeaderTracker::query_node(NodeId node) {
  Lookup& lookup = lookups_[node];
  if (lookup.is_pending || context_.get_time() < lookup.next_time) return;
  if (!lookup.was_contacted && !try_charge_contact(node)) return;
  lookup.was_contacted = true;
  hit_probe<"control.leader_lookup">();
  ++context_.statistics.leader_lookup_count;
  lookup.is_pending = true;
  lookup.next_time = context_.get_time() +
                     std::max(kMinLookupInterval, kLookupIntervalPerNode * std::ssize(lookups_));
  context_.transport.call_node<ReportSet>(
      node, ReportRequest{}, context_.options.control.session_timeout,
      [this, node](const Result<ReportSet>& reports) { handle_answer(node, reports); });
}

void LeaderTracker::handle_answer(NodeId node, const Result<ReportSet>& reports) {
  Lookup& lookup = lookups_[node];
  lookup.is_pending = false;
  lookup.led_groups.clear();
  if (reports) {
    for (const GroupReport& report : reports->groups) {
      lookup.led_groups.insert(report.group);
      merge_leader(make_leader_info(node, report));
    }
  }
  for (const GroupId group : std::exchange(lookup.expected_groups, {})) {
    if (!lookup.led_groups.contains(group)) query_replicas(group);
  }
}

void LeaderTracker::publish_changes() {
  std::vector<LeaderInfo> changes;
  for (const GroupId group : std::exchange(changed_groups_, {})) {
    if (const LeaderInfo* leader = table_.find_leader(group)) changes.push_back(*leader);
  }
  context_.host.publish_leaders(std::move(changes));
}

}  // namespace vrlog::control
