#include "cli/mirror/target_cluster.h"

#include "cli/kafka/offset_commits.h"
#include "kafka/committed_filter.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::cli {
namespace {

constexpr std::int32_t kMaxExtentSize = std::int32_t{1} << 20U;

}  // namespace
namespace {

protocol::OffsetCommitRequest make_commit_request(const std::string& group,
                                                  const GroupCommits& commits) {
  protocol::OffsetCommitRequest request{.group_id = group};
  for (const auto& [id, commit] : commits) {
    if (request.topics.empty() || request.topics.back().name != id.topic)
      request.topics.push_back({.name = id.topic});
    request.topics.back().partitions.push_back(
        {.index = id.index, .offset = commit.offset, .metadata = commit.metadata});
  }
  return request;
}

}  // namespace

Result<> check_append_result(const PartitionId& id,
                             const protocol::ProducePartitionResponse& result) {
  Result<> checked =
      check_kafka_error(result.error, "target: " + id.describe_partition(), result.error_message);
  if (result.error == protocol::kPolicyViolation) checked.error().code = ErrorCode::kUnavailable;
  return checked;
}

Result<TargetCluster> TargetCluster::create_client(const Arguments& arguments) {
  TargetCluster cluster;
  cluster.client_ = TRY(KafkaClient::create_client(arguments));
  for (const std::string& topic : arguments.get_texts("--topic"))
    cluster.client_.expect_topic(topic);
  return cluster;
}

Result<std::string> TargetCluster::fetch_cluster_id() {
  std::string cluster_id;
  TRY(client_.run_with_retries([&]() -> Result<> {
    cluster_id = TRY(client_.fetch_metadata({})).cluster_id.value_or("");
    return {};
  }));
  return cluster_id;
}

MirrorResult<std::map<PartitionId, PartitionRange>> TargetCluster::list_ranges(
    const TopicSizes& topics) {
  std::map<PartitionId, PartitionRange> ranges;
  for (const auto& [topic, partition_count] : topics) {
    TRY(attach_topic(topic, client_.run_with_retries([&]() -> Result<> {
      if (TRY(client_.get_partition_count(topic)) >= partition_count) return {};
      return make_error(ErrorCode::kUnavailable, "topic {:?} lacks its new partitions", topic);
    })));
    const PartitionOffsets starts =
        TRY(attach_topic(topic, client_.list_offsets(topic, protocol::kEarliestTimestamp)));
    const PartitionOffsets ends =
        TRY(attach_topic(topic, client_.list_offsets(topic, protocol::kLatestTimestamp)));
    if (std::cmp_less(std::min(starts.size(), ends.size()), partition_count))
      return make_error(ErrorCode::kUnavailable, "a node has stale metadata of topic {:?}", topic);
    for (std::int32_t index = 0; index < partition_count; ++index)
      ranges[{topic, index}] = {starts.at(index), ends.at(index)};
  }
  return ranges;
}

Result<std::int64_t> TargetCluster::fetch_end_offset(const PartitionId& id) {
  return client_.find_end_offset(id.topic, id.index);
}

Result<protocol::FetchPartitionResponse> TargetCluster::fetch_batches(const PartitionId& id,
                                                                      std::int64_t offset,
                                                                      std::int32_t max_size,
                                                                      bool is_committed) {
  protocol::FetchRequest request{
      .max_wait_ms = 1000,
      .max_bytes = max_size,
      .isolation_level = static_cast<std::int8_t>(is_committed),
      .topics = {{.name = id.topic, .partitions = {{.index = id.index, .fetch_offset = offset}}}}};
  request.topics.at(0).partitions.at(0).max_bytes = max_size;
  protocol::FetchPartitionResponse result;
  TRY(client_.run_with_retries([&]() -> Result<> {
    const auto response =
        TRY(client_.call_broker(TRY(client_.find_leader(id.topic, id.index)), request));
    TRY(check_kafka_error(response.error, "fetch"));
    result = response.topics.at(0).partitions.at(0);
    if (result.error == protocol::kOffsetOutOfRange) return {};
    return check_kafka_error(result.error, id.describe_partition());
  }));
  return result;
}

