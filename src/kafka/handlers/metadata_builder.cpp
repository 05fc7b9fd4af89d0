#include "kafka/handlers/metadata_builder.h"

#include <set>

#include "kafka/handlers/authorized_operations.h"
#include "kafka/handlers/automatic_topics.h"
#include "kafka/handlers/metadata_hints.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kPartitionsPerStep = 512;
constexpr ApiVersion kFirstTopicIdVersion = 10;

std::vector<std::int32_t> to_broker_ids(const std::vector<NodeId>& nodes) {
  std::vector<std::int32_t> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &NodeId::value);
  return ids;
}

MetadataPartition describe_partition(const Call& call, GroupId group, const ClientState& client) {
  ServerContext& context = call.context;
  PartitionInfo partition = context.backend.describe_partition(group);
  partition.leader = context.migration.get_advertised_leader(partition);
  if (client.stuck_partitions.contains(group)) partition.leader = {};
  MetadataPartition entry{.index = static_cast<std::int32_t>(group.partition)};
  if (client.is_java && !partition.is_epoch_known) {
    // A consumer does not read while the epoch is below that of its commit, and only this error
    // makes it ask again. With a leader and the epoch -1, it would not check for a truncated log.
    entry.error = kLeaderNotAvailable;
    // Without a topic ID, it could omit the partition for its lower epoch. See add_topic.
    if (call.frame.version < kFirstTopicIdVersion) partition.leader = {};
  }
  entry.replicas = to_broker_ids(partition.replicas);
  entry.in_sync_replicas = to_broker_ids(partition.in_sync_replicas);
  entry.offline_replicas = to_broker_ids(partition.offline_replicas);
  if (partition.leader == NodeId{}) {
    // kafkajs discards a whole Metadata response if one partition has an error, and then loses its
    // healthy topics too. In its version, the leader ID -1 alone marks a partition without a
    // leader.
    if (call.frame.version != kKafkajsMetadataVersion) entry.error = kLeaderNotAvailable;
  } else {
    // This node forwards for a client that is probably waiting to reconnect to the leader.
    const bool should_forward = client.is_polling && partition.was_leader_down;
    const NodeId leader = client.hint == MetadataHint::kUnchanged
                              ? partition.leader
                              : context.migration.choose_leader(partition);
    entry.leader_id = (should_forward ? context.options.node_id : leader).value;
    if (client.single_leader != NodeId{}) entry.leader_id = client.single_leader.value;
    entry.leader_epoch = partition.leader_epoch.value;
  }
  return entry;
}

}  // namespace

std::string format_cluster_id(const Backend& backend) {
  return fmt::format("{:016x}", backend.get_cluster_id());
}

bool is_query_by_id(const MetadataRequestTopic& query) {
  return query.name.empty() && query.topic_id != Uuid{};
}

bool lists_all_topics(const Call& call, const MetadataRequest& request) {
  return !request.topics || (call.frame.version == 0 && request.topics->empty());
}

MetadataBuilder::MetadataBuilder(CallPointer initial_call, const MetadataRequest& request,
                                 ClientState client)
    : call_(std::move(initial_call)),
      client_(std::move(client)),
      initial_generation_(call_->context.backend.get_metadata_generation()) {
  const Call& call = *call_;
  response_.cluster_id = format_cluster_id(call.context.backend);
  // Every node accepts admin requests, so each names itself as the controller.
  response_.controller_id = call.context.options.node_id.value;
  add_brokers();
  if (!lists_all_topics(call, request)) {
    add_named_topics(request);
  } else {
    for (const TopicInfo* topic : call.context.backend.list_topics()) {
      if (call.has_right(Right::kDescribe, ResourceKind::kTopic, topic->name)) add_topic(*topic);
    }
  }
  if (request.includes_cluster_operations)
    response_.authorized_operations = get_cluster_operations(call);
  if (request.includes_topic_operations) {
    for (MetadataTopic& topic : response_.topics) {
      topic.authorized_operations =
          get_authorized_operations(call, ResourceKind::kTopic, topic.name);
    }
  }
}

std::optional<MetadataResponse> MetadataBuilder::run_step() {
  for (std::size_t count = 0; !pending_topics_.empty(); ++count) {
    if (count == kPartitionsPerStep) return std::nullopt;
    const PendingTopic& topic = pending_topics_.back();
    std::vector<MetadataPartition>& partitions = response_.topics[topic.response_index].partitions;
    const auto index = static_cast<std::uint32_t>(partitions.size());
    if (index == topic.partition_count) {
      pending_topics_.pop_back();
    } else {
      partitions.reserve(topic.partition_count);
      partitions.push_back(describe_partition(*call_, {topic.id, index}, client_));
    }
  }
  // The response must list every leader, also one that came up or went down between two steps.
  if (call_->context.backend.get_metadata_generation() != initial_generation_) add_brokers();
  apply_metadata_hint(call_->context, client_.hint, response_);
  return std::move(response_);
}

// Keeps the brokers in the order of their IDs.
void MetadataBuilder::add_brokers() {
  std::vector<Broker>& brokers = response_.brokers;
  for (const BrokerInfo& info : call_->context.backend.list_brokers()) {
    Broker broker = to_protocol_broker(info);
    const auto position = std::ranges::lower_bound(brokers, broker.node_id, {}, &Broker::node_id);
    if (position == brokers.end() || position->node_id != broker.node_id)
      brokers.insert(position, std::move(broker));
  }
}

void MetadataBuilder::add_topic(const TopicInfo& topic, Uuid requested_id) {
  if (topic.has_unknown_partitions) {
    // Java discards its cached partitions on this error, and keeps their leader epochs. If it also
    // kept the topic ID, it would omit each partition for which the next node has a lower epoch.
    response_.topics.push_back(
        {.error = kLeaderNotAvailable, .name = topic.name, .topic_id = requested_id});
    return;
  }
  pending_topics_.push_back(
      {topic.id, topic.partition_count + topic.unstored_partition_count, response_.topics.size()});
  response_.topics.push_back(
      {.name = topic.name, .topic_id = call_->context.make_topic_uuid(topic.id)});
}

void MetadataBuilder::add_named_topics(const MetadataRequest& request) {
  const Call& call = *call_;
  // Repeating a name must not multiply the size of the response.
  std::set<TopicId> described_topics;
  std::set<std::string_view> refused_names;
  for (const MetadataRequestTopic& query : *request.topics) {
    const TopicAccess access = is_query_by_id(query)
                                   ? call.access_topic(Right::kDescribe, query.topic_id)
                                   : call.access_topic(Right::kDescribe, query.name);
    if (access.topic == nullptr) {
      if (!is_query_by_id(query) && !refused_names.insert(query.name).second) continue;
      KafkaError error = access.check_name(query.name);
      if (error == kUnknownTopicOrPartition && should_create_topics(call, request))
        error = call.access_topic(Right::kCreate, query.name).error;
      // librdkafka fails all queued records of a topic that any broker calls unknown.
      if (call.has_stale_metadata && is_retriable(error)) error = kLeaderNotAvailable;
      response_.topics.push_back({.error = error, .name = query.name, .topic_id = query.topic_id});
    } else if (described_topics.insert(access.topic->id).second) {
      add_topic(*access.topic, query.topic_id);
    }
  }
}

}  // namespace vrlog::kafka
