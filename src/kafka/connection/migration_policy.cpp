#include "kafka/connection/migration_policy.h"

#include <algorithm>

#include "base/checksum.h"

namespace vrlog::kafka {
namespace {

// Only ApiVersions requests and one Metadata request separate the two correlation IDs.
constexpr std::int64_t kMaxCorrelationIdGap = 16;

}  // namespace

void MigrationPolicy::set_avoided_nodes(std::set<NodeId> nodes, MonotonicTime now) {
  nodes.erase(local_node_);
  if (nodes == avoided_nodes_) return;
  if (nodes.empty() || !std::ranges::includes(avoided_nodes_, nodes)) {
    avoidance_time_ = nodes.empty() ? std::nullopt : std::optional(now);
    // A connection adds at most two entries for each avoidance_time_.
    bootstrap_clients_.clear();
  }
  avoided_nodes_ = std::move(nodes);
  ++generation_;
}

void MigrationPolicy::set_shedding(bool is_shedding, MonotonicTime now) {
  shedding_time_ = is_shedding ? std::optional(shedding_time_.value_or(now)) : std::nullopt;
}

NodeId MigrationPolicy::choose_leader(const PartitionInfo& partition) const {
  if (!avoided_nodes_.contains(partition.leader)) return partition.leader;
  // The next member is usually the next primary.
  std::vector<NodeId> successors = partition.replicas;
  std::ranges::rotate(successors, std::ranges::find(successors, partition.leader));
  std::erase_if(successors, [&](NodeId node) {
    return avoided_nodes_.contains(node) ||
           std::ranges::count(partition.offline_replicas, node) > 0;
  });
  // If only the link to the leader has failed, any replica but this one can forward.
  if (successors.size() > 1) std::erase(successors, local_node_);
  return successors.empty() ? partition.leader : successors.front();
}

NodeId MigrationPolicy::choose_single_leader(const std::vector<BrokerInfo>& brokers,
                                             std::string_view client_id) const {
  const auto rank_broker = [&](const BrokerInfo& broker) {
    return std::tuple(!avoided_nodes_.contains(broker.node), broker.can_lead,
                      compute_checksum(to_bytes(client_id), Checksum{broker.node.value}));
  };
  return std::ranges::max_element(brokers, {}, rank_broker)->node;
}

NodeId MigrationPolicy::choose_other_broker(std::vector<BrokerInfo> brokers) {
  std::erase_if(brokers, [this](const BrokerInfo& broker) { return broker.node == local_node_; });
  return brokers.empty() ? local_node_ : brokers[other_broker_index_++ % brokers.size()].node;
}

void MigrationPolicy::expect_bootstrap_client(BootstrapClient client) {
  if (avoidance_time_) bootstrap_clients_.insert(std::move(client));
}

std::optional<BootstrapClient> MigrationPolicy::take_bootstrap_client(
    const BootstrapClient& request) {
  const auto successor = bootstrap_clients_.upper_bound(request);
  if (successor == bootstrap_clients_.begin()) return std::nullopt;
  const auto client = std::prev(successor);
  if (client->is_connected != request.is_connected || client->host != request.host ||
      client->client_id != request.client_id ||
      request.correlation_id > client->correlation_id + kMaxCorrelationIdGap) {
    return std::nullopt;
  }
  return std::move(bootstrap_clients_.extract(client).value());
}

}  // namespace vrlog::kafka
