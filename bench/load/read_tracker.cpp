#include "bench/load/read_tracker.h"

namespace vrlog::bench {

ReadTracker::ReadTracker(Recorder& recorder, const ConsumerOptions& options, ConsumerRole role,
                         const std::map<std::uint32_t, OffsetRange>& offsets)
    : recorder_(recorder), options_(options), role_(role), start_time_(recorder.get_time()) {
  const std::uint64_t consumer = recorder.get_loop().generate_random();
  for (const auto& [partition, range] : offsets) {
    RangeLog log(recorder.get_sink(), {RangeKind::kRead, partition, consumer});
    // The empty range lets the checker find a gap before the first record.
    log.add_range({.offset = range.start});
    cursors_.emplace(partition, Cursor{partition, range, std::move(log)});
  }
}

Duration ReadTracker::get_throttle_delay() const {
  if (options_.replay_bytes_per_second == 0) return {};
  const auto min_elapsed_time = std::chrono::duration_cast<Duration>(
      1.0s * replayed_bytes_ * options_.thread_count / options_.replay_bytes_per_second);
  return std::max(Duration{}, start_time_ + min_elapsed_time - recorder_.get_time());
}

void ReadTracker::record_read(Cursor& cursor, std::int64_t offset, Bytes key, Bytes value,
                              Timestamp now) {
  const std::uint32_t partition = cursor.partition;
  const std::optional<RecordIdentity> record = parse_record(partition, key, value, now);
  const RecordRange range{offset, record ? record->producer : kInvalidProducer,
                          record ? record->sequence : 0, 1};
  cursor.log.add_range(range);
  cursor.remaining.start = range.get_end_offset();
  const std::size_t size = key.size() + value.size();
  if (role_ == ConsumerRole::kReplay) {
    replayed_bytes_ += size;
    recorder_.add_sample({partition, Metric::kReplayedRecordCount});
    recorder_.add_sample({partition, Metric::kReplayedBytes}, size);
  } else if (role_ == ConsumerRole::kTail && record) {
    const std::uint16_t bucket = get_latency_bucket(now - record->scheduled_time);
    recorder_.add_sample({partition, Metric::kDeliveryLatency, bucket});
    recorder_.add_sample({partition, Metric::kDeliveredBytes}, size);
    recorder_.record_stall(Metric::kDeliveryStall, cursor.stalls, *record, now);
  }
}

void ReadTracker::skip_deleted_records(Cursor& cursor, std::int64_t start_offset) {
  while (cursor.remaining.start < start_offset) {
    const std::int64_t offset = cursor.remaining.start;
    const std::uint32_t count = std::min<std::int64_t>(start_offset - offset, UINT32_MAX);
    cursor.remaining.start += count;
    cursor.log.add_range(options_.is_retention_allowed
                             ? RecordRange{offset, kExpiredProducer, 0, count}
                             : RecordRange{.offset = cursor.remaining.start});
  }
}

}  // namespace vrlog::bench
