#include "cli/kafka/client.h"

#include <absl/time/time.h>

#include <csignal>
#include <ranges>

#include "cli/password.h"
#include "cli/progress.h"
#include "io/linux/linux_event_loop.h"
#include "kafka/protocol/configs.h"
#include "kafka/protocol/offsets.h"
#include "kafka/protocol/sasl.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

Result<std::int64_t> parse_timestamp(const std::string& position) {
  if (position == "earliest") return protocol::kEarliestTimestamp;
  if (position == "latest") return protocol::kLatestTimestamp;
  if (const auto age = node::parse_duration(position)) {
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    return (now - std::min(now, *age)) / 1ms;
  }
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, position, &time, nullptr)) {
    // ListOffsets gives negative timestamps other meanings.
    return std::max<std::int64_t>(absl::ToUnixMillis(time), 0);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected earliest, latest, an offset, an age such as 2h or a timestamp such "
                    "as 2026-03-01T12:00:00Z, found {:?}",
                    position);
}

}  // namespace

std::vector<Option> make_kafka_options() {
  return {{.name = "--bootstrap",
           .description = "Kafka addresses of some nodes.",
           .type = ValueType::kAddresses,
           .default_value = "127.0.0.1:9092",
           .environment_variable = "VRLOG_BOOTSTRAP"},
          make_timeout_option("60s"),
          make_ca_option(),
          {.name = "--user",
           .description = "Authenticate as this user.",
           .environment_variable = "VRLOG_USER"},
          make_password_option()};
}

Result<KafkaClient> KafkaClient::create_client(const Arguments& arguments) {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  io::raise_descriptor_limit();
  KafkaCredentials credentials{.user = arguments.get_text("--user")};
  if (const std::string ca_file = arguments.get_text("--tls-ca-file"); !ca_file.empty())
    credentials.tls = TlsSettings{.ca_location = ca_file};
  if (!credentials.user.empty()) credentials.password = TRY(read_password(arguments));
  KafkaClient client(arguments.get_addresses("--bootstrap"), std::move(credentials),
                     arguments.get_duration("--timeout"));
  client.should_probe_login_ = client.credentials_.user.empty();
  return client;
}

// A broker that requires SASL closes the connection of any other request without an error code.
Result<> KafkaClient::check_anonymous_access() {
  // Only a broker that has accepted a connection and then lost it is probed.
  if (!brokers_.empty() || !connections_.empty() || connection_count_ == 0) return {};
  should_probe_login_ = false;
  const io::Address address = get_any_address();
  const auto handshake =
      call_broker(address, protocol::SaslHandshakeRequest{credentials_.mechanism});
  connections_.erase(address);
  if (!handshake || handshake->mechanisms.empty()) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} requires a login; pass --user and --password-file", address);
}

Result<> KafkaClient::run_with_retries(absl::FunctionRef<Result<>()> attempt) {
  return wait_until_done(std::min(timeout_, max_retry_duration_), [&]() -> Result<std::string> {
    const Result<> result = attempt();
    if (result) return "";
    if (result.error().code != ErrorCode::kUnavailable) return tl::unexpected(result.error());
    if (should_probe_login_) TRY(check_anonymous_access());
    ++failure_count_;
    leaders_.clear();
    return result.error().message;
  });
}

Result<KafkaConnection*> KafkaClient::get_connection(const io::Address& address) {
  constexpr Duration kMaxResponseDelay = 10s;
  if (!connections_.contains(address)) {
    connections_.emplace(
        address, TRY(KafkaConnection::open_connection(address, credentials_,
                                                      std::min(timeout_, kMaxResponseDelay))));
    ++connection_count_;
  }
  return &connections_.at(address);
}

Result<protocol::MetadataResponse> KafkaClient::fetch_metadata(
    std::vector<protocol::MetadataRequestTopic> topics) {
  auto response = TRY(call_any_broker(protocol::MetadataRequest{.topics = std::move(topics)}));
  brokers_.clear();
  for (const protocol::Broker& broker : response.brokers) {
    const io::Address address = get_address(broker);
    brokers_[broker.node_id] = address;
    if (std::ranges::find(addresses_, address) == addresses_.end()) addresses_.push_back(address);
  }
  return response;
}

Result<std::vector<io::Address>> KafkaClient::list_brokers() {
  TRY(fetch_metadata({}));
  const auto addresses = std::views::values(brokers_);
  return std::vector(addresses.begin(), addresses.end());
}

Result<const std::map<std::int32_t, std::int32_t>*> KafkaClient::get_leaders(
    const std::string& topic) {
  if (!leaders_.contains(topic)) {
    const protocol::MetadataTopic metadata = TRY(fetch_metadata({{.name = topic}})).topics.at(0);
    if (metadata.error == protocol::kUnknownTopicOrPartition && !expected_topics_.contains(topic)) {
      return make_error(ErrorCode::kNotFound,
                        "topic {:?} does not exist; `vrlog topic create` creates it", topic);
    }
    TRY(check_kafka_error(metadata.error, fmt::format("topic {:?}", topic)));
    for (const auto& partition : metadata.partitions) {
      leaders_[topic][partition.index] = partition.leader_id;
    }
  }
  return &leaders_[topic];
}

Result<std::int32_t> KafkaClient::get_partition_count(const std::string& topic) {
  std::int32_t partition_count = 0;
  TRY(run_with_retries([&]() -> Result<> {
    partition_count = TRY(get_leaders(topic))->size();
    return {};
  }));
  return partition_count;
}

