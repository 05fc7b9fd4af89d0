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
  verifier.allows_gaps_ = options.should_renumber;
  return verifier;
}

Result<OffsetMap> SourceVerifier::list_offsets(const auto& partitions, std::int64_t position) {
  const auto ids = std::views::keys(partitions);
  return client_->list_offsets({ids.begin(), ids.end()}, position);
}

MirrorResult<std::set<PartitionId>> SourceVerifier::verify_records(
    std::map<PartitionId, RecordIdentity> expected) {
  TRY(check_ranges(expected));
  std::map<PartitionId, PartitionRange> ranges;
  for (const auto& [id, record] : expected)
    ranges[id] = {record.source_offset, record.source_offset + 1};
  std::set<PartitionId> compared_ids;
  TRY(visit_first_records(ranges, [&](const PartitionId& id, const SourceChunk& chunk) -> Result<> {
    if (TRY(compare_record(id, expected.at(id), chunk))) compared_ids.insert(id);
    return {};
  }));
  return compared_ids;
}

MirrorResult<> SourceVerifier::verify_gaps(const std::map<PartitionId, PartitionRange>& gaps) {
  return visit_first_records(
      gaps, [&](const PartitionId& id, const SourceChunk& chunk) -> Result<> {
        if (chunk.records.empty() || chunk.records.front().offset.value >= gaps.at(id).end)
          return {};
        return make_divergence_error(
            id, fmt::format("the source has a record at offset={}, where the target has none",
                            chunk.records.front().offset));
      });
}

MirrorResult<> SourceVerifier::visit_first_records(
    std::map<PartitionId, PartitionRange> ranges,
    absl::FunctionRef<Result<>(const PartitionId&, const SourceChunk&)> visit) {
  constexpr Duration kRangeCheckInterval = 1s;
  for (const auto& [id, range] : ranges) TRY(reader_->start_partition(id, range.start, range.end));
  MonotonicTime check_time;
  for (auto progress_time = std::chrono::steady_clock::now(); !ranges.empty();) {
    for (const auto& [id, chunk] : TRY(reader_->read_chunks(100ms))) {
      // The high watermark of a new Kafka leader can be below the range's end for a moment.
      if (chunk.records.empty() && chunk.end_offset < ranges.at(id).end) continue;
      TRY(attach_topic(id.topic, visit(id, chunk)));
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

MirrorResult<> SourceVerifier::check_ranges(std::map<PartitionId, RecordIdentity>& expected) {
  if (expected.empty()) return {};
  const OffsetMap starts = TRY(list_offsets(expected, RD_KAFKA_OFFSET_BEGINNING));
  for (const auto& [id, end] : TRY(list_offsets(expected, RD_KAFKA_OFFSET_END))) {
    const std::int64_t offset = expected.at(id).source_offset;
    TRY(attach_topic(id.topic, check_source_end(id, offset + 1, end)));
    if (offset < starts.at(id)) expected.erase(id);
  }
  return {};
}

Result<> check_source_end(const PartitionId& id, std::int64_t copied_end, std::int64_t source_end) {
  if (copied_end <= source_end) return {};
  return make_divergence_error(
      id, fmt::format("the source ends at offset={}, below the copy's end at offset={}", source_end,
                      copied_end));
}

Result<bool> SourceVerifier::compare_record(const PartitionId& id, RecordIdentity expected,
                                            const SourceChunk& chunk) const {
  const bool is_present =
      !chunk.records.empty() && chunk.records.front().offset.value == expected.source_offset;
  if (is_present ? identify_record(chunk.records.front()) == expected
                 : allows_gaps_ || compacted_topics_.contains(id.topic))
    return is_present;
  return make_divergence_error(id,
                               fmt::format("the source's record at offset={} differs from its copy",
                                           expected.source_offset));
}

}  // namespace vrlog::cli