Result<CopyEnd> TargetCluster::fetch_copy_end(const PartitionId& id, PartitionRange range,
                                              bool is_renumbered) {
  CopyEnd result{.source_end = range.end};
  // The log can be read only forwards, so it reads ever longer ranges from the end backwards.
  for (std::int64_t end = range.end, length = 1; end > range.start && !result.last_record;
       end -= length, length *= 2) {
    const auto visit_record = [&](const partition::Record& record) {
      const bool is_last = record.offset.value + 1 == range.end;
      result.last_record =
          is_last && is_renumbered ? identify_renumbered_record(record) : identify_record(record);
      if (is_last) result.source_end = result.last_record->source_offset + 1;
    };
    for (std::int64_t offset = std::max(end - length, range.start); offset < end;)
      offset = TRY(visit_records(id, {offset, end}, visit_record));
  }
  return result;
}

Result<std::int64_t> TargetCluster::visit_records(
    const PartitionId& id, PartitionRange range,
    absl::FunctionRef<void(const partition::Record&)> visit_record) {
  const auto response = TRY(fetch_batches(
      id, range.start, range.end - range.start == 1 ? 1 : kMaxExtentSize, /*is_committed=*/true));
  if (response.records.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of the target has no batch at offset={}, or an open transaction",
                      id.describe_partition(), range.start);
  }
  kafka::CommittedFilter filter(response.aborted_transactions);
  Bytes rest = response.records;
  std::int64_t offset = range.start;
  for (std::optional<storage::BatchView> batch;
       offset < range.end && (batch = storage::take_batch(rest));) {
    offset = batch->get_end_offset().value;
    if (!filter.admit_batch(*batch)) continue;
    TRY(partition::for_each_record(batch->get_bytes(), [&](const partition::Record& record) {
      if (record.offset.value >= range.start && record.offset.value < range.end)
        visit_record(record);
    }));
  }
  return offset;
}

Result<CopyExtent> TargetCluster::fetch_extent(const PartitionId& id, std::int64_t offset,
                                               bool is_renumbered) {
  CopyExtent extent{.start_offset = offset, .end_offset = offset};
  const Buffer batches = TRY(fetch_batches(id, offset, kMaxExtentSize)).records;
  for (Bytes rest = batches; const auto batch = storage::take_batch(rest);) {
    extent.end_offset = batch->get_end_offset().value;
    extent.size += static_cast<std::int64_t>(batch->get_size());
  }
  if (extent.size > 0) {
    extent.source_end = extent.end_offset;
    if (is_renumbered)
      extent.source_end = TRY(fetch_identity(id, extent.end_offset - 1, true)).source_offset + 1;
    return extent;
  }
  const PartitionOffsets starts = TRY(client_.list_offsets(id.topic, protocol::kEarliestTimestamp));
  if (std::cmp_less(id.index, starts.size())) extent.end_offset = starts.at(id.index);
  if (extent.end_offset > offset) return extent;
  return make_error(ErrorCode::kUnavailable, "{} of the target has no batch at offset={}",
                    id.describe_partition(), offset);
}

Result<RecordIdentity> TargetCluster::fetch_identity(const PartitionId& id, std::int64_t offset,
                                                     bool is_renumbered) {
  std::optional<RecordIdentity> identity;
  const Buffer batches = TRY(fetch_batches(id, offset, 1)).records;
  TRY(partition::for_each_record(batches, [&](const partition::Record& record) {
    if (record.offset.value != offset) return;
    identity = is_renumbered ? identify_renumbered_record(record) : identify_record(record);
  }));
  if (identity) return *identity;
  return make_error(ErrorCode::kUnavailable, "{} of the target has no record at offset={}",
                    id.describe_partition(), offset);
}

