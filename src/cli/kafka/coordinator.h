#pragma once

#include "cli/kafka/client.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_offsets.h"

namespace vrlog::cli {

// Sends request to the coordinator of group, and retries while get_error(response) is retriable.
template <typename Request>
Result<typename Request::Response> call_coordinator(KafkaClient& client, const std::string& group,
                                                    const Request& request, auto get_error) {
  const std::string subject = fmt::format("group {:?}", group);
  typename Request::Response response;
  TRY(client.run_with_retries([&]() -> Result<> {
    const auto coordinator = TRY(client.call_any_broker(protocol::FindCoordinatorRequest{group}));
    TRY(check_kafka_error(coordinator.error, subject));
    const io::Address address{coordinator.host, static_cast<std::uint16_t>(coordinator.port)};
    response = TRY(client.call_broker(address, request));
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

// Like call_coordinator, but halves a request that is too large for the coordinator. After an
// error, some of its offsets may therefore be committed.
Result<> commit_in_parts(KafkaClient& client, protocol::OffsetCommitRequest request,
                         auto get_error) {
  const bool has_one_topic = request.topics.size() == 1;
  const bool can_split = !has_one_topic || request.topics[0].partitions.size() > 1;
  const auto is_too_large = [&](const auto& response) {
    return can_split && find_partition_error(response) == protocol::kInvalidCommitOffsetSize;
  };
  const auto response =
      TRY(call_coordinator(client, request.group_id, request, [&](const auto& result) {
        return is_too_large(result) ? protocol::kNoError : get_error(result);
      }));
  if (!is_too_large(response)) return {};
  protocol::OffsetCommitRequest rest = request;
  const auto split_list = [](auto& first, auto& second) {
    first.resize(first.size() / 2);
    second.erase(second.begin(), second.begin() + std::ssize(first));
  };
  if (has_one_topic) {
    split_list(request.topics[0].partitions, rest.topics[0].partitions);
  } else {
    split_list(request.topics, rest.topics);
  }
  TRY(commit_in_parts(client, std::move(request), get_error));
  return commit_in_parts(client, std::move(rest), get_error);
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
