#include "kafka/handlers/metadata_hints.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Java numbers its bootstrap servers from -1 downwards.
constexpr std::int32_t kFirstBootstrapBrokerId = -1;

void for_each_partition(MetadataResponse& response, const auto& action) {
  for (MetadataTopic& topic : response.topics) std::ranges::for_each(topic.partitions, action);
}

// Keeps a broker that leads a partition of the response. Keeps all brokers if it has no topics,
// because a client requests that one in order to send ListGroups to each of them.
void omit_brokers(std::set<NodeId> nodes, MetadataResponse& response) {
  if (response.topics.empty()) return;
  for_each_partition(response, [&](const MetadataPartition& partition) {
    nodes.erase(NodeId(partition.leader_id));
  });
  std::erase_if(response.brokers,
                [&](const Broker& broker) { return nodes.contains(NodeId(broker.node_id)); });
}

void change_addresses(const std::set<NodeId>& nodes, MetadataResponse& response) {
  std::vector<Broker>& brokers = response.brokers;
  std::erase_if(brokers,
                [&](const Broker& broker) { return nodes.contains(NodeId(broker.node_id)); });
  std::vector<Broker> aliases;
  for (const NodeId node : nodes) {
    const auto id = static_cast<std::int32_t>(node.value);
    // All nodes choose the same address, so that it changes only once.
    const auto successor = std::ranges::upper_bound(brokers, id, {}, &Broker::node_id);
    aliases.push_back(successor != brokers.end() ? *successor : brokers.front());
    aliases.back().node_id = id;
  }
  // librdkafka 2.0 gives an unknown ID to the broker with that address. The last ID remains.
  brokers.insert(brokers.begin(), aliases.begin(), aliases.end());
}

// Java repeats its request after this error, and still uses the partition's leader.
void request_repetition(MetadataResponse& response) {
  for_each_partition(response,
                     [](MetadataPartition& partition) { partition.error = kLeaderNotAvailable; });
}

// Without leader epochs, Java's back-off does not grow.
void replace_brokers(std::vector<Broker> brokers, MetadataResponse& response) {
  response.brokers = std::move(brokers);
  response.controller_id = response.brokers.front().node_id;
  for_each_partition(response, [&](MetadataPartition& partition) {
    // kFirstBootstrapBrokerId also means that there is no leader.
    partition.leader_id = response.controller_id;
    partition.leader_epoch = -1;
  });
  request_repetition(response);
}

void list_only_local_node(const ServerContext& context, std::int32_t broker_id,
                          MetadataResponse& response) {
  Broker broker = list_rebootstrap_brokers(context).front();
  broker.node_id = broker_id;
  replace_brokers({std::move(broker)}, response);
}

}  // namespace

void apply_metadata_hint(const ServerContext& context, MetadataHint hint,
                         MetadataResponse& response) {
  const std::set<NodeId>& avoided_nodes = context.migration.get_avoided_nodes();
  const NodeId local_node = context.options.node_id;
  switch (hint) {
    case MetadataHint::kUnchanged:
    case MetadataHint::kReplaceLeaders:
      return;
    case MetadataHint::kOmitBrokers:
      return omit_brokers(avoided_nodes, response);
    case MetadataHint::kChangeAddresses:
      return change_addresses(avoided_nodes, response);
    case MetadataHint::kRepeatElsewhere:
      omit_brokers(avoided_nodes, response);
      if (response.brokers.size() > 1) omit_brokers({local_node}, response);
      return request_repetition(response);
    case MetadataHint::kOpenBootstrapConnection:
      return list_only_local_node(context, kFirstBootstrapBrokerId, response);
    case MetadataHint::kListLocalNode:
      return list_only_local_node(context, static_cast<std::int32_t>(local_node.value), response);
    case MetadataHint::kListAvoidedNodes:
      return replace_brokers(list_rebootstrap_brokers(context), response);
    case MetadataHint::kRebootstrap:
      // With metadata.recovery.strategy=none, Java ignores the error and uses the response.
      response.error = kRebootstrapRequired;
      return omit_brokers(avoided_nodes, response);
  }
}

}  // namespace vrlog::kafka
