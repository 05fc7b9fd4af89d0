#include "node/freshness/attestation.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "control/text.h"
#include "node/freshness/lease_holders.h"

namespace vrlog::node {
namespace {

struct AttestationArguments {
  std::vector<NodeId> nodes;
  std::vector<NodeId> stopped_nodes;
};

Result<AttestationArguments> parse_arguments(const nlohmann::json& json) {
  const auto arguments = TRY(control::Arguments::parse_object(json, "node_ids stopped_node_ids"));
  // Each node that cannot be reached costs one pass over all pending calls.
  constexpr std::size_t kMaxNodeCount = 2000;
  AttestationArguments parsed;
  parsed.nodes = TRY(arguments.get_value<std::vector<NodeId>>("node_ids"));
  parsed.stopped_nodes = TRY(arguments.get_value<std::vector<NodeId>>("stopped_node_ids", {}));
  for (const auto& [name, count] : {std::pair("node_ids", parsed.nodes.size()),
                                    std::pair("stopped_node_ids", parsed.stopped_nodes.size())}) {
    if (count <= kMaxNodeCount) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} has {} elements; the limit is {}", name,
                      count, kMaxNodeCount);
  }
  for (const NodeId node : parsed.stopped_nodes) {
    if (std::ranges::count(parsed.nodes, node) == 0) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "node {} is in both node_ids and stopped_node_ids", node);
  }
  return parsed;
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
  if (unmerged_nodes.empty()) return {};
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
  const Result<AttestationArguments> parsed = parse_arguments(arguments);
  if (!parsed) return on_done(tl::make_unexpected(parsed.error()));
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
  for (const NodeId node : parsed->nodes) {
    agent.request_attestation(
        node, parsed->stopped_nodes,
        [results, node, on_part_done = completion.add_part()](Result<> result) mutable {
          results->emplace(node, std::move(result));
          on_part_done();
        });
  }
  completion.seal_parts();
}

void attest_local_disk(const ShardSet& shards, const control::Agent& agent,
                       const PeerGenerations& generations, const std::vector<NodeId>& stopped_nodes,
                       Function<void(Result<>)> on_done) {
  auto check_and_attest = [&shards, generations,
                           on_done = std::move(on_done)](std::set<NodeId> ended_nodes) mutable {
    shards.query_all(
        [generations, ended_nodes = std::move(ended_nodes)](Shard& shard) -> Result<> {
          TRY(check_attestable(generations, shard));
          return check_leases_expired(shard, ended_nodes);
        },
        [&shards, on_done = std::move(on_done)](const std::vector<Result<>>& results) mutable {
          for (const Result<>& result : results) {
            if (!result) return on_done(result);
          }
          log_warning("event=disk_attested");
          shards.run_on_all(&attest_shard,
                            [on_done = std::move(on_done)]() mutable { on_done({}); });
        });
  };
  find_ended_lease_holders(shards, agent, {stopped_nodes.begin(), stopped_nodes.end()},
                           std::move(check_and_attest));
}

}  // namespace vrlog::node