MirrorResult<TargetCluster::AppendResults> TargetCluster::append_records(
    std::map<PartitionId, Buffer> records) {
  AppendResults results;
  // Empty unless the last attempt ended at the search for a leader.
  std::string failed_topic;
  Result<> sent = client_.run_with_retries([&]() -> Result<> {
    std::map<io::Address, protocol::ProduceRequest> requests;
    for (const auto& [id, batches] : records) {
      failed_topic = id.topic;
      auto& topics = requests[TRY(client_.find_leader(id.topic, id.index))].topics;
      if (topics.empty() || topics.back().name != id.topic) topics.push_back({.name = id.topic});
      topics.back().partitions.push_back({id.index, batches});
    }
    failed_topic.clear();
    Result<> attempt;
    TRY(client_.call_brokers(
        requests, [&](const std::string& topic, const auto& result) -> Result<> {
          const PartitionId id{topic, result.index};
          if (is_retriable(result.error)) {
            attempt = check_kafka_error(result.error, "target: " + id.describe_partition());
          } else {
            results[id] = result;
            records.erase(id);
          }
          return {};
        }));
    return attempt;
  });
  TRY(attach_topic(failed_topic, std::move(sent)));
  return results;
}

Result<> TargetCluster::pipeline_appends(const PartitionId& id,
                                         absl::FunctionRef<Buffer()> pack_next,
                                         absl::FunctionRef<void()> on_appended) {
  return client_.pipeline_requests<protocol::ProduceRequest>(
      TRY(client_.find_leader(id.topic, id.index)),
      [&]() -> std::optional<protocol::ProduceRequest> {
        const Buffer batches = pack_next();
        if (batches.empty()) return std::nullopt;
        return protocol::ProduceRequest{
            .topics = {{.name = id.topic, .partitions = {{id.index, batches}}}}};
      },
      [&](const protocol::ProduceRequest::Response& response) {
        return check_kafka_error(find_partition_error(response), id.describe_partition())
            .map(on_appended);
      });
}

Result<std::set<std::string>> TargetCluster::list_groups() {
  std::set<std::string> groups;
  for (const auto& [group, state] : TRY(fetch_group_states(client_))) groups.insert(group);
  return groups;
}

Result<GroupCommits> TargetCluster::fetch_commits(const std::string& group) {
  GroupCommits commits;
  for (const auto& topic : TRY(fetch_group_offsets(client_, group))) {
    for (const auto& entry : topic.partitions) {
      if (entry.offset >= 0) commits[{topic.name, entry.index}] = {entry.offset, entry.metadata};
    }
  }
  return commits;
}

Result<bool> TargetCluster::commit_offsets(const std::string& group, const GroupCommits& commits) {
  protocol::OffsetCommitRequest request = make_commit_request(group, commits);
  for (auto& topic : request.topics) TRY(add_leader_epochs(client_, topic));
  return send_commits(std::move(request));
}

Result<bool> TargetCluster::send_commits(protocol::OffsetCommitRequest request) {
  bool has_members = false;
  if (request.topics.empty()) return true;
  TRY(commit_in_parts(client_, std::move(request), [&](const auto& response) {
    const protocol::KafkaError error = find_partition_error(response);
    if (error != protocol::kUnknownMemberId && error != protocol::kRebalanceInProgress)
      return error;
    has_members = true;
    return protocol::kNoError;
  }));
  return !has_members;
}

Result<> TargetCluster::delete_offsets(const std::string& group,
                                       const std::vector<PartitionId>& ids) {
  protocol::OffsetDeleteRequest request{.group_id = group};
  for (const PartitionId& id : ids) {
    if (request.topics.empty() || request.topics.back().name != id.topic)
      request.topics.push_back({.name = id.topic});
    request.topics.back().partitions.push_back({id.index});
  }
  TRY(call_coordinator(client_, group, request, [](const auto& response) {
    // An earlier attempt has deleted the group's last offset.
    if (response.error == protocol::kGroupIdNotFound) return protocol::kNoError;
    return response.error != protocol::kNoError ? response.error : find_partition_error(response);
  }));
  return {};
}

Result<> TargetCluster::store_mirror_commits(const std::string& group,
                                             const GroupCommits& commits) {
  if (TRY(send_commits(make_commit_request(group, commits)))) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group {:?} of the target holds the mirror's progress; stop its consumers",
                    group);
}

}  // namespace vrlog::cli
