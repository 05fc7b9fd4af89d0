#include "cli/mirror/source_log.h"

#include "cli/mirror/source_properties.h"
#include "kafka/protocol/fetch.h"
#include "storage/segment/batch_view.h"

namespace vrlog::cli {

SourceLog::SourceLog(const Properties& source_properties, SourceClient& source) : source_(&source) {
  if (const auto credentials = convert_to_credentials(source_properties))
    credentials_ = *credentials;
}

template <typename Request, typename Response, typename Query>
Result<std::map<PartitionId, Response>> SourceLog::query_leaders(
    const std::map<PartitionId, Query>& queries) {
  std::map<PartitionId, Response> responses;
  if (!credentials_ || queries.empty()) return responses;
  if (!client_) {
    TRY(source_->fetch_partition_count(queries.begin()->first.topic));
    if (source_->get_brokers().empty())
      return make_error(ErrorCode::kUnavailable, "source: its metadata names no broker");
    client_.emplace(source_->list_broker_addresses(), *credentials_, kSourceTimeoutMs * 1ms);
  }
  KafkaClient& client = *client_;
  const Result<> result = client.run_with_retries([&]() -> Result<> {
    if (!has_checked_support_) TRY(client.call_any_broker(protocol::OffsetForLeaderEpochRequest{}));
    has_checked_support_ = true;
    std::map<io::Address, Request> requests;
    for (const auto& [id, query] : queries) {
      auto& topics = requests[TRY(client.find_leader(id.topic, id.index))].topics;
      if (topics.empty() || topics.back().name != id.topic) topics.push_back({.name = id.topic});
      topics.back().partitions.push_back(query);
    }
    return client.call_brokers(requests, [&](const std::string& topic, const Response& response) {
      const PartitionId id{topic, response.index};
      if (response.error == protocol::kNoError) responses[id] = response;
      // Kafka before 2.3 serves OffsetForLeaderEpoch only to brokers.
      if (response.error == protocol::kClusterAuthorizationFailed) return Result<>();
      return check_kafka_error(response.error, id.describe_partition());
    });
  });
  if (result) return responses;
  // kPermissionDenied is for a certificate that only librdkafka accepts.
  if (result.error().code != ErrorCode::kUnsupportedVersion &&
      result.error().code != ErrorCode::kPermissionDenied)
    return make_error(ErrorCode::kUnavailable, "source: {}", result.error().message);
  credentials_.reset();
  return std::map<PartitionId, Response>();
}

Result<EpochMap> SourceLog::fetch_current_epochs(const std::vector<PartitionId>& ids) {
  using Request = protocol::ListOffsetsRequest;
  using Response = protocol::ListOffsetsPartitionResponse;
  std::map<PartitionId, protocol::ListOffsetsPartition> queries;
  for (const PartitionId& id : ids) queries[id].index = id.index;
  EpochMap epochs;
  for (const auto& [id, response] : TRY((query_leaders<Request, Response>(queries)))) {
    if (response.leader_epoch >= 0) epochs[id] = response.leader_epoch;
  }
  const EpochEnds ends = TRY(fetch_epoch_ends(epochs));
  std::erase_if(epochs, [&](const auto& entry) { return !ends.contains(entry.first); });
  return epochs;
}

Result<SourceLog::EpochEnds> SourceLog::fetch_epoch_ends(const EpochMap& epochs) {
  std::map<PartitionId, protocol::EpochPartition> queries;
  for (const auto& [id, epoch] : epochs) queries[id] = {.index = id.index, .leader_epoch = epoch};
  EpochEnds ends = TRY(
      (query_leaders<protocol::OffsetForLeaderEpochRequest, protocol::EpochEndOffset>(queries)));
  std::erase_if(ends, [](const auto& entry) { return entry.second.end_offset < 0; });
  return ends;
}

bool SourceLog::is_dense(const PartitionId& id, PartitionRange range) {
  using Response = protocol::FetchPartitionResponse;
  while (range.start < range.end) {
    const std::map<PartitionId, protocol::FetchPartition> queries{
        {id, {.index = id.index, .fetch_offset = range.start}}};
    const auto responses = query_leaders<protocol::FetchRequest, Response>(queries);
    if (!responses || !responses->contains(id)) return false;
    const std::int64_t initial_start = range.start;
    Bytes rest = responses->at(id).records;
    for (std::optional<storage::BatchView> batch;
         range.start < range.end && (batch = storage::take_batch(rest));) {
      if (batch->get_base_offset().value > range.start ||
          batch->get_record_count() < batch->get_offset_count())
        return false;
      range.start = batch->get_end_offset().value;
    }
    if (range.start <= initial_start) return false;
  }
  return true;
}

}  // namespace vrlog::cli
