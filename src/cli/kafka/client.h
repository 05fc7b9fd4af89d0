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

// A blocking Kafka client with one request in flight.
class KafkaClient {
 public:
  static Result<KafkaClient> create_client(const Arguments& arguments);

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
    return call_broker(addresses_[failure_count_ % addresses_.size()], request);
  }

  Result<std::vector<io::Address>> list_brokers();
  // Retries. Returns kNotFound if the topic does not exist.
  Result<std::int32_t> get_partition_count(const std::string& topic);
  // From now on, a broker that does not know topic has stale metadata, which is retriable.
  void expect_topic(const std::string& topic) { expected_topics_.insert(topic); }
  Result<io::Address> find_leader(const std::string& topic, std::int32_t partition);

  // Retries. Returns the first offset at or after timestamp, or the end offset if there is none.
  Result<std::int64_t> find_offset(const std::string& topic, std::int32_t partition,
                                   std::int64_t timestamp);

  // Retries. position is "earliest", "latest", an offset, or an age such as "2h". Returns the
  // offset of each partition that --partition selects.
  Result<PartitionOffsets> resolve_position(const std::string& topic, const Arguments& arguments,
                                            const std::string& position);

 private:
  Result<KafkaConnection*> get_connection(const io::Address& address);
  Result<protocol::MetadataResponse> fetch_metadata(
      std::vector<protocol::MetadataRequestTopic> topics);
  Result<const std::map<std::int32_t, std::int32_t>*> get_leaders(const std::string& topic);

  KafkaCredentials credentials_;
  Duration timeout_{};
  // The bootstrap addresses, followed by those of all brokers seen.
  std::vector<io::Address> addresses_;
  std::size_t failure_count_ = 0;
  std::map<io::Address, KafkaConnection> connections_;
  std::map<std::int32_t, io::Address> brokers_;
  std::set<std::string> expected_topics_;
  // Broker IDs by topic and partition index.
  std::map<std::string, std::map<std::int32_t, std::int32_t>> leaders_;
};

// Returns the only partition of a response, or its error.
template <typename Response>
auto take_only_partition(const Response& response)
    -> Result<std::decay_t<decltype(response.topics[0].partitions[0])>> {
  const auto& topic = response.topics.at(0);
  const auto& partition = topic.partitions.at(0);
  TRY(check_kafka_error(partition.error,
                        fmt::format("topic {:?} partition {}", topic.name, partition.index)));
  return partition;
}

}  // namespace vrlog::cli
