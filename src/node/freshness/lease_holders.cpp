#include "node/freshness/lease_holders.h"

#include <cerrno>
#include <system_error>

namespace vrlog::node {
namespace {

// The longest remaining duration for each absent member.
using Leases = std::map<NodeId, Duration>;

Leases list_leases(Shard& shard) {
  Leases leases;
  const ShardReplicas* replicas = shard.get_replicas();
  if (replicas == nullptr) return leases;
  const MonotonicTime now = shard.get_loop().get_monotonic_time();
  const auto add_lease = [&](NodeId node, Duration duration) {
    if (duration > Duration::zero()) leases[node] = std::max(leases[node], duration);
  };
  replicas->for_each_replica([&](const replica::HostedReplica& replica) {
    const vsr::Replica& protocol = replica.get_protocol();
    add_lease(protocol.get_durable_state().pairing.partner,
              protocol.get_remaining_cover_duration(now));
    if (replica.get_group() != kControlGroup || !protocol.needs_freshness_proof() ||
        protocol.get_membership().members.size() != 3)
      return;
    for (const format::Member& member : protocol.get_membership().members) {
      if (member.node != shard.get_options().node_id &&
          !protocol.has_reported_since_boot(member.node))
        add_lease(member.node, replicas->get_remaining_saved_proof_duration());
    }
  });
  return leases;
}

// kUnavailable also covers a proxy that accepts a connection and then closes or resets it.
bool is_connection_refused(const Error& error) {
  return error.code == ErrorCode::kUnavailable &&
         error.message.ends_with(std::system_category().message(ECONNREFUSED));
}

bool has_process_ended(const control::ClusterMetadata& metadata, NodeId node,
                       const Result<net::PeerIdentity>& probed) {
  if (!probed) return is_connection_refused(probed.error());
  const control::NodeInfo* info = metadata.find_node(node);
  return probed->node_id == node && info != nullptr && probed->disk_id != info->disk_id;
}

}  // namespace

void find_ended_lease_holders(const ShardSet& shards, const control::Agent& agent,
                              std::set<NodeId> stopped_nodes,
                              Function<void(std::set<NodeId>)> on_done) {
  auto ended_nodes = std::make_shared<std::set<NodeId>>(std::move(stopped_nodes));
  shards.query_all(&list_leases, [&shards, &agent, ended_nodes, on_done = std::move(on_done)](
                                     std::vector<Leases> shard_leases) mutable {
    Leases leases;
    for (Leases& part : shard_leases) leases.merge(part);
    const Completion completion(
        [ended_nodes, on_done = std::move(on_done)]() mutable { on_done(*ended_nodes); });
    for (const auto& lease : leases) {
      const NodeId node = lease.first;
      const std::optional<io::Address> address = agent.find_peer_address(node);
      if (ended_nodes->contains(node) || !address) continue;
      shards.shards.front()->get_network().probe_address(
          *address, [&agent, node, ended_nodes, on_part_done = completion.add_part()](
                        const Result<net::PeerIdentity>& probed) mutable {
            if (has_process_ended(*agent.get_metadata(), node, probed)) ended_nodes->insert(node);
            on_part_done();
          });
    }
    completion.seal_parts();
  });
}

Result<> check_leases_expired(Shard& shard, const std::set<NodeId>& ended_nodes) {
  for (const auto& [node, duration] : list_leases(shard)) {
    if (ended_nodes.contains(node)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "node {0} is silent, and if it still runs, it can vouch for an older copy of "
                      "this disk for {1} s more; repeat the command then, or now with "
                      "--stopped-node {0} if its machine is off or its process has ended",
                      node, std::chrono::ceil<std::chrono::seconds>(duration).count());
  }
  return {};
}

}  // namespace vrlog::node
