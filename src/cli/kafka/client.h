#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "cli/command.h"
#include "cli/kafka/connection.h"
#include "kafka/protocol/metadata.h"

namespace vrlog::cli {

// Offsets by partition index.
using PartitionOffsets = std::map<std::int32_t, std::int64_t>;

// --bootstrap, --timeout and the credentials.
std::vector<Option> make_kafka_options();

inline io::Address get_address(const protocol::Broker& broker) {
  return {broker.host, static_cast<std::uint16_t>(broker.port)};
}

// A blocking Kafka client.
class KafkaClient {
 public:
  static Result<KafkaClient> create_client(const Arguments& arguments);
  KafkaClient() = default;
  KafkaClient(std::vector<io::Address> addresses, KafkaCredentials credentials, Duration timeout)
      : credentials_(std::move(credentials)), timeout_(timeout), addresses_(std::move(addresses)) {}

  // Repeats attempt, with fresh metadata, while it fails with kUnavailable and --timeout has not
  // expired. The other methods make one attempt unless they say otherwise.
  Result<> run_with_retries(absl::FunctionRef<Result<>()> attempt);

  template <typename Request>
  Result<typename Request::Response> call_broker(const io::Address& address,
                                                 const Request& request) {
    auto response = TRY(get_connection(address))->send_request(request);
    if (!response) connections_.erase(address);
    return response;
  }

  template <typename Request>
  Result<typename Request::Response> call_any_broker(const Request& request) {
    return call_broker(get_any_address(), request);
  }
  // It changes with each failed attempt.
  const io::Address& get_any_address() const {
    return addresses_[failure_count_ % addresses_.size()];
  }

  // Sends all requests at once. Calls on_result with the topic name and each partition of the
  // responses, up to the first error that it returns.
  template <typename Request>
  Result<> call_brokers(const std::map<io::Address, Request>& requests, auto on_result) {
    // After an error, the connections that have an unread response close with this map.
    std::map<io::Address, KafkaConnection> waiting;
    for (const auto& [address, request] : requests) {
      TRY(get_connection(address));
      TRY(waiting.insert(connections_.extract(address)).position->second.write_request(request));
    }
    while (!waiting.empty()) {
      const auto response = TRY(waiting.begin()->second.read_response<Request>());
      connections_.insert(waiting.extract(waiting.begin()));
      for (const auto& topic : response.topics) {
        for (const auto& result : topic.partitions) TRY(on_result(topic.name, result));
      }
    }
    return {};
  }

  // Sends the results of make_request until it returns nullopt, with several in flight. Calls
  // on_response in their order, up to the first error that it returns.
  template <typename Request>
  Result<> pipeline_requests(const io::Address& address, auto make_request, auto on_response,
                             std::size_t max_in_flight_count = 5) {
    TRY(get_connection(address));
    // After an error, the connection closes with this entry.
    auto entry = connections_.extract(address);
    for (std::size_t in_flight_count = 0;; --in_flight_count) {
      for (; in_flight_count < max_in_flight_count; ++in_flight_count) {
        const std::optional<Request> request = make_request();
        if (!request) break;
        TRY(entry.mapped().write_request(*request));
      }
      if (in_flight_count == 0) break;
      TRY(on_response(TRY(entry.mapped().template read_response<Request>())));
    }
    connections_.insert(std::move(entry));
    return {};
  }

  // Sends each of partitions to its leader, in one Request for each leader. Calls on_result with
  // each partition of the responses, up to the first error.
  template <typename Request, typename Partition>
  Result<> call_leaders(const std::string& topic, const std::vector<Partition>& partitions,
                        auto on_result) {
    std::map<io::Address, Request> requests;
    for (const Partition& partition : partitions) {
      Request& request = requests[TRY(find_leader(topic, partition.index))];
      if constexpr (requires { request.isolation_level; })
        request.isolation_level = isolation_level_;
      auto& topics = request.topics;
      if (topics.empty()) topics.push_back({.name = topic});
      topics[0].partitions.push_back(partition);
    }
    return call_brokers(requests, [&](const std::string& name, const auto& result) -> Result<> {
      std::optional<std::string> broker_message;
      if constexpr (requires { result.error_message; }) broker_message = result.error_message;
      TRY(check_kafka_error(result.error,
                            fmt::format("topic {:?} partition {}", name, result.index),
                            broker_message));
      on_result(result);
      return {};
    });
  }

