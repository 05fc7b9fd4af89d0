#include "attesting_operator.h"

#include "base/log.h"
#include "base/probe.h"
#include "vsr/protocol_entry.h"

namespace vrlog::simulation {
namespace {

constexpr Duration kAttestationInterval = 4s;

// Whether the recorded log has an entry that the disk no longer holds.
bool has_lost_entries(const storage::RecoveredReplica& replica) {
  const format::LogDamage& damage = replica.state->damage;
  return damage.lost_heads.size() > (damage.has_unknown_lost_writes() ? 1 : 0) ||
         find_missing_op(replica);
}

// Returns the member on node_id that a reconfiguration at the head of any log adds to each group.
// A replica without proof accepts such a log only after that member has reported.
std::map<GroupId, format::Member> find_joining_members(Cluster& cluster, NodeId node_id) {
  std::map<GroupId, format::Member> members;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    for (const auto& [group, replica] : node.read_usable_replicas()) {
      if (replica.entries.empty() || replica.entries.back().kind != format::EntryKind::kReconfigure)
        continue;
      const format::Membership next = vsr::get_next_membership(replica.entries.back());
      if (const format::Member* member = next.find_member(node_id)) members[group] = *member;
    }
  }
  return members;
}

std::uint64_t count_groups_with_lost_peer(Cluster& cluster, SimulatedNode& node,
                                          SimulatedNode& damaged_node) {
  if (!node.is_running() || !damaged_node.is_running()) return 0;
  const std::map<GroupId, storage::RecoveredReplica> remaining_replicas =
      damaged_node.read_usable_replicas();
  const std::map<GroupId, format::Member> joining_members =
      find_joining_members(cluster, damaged_node.get_id());
  return std::ranges::count_if(node.read_usable_replicas(), [&](const auto& item) {
    const format::Member* member = item.second.state->membership.find_member(damaged_node.get_id());
    if (member == nullptr && joining_members.contains(item.first))
      member = &joining_members.at(item.first);
    const auto found = remaining_replicas.find(item.first);
    return member != nullptr &&
           (found == remaining_replicas.end() || found->second.state->identity != *member ||
            has_lost_entries(found->second));
  });
}

void attest_disk(SimulatedNode& node) {
  hit_probe<"simulator.disk_attested">();
  log_info("event=simulator_attests node={}", node.get_id());
  node.post_call([id = node.get_id().value](node::Node& running) {
    running.call_admin("node.attest_disk", {{"node_ids", nlohmann::json::array({id})}},
                       [](const Result<nlohmann::json>& /*result*/) {});
  });
}

// An old build boots on a backup from before a finalize, and only a control primary makes it exit.
bool has_outdated_peer(SimulatedNode& node, const SimulatedNode& damaged_node) {
  return node.is_running() && damaged_node.is_running() &&
         damaged_node.get_sender().restore_count > 0 && damaged_node.lacks_format_level(node);
}

void reinstall_new_build(SimulatedNode& node) {
  log_info("event=simulator_reinstalls_build node={}", node.get_id());
  node.install_build(Build::kNew);
  node.get_machine().kill_processes();
}

// The awaited member is on a volume that has failed and is readable again.
void return_failed_volumes(environment::World& world, SimulatedNode& node) {
  const auto on_statistics = [&](const node::NodeStatistics& statistics) {
    if (std::ranges::all_of(statistics.volumes, &std::string::empty,
                            &replica::VolumeStatus::failure))
      return;
    log_info("event=simulator_returns_volumes node={}", node.get_id());
    world.schedule_event({}, [&] { node.get_machine().kill_processes(); });
  };
  node.post_call(
      [on_statistics](node::Node& running) { running.collect_statistics(on_statistics); });
}

void resolve_freshness_wait(environment::World& world, Cluster& cluster, SimulatedNode& node,
                            SimulatedNode& damaged_node) {
  const auto on_statistics = [&](const node::NodeStatistics& statistics) {
    std::uint64_t waiting_count = 0;
    for (const node::ShardStatistics& shard : statistics.shards) {
      for (const auto& [awaited_node, count] : shard.replicas.unproven_counts_by_awaited_node) {
        if (awaited_node == damaged_node.get_id() || awaited_node == NodeId{})
          waiting_count += count;
      }
    }
    if (waiting_count == 0) return;
    world.schedule_event({}, [&, waiting_count] {
      // An attestation covers the whole node, so it would also hide a wait without a lost peer.
      if (waiting_count <= count_groups_with_lost_peer(cluster, node, damaged_node)) {
        attest_disk(node);
      } else if (has_outdated_peer(node, damaged_node)) {
        reinstall_new_build(damaged_node);
      } else {
        return_failed_volumes(world, damaged_node);
      }
    });
  };
  node.post_call(
      [on_statistics](node::Node& running) { running.collect_statistics(on_statistics); });
}

}  // namespace

void schedule_attestations(environment::World& world, Cluster& cluster,
                           SimulatedNode& damaged_node) {
  world.schedule_event(kAttestationInterval, [&] {
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (&node != &damaged_node) resolve_freshness_wait(world, cluster, node, damaged_node);
    }
    schedule_attestations(world, cluster, damaged_node);
  });
}

}  // namespace vrlog::simulation
