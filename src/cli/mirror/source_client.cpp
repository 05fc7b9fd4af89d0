#include "cli/mirror/source_client.h"

#include <array>
#include <thread>

#include "base/check.h"
#include "cli/mirror/source_probes.h"
#include "cli/mirror/source_properties.h"
#include "kafka/protocol/configs.h"

namespace vrlog::cli {
namespace {

using ErrorText = std::array<char, 512>;

Properties get_fixed_properties() {
  return {{"allow.auto.create.topics", "false"},
          {"auto.offset.reset", "error"},
          {"check.crcs", "true"},
          {"enable.auto.commit", "false"},
          {"enable.auto.offset.store", "false"},
          {"enable.partition.eof", "true"},
          {"isolation.level", "read_committed"}};
}

RdkafkaPointer<rd_kafka_conf_t> create_config() {
  return own_object(rdkafka::rd_kafka_conf_new(), rdkafka::rd_kafka_conf_destroy);
}

Result<> set_property(rd_kafka_conf_t* config, const std::string& name, const std::string& value) {
  ErrorText text{};
  if (rdkafka::rd_kafka_conf_set(config, name.c_str(), value.c_str(), text.data(), text.size()) ==
      RD_KAFKA_CONF_OK) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{}", text.data());
}

ErrorCode classify_error(rd_kafka_resp_err_t error) {
  switch (error) {
    case RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED:
    case RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED:
    case RD_KAFKA_RESP_ERR_CLUSTER_AUTHORIZATION_FAILED:
      return ErrorCode::kPermissionDenied;
    case RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE:
      return ErrorCode::kUnsupportedVersion;
    default:
      return ErrorCode::kUnavailable;
  }
}

// Returns null unless entry is a shorter retention limit that a vrlog source still delays.
const char* find_enforced_value(const rd_kafka_ConfigEntry_t* entry) {
  for (const auto* synonym : get_elements(rdkafka::rd_kafka_ConfigEntry_synonyms, entry)) {
    if (std::string_view(rdkafka::rd_kafka_ConfigEntry_name(synonym)) ==
        kafka::protocol::kEnforcedValueSynonym)
      return rdkafka::rd_kafka_ConfigEntry_value(synonym);
  }
  return nullptr;
}

SourceSettings parse_settings(const rd_kafka_ConfigResource_t* resource) {
  SourceSettings settings;
  for (const auto* entry : get_elements(rdkafka::rd_kafka_ConfigResource_configs, resource)) {
    const char* const value = rdkafka::rd_kafka_ConfigEntry_value(entry);
    const std::string name = rdkafka::rd_kafka_ConfigEntry_name(entry);
    // An empty list can arrive as null.
    if (value == nullptr && name == "cleanup.policy") settings[name] = {};
    if (value == nullptr) continue;
    // DescribeConfigs version 0 names an origin only for defaults.
    const auto origin = rdkafka::rd_kafka_ConfigEntry_source(entry);
    const char* const enforced_value = find_enforced_value(entry);
    settings[name] = {.value = enforced_value != nullptr ? enforced_value : value,
                      .is_explicit = origin == RD_KAFKA_CONFIG_SOURCE_DYNAMIC_TOPIC_CONFIG ||
                                     origin == RD_KAFKA_CONFIG_SOURCE_UNKNOWN_CONFIG,
                      .delayed_value = enforced_value != nullptr ? std::optional<std::string>(value)
                                                                 : std::nullopt};
  }
  return settings;
}

}  // namespace

RdkafkaPointer<rd_kafka_topic_partition_list_t> create_partition_list(
    const std::vector<PartitionId>& ids, std::int64_t offset) {
  auto list = own_object(rdkafka::rd_kafka_topic_partition_list_new(0),
                         rdkafka::rd_kafka_topic_partition_list_destroy);
  for (const PartitionId& id : ids)
    rdkafka::rd_kafka_topic_partition_list_add(list.get(), id.topic.c_str(), id.index)->offset =
        offset;
  return list;
}

Result<> validate_source_property(const std::string& name, const std::string& value) {
  const Properties fixed = get_fixed_properties();
  if (!fixed.contains(name) || fixed.at(name) == value)
    return set_property(create_config().get(), name, value);
  return make_error(ErrorCode::kInvalidArgument, "a mirror needs {}={}", name, fixed.at(name));
}

Result<std::unique_ptr<SourceClient>> SourceClient::create_client(Properties properties) {
  properties.merge(get_fixed_properties());
  properties.insert({{"log_level", "0"},
                     {"reconnect.backoff.max.ms", "500"},
                     {"socket.nagle.disable", "true"},
                     {"socket.timeout.ms", "15000"}});
  auto config = create_config();
  auto client = std::make_unique<SourceClient>();
  client->properties_ = properties;
  if (properties.erase(kLoginRelayProperty) > 0) {
    client->relay_.emplace(TRY(convert_to_credentials(properties)));
    properties[kProtocolProperty] = "plaintext";
    rdkafka::rd_kafka_conf_set_connect_cb(
        config.get(), [](int socket, const sockaddr*, int, const char* broker, void* opaque) {
          return static_cast<SourceClient*>(opaque)->relay_.value().connect_socket(socket, broker);
        });
  }
  for (const auto& [name, value] : properties) TRY(set_property(config.get(), name, value));
  rdkafka::rd_kafka_conf_set_opaque(config.get(), client.get());
  rdkafka::rd_kafka_conf_set_error_cb(config.get(), [](rd_kafka_t*, int error, const char* reason,
                                                       void* opaque) {
    SourceClient& self = *static_cast<SourceClient*>(opaque);
    if (error != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN) self.connection_error_ = reason;
    if (error != RD_KAFKA_RESP_ERR__AUTHENTICATION) return;
    self.has_refused_login_ = true;
    if (has_faulty_scram(self.properties_) && !convert_to_credentials(self.properties_))
      self.connection_error_ += "; with these properties, Kafka 4 needs librdkafka 2.6.1 for SCRAM";
  });
  rdkafka::rd_kafka_conf_set_throttle_cb(
      config.get(), [](rd_kafka_t*, const char*, std::int32_t, int throttle_time_ms, void* opaque) {
        MonotonicTime& end_time = static_cast<SourceClient*>(opaque)->throttle_end_time_;
        end_time = std::max(end_time, std::chrono::steady_clock::now() + (throttle_time_ms * 1ms));
      });
  ErrorText text{};
  client->handle_ =
      own_object(rdkafka::rd_kafka_new(RD_KAFKA_CONSUMER, config.get(), text.data(), text.size()),
                 rdkafka::rd_kafka_destroy);
  if (!client->handle_) return make_error(ErrorCode::kInvalidArgument, "source: {}", text.data());
  // The handle owns it now.
  std::ignore = config.release();
  return client;
}

bool SourceClient::is_login_refused() {
  constexpr int kPollCount = 40;
  constexpr int kPollIntervalMs = 50;
  for (int count = 0; count < kPollCount && !has_refused_login_; ++count) {
    if (!get_cluster_id(kPollIntervalMs).empty()) return false;
    rdkafka::rd_kafka_poll(get_handle(), 0);
  }
  return has_refused_login_;
}

rd_kafka_topic_t* SourceClient::get_topic(const std::string& name) {
  if (!topics_.contains(name)) {
    rd_kafka_topic_t* const topic =
        rdkafka::rd_kafka_topic_new(get_handle(), name.c_str(), nullptr);
    CHECK(topic != nullptr, "topic={}", name);
    topics_.emplace(name, own_object(topic, rdkafka::rd_kafka_topic_destroy));
  }
  return topics_.at(name).get();
}

RdkafkaPointer<rd_kafka_queue_t> SourceClient::create_queue() const {
  return own_object(rdkafka::rd_kafka_queue_new(get_handle()), rdkafka::rd_kafka_queue_destroy);
}

RdkafkaPointer<rd_kafka_AdminOptions_t> SourceClient::create_admin_options(int timeout_ms) const {
  auto options = own_object(rdkafka::rd_kafka_AdminOptions_new(get_handle(), RD_KAFKA_ADMIN_OP_ANY),
                            rdkafka::rd_kafka_AdminOptions_destroy);
  rdkafka::rd_kafka_AdminOptions_set_request_timeout(options.get(), timeout_ms, nullptr, 0);
  return options;
}

Result<> SourceClient::check_error(rd_kafka_resp_err_t error, std::string_view subject) {
  rdkafka::rd_kafka_poll(get_handle(), 0);
  if (error == RD_KAFKA_RESP_ERR_NO_ERROR) {
    connection_error_.clear();
    return {};
  }
  return make_error(classify_error(error), "source: {}: {}{}{}", subject,
                    rdkafka::rd_kafka_err2str(error), connection_error_.empty() ? "" : "; ",
                    connection_error_);
}

Result<RdkafkaPointer<rd_kafka_event_t>> SourceClient::wait_for_result(rd_kafka_queue_t* queue,
                                                                       std::string_view subject,
                                                                       int timeout_ms) {
  auto event =
      own_object(rdkafka::rd_kafka_queue_poll(queue, timeout_ms), rdkafka::rd_kafka_event_destroy);
  TRY(check_error(event ? rdkafka::rd_kafka_event_error(event.get()) : RD_KAFKA_RESP_ERR__TIMED_OUT,
                  subject));
  return event;
}

Result<std::vector<std::string>> SourceClient::list_topics() {
  const rd_kafka_metadata_t* metadata = nullptr;
  TRY(check_error(rdkafka::rd_kafka_metadata(get_handle(), 1, nullptr, &metadata, kSourceTimeoutMs),
                  "the list of topics"));
  const auto owner = own_object(metadata, rdkafka::rd_kafka_metadata_destroy);
  std::vector<std::string> names;
  for (const auto& topic : std::span(metadata->topics, metadata->topic_cnt))
    names.emplace_back(topic.topic);
  return names;
}

Result<std::int32_t> SourceClient::fetch_partition_count(const std::string& topic) {
  // A broker that has just booted, or a topic that has just been created, can cause a wrong denial.
  constexpr int kDenialCount = 6;
  for (int attempt = 0; attempt < kDenialCount; ++attempt) {
    if (attempt > 0) std::this_thread::sleep_for(400ms);
    const rd_kafka_metadata_t* metadata = nullptr;
    const std::string subject = fmt::format("topic {:?}", topic);
    TRY(check_error(
        rdkafka::rd_kafka_metadata(get_handle(), 0, get_topic(topic), &metadata, kSourceTimeoutMs),
        subject));
    const auto owner = own_object(metadata, rdkafka::rd_kafka_metadata_destroy);
    brokers_.clear();
    for (const auto& broker : std::span(metadata->brokers, metadata->broker_cnt))
      brokers_[broker.id] = {broker.host, static_cast<std::uint16_t>(broker.port)};
    if (metadata->topic_cnt == 0 ||
        metadata->topics->err == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART)
      continue;
    TRY(check_error(metadata->topics->err, subject));
    leader_id_ = -1;
    partition_leader_ids_.clear();
    for (const auto& partition :
         std::span(metadata->topics->partitions, metadata->topics->partition_cnt)) {
      leader_id_ = std::max(leader_id_, partition.leader);
      partition_leader_ids_[partition.id] = partition.leader;
    }
    responder_id_ = metadata->orig_broker_id >= 0 ? metadata->orig_broker_id : leader_id_;
    return metadata->topics->partition_cnt;
  }
  return make_error(ErrorCode::kNotFound, "topic {:?} does not exist in the source", topic);
}

Result<std::string> SourceClient::fetch_topic_id(const std::string& topic) {
  TRY(fetch_partition_count(topic));
  if (!brokers_.contains(leader_id_))
    return make_error(ErrorCode::kUnavailable, "source: topic {:?} has no leader", topic);
  Result<std::string> id =
      request_topic_id(brokers_.at(leader_id_), properties_, topic, kSourceTimeoutMs * 1ms);
  if (id) return id;
  return make_error(ErrorCode::kUnavailable, "source: the ID of topic {:?}: {}", topic,
                    id.error().message);
}

Result<partition::Compression> SourceClient::fetch_batch_codec(const PartitionId& id,
                                                               std::int64_t offset) {
  TRY(fetch_partition_count(id.topic));
  const auto leader_id = partition_leader_ids_.find(id.index);
  if (leader_id == partition_leader_ids_.end() || !brokers_.contains(leader_id->second))
    return make_error(ErrorCode::kUnavailable, "source: {} has no leader", id.describe_partition());
  return request_batch_codec(brokers_.at(leader_id->second), properties_, id, offset,
                             kSourceTimeoutMs * 1ms);
}

std::vector<io::Address> SourceClient::list_broker_addresses() const {
  std::vector<io::Address> addresses;
  for (const auto& [id, address] : brokers_)
    addresses.insert(id == responder_id_ ? addresses.begin() : addresses.end(), address);
  return addresses;
}

std::string SourceClient::get_cluster_id(int timeout_ms) const {
  char* const text = rdkafka::rd_kafka_clusterid(get_handle(), timeout_ms);
  std::string cluster_id = text == nullptr ? "" : text;
  rdkafka::rd_kafka_mem_free(get_handle(), text);
  return cluster_id;
}

Result<OffsetMap> SourceClient::list_offsets(const std::vector<PartitionId>& ids,
                                             std::int64_t position) {
  const auto list = create_partition_list(ids, position);
  TRY(check_error(rdkafka::rd_kafka_offsets_for_times(get_handle(), list.get(), kSourceTimeoutMs),
                  "ListOffsets"));
  OffsetMap offsets;
  for (const rd_kafka_topic_partition_t& element : std::span(list->elems, list->cnt)) {
    const PartitionId id{element.topic, element.partition};
    TRY(check_error(element.err, id.describe_partition()));
    if (element.offset < 0)
      TRY(check_error(RD_KAFKA_RESP_ERR_OFFSET_NOT_AVAILABLE, id.describe_partition()));
    offsets[id] = element.offset;
  }
  return offsets;
}

Result<SourceSettings> SourceClient::fetch_settings(const std::string& topic) {
  return TRY(describe_topics({topic}, leader_id_, kSourceTimeoutMs))[topic];
}

Result<std::map<std::string, SourceSettings>> SourceClient::fetch_topic_settings(
    const std::set<std::string>& topics) {
  // librdkafka waits for a broker that is down until the request's timeout.
  constexpr int kKnownBrokerTimeoutMs = 500;
  if (responder_id_ >= 0) {
    auto settings = describe_topics(topics, responder_id_, kKnownBrokerTimeoutMs);
    if (settings) return settings;
  }
  TRY(fetch_partition_count(*topics.begin()));
  return describe_topics(topics, responder_id_, kSourceTimeoutMs);
}

Result<std::map<std::string, SourceSettings>> SourceClient::describe_topics(
    const std::set<std::string>& topics, std::int32_t broker_id, int timeout_ms) {
  const auto queue = create_queue();
  std::vector<rd_kafka_ConfigResource_t*> requests;
  requests.reserve(topics.size());
  for (const std::string& topic : topics)
    requests.push_back(
        rdkafka::rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, topic.c_str()));
  const auto options = create_admin_options(timeout_ms);
  // By default librdkafka waits for the controller, which not every source names.
  if (broker_id >= 0)
    rdkafka::rd_kafka_AdminOptions_set_broker(options.get(), broker_id, nullptr, 0);
  rdkafka::rd_kafka_DescribeConfigs(get_handle(), requests.data(), requests.size(), options.get(),
                                    queue.get());
  for (auto* request : requests) rdkafka::rd_kafka_ConfigResource_destroy(request);
  const auto describe_subject = [](std::string_view topic) {
    return fmt::format("settings of topic {:?} (see --skip-settings)", topic);
  };
  const auto event = TRY(wait_for_result(queue.get(), describe_subject(*topics.begin())));
  std::map<std::string, SourceSettings> settings;
  for (const auto* resource :
       get_elements(rdkafka::rd_kafka_DescribeConfigs_result_resources, event.get())) {
    const char* const topic = rdkafka::rd_kafka_ConfigResource_name(resource);
    TRY(check_error(rdkafka::rd_kafka_ConfigResource_error(resource), describe_subject(topic)));
    settings[topic] = parse_settings(resource);
  }
  return settings;
}

}  // namespace vrlog::cli