  Result<protocol::MetadataResponse> fetch_metadata(
      std::vector<protocol::MetadataRequestTopic> topics);
  Result<std::vector<io::Address>> list_brokers();
  // Retries. Returns kNotFound if the topic does not exist.
  Result<std::int32_t> get_partition_count(const std::string& topic);
  // Retries. Returns max.message.bytes of a topic that is known to exist.
  Result<std::uint64_t> get_max_batch_size(const std::string& topic);
  Result<std::string> get_topic_setting(const std::string& topic, const std::string& key);
  // Retries. Returns the lowest max_request_size of the leaders of topics, or UINT32_MAX if they
  // are too old to report it.
  Result<std::uint64_t> fetch_max_request_size(const std::set<std::string>& topics);
  // The same for one broker, in one attempt.
  Result<std::uint64_t> fetch_request_size_limit(const protocol::Broker& broker);
  void limit_timeout(Duration timeout) { timeout_ = std::min(timeout_, timeout); }
  // Unlike limit_timeout, it leaves the time for each response as it is.
  void limit_retry_duration(Duration duration) { max_retry_duration_ = duration; }
  // From now on, the latest offset is the last stable offset.
  void hide_open_transactions() { isolation_level_ = 1; }
  std::int8_t get_isolation_level() const { return isolation_level_; }
  // From now on, a broker that does not know topic has stale metadata, which is retriable.
  void expect_topic(const std::string& topic) { expected_topics_.insert(topic); }
  // Counts every connection that was ever opened.
  std::uint64_t get_connection_count() const { return connection_count_; }
  Result<io::Address> find_leader(const std::string& topic, std::int32_t partition);

  // Retries.
  Result<std::int64_t> find_end_offset(const std::string& topic, std::int32_t partition);
  // Retries. Returns the result of ListOffsets for each partition.
  Result<PartitionOffsets> list_offsets(const std::string& topic, std::int64_t timestamp);

  // Retries. position is "earliest", "latest", an offset, or an age such as "2h". Returns the
  // offset of each partition that --partition selects.
  Result<PartitionOffsets> resolve_position(const std::string& topic, const Arguments& arguments,
                                            const std::string& position);

 private:
  // Retries. Sets each negative value in offsets to the first offset at or after timestamp, if any.
  Result<> find_offsets(const std::string& topic, std::int64_t timestamp,
                        PartitionOffsets& offsets);
  // Follows a failed attempt. Fails if the broker requires SASL.
  Result<> check_anonymous_access();
  Result<KafkaConnection*> get_connection(const io::Address& address);
  Result<const std::map<std::int32_t, std::int32_t>*> get_leaders(const std::string& topic);

  KafkaCredentials credentials_;
  Duration timeout_{};
  Duration max_retry_duration_ = Duration::max();
  // The bootstrap addresses, followed by those of all brokers seen.
  std::vector<io::Address> addresses_;
  std::size_t failure_count_ = 0;
  std::uint64_t connection_count_ = 0;
  // The command has no --user, and check_anonymous_access has not asked a broker yet.
  bool should_probe_login_ = false;
  std::int8_t isolation_level_ = 0;
  std::map<io::Address, KafkaConnection> connections_;
  std::map<std::int32_t, io::Address> brokers_;
  std::set<std::string> expected_topics_;
  // Broker IDs by topic and partition index.
  std::map<std::string, std::map<std::int32_t, std::int32_t>> leaders_;
};

}  // namespace vrlog::cli
