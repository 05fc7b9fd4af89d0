#pragma once

#include <vector>

#include "base/node_problem.h"
#include "control/agent.h"
#include "kafka/server.h"
#include "net/peer_network.h"
#include "node/options.h"
#include "replica/statistics.h"
#include "replica/volume.h"

namespace vrlog::node {

struct RouterStatistics {
  std::uint64_t forwarded_request_count = 0;
  std::uint64_t failed_request_count = 0;
};

struct ShardStatistics : replica::ReplicaSetStatistics {
  kafka::ServerStatistics kafka;
  net::PeerStatistics peers;
  RouterStatistics router;
  // Of the partitions that the shard leads.
  Duration oldest_transaction_age{};
};

struct NodeStatistics {
  // One element for each event loop, and one more for each further volume of a shard.
  std::vector<ShardStatistics> shards;
  std::vector<replica::VolumeStatus> volumes;
  control::AgentStatistics agent;
  std::shared_ptr<const control::ClusterMetadata> metadata;
  // NodeId{} while this node is registered with none.
  NodeId control_primary;
  NodeProblems problems;
  // Of all event loops.
  LatencyHistogram iteration_durations;
};

}  // namespace vrlog::node
