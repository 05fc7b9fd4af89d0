#include "cli/mirror/source_verifier.h"

#include <ranges>

namespace vrlog::cli {

tl::unexpected<Error> make_divergence_error(const PartitionId& id, const std::string& evidence) {
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} has diverged: {}. The source was recreated or truncated, or the target has "
      "records of its own. To copy the topic anew, run `vrlog topic delete {}` on the "
      "target; `vrlog topic undelete {} --as NAME` then keeps its records",
      id.describe_partition(), evidence, id.topic, id.topic);
}

tl::unexpected<MirrorError> report_divergence(const PartitionId& id, const std::string& evidence) {
  tl::unexpected<MirrorError> error = attach_topic(id.topic, make_divergence_error(id, evidence));
  error.value().diverged_index = id.index;
  return error;
}

tl::unexpected<MirrorError> report_different_record(const PartitionId& id, std::int64_t offset) {
  return report_divergence(
      id, fmt::format("the source's record at offset={} differs from its copy", offset));
}

tl::unexpected<Error> make_identification_error(const std::string& topic) {
  return make_error(ErrorCode::kUnavailable, "source: topic {:?} has to be identified again",
                    topic);
}

Result<SourceVerifier> SourceVerifier::create_verifier(const MirrorOptions& options) {
  Properties properties = options.source_properties;
  properties["fetch.wait.max.ms"] = "1";
  properties["max.partition.fetch.bytes"] = "16384";
  SourceVerifier verifier;
  verifier.reader_ = TRY(SourceReader::create_reader(std::move(properties), options.timeout));
  verifier.client_ = TRY(SourceClient::create_client(options.source_properties));
  verifier.timeout_ = std::max<Duration>(options.timeout, kSourceTimeoutMs * 1ms);
  verifier.log_ = SourceLog(options.source_properties, *verifier.client_);
  return verifier;
}

Result<OffsetMap> SourceVerifier::list_offsets(const auto& partitions, std::int64_t position) {
  const auto ids = std::views::keys(partitions);
  return client_->list_offsets({ids.begin(), ids.end()}, position);
}

MirrorResult<VerifiedAnchors> SourceVerifier::verify_records(Anchors expected) {
  TRY(check_ranges(expected));
  std::map<PartitionId, PartitionRange> ranges;
  for (const auto& [id, record] : expected)
    ranges[id] = {record.source_offset, record.source_offset + 1};
  VerifiedAnchors verified;
  const auto compare_record = [&](const PartitionId& id,
                                  const SourceChunk& chunk) -> MirrorResult<> {
    const RecordIdentity& anchor = expected.at(id);
    if (chunk.records.empty() || chunk.records.front().offset.value != anchor.source_offset) {
      verified.absent_ids.insert(id);
    } else if (identify_record(chunk.records.front()) == anchor) {
      verified.compared.emplace(id, anchor);
    } else {
      return report_different_record(id, anchor.source_offset);
    }
    return {};
  };
  TRY(visit_first_records(ranges, compare_record));
  return verified;
}

MirrorResult<std::map<PartitionId, HistoryDoubt>> SourceVerifier::find_doubts(
    const std::map<PartitionId, CopyTail>& tails, const std::set<PartitionId>& absent_ids) {
  EpochMap epochs;
  for (const auto& [id, tail] : tails) {
    if (tail.leader_epoch) epochs[id] = *tail.leader_epoch;
  }
  const SourceLog::EpochEnds ends = TRY(log_.fetch_epoch_ends(epochs));
  std::map<PartitionId, HistoryDoubt> doubts;
  std::map<PartitionId, PartitionRange> gaps;
  for (const auto& [id, tail] : tails) {
    const auto end = ends.find(id);
    // An undelete can give a log's records a higher epoch.
    const bool has_end = end != ends.end() && end->second.leader_epoch <= tail.leader_epoch;
    // A lower epoch proves nothing. A log omits an epoch without records, but so does one that has
    // an older leader's unreplicated records in its place.
    const bool has_same_epoch = has_end && end->second.leader_epoch == tail.leader_epoch;
    if (has_end && end->second.end_offset < tail.gap.end) {
      doubts[id] = {end->second.end_offset};
    } else if (absent_ids.contains(id) && !(has_same_epoch && tail.allows_absent_anchor)) {
      doubts[id] = {};
    } else if (tail.gap.start < tail.gap.end) {
      gaps[id] = tail.gap;
    }
  }
  for (const PartitionId& id : TRY(find_filled_gaps(std::move(gaps)))) doubts[id] = {};
  return doubts;
}

