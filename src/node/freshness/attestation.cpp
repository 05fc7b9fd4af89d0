#include "node/freshness/attestation.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "control/text.h"

namespace vrlog::node {
namespace {

Result<std::vector<NodeId>> parse_node_ids(const nlohmann::json& json) {
  const auto arguments = TRY(control::Arguments::parse_object(json, "node_ids"));
  // Each node that cannot be reached costs one pass over all pending calls.
  constexpr std::size_t kMaxNodeCount = 2000;
  std::vector<NodeId> nodes = TRY(arguments.get_value<std::vector<NodeId>>("node_ids"));
  if (nodes.size() <= kMaxNodeCount) return nodes;
  return make_error(ErrorCode::kInvalidArgument, "node_ids has {} elements; the limit is {}",
                    nodes.size(), kMaxNodeCount);
}

// A node is asked to connect several times a second.
bool has_process_ended(const Shard& shard, NodeId node) {
  constexpr Duration kMaxRefusalAge = 2s;
  const ClusterView& view = shard.get_view();
  const auto refusal = view.refusal_times.find(node);
  return refusal != view.refusal_times.end() && view.reset_times.contains(node) &&
         shard.get_loop().get_monotonic_time() - refusal->second <= kMaxRefusalAge;
}

// A connection to a node that is paused or cut off ends before the replica timeout.
bool has_replica_ended(Shard& shard, const vsr::Replica& protocol, NodeId node) {
  return has_process_ended(shard, node) ||
         (protocol.has_peer_timed_out(node) &&
          shard.get_network().is_connected(node, net::Lane::kReplication));
}

// An absent member that is only paused or cut off does not learn of the attestation. Until its
// lease expires, it would vouch for a snapshot of this disk from before it.
Result<> check_leases_expired(Shard& shard) {
  const ShardReplicas& replicas = *shard.get_replicas();
  const MonotonicTime now = shard.get_loop().get_monotonic_time();
  std::pair<Duration, NodeId> longest;
  replicas.for_each_replica([&](const replica::HostedReplica& replica) {
    const vsr::Replica& protocol = replica.get_protocol();
    const auto add_lease = [&](Duration duration, NodeId node) {
      if (!has_replica_ended(shard, protocol, node)) longest = std::max(longest, {duration, node});
    };
    add_lease(protocol.get_remaining_cover_duration(now),
              protocol.get_durable_state().pairing.partner);
    if (replica.get_group() != kControlGroup || !protocol.needs_freshness_proof() ||
        protocol.get_membership().members.size() != 3)
      return;
    for (const format::Member& member : protocol.get_membership().members) {
      if (member.node != shard.get_options().node_id &&
          !protocol.has_reported_since_boot(member.node))
        add_lease(replicas.get_remaining_saved_proof_duration(), member.node);
    }
  });
  if (longest.first == Duration::zero()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "node {0} is silent, and if it still runs, it can vouch for an older copy of "
                    "this disk for {1} s more; repeat the command then, or once node {0} refuses "
                    "connections because its process has ended",
                    longest.second, std::chrono::ceil<std::chrono::seconds>(longest.first).count());
}

Result<> check_attestable(const PeerGenerations& generations, Shard& shard) {
  if (shard.get_replicas() == nullptr)
    return make_error(ErrorCode::kUnavailable, "the process has released its data directory");
  bool is_restored = false;
  std::set<NodeId> unmerged_nodes;
  shard.get_replicas()->for_each_replica([&](const replica::HostedReplica& replica) {
    is_restored |= replica.get_protocol().is_restored();
    for (const NodeId node : list_unmerged_members(replica.get_protocol(), generations))
      unmerged_nodes.insert(node);
  });
  if (is_restored) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "its disk was restored from an older state; start the other members of its "
                      "groups, from which it recovers");
  }
  if (unmerged_nodes.empty()) return check_leases_expired(shard);
  return make_error(ErrorCode::kFailedPrecondition,
                    "it has lost peer-generations.frame and needs the copies of nodes [{}]; start "
                    "those, or, if no disk of any member was cloned or "
                    "restored, boot it once with cold_start_quorum = \"majority\"",
                    control::join_values(unmerged_nodes, ", "));
}

void attest_shard(Shard& shard, Task on_done) {
  if (ShardReplicas* replicas = shard.get_replicas()) {
    replicas->get_founding_proof().establish_proof(shard.get_view().metadata->version);
    replicas->broadcast_event(std::mem_fn(&vsr::Replica::confirm_freshness));
  }
  on_done();
}

}  // namespace

void attest_disks(control::Agent& agent, const nlohmann::json& arguments,
                  control::Agent::AdminCallback on_done) {
  const Result<std::vector<NodeId>> nodes = parse_node_ids(arguments);
  if (!nodes) return on_done(tl::make_unexpected(nodes.error()));
  auto results = std::make_shared<std::map<NodeId, Result<>>>();
  const Completion completion([results, on_done = std::move(on_done)]() mutable {
    auto attested_nodes = nlohmann::json::array();
    auto failures = nlohmann::json::array();
    for (const auto& [node, result] : *results) {
      if (result) {
        attested_nodes.push_back(node.value);
      } else {
        failures.push_back({{"node_id", node.value}, {"reason", result.error().message}});
      }
    }
    on_done(nlohmann::json{{"attested_nodes", attested_nodes}, {"failures", failures}});
  });
  for (const NodeId node : *nodes) {
    agent.request_attestation(
        node, [results, node, on_part_done = completion.add_part()](Result<> result) mutable {
          results->emplace(node, std::move(result));
          on_part_done();
        });
  }
  completion.seal_parts();
}

void attest_local_disk(const ShardSet& shards, const PeerGenerations& generations,
                       Function<void(Result<>)> on_done) {
  shards.query_all(
      std::bind_front(&check_attestable, generations),
      [&shards, on_done = std::move(on_done)](const std::vector<Result<>>& results) mutable {
        for (const Result<>& result : results) {
          if (!result) return on_done(result);
        }
        log_warning("event=disk_attested");
        shards.run_on_all(&attest_shard, [on_done = std::move(on_done)]() mutable { on_done({}); });
      });
}

}  // namespace vrlog::node