Result<std::uint64_t> KafkaClient::get_max_batch_size(const std::string& topic) {
  return node::parse_integer(TRY(get_topic_setting(topic, "max.message.bytes")), 1, INT32_MAX);
}

Result<std::string> KafkaClient::get_topic_setting(const std::string& topic,
                                                   const std::string& key) {
  const protocol::DescribeConfigsRequest request{
      .resources = {{.name = topic, .keys = std::vector{key}}}};
  std::string value;
  TRY(run_with_retries([&]() -> Result<> {
    const protocol::DescribedResource result = TRY(call_any_broker(request)).results.at(0);
    TRY(check_kafka_error(result.error, fmt::format("topic {:?}", topic)));
    value = result.configs.at(0).value.value_or("");
    return {};
  }));
  return value;
}

Result<std::uint64_t> KafkaClient::fetch_max_request_size(const std::set<std::string>& topics) {
  std::uint64_t max_size = UINT32_MAX;
  TRY(run_with_retries([&]() -> Result<> {
    std::map<std::int32_t, io::Address> addresses;
    for (const std::string& topic : topics) {
      for (const auto& [index, leader_id] : *TRY(get_leaders(topic)))
        addresses[leader_id] = TRY(find_leader(topic, index));
    }
    for (const auto& [id, address] : addresses)
      max_size =
          std::min(max_size, TRY(fetch_request_size_limit({id, address.host, address.port})));
    return {};
  }));
  return max_size;
}

Result<std::uint64_t> KafkaClient::fetch_request_size_limit(const protocol::Broker& broker) {
  const protocol::DescribeConfigsRequest request{
      .resources = {{protocol::kBrokerResource, std::to_string(broker.node_id),
                     std::vector<std::string>{"socket.request.max.bytes"}}}};
  const protocol::DescribedResource result =
      TRY(call_broker(get_address(broker), request)).results.at(0);
  if (protocol::is_retriable(result.error))
    TRY(check_kafka_error(result.error, fmt::format("settings of node {}", broker.node_id)));
  if (result.configs.empty()) return UINT32_MAX;
  return node::parse_integer(result.configs[0].value.value_or(""), 1, UINT32_MAX);
}

Result<io::Address> KafkaClient::find_leader(const std::string& topic, std::int32_t partition) {
  const auto& leaders = *TRY(get_leaders(topic));
  if (!leaders.contains(partition)) {
    return make_error(ErrorCode::kNotFound, "topic {:?} has no partition {}", topic, partition);
  }
  if (brokers_.contains(leaders.at(partition))) return brokers_.at(leaders.at(partition));
  return make_error(ErrorCode::kUnavailable, "topic {:?} partition {} has no leader", topic,
                    partition);
}

Result<> KafkaClient::find_offsets(const std::string& topic, std::int64_t timestamp,
                                   PartitionOffsets& offsets) {
  return run_with_retries([&] {
    std::vector<protocol::ListOffsetsPartition> queries;
    for (const auto& [partition, offset] : offsets) {
      if (offset < 0) queries.push_back({.index = partition, .timestamp = timestamp});
    }
    return call_leaders<protocol::ListOffsetsRequest>(
        topic, queries, [&](const auto& result) { offsets.at(result.index) = result.offset; });
  });
}

Result<std::int64_t> KafkaClient::find_end_offset(const std::string& topic,
                                                  std::int32_t partition) {
  PartitionOffsets offsets{{partition, -1}};
  TRY(find_offsets(topic, protocol::kLatestTimestamp, offsets));
  return offsets.at(partition);
}

Result<PartitionOffsets> KafkaClient::list_offsets(const std::string& topic,
                                                   std::int64_t timestamp) {
  const std::int32_t partition_count = TRY(get_partition_count(topic));
  PartitionOffsets offsets;
  for (std::int32_t partition = 0; partition < partition_count; ++partition)
    offsets[partition] = -1;
  TRY(find_offsets(topic, timestamp, offsets));
  return offsets;
}

Result<PartitionOffsets> KafkaClient::resolve_position(const std::string& topic,
                                                       const Arguments& arguments,
                                                       const std::string& position) {
  const auto fixed_offset = node::parse_integer(position, 0, INT64_MAX);
  const std::int64_t timestamp = fixed_offset ? 0 : TRY(parse_timestamp(position));
  const std::int32_t partition_count = TRY(get_partition_count(topic));
  PartitionOffsets offsets;
  for (std::int32_t partition = 0; partition < partition_count; ++partition) {
    if (!arguments.has_value("--partition") || arguments.get_integer("--partition") == partition) {
      offsets[partition] = fixed_offset ? static_cast<std::int64_t>(*fixed_offset) : -1;
    }
  }
  // An end that is read after the search could follow records that the search did not see.
  PartitionOffsets end_offsets = offsets;
  if (timestamp >= 0) TRY(find_offsets(topic, protocol::kLatestTimestamp, end_offsets));
  TRY(find_offsets(topic, timestamp, offsets));
  for (auto& [partition, offset] : offsets) {
    if (offset < 0) offset = end_offsets.at(partition);
  }
  if (!offsets.empty()) return offsets;
  return make_error(ErrorCode::kNotFound, "topic {:?} has no partition {}", topic,
                    arguments.get_text("--partition"));
}

}  // namespace vrlog::cli
