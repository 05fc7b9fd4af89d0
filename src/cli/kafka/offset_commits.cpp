#include "cli/kafka/offset_commits.h"

#include <ranges>

#include "kafka/protocol/offsets.h"

namespace vrlog::cli {
namespace {

using Commits = std::map<std::int32_t, protocol::OffsetCommitPartition*>;

// Starts at each partition's newest epoch, and steps back while the previous one ends after the
// record. commits has the partitions that are not finished.
Result<> find_leader_epochs(KafkaClient& client, const std::string& topic, Commits commits) {
  PartitionOffsets record_offsets;
  std::vector<protocol::ListOffsetsPartition> queries;
  for (const auto& [index, commit] : commits)
    queries.push_back({.index = index, .timestamp = protocol::kEarliestTimestamp});
  TRY(client.call_leaders<protocol::ListOffsetsRequest>(topic, queries, [&](const auto& start) {
    record_offsets[start.index] = std::max(commits.at(start.index)->offset - 1, start.offset);
  }));
  for (auto& query : queries) query.timestamp = protocol::kLatestTimestamp;
  TRY(client.call_leaders<protocol::ListOffsetsRequest>(topic, queries, [&](const auto& end) {
    commits.at(end.index)->leader_epoch = end.leader_epoch;
  }));
  while (!commits.empty()) {
    std::vector<protocol::EpochPartition> epoch_queries;
    for (const auto& [index, commit] : commits)
      epoch_queries.push_back({.index = index, .leader_epoch = commit->leader_epoch - 1});
    Commits unfinished;
    TRY(client.call_leaders<protocol::OffsetForLeaderEpochRequest>(
        topic, epoch_queries, [&](const protocol::EpochEndOffset& previous) {
          protocol::OffsetCommitPartition* const commit = commits.at(previous.index);
          if (previous.leader_epoch < 0 || previous.leader_epoch >= commit->leader_epoch ||
              previous.end_offset <= record_offsets.at(previous.index))
            return;
          commit->leader_epoch = previous.leader_epoch;
          unfinished[previous.index] = commit;
        }));
    commits = std::move(unfinished);
  }
  return {};
}

// Returns whether the coordinator would close the connection instead of answering request.
Result<bool> exceeds_request_limits(KafkaClient& client,
                                    const protocol::OffsetCommitRequest& request) {
  // The lowest max_request_size that a node accepts in its configuration.
  constexpr std::size_t kMinRequestSizeLimit = std::size_t{64} << 10U;
  std::size_t element_count = 0;
  for (const auto& topic : request.topics) element_count += 1 + topic.partitions.size();
  if (element_count > protocol::kMaxElementCount) return true;
  const std::size_t size =
      protocol::encode_request(request, protocol::OffsetCommitRequest::kApi.max_version, 0,
                               kDefaultClientId)
          .size();
  std::uint64_t size_limit = kMinRequestSizeLimit;
  if (size <= size_limit) return false;
  TRY(client.run_with_retries([&]() -> Result<> {
    size_limit =
        TRY(client.fetch_request_size_limit(TRY(find_coordinator(client, request.group_id))));
    return {};
  }));
  return size > size_limit;
}

// Moves the second half of the topics of request, or of its only topic's partitions, to the result.
protocol::OffsetCommitRequest split_request(protocol::OffsetCommitRequest& request) {
  protocol::OffsetCommitRequest rest = request;
  const auto split_list = [](auto& first, auto& second) {
    first.resize(first.size() / 2);
    second.erase(second.begin(), second.begin() + std::ssize(first));
  };
  if (request.topics.size() == 1) {
    split_list(request.topics[0].partitions, rest.topics[0].partitions);
  } else {
    split_list(request.topics, rest.topics);
  }
  return rest;
}

}  // namespace

Result<> add_leader_epochs(KafkaClient& client,
                           protocol::TopicPartitions<protocol::OffsetCommitPartition>& topic) {
  Commits commits;
  for (auto& commit : topic.partitions) commits[commit.index] = &commit;
  return client.run_with_retries([&] { return find_leader_epochs(client, topic.name, commits); });
}

Result<> commit_in_parts(
    KafkaClient& client, protocol::OffsetCommitRequest request,
    absl::FunctionRef<protocol::KafkaError(const protocol::OffsetCommitResponse&)> get_error) {
  const bool can_split = request.topics.size() > 1 || request.topics.at(0).partitions.size() > 1;
  const auto is_too_large = [&](const auto& response) {
    return can_split && find_partition_error(response) == protocol::kInvalidCommitOffsetSize;
  };
  if (!can_split || !TRY(exceeds_request_limits(client, request))) {
    const auto response =
        TRY(call_coordinator(client, request.group_id, request, [&](const auto& result) {
          return is_too_large(result) ? protocol::kNoError : get_error(result);
        }));
    if (!is_too_large(response)) return {};
  }
  protocol::OffsetCommitRequest rest = split_request(request);
  TRY(commit_in_parts(client, std::move(request), get_error));
  return commit_in_parts(client, std::move(rest), get_error);
}

}  // namespace vrlog::cli
