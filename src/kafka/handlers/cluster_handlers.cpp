#include "kafka/connection/advertised_versions.h"
#include "kafka/connection/connection.h"
#include "kafka/handlers/authorized_operations.h"
#include "kafka/handlers/automatic_topics.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/metadata_builder.h"
#include "kafka/handlers/transaction_client.h"
#include "partition/initial_epoch.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr Duration kMinPollingInterval = 50ms;
// For a connection that was opened after the last outage, whose client may not have seen it.
constexpr Duration kMinNewConnectionPollingInterval = 900ms;
constexpr Duration kMaxPollingInterval = 3500ms;
// Some clients list all topics to find a new leader, possibly while the control group fails over.
constexpr Duration kTopicListSyncTimeout = 100ms;
constexpr Duration kFailoverPollInterval = 5ms;
constexpr std::int8_t kBrokerEndpoint = 1;
constexpr std::int8_t kControllerEndpoint = 2;

bool names_missing_topic(const Call& call, const std::vector<MetadataRequestTopic>& queries) {
  return std::ranges::any_of(queries, [&](const MetadataRequestTopic& query) {
    return is_query_by_id(query) ? call.context.backend.find_topic_by_id(TopicId(
                                       static_cast<std::uint32_t>(query.topic_id.low))) == nullptr
                                 : is_missing_topic(call.context.backend, query.name);
  });
}

// librdkafka repeats its request every second while it has no connection to a leader. Requests in
// quicker succession come from one disconnection, or from a client that is starting.
bool is_polling_interval(const Call& call, Duration interval) {
  if (interval < kMinPollingInterval || interval > kMaxPollingInterval) return false;
  return interval >= kMinNewConnectionPollingInterval ||
         call.context.backend.was_peer_down_since(call.get_connection().get_accept_time());
}

void send_metadata(const CallPointer& call, const MetadataRequest& request) {
  const MonotonicTime now = call->context.loop.get_monotonic_time();
  const Duration interval = now - call->get_connection().exchange_metadata_time(now).value_or(now);
  const RequestFrame& frame = call->frame;
  Connection& connection = call->get_connection();
  const MetadataHint hint = connection.get_hints().choose_metadata_hint(frame.version, [&] {
    return BootstrapClient{false, connection.get_remote_address().host,
                           std::string(frame.client_id), frame.correlation_id};
  });
  const ClientSoftware software = connection.get_session().software;
  ClientState client{
      .is_polling = !connection.get_hints().may_be_unsequenced_producer() &&
                    is_polling_interval(*call, interval),
      .is_java = software == ClientSoftware::kJava || software == ClientSoftware::kLegacyJava,
      .hint = hint,
      .stuck_partitions = connection.get_unsequenced_appends().take_stuck_partitions()};
  if (connection.get_hints().needs_single_leader(frame.version))
    client.single_leader = connection.get_hints().choose_single_leader(frame.client_id);
  if (call->get_throttle_time_ms() > 0 || !client.stuck_partitions.empty()) {
    MetadataBuilder builder(call, request, client);
    std::optional<MetadataResponse> response;
    while (!response) response = builder.run_step();
    return call->send_response<MetadataRequest>(*response);
  }
  std::string key = fmt::format("{} {} {} {} {} {} {} {} {}{}", frame.version, client.is_polling,
                                client.is_java, client.single_leader, static_cast<int>(hint),
                                call->context.migration.get_generation(), call->has_stale_metadata,
                                call->user_name.size(), call->user_name,
                                to_string_view(frame.bytes).substr(frame.header_size));
  const auto start_build = [call, request, client] {
    return [call, builder = MetadataBuilder(call, request, client)]() mutable {
      const std::optional<MetadataResponse> response = builder.run_step();
      return response ? std::optional(call->encode_body<MetadataRequest>(*response)) : std::nullopt;
    };
  };
  call->context.body_cache.request_body(std::move(key), start_build, [call](const auto& body) {
    if (call->is_active()) call->send_body<MetadataRequest>(body);
  });
}

// A substitute for a leader that has just exited would make such a client move twice. kafka-python
// 2.0, which sends no software name, would fail all records that accumulate during the wait.
void send_metadata_after_failover(const CallPointer& call, const MetadataRequest& request) {
  if (!call->is_active()) return;
  const ClientHints& hints = call->get_connection().get_hints();
  if (hints.has_software_name() && hints.may_be_unsequenced_producer() &&
      call->context.backend.is_failover_in_progress()) {
    return call->start_timer(kFailoverPollInterval,
                             [call, request] { send_metadata_after_failover(call, request); });
  }
  send_metadata(call, request);
}

std::int16_t choose_initial_epoch(const Backend& backend) {
  TopicId newest_topic;
  for (const TopicInfo* topic : backend.list_topics()) {
    // Only a topic with a predecessor has one. Other clusters keep the epoch 0, which takes no
    // space.
    if (topic->min_record_epoch != LeaderEpoch{}) newest_topic = std::max(newest_topic, topic->id);
  }
  return partition::make_initial_epoch(newest_topic);
}

void send_producer_id(const CallPointer& call) {
  if (!call->context.has_write_grant(call->user_name)) {
    ++call->context.statistics.denied_access_count;
    return call->send_response<InitProducerIdRequest>({.error = call->has_stale_metadata
                                                                    ? kCoordinatorLoadInProgress
                                                                    : kClusterAuthorizationFailed});
  }
  call->context.backend.allocate_producer_id([call](const Result<std::int64_t>& producer_id) {
    call->send_response<InitProducerIdRequest>(
        producer_id
            ? InitProducerIdResponse{.producer_id = *producer_id,
                                     .producer_epoch = choose_initial_epoch(call->context.backend)}
            : InitProducerIdResponse{.error = kCoordinatorLoadInProgress});
  });
}

}  // namespace

void handle_request(const CallPointer& call, const ApiVersionsRequest& request) {
  Connection& connection = call->get_connection();
  connection.get_hints().record_software(request.software_name, request.software_version);
  if (connection.get_hints().get_transaction_traits().awaits_api_versions &&
      !call->context.options.requires_authentication)
    connection.get_session().retry_proofs.record_handshake(call->context.loop.get_monotonic_time());
  ApiVersionsResponse response;
  const FormatVersion floor = call->context.backend.get_format_floor();
  for_each_request_type([&]<typename Request>(std::type_identity<Request>) {
    constexpr Api kApi = Request::kApi;
    if (const auto max_version = find_max_advertised_version(kApi, floor))
      response.apis.push_back({kApi.key, kApi.min_version, *max_version});
  });
  call->send_response<ApiVersionsRequest>(response);
}

void handle_request(const CallPointer& call, const MetadataRequest& request) {
  call->is_repeatable = true;
  if (call->context.backend.get_metadata_state() == MetadataState::kLoading) {
    return call->start_timer(2ms, [call, request] { handle_request(call, request); });
  }
  // A client can see a leader's exit before this node does, and does not ask again for a second.
  const auto check_peers = [call, request] {
    call->context.backend.check_peers(
        [call, request] { send_metadata_after_failover(call, request); });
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
  if (request.transactional_id) return initialize_transactional_producer(call, request);
  call->is_repeatable = true;
  if (call->context.has_write_grant(call->user_name)) return send_producer_id(call);
  // Clients treat the refusal as fatal, so it must not precede a confirmed grant.
  wait_for_current_metadata(call, kMetadataSyncTimeout, [call] { send_producer_id(call); });
}

}  // namespace vrlog::kafka
