#pragma once

#include "cli/kafka/client.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_offsets.h"

namespace vrlog::cli {

inline Result<protocol::Broker> find_coordinator(KafkaClient& client, const std::string& group) {
  const auto response = TRY(client.call_any_broker(protocol::FindCoordinatorRequest{group}));
  TRY(check_kafka_error(response.error, fmt::format("group {:?}", group)));
  return protocol::Broker{response.node_id, response.host, response.port};
}

// Sends request to the coordinator of group, and retries while get_error(response) is retriable.
template <typename Request>
Result<typename Request::Response> call_coordinator(KafkaClient& client, const std::string& group,
                                                    const Request& request, auto get_error) {
  const std::string subject = fmt::format("group {:?}", group);
  typename Request::Response response;
  TRY(client.run_with_retries([&]() -> Result<> {
    response = TRY(client.call_broker(get_address(TRY(find_coordinator(client, group))), request));
    return check_kafka_error(get_error(response), subject);
  }));
  return response;
}

protocol::KafkaError find_partition_error(const auto& response) {
  for (const auto& topic : response.topics) {
    for (const auto& partition : topic.partitions) {
      if (partition.error != protocol::kNoError) return partition.error;
    }
  }
  return protocol::kNoError;
}

inline Result<protocol::TopicList<protocol::OffsetFetchPartition>> fetch_group_offsets(
    KafkaClient& client, const std::string& group) {
  const auto response = TRY(
      call_coordinator(client, group, protocol::OffsetFetchRequest{group}, [](const auto& result) {
        return result.error != protocol::kNoError ? result.error : find_partition_error(result);
      }));
  return response.topics;
}

// Retries. Returns the state of each group that the client's user may describe, by name.
inline Result<std::map<std::string, std::string>> fetch_group_states(KafkaClient& client) {
  std::map<std::string, std::string> states;
  TRY(client.run_with_retries([&]() -> Result<> {
    for (const io::Address& address : TRY(client.list_brokers())) {
      const auto response = TRY(client.call_broker(address, protocol::ListGroupsRequest{}));
      TRY(check_kafka_error(response.error, fmt::format("{}", address)));
      for (const auto& group : response.groups) states[group.group_id] = group.state;
    }
    return {};
  }));
  return states;
}

}  // namespace vrlog::cli
