#include "node/restore_confirmation.h"

#include <nlohmann/json.hpp>

#include <numeric>

#include "control/text.h"

namespace vrlog::node {

void confirm_restore(const ShardSet& shards, const control::Agent& agent,
                     control::Agent::AdminCallback on_done) {
  if (const std::vector<NodeId> nodes = agent.list_later_control_nodes(); !nodes.empty()) {
    return on_done(make_error(ErrorCode::kFailedPrecondition,
                              "another node has newer metadata, in which the control group is on "
                              "nodes [{}]; this node rejoins once it reaches them",
                              control::join_values(nodes, ", ")));
  }
  shards.query_all(
      [](Shard& shard) {
        return shard.get_replicas() != nullptr ? shard.get_replicas()->confirm_restore() : 0;
      },
      [on_done = std::move(on_done)](const std::vector<std::size_t>& counts) mutable {
        on_done(nlohmann::json{{"replica_count", std::reduce(counts.begin(), counts.end())}});
      });
}

}  // namespace vrlog::node
