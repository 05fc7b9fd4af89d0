#include "partition/record_reader.h"

#include <algorithm>

namespace vrlog::partition {

void RecordReader::read_batches(Offset offset, std::size_t max_size, ReadCallback on_done) {
  if (offset >= log_.start_offset && offset < log_.compaction.end_offset)
    return read_ranges({offset, max_size}, std::move(on_done));
  auto on_read = [this, offset, max_size,
                  on_done = std::move(on_done)](Result<Buffer> batches) mutable {
    // Even a complete result is outdated, because the state has forgotten its aborted transactions.
    if (offset >= log_.start_offset && offset < log_.compaction.end_offset)
      return read_batches(offset, max_size, std::move(on_done));
    on_done(std::move(batches));
  };
  segments_.read_batches(offset, max_size, std::move(on_read));
}

void RecordReader::find_batch_by_time(Offset start, std::int64_t timestamp, ReadCallback on_done) {
  start = std::max(start, log_.skip_to_timestamp(timestamp));
  if (!log_.delayed_deletions.empty())
    start = std::max(start, log_.delayed_deletions.back().deletion.batch_start);
  if (start < log_.compaction.end_offset)
    return read_ranges({start, 1, timestamp}, std::move(on_done));
  auto on_found = [this, start, timestamp,
                   on_done = std::move(on_done)](Result<Buffer> batch) mutable {
    // The segments skip what is compacted during their search.
    if (start < log_.compaction.end_offset)
      return find_batch_by_time(start, timestamp, std::move(on_done));
    on_done(std::move(batch));
  };
  segments_.find_batch_by_time(start, timestamp, std::move(on_found));
}

void RecordReader::restart_query(const storage::BatchQuery& query, ReadCallback on_done) {
  if (query.min_timestamp == storage::BatchQuery{}.min_timestamp)
    return read_batches(query.offset, query.max_size, std::move(on_done));
  find_batch_by_time(query.offset, query.min_timestamp, std::move(on_done));
}

void RecordReader::read_ranges(storage::BatchQuery query, ReadCallback on_done) {
  const std::span<const CompactedRange> ranges = log_.compaction.list_ranges_from(query.offset);
  const auto range = std::ranges::find_if(ranges, [&](const CompactedRange& other) {
    return other.max_timestamp >= query.min_timestamp;
  });
  if (range == ranges.end()) {
    query.offset = log_.compaction.end_offset;
    return restart_query(query, std::move(on_done));
  }
  auto on_read = [this, query, file = range->file,
                  on_done = std::move(on_done)](Result<Buffer> batches) mutable {
    if (batches && !batches->empty() && query.offset >= log_.start_offset)
      return on_done(std::move(batches));
    // Otherwise retention or a compaction has overtaken the read, which starts again.
    if (query.offset >= log_.start_offset && log_.compaction.has_file(file)) {
      if (!batches) return on_done(std::move(batches));
      query.offset = file.end;
    }
    restart_query(query, std::move(on_done));
  };
  ranges_.read_batches(range->file, query, std::move(on_read));
}

}  // namespace vrlog::partition
