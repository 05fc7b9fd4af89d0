// The members of SegmentLog that find and repair damage.

#include <ranges>

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/block_combination.h"
#include "storage/segment/saved_pages.h"
#include "storage/segment/segment_log.h"

namespace vrlog::storage {
namespace {

// A chunk of blocks can expand a thousandfold.
constexpr std::size_t kMaxRepairSize = std::size_t{8} << 20U;

}  // namespace

struct SegmentLog::RepairJob {
  SegmentName name;
  // A batch boundary at or below the first of batches.
  Cursor start;
  Buffer batches;
  // After the write, the job verifies the file up to this offset.
  Offset verify_end;

  Result<RepairResult> operator()(io::Disk& disk) const {
    const Offset first_offset = BatchView(batches).get_base_offset();
    const Cursor cursor = TRY(scan_batches(disk, name, start, first_offset));
    if (cursor.offset > first_offset) {
      return make_error(ErrorCode::kInvalidArgument, "no batch of {} starts at offset={}",
                        name.get_data_path(), first_offset);
    }
    RepairResult result{.intact_end = cursor.offset, .is_damaged = true};
    if (cursor.offset < first_offset) return result;
    BufferBuilder bytes;
    encode_batches(bytes, name, cursor, {&batches, 1});
    BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
    if (const Result<> written = patch_segment(disk, name, scanner, {cursor.position, bytes});
        !written)
      return make_failed_repair(written.error());
    result.written_size = batches.size();
    result.intact_end = TRY(scan_batches(disk, name, cursor, verify_end)).offset;
    result.is_damaged = result.intact_end < verify_end;
    return result;
  }
};

void SegmentLog::repair_from_blocks(Buffer blocks, Function<void(Result<>)> on_done) {
  maintenance_queue_->submit_job(
      [blocks = std::move(blocks)](io::Disk&) { return expand_blocks(blocks, kMaxRepairSize); },
      [this, on_done = std::move(on_done)](Result<Buffer> batches) mutable {
        if (!batches) return on_done(tl::make_unexpected(batches.error()));
        repair_batches(*std::move(batches), std::move(on_done));
      });
}

void SegmentLog::repair_from_parity(Offset offset, Function<void(Result<>)> on_done) {
  if (offset < table_.get_start() || offset >= table_.get_end()) {
    return on_done(make_error(ErrorCode::kCorruption, "offset={} of group={} is in no segment",
                              offset, table_.get_group()));
  }
  auto on_read = reader_.fail_after_truncation<Buffer>(
      [this, on_done = std::move(on_done)](Result<Buffer> batches) mutable {
        if (!batches) return on_done(tl::make_unexpected(batches.error()));
        repair_batches(*std::move(batches), std::move(on_done));
      });
  reader_.locate_offset(offset, [this, offset, on_read = std::move(on_read)](
                                    const Result<SegmentReader::Location>& location) mutable {
    if (!location) return on_read(tl::make_unexpected(location.error()));
    maintenance_queue_->submit_job(
        [name = table_.get_name(offset), start = location->cursor, offset](io::Disk& disk) {
          return read_corrected_batches(disk, name, start, offset);
        },
        std::move(on_read));
  });
}

void SegmentLog::repair_from_damaged_blocks(Offset offset, std::vector<Buffer> copies,
                                            Function<void(Result<>)> on_done) {
  maintenance_queue_->submit_job(
      [copies = std::move(copies), group = table_.get_group()](io::Disk&) {
        return combine_blocks(copies, group);
      },
      [this, offset, on_done = std::move(on_done)](std::optional<Buffer> block) mutable {
        const std::optional<BlockHeader> header = block ? parse_block_header(*block) : std::nullopt;
        if (header && header->start <= offset && offset < header->end)
          return repair_from_blocks(*std::move(block), std::move(on_done));
        on_done(make_error(ErrorCode::kCorruption,
                           "the damaged copies do not restore offset={} of group={}", offset,
                           table_.get_group()));
      });
}

void SegmentLog::inspect_damage(Offset start, std::size_t max_size,
                                Function<void(Result<InspectedDamage>)> on_done) {
  const auto not_found = make_error(
      ErrorCode::kNotFound, "group={} has no lost range from offset={}", table_.get_group(), start);
  std::optional<OffsetInterval> range = damage_.find_range(start);
  if (!range || range->start >= writer_.get_written_end()) return on_done(not_found);
  range->end = std::min(range->end, reader_.get_file_limit(range->start));
  const SegmentName name = table_.get_name(range->start);
  auto on_inspected = [=, this,
                       on_done = std::move(on_done)](Result<InspectedDamage> damage) mutable {
    if (!damage) return on_done(std::move(damage));
    if (const std::optional<Cursor> next = damage->next_block;
        next && next->offset >= table_.get_start() && next->offset < range->end &&
        table_.find_segment(next->offset).start == name.base_offset)
      reader_.add_index_point(*next);
    if (damage->range.start == damage->range.end) return on_done(not_found);
    on_done(std::move(damage));
  };
  maintenance_queue_->submit_job(
      [=](io::Disk& disk) { return storage::inspect_damage(disk, name, *range, max_size); },
      reader_.fail_after_truncation<InspectedDamage>(std::move(on_inspected)));
}

void SegmentLog::repair_batches(Buffer batches, Function<void(Result<>)> on_done) {
  const std::optional<OffsetInterval> damaged =
      batches.empty() ? std::nullopt : damage_.find_range(BatchView(batches).get_base_offset());
  if (!damaged) return on_done({});
  const std::size_t skipped_size = measure_batches_before(batches, damaged->start);
  if (skipped_size == batches.size()) return on_done({});
  batches = batches.slice(skipped_size, batches.size() - skipped_size);
  // The repair writes whole pages and may move blocks, so the writer must be done with the file.
  const Offset segment_end = table_.find_segment(damaged->start).end;
  if (segment_end == table_.get_end()) seal_segment();
  if (segment_end > writer_.get_synced_end()) {
    if (is_out_of_space()) {
      return on_done(make_error(ErrorCode::kNoSpace, "offset={} of group={} is not writable now",
                                damaged->start, table_.get_group()));
    }
    return sync_batches([=, this, on_done = std::move(on_done)]() mutable {
      repair_batches(batches, std::move(on_done));
    });
  }
  reader_.locate_offset(damaged->start,
                        [this, batches = std::move(batches), on_done = std::move(on_done)](
                            Result<SegmentReader::Location> location) mutable {
                          if (!location) return on_done(tl::make_unexpected(location.error()));
                          start_repair(*location, std::move(batches), std::move(on_done));
                        });
}

void SegmentLog::start_repair(SegmentReader::Location location, Buffer batches,
                              Function<void(Result<>)> on_done) {
  const Offset limit = reader_.get_file_limit(location.segment_base);
  const std::size_t size = measure_batches_before(batches, limit);
  if (is_closed_ || size == 0 || compressor_.is_renaming()) {
    return on_done(make_error(ErrorCode::kUnavailable, "offset={} of group={} is not writable now",
                              BatchView(batches).get_base_offset(), table_.get_group()));
  }
  const OffsetInterval range = *check_batch_sequence(Bytes(batches).first(size));
  // The rest of the damaged range was only suspected. One batch beyond shows whether damage goes
  // on.
  const Offset suspected_end = damage_.find_range(range.start).value_or(range).end;
  const Offset verify_end = std::min(std::max(range.end, suspected_end) + 1, limit);
  auto on_repaired = [this, range, segment_base = location.segment_base,
                      truncation_count = table_.get_truncation_count(),
                      rest = batches.slice(size, batches.size() - size),
                      on_done = std::move(on_done)](Result<RepairResult> result) mutable {
    if (result && result->index && truncation_count == table_.get_truncation_count()) {
      reader_.replace_index(segment_base, *std::exchange(result->index, {}));
    }
    const Result<> repaired = result.and_then(
        [&](const RepairResult& value) { return finish_repair(segment_base, range, value); });
    if (!repaired) return on_done(repaired);
    repair_batches(std::move(rest), std::move(on_done));
  };
  const SegmentName name = table_.get_name(location.segment_base);
  batches = batches.slice(0, size);
  maintenance_queue_->submit_job(
      [name](io::Disk& disk) {
        return disk.open_file(name.get_data_path(), {})
                   ? Result<>()
                   : sync_segment_directory(disk, name.directory);
      },
      [this](const Result<>& synced) {
        if (!synced && synced.error().code == ErrorCode::kIo)
          listener_.handle_segment_error(synced.error());
      });
  if (name.layout != kBlockLayout) {
    return maintenance_queue_->submit_job(RepairJob{name, location.cursor, batches, verify_end},
                                          std::move(on_repaired));
  }
  compressor_.cancel_rewrite();
  // The writer may remove a segment of unapplied records at any time, and reuse its name.
  maintenance_queue_->submit_job(
      BlockRepairJob{.name = name,
                     .batches = batches,
                     .verify_end = verify_end,
                     .limit = limit,
                     .index_interval = cache_.get_options().index_interval,
                     .can_replace_file = name.base_offset < listener_.get_applied_end()},
      std::move(on_repaired));
}

Result<> SegmentLog::finish_repair(Offset segment_base, OffsetInterval range,
                                   const RepairResult& result) {
  if (!result.write_result) {
    writer_.stop_writing();
    listener_.handle_segment_error(result.write_result.error());
    return result.write_result;
  }
  cache_.report_write(result.written_size);
  // Retention or another repair may have superseded the job.
  if (range.start < table_.get_start() || range.end > table_.get_end() ||
      table_.find_segment(range.start).start != segment_base) {
    return {};
  }
  if (result.intact_end < table_.get_start()) {
    // No peer has the expired batches that determine the position of the retained ones.
    hit_probe<"segment.expired_prefix_damaged">();
    replace_first_segment();
    return {};
  }
  if (result.written_size > 0) {
    hit_probe<"segment.repaired">();
    log_info("event=segment_repaired group={} start_offset={} end_offset={}", table_.get_group(),
             range.start, range.end);
    cache_.get_statistics().repaired_bytes += result.written_size;
    damage_.remove_range({.start = range.start, .end = result.intact_end});
  }
  if (result.is_damaged) {
    reader_.record_damage(result.intact_end, std::max(result.intact_end, range.start));
  }
  return {};
}

void SegmentLog::replace_first_segment() {
  const Offset start = table_.get_start();
  const Offset first_base_offset = table_.get_first_base_offset();
  insert_damaged_segment(
      {start, first_base_offset > start ? first_base_offset : table_.find_segment(start).end});
}

void SegmentLog::restore_leading_segments(Offset end) {
  for (const Offset base_offset : std::views::reverse(lost_base_offsets_)) {
    const Offset next_base_offset = table_.get_first_base_offset();
    if (base_offset > table_.get_start() && base_offset < std::min(next_base_offset, end))
      insert_damaged_segment({base_offset, next_base_offset});
  }
  replace_first_segment();
}

void SegmentLog::insert_damaged_segment(OffsetInterval range) {
  table_.insert_segment(range.start, listener_.find_oldest_layout(range));
  damage_.add_range(range);
}

void SegmentLog::restore_lost_segment(Offset base_offset, SegmentLayout layout) {
  if (std::erase(lost_base_offsets_, base_offset) == 0 || base_offset <= table_.get_start() ||
      base_offset >= table_.get_end() || table_.get_name(base_offset).layout == layout)
    return;
  table_.insert_segment(base_offset, layout);
  damage_.add_range(table_.find_segment(base_offset));
}

void SegmentLog::verify_lost_segments() {
  Offset limit = writer_.get_written_end();
  for (const Offset base_offset : std::views::reverse(lost_base_offsets_)) {
    if (base_offset <= table_.get_start() || base_offset >= limit) continue;
    // One read finds all that is missing from the end of a file.
    limit = table_.find_segment(base_offset).start;
    if (limit < base_offset) read_batches(base_offset, 1, [](const Result<Buffer>&) {});
  }
}

void SegmentLog::scrub_batches(Offset limit, std::size_t max_size,
                               Function<void(std::size_t)> on_done) {
  const Offset offset = std::max(scrub_offset_, table_.get_start());
  scrub_digest_ = {};
  if (offset >= std::min(limit, writer_.get_written_end())) {
    scrub_offset_ = {};
    return on_done(0);
  }
  auto on_read = [this, offset,
                  on_done = std::move(on_done)](Result<SegmentReader::FileBatches> result) mutable {
    if (result) {
      compressor_.schedule_rewrite();
      scrub_offset_ = result->end_offset;
      scrub_digest_ = {{offset, scrub_offset_}, checksum_batches(result->batches, {})};
      cache_.get_statistics().scrubbed_bytes += result->batches.size();
      return on_done(result->batches.size());
    }
    const std::optional<OffsetInterval> damaged = damage_.find_range(offset);
    if (damaged && damaged->start == offset) scrub_offset_ = damaged->end;
    on_done(io::kBlockSize);
  };
  reader_.read_file(offset, std::min(max_size, kMaxStoredBatchSize), ReadSource::kDevice,
                    std::move(on_read));
}

}  // namespace vrlog::storage
