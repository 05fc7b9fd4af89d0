#include "node/fork_resolution.h"

#include <nlohmann/json.hpp>

#include <numeric>

namespace vrlog::node {

void resolve_forks(const ShardSet& shards, NodeId node_id, control::Agent::AdminCallback on_done) {
  shards.query_all(
      [](Shard& shard) {
        std::size_t replica_count = 0;
        if (shard.get_replicas() == nullptr) return replica_count;
        shard.get_replicas()->for_each_replica([&](replica::HostedReplica& replica) {
          if (!replica.get_protocol().get_fork()) return;
          replica.get_fork_monitor().request_resolution();
          ++replica_count;
        });
        return replica_count;
      },
      [node_id, on_done = std::move(on_done)](const std::vector<std::size_t>& counts) mutable {
        on_done(nlohmann::json{{"node_id", node_id.value},
                               {"replica_count", std::reduce(counts.begin(), counts.end())}});
      });
}

}  // namespace vrlog::node
