#include <set>

#include "kafka/connection/connection.h"
#include "kafka/handlers/authorized_operations.h"
#include "kafka/handlers/automatic_topics.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/metadata_hints.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr Duration kMinPollingInterval = 50ms;
// For a connection that was opened after the last outage, whose client may not have seen it.
constexpr Duration kMinNewConnectionPollingInterval = 900ms;
constexpr Duration kMaxPollingInterval = 3500ms;
// Some clients list all topics to find a new leader, possibly while the control group fails over.
constexpr Duration kTopicListSyncTimeout = 100ms;
// kafkajs discards a whole Metadata response if one partition has an error, and then loses its
// healthy topics too. In this version, the leader ID -1 alone marks a partition without a leader.
constexpr ApiVersion kKafkajsMetadataVersion = 6;
constexpr std::int8_t kBrokerEndpoint = 1;
constexpr std::int8_t kControllerEndpoint = 2;

// What a Metadata response depends on besides its request and its user.
struct ClientState {
  bool is_polling = false;
  MetadataHint hint = MetadataHint::kUnchanged;
};

std::string format_cluster_id(const Backend& backend) {
  return fmt::format("{:016x}", backend.get_cluster_id());
}

std::vector<std::int32_t> to_broker_ids(const std::vector<NodeId>& nodes) {
  std::vector<std::int32_t> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &NodeId::value);
  return ids;
}

MetadataTopic describe_topic(const Call& call, const TopicInfo& topic, ClientState client) {
  ServerContext& context = call.context;
  MetadataTopic result{.name = topic.name, .topic_id = context.make_topic_uuid(topic.id)};
  for (std::uint32_t index = 0; index < topic.partition_count; ++index) {
    const PartitionInfo partition = context.backend.describe_partition({topic.id, index});
    MetadataPartition& entry = result.partitions.emplace_back();
    entry.index = index;
    entry.replicas = to_broker_ids(partition.replicas);
    entry.in_sync_replicas = to_broker_ids(partition.in_sync_replicas);
    entry.offline_replicas = to_broker_ids(partition.offline_replicas);
    if (partition.leader == NodeId{}) {
      if (call.frame.version != kKafkajsMetadataVersion) entry.error = kLeaderNotAvailable;
    } else {
      // This node forwards for a client that is probably waiting to reconnect to the leader.
      const bool should_forward = client.is_polling && partition.was_leader_down;
      const NodeId leader = client.hint == MetadataHint::kUnchanged
                                ? partition.leader
                                : context.migration.choose_leader(partition);
      entry.leader_id = (should_forward ? context.options.node_id : leader).value;
      entry.leader_epoch = partition.leader_epoch.value;
    }
  }
  return result;
}

bool is_query_by_id(const MetadataRequestTopic& query) {
  return query.name.empty() && query.topic_id != Uuid{};
}

bool lists_all_topics(const Call& call, const MetadataRequest& request) {
  return !request.topics || (call.frame.version == 0 && request.topics->empty());
}

bool names_missing_topic(const Call& call, const std::vector<MetadataRequestTopic>& queries) {
  return std::ranges::any_of(queries, [&](const MetadataRequestTopic& query) {
    return is_query_by_id(query) ? call.context.backend.find_topic_by_id(TopicId(
                                       static_cast<std::uint32_t>(query.topic_id.low))) == nullptr
                                 : is_missing_topic(call.context.backend, query.name);
  });
}

std::vector<MetadataTopic> describe_named_topics(const Call& call, const MetadataRequest& request,
                                                 ClientState client) {
  std::vector<MetadataTopic> topics;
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
      topics.push_back({.error = error, .name = query.name, .topic_id = query.topic_id});
    } else if (described_topics.insert(access.topic->id).second) {
      topics.push_back(describe_topic(call, *access.topic, client));
    }
  }
  return topics;
}

MetadataResponse build_metadata(const Call& call, const MetadataRequest& request,
                                ClientState client) {
  const Backend& backend = call.context.backend;
  // Every node accepts admin requests, so each names itself as the controller.
  MetadataResponse response{.cluster_id = format_cluster_id(backend)};
  response.controller_id = call.context.options.node_id.value;
  for (const BrokerInfo& broker : backend.list_brokers()) {
    response.brokers.push_back(to_protocol_broker(broker));
  }
  if (!lists_all_topics(call, request)) {
    response.topics = describe_named_topics(call, request, client);
  } else {
    for (const TopicInfo* topic : backend.list_topics()) {
      if (!call.has_right(Right::kDescribe, ResourceKind::kTopic, topic->name)) continue;
      response.topics.push_back(describe_topic(call, *topic, client));
    }
  }
  if (request.includes_cluster_operations)
    response.authorized_operations = get_cluster_operations(call);
  if (request.includes_topic_operations) {
    for (MetadataTopic& topic : response.topics) {
      topic.authorized_operations =
          get_authorized_operations(call, ResourceKind::kTopic, topic.name);
    }
  }
  apply_metadata_hint(call.context, client.hint, response);
  return response;
}

