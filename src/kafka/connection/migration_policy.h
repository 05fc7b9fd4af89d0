#pragma once

#include <set>

#include "kafka/backend.h"
#include "kafka/bootstrap_client.h"

namespace vrlog::kafka {

// The nodes that one shard's clients should leave (journal/design/silent-nodes.md).
class MigrationPolicy {
 public:
  explicit MigrationPolicy(NodeId local_node) : local_node_(local_node) {}

  void set_avoided_nodes(std::set<NodeId> nodes, MonotonicTime now);
  void set_shedding(bool is_shedding, MonotonicTime now);

  bool is_active() const { return shedding_time_ || avoidance_time_; }
  const std::set<NodeId>& get_avoided_nodes() const { return avoided_nodes_; }
  // When the latest avoided node was added. Absent while there is none.
  std::optional<MonotonicTime> get_avoidance_time() const { return avoidance_time_; }
  // When this node began to shed its clients.
  std::optional<MonotonicTime> get_shedding_time() const { return shedding_time_; }
  // Increases with each change of the avoided nodes.
  std::uint64_t get_generation() const { return generation_; }

  // Returns the leader that Metadata names to a client for which no other rule applies.
  NodeId get_advertised_leader(const PartitionInfo& partition) const {
    const std::optional<NodeId> node = partition.upgrading_leader;
    return node && !avoided_nodes_.contains(*node) ? *node : partition.leader;
  }
  // Returns partition.leader, or another replica if that node is avoided.
  NodeId choose_leader(const PartitionInfo& partition) const;
  // Every node chooses the same broker for client_id, for as long as that broker is usable.
  NodeId choose_single_leader(const std::vector<BrokerInfo>& brokers,
                              std::string_view client_id) const;
  // Returns each of the other brokers in turn, or this node if there is none.
  NodeId choose_other_broker(std::vector<BrokerInfo> brokers);

  void expect_bootstrap_client(BootstrapClient client);
  // Removes and returns the expected client whose correlation ID is at or just below request's.
  std::optional<BootstrapClient> take_bootstrap_client(const BootstrapClient& request);

 private:
  NodeId local_node_;
  std::set<NodeId> avoided_nodes_;
  std::optional<MonotonicTime> avoidance_time_;
  std::optional<MonotonicTime> shedding_time_;
  std::uint64_t generation_ = 0;
  std::size_t other_broker_index_ = 0;
  std::multiset<BootstrapClient> bootstrap_clients_;
};

}  // namespace vrlog::kafka