MirrorResult<std::set<PartitionId>> SourceVerifier::find_filled_gaps(
    std::map<PartitionId, PartitionRange> gaps) {
  std::set<PartitionId> ids;
  if (gaps.empty()) return ids;
  const OffsetMap starts = TRY(list_offsets(gaps, RD_KAFKA_OFFSET_BEGINNING));
  for (const auto& [id, end] : TRY(list_offsets(gaps, RD_KAFKA_OFFSET_END))) {
    PartitionRange& gap = gaps.at(id);
    gap.start = std::max(gap.start, starts.at(id));
    // This end precedes the first open transaction, and the gap was read below one.
    if (end < gap.end) ids.insert(id);
    if (end < gap.end || gap.start >= gap.end) gaps.erase(id);
  }
  TRY(visit_first_records(gaps, [&](const PartitionId& id, const SourceChunk& chunk) {
    if (!chunk.records.empty() && chunk.records.front().offset.value < gaps.at(id).end)
      ids.insert(id);
    return MirrorResult<>();
  }));
  return ids;
}

MirrorResult<> SourceVerifier::visit_first_records(
    std::map<PartitionId, PartitionRange> ranges,
    absl::FunctionRef<MirrorResult<>(const PartitionId&, const SourceChunk&)> visit) {
  constexpr Duration kRangeCheckInterval = 1s;
  for (const auto& [id, range] : ranges) TRY(reader_->start_partition(id, range.start, range.end));
  MonotonicTime check_time;
  for (auto progress_time = std::chrono::steady_clock::now(); !ranges.empty();) {
    for (const auto& [id, chunk] : TRY(reader_->read_chunks(100ms))) {
      // The high watermark of a new Kafka leader can be below the range's end for a moment.
      if (chunk.records.empty() && chunk.end_offset < ranges.at(id).end) continue;
      TRY(visit(id, chunk));
      reader_->stop_partition(id);
      ranges.erase(id);
      progress_time = std::chrono::steady_clock::now();
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (ranges.empty()) break;
    if (now - progress_time > timeout_ || stop_.stop_requested())
      TRY(client_->check_error(RD_KAFKA_RESP_ERR__TIMED_OUT,
                               ranges.begin()->first.describe_partition()));
    // A slow source still answers ListOffsets, and one that is down ends the wait here.
    if (now - std::max(progress_time, check_time) < kRangeCheckInterval) continue;
    TRY(list_offsets(ranges, RD_KAFKA_OFFSET_END));
    check_time = now;
  }
  return {};
}

MirrorResult<> SourceVerifier::check_ranges(Anchors& expected) {
  if (expected.empty()) return {};
  const OffsetMap starts = TRY(list_offsets(expected, RD_KAFKA_OFFSET_BEGINNING));
  for (const auto& [id, end] : TRY(list_offsets(expected, RD_KAFKA_OFFSET_END))) {
    const std::int64_t offset = expected.at(id).source_offset;
    TRY(check_source_end(id, offset + 1, end));
    if (offset < starts.at(id)) expected.erase(id);
  }
  return {};
}

MirrorResult<> check_source_end(const PartitionId& id, std::int64_t copied_end,
                                std::int64_t source_end) {
  if (copied_end <= source_end) return {};
  return report_divergence(
      id, fmt::format("the source ends at offset={}, below the copy's end at offset={}", source_end,
                      copied_end));
}

}  // namespace vrlog::cli
