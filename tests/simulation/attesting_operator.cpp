#include "attesting_operator.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::simulation {
namespace {

constexpr Duration kAttestationInterval = 4s;

// Whether the recorded log has an entry that the disk no longer holds.
bool has_lost_entries(const storage::RecoveredReplica& replica) {
  return !replica.state->damage.lost_heads.empty() || find_missing_op(replica);
}

bool has_lost_peer(SimulatedNode& node, SimulatedNode& damaged_node) {
  if (!node.is_running() || !damaged_node.is_running()) return false;
  const std::map<GroupId, storage::RecoveredReplica> remaining_replicas =
      damaged_node.read_usable_replicas();
  return std::ranges::any_of(node.read_usable_replicas(), [&](const auto& item) {
    const format::Member* member = item.second.state->membership.find_member(damaged_node.get_id());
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

void attest_if_waiting(environment::World& world, SimulatedNode& node,
                       SimulatedNode& damaged_node) {
  const auto on_statistics = [&](const node::NodeStatistics& statistics) {
    const auto is_waiting = [&](const node::ShardStatistics& shard) {
      const auto& counts = shard.replicas.unproven_counts_by_awaited_node;
      return counts.contains(damaged_node.get_id()) || counts.at(NodeId{}) > 0;
    };
    if (std::ranges::none_of(statistics.shards, is_waiting)) return;
    world.schedule_event({}, [&] {
      if (has_lost_peer(node, damaged_node)) attest_disk(node);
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
      if (&node != &damaged_node) attest_if_waiting(world, node, damaged_node);
    }
    schedule_attestations(world, cluster, damaged_node);
  });
}

}  // namespace vrlog::simulation