// librdkafka repeats its request every second while it has no connection to a leader. Requests in
// quicker succession come from one disconnection, or from a client that is starting.
bool is_polling_interval(const Call& call, Duration interval) {
  if (interval < kMinPollingInterval || interval > kMaxPollingInterval) return false;
  return interval >= kMinNewConnectionPollingInterval ||
         call.context.backend.was_peer_down_since(call.get_connection().get_accept_time());
}

// A fleet of clients sends equal requests, so they share one encoded body.
void send_metadata(const CallPointer& call, const MetadataRequest& request) {
  const MonotonicTime now = call->context.loop.get_monotonic_time();
  const Duration interval = now - call->get_connection().exchange_metadata_time(now).value_or(now);
  const RequestFrame& frame = call->frame;
  Connection& connection = call->get_connection();
  const MetadataHint hint = connection.get_hints().choose_metadata_hint(frame.version, [&] {
    return BootstrapClient{false, connection.get_remote_address().host,
                           std::string(frame.client_id), frame.correlation_id};
  });
  const ClientState client{is_polling_interval(*call, interval), hint};
  if (call->get_throttle_time_ms() > 0)
    return call->send_response<MetadataRequest>(build_metadata(*call, request, client));
  std::string key = fmt::format("{} {} {} {} {} {} {}{}", frame.version, client.is_polling,
                                static_cast<int>(hint), call->context.migration.get_generation(),
                                call->has_stale_metadata, call->user_name.size(), call->user_name,
                                to_string_view(frame.bytes).substr(frame.header_size));
  call->send_body<MetadataRequest>(call->context.get_cached_body(std::move(key), [&] {
    return call->encode_body<MetadataRequest>(build_metadata(*call, request, client));
  }));
}

}  // namespace

void handle_request(const CallPointer& call, const ApiVersionsRequest& request) {
  call->get_connection().get_hints().record_software(request.software_name,
                                                     request.software_version);
  ApiVersionsResponse response;
  for_each_request_type([&]<typename Request>(std::type_identity<Request>) {
    constexpr Api kApi = Request::kApi;
    response.apis.push_back({kApi.key, kApi.min_version, kApi.max_version});
  });
  if (!is_rebootstrap_enabled(call->context.backend)) {
    std::ranges::find(response.apis, MetadataRequest::kApi.key, &SupportedApi::api_key)
        ->max_version = kRebootstrapMetadataVersion - 1;
  }
  call->send_response<ApiVersionsRequest>(response);
}

void handle_request(const CallPointer& call, const MetadataRequest& request) {
  call->is_repeatable = true;
  if (call->context.backend.get_metadata_state() == MetadataState::kLoading) {
    return call->start_timer(2ms, [call, request] { handle_request(call, request); });
  }
  // A client can see a leader's exit before this node does, and does not ask again for a second.
  const auto check_peers = [call, request] {
    call->context.backend.check_peers([call, request] {
      if (call->is_active()) send_metadata(call, request);
    });
  };
  if (lists_all_topics(*call, request)) {
    wait_for_current_metadata(call, kTopicListSyncTimeout, check_peers);
  } else if (names_missing_topic(*call, *request.topics)) {
    wait_for_current_metadata(call, kMetadataSyncTimeout, [call, request, check_peers] {
      create_missing_topics(call, request, check_peers);
    });
  } else {
    check_peers();
  }
}

void handle_request(const CallPointer& call, const DescribeClusterRequest& request) {
  if (request.endpoint_type != kBrokerEndpoint) {
    return call->send_response<DescribeClusterRequest>(
        {.error = request.endpoint_type == kControllerEndpoint ? kMismatchedEndpointType
                                                               : kUnsupportedEndpointType,
         .error_message = "vrlog has broker endpoints only"});
  }
  call->is_repeatable = true;
  call->context.backend.check_peers([call, request] {
    const Backend& backend = call->context.backend;
    DescribeClusterResponse response{.cluster_id = format_cluster_id(backend)};
    response.controller_id = call->context.options.node_id.value;
    if (request.includes_cluster_operations)
      response.authorized_operations = get_cluster_operations(*call);
    for (const BrokerInfo& broker : backend.list_brokers()) {
      response.brokers.push_back({to_protocol_broker(broker)});
    }
    if (request.includes_fenced_brokers) {
      for (const BrokerInfo& broker : backend.list_offline_brokers())
        response.brokers.push_back({to_protocol_broker(broker), true});
    }
    call->send_response<DescribeClusterRequest>(response);
  });
}

void handle_request(const CallPointer& call, const InitProducerIdRequest& request) {
  if (request.transactional_id) {
    return call->send_response<InitProducerIdRequest>(
        {.error = request.transactional_id->empty() ? kInvalidRequest
                                                    : kTransactionalIdAuthorizationFailed});
  }
  call->is_repeatable = true;
  call->context.backend.allocate_producer_id([call](const Result<std::int64_t>& producer_id) {
    call->send_response<InitProducerIdRequest>(
        producer_id ? InitProducerIdResponse{.producer_id = *producer_id, .producer_epoch = 0}
                    : InitProducerIdResponse{.error = kCoordinatorLoadInProgress});
  });
}

}  // namespace vrlog::kafka
