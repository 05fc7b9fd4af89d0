#include "storage/segment/segment_repairer.h"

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

struct RepairJob {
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

}  // namespace

void SegmentRepairer::repair_from_blocks(Buffer blocks, Function<void(Result<>)> on_done) {
  parts_.maintenance_queue.submit_job(
      [blocks = std::move(blocks)](io::Disk&) { return expand_blocks(blocks, kMaxRepairSize); },
      [this, on_done = std::move(on_done)](Result<Buffer> batches) mutable {
        if (!batches) return on_done(tl::make_unexpected(batches.error()));
        repair_batches(*std::move(batches), std::move(on_done));
      });
}

void SegmentRepairer::repair_from_parity(Offset offset, Function<void(Result<>)> on_done) {
  if (offset < parts_.table.get_start() || offset >= parts_.table.get_end()) {
    return on_done(make_error(ErrorCode::kCorruption, "offset={} of group={} is in no segment",
                              offset, parts_.table.get_group()));
  }
  auto on_read = parts_.reader.fail_after_truncation<Buffer>(
      [this, on_done = std::move(on_done)](Result<Buffer> batches) mutable {
        if (!batches) return on_done(tl::make_unexpected(batches.error()));
        repair_batches(*std::move(batches), std::move(on_done));
      });
  parts_.reader.locate_offset(offset, [this, offset, on_read = std::move(on_read)](
                                          const Result<SegmentReader::Location>& location) mutable {
    if (!location) return on_read(tl::make_unexpected(location.error()));
    parts_.maintenance_queue.submit_job(
        [name = parts_.table.get_name(offset), start = location->cursor, offset](io::Disk& disk) {
          return read_corrected_batches(disk, name, start, offset);
        },
        std::move(on_read));
  });
}

void SegmentRepairer::repair_from_damaged_blocks(Offset offset, std::vector<Buffer> copies,
                                                 Function<void(Result<>)> on_done) {
  parts_.maintenance_queue.submit_job(
      [copies = std::move(copies), group = parts_.table.get_group()](io::Disk&) {
        return combine_blocks(copies, group);
      },
      [this, offset, on_done = std::move(on_done)](std::optional<Buffer> block) mutable {
        const std::optional<BlockHeader> header = block ? parse_block_header(*block) : std::nullopt;
        if (header && header->start <= offset && offset < header->end)
          return repair_from_blocks(*std::move(block), std::move(on_done));
        on_done(make_error(ErrorCode::kCorruption,
                           "the damaged copies do not restore offset={} of group={}", offset,
                           parts_.table.get_group()));
      });
}

void SegmentRepairer::inspect_damage(Offset start, std::size_t max_size,
                                     Function<void(Result<InspectedDamage>)> on_done) {
  const auto not_found =
      make_error(ErrorCode::kNotFound, "group={} has no lost range from offset={}",
                 parts_.table.get_group(), start);
  std::optional<OffsetInterval> range = parts_.damage.find_range(start);
  if (!range || range->start >= parts_.writer.get_written_end()) return on_done(not_found);
  range->end = std::min(range->end, parts_.reader.get_file_limit(range->start));
  const SegmentName name = parts_.table.get_name(range->start);
  auto on_inspected = [=, this,
                       on_done = std::move(on_done)](Result<InspectedDamage> damage) mutable {
    if (!damage) return on_done(std::move(damage));
    if (const std::optional<Cursor> next = damage->next_block;
        next && next->offset >= parts_.table.get_start() && next->offset < range->end &&
        parts_.table.find_segment(next->offset).start == name.base_offset)
      parts_.reader.add_index_point(*next);
    if (damage->range.start == damage->range.end) return on_done(not_found);
    on_done(std::move(damage));
  };
  parts_.maintenance_queue.submit_job(
      [=](io::Disk& disk) { return storage::inspect_damage(disk, name, *range, max_size); },
      parts_.reader.fail_after_truncation<InspectedDamage>(std::move(on_inspected)));
}

void SegmentRepairer::repair_batches(Buffer batches, Function<void(Result<>)> on_done) {
  const std::optional<OffsetInterval> damaged =
      batches.empty() ? std::nullopt
                      : parts_.damage.find_range(BatchView(batches).get_base_offset());
  if (!damaged) return on_done({});
  const std::size_t skipped_size = measure_batches_before(batches, damaged->start);
  if (skipped_size == batches.size()) return on_done({});
  batches = batches.slice(skipped_size, batches.size() - skipped_size);
  // The repair writes whole pages and may move blocks, so the writer must be done with the file.
  const Offset segment_end = parts_.table.find_segment(damaged->start).end;
  if (segment_end == parts_.table.get_end()) parts_.table.seal_segment();
  if (segment_end > parts_.writer.get_synced_end()) {
    if (parts_.writer.is_out_of_space()) {
      return on_done(make_error(ErrorCode::kNoSpace, "offset={} of group={} is not writable now",
                                damaged->start, parts_.table.get_group()));
    }
    return parts_.writer.sync_batches([=, this, on_done = std::move(on_done)]() mutable {
      repair_batches(batches, std::move(on_done));
    });
  }
  parts_.reader.locate_offset(damaged->start,
                              [this, batches = std::move(batches), on_done = std::move(on_done)](
                                  Result<SegmentReader::Location> location) mutable {
                                if (!location)
                                  return on_done(tl::make_unexpected(location.error()));
                                start_repair(*location, std::move(batches), std::move(on_done));
                              });
}

void SegmentRepairer::start_repair(SegmentReader::Location location, Buffer batches,
                                   Function<void(Result<>)> on_done) {
  const Offset limit = parts_.reader.get_file_limit(location.segment_base);
  const std::size_t size = measure_batches_before(batches, limit);
  if (is_closed_ || size == 0 || parts_.compressor.is_renaming()) {
    return on_done(make_error(ErrorCode::kUnavailable, "offset={} of group={} is not writable now",
                              BatchView(batches).get_base_offset(), parts_.table.get_group()));
  }
  const OffsetInterval range = *check_batch_sequence(Bytes(batches).first(size));
  // The rest of the damaged range was only suspected. One batch beyond shows whether damage goes
  // on.
  const Offset suspected_end = parts_.damage.find_range(range.start).value_or(range).end;
  const Offset verify_end = std::min(std::max(range.end, suspected_end) + 1, limit);
  auto on_repaired = [this, range, segment_base = location.segment_base,
                      truncation_count = parts_.table.get_truncation_count(),
                      rest = batches.slice(size, batches.size() - size),
                      on_done = std::move(on_done)](Result<RepairResult> result) mutable {
    if (result && result->index && truncation_count == parts_.table.get_truncation_count()) {
      parts_.reader.replace_index(segment_base, *std::exchange(result->index, {}));
    }
    const Result<> repaired = result.and_then(
        [&](const RepairResult& value) { return finish_repair(segment_base, range, value); });
    if (!repaired) return on_done(repaired);
    repair_batches(std::move(rest), std::move(on_done));
  };
  const SegmentName name = parts_.table.get_name(location.segment_base);
  batches = batches.slice(0, size);
  parts_.maintenance_queue.submit_job(
      [name](io::Disk& disk) {
        return disk.open_file(name.get_data_path(), {})
                   ? Result<>()
                   : sync_segment_directory(disk, name.directory);
      },
      [this](const Result<>& synced) {
        if (!synced && synced.error().code == ErrorCode::kIo)
          parts_.listener.handle_segment_error(synced.error());
      });
  if (name.layout != kBlockLayout) {
    return parts_.maintenance_queue.submit_job(
        RepairJob{name, location.cursor, batches, verify_end}, std::move(on_repaired));
  }
  parts_.compressor.cancel_rewrite();
  // The writer may remove a segment of unapplied records at any time, and reuse its name.
  parts_.maintenance_queue.submit_job(
      BlockRepairJob{.name = name,
                     .batches = batches,
                     .verify_end = verify_end,
                     .limit = limit,
                     .index_interval = parts_.cache.get_options().index_interval,
                     .can_replace_file = name.base_offset < parts_.listener.get_applied_end()},
      std::move(on_repaired));
}

Result<> SegmentRepairer::finish_repair(Offset segment_base, OffsetInterval range,
                                        const RepairResult& result) {
  if (!result.write_result) {
    parts_.writer.stop_writing();
    parts_.listener.handle_segment_error(result.write_result.error());
    return result.write_result;
  }
  parts_.cache.report_write(result.written_size);
  // Retention or another repair may have superseded the job.
  if (range.start < parts_.table.get_start() || range.end > parts_.table.get_end() ||
      parts_.table.find_segment(range.start).start != segment_base) {
    return {};
  }
  if (result.intact_end < parts_.table.get_start()) {
    // No peer has the expired batches that determine the position of the retained ones.
    hit_probe<"segment.expired_prefix_damaged">();
    replace_first_segment();
    return {};
  }
  if (result.written_size > 0) {
    hit_probe<"segment.repaired">();
    log_info("event=segment_repaired group={} start_offset={} end_offset={}",
             parts_.table.get_group(), range.start, range.end);
    parts_.cache.get_statistics().repaired_bytes += result.written_size;
    parts_.damage.remove_range({.start = range.start, .end = result.intact_end});
  }
  if (result.is_damaged) {
    parts_.reader.record_damage(result.intact_end, std::max(result.intact_end, range.start));
  }
  return {};
}

void SegmentRepairer::replace_first_segment() {
  const Offset start = parts_.table.get_start();
  const Offset first_base_offset = parts_.table.get_first_base_offset();
  insert_damaged_segment({start, first_base_offset > start ? first_base_offset
                                                           : parts_.table.find_segment(start).end});
}

void SegmentRepairer::insert_damaged_segment(OffsetInterval range) {
  parts_.table.insert_segment(range.start, parts_.listener.find_oldest_layout(range));
  parts_.damage.add_range(range);
}

void SegmentRepairer::scrub_batches(Offset limit, std::size_t max_size,
                                    Function<void(std::size_t)> on_done) {
  const Offset offset = std::max(scrub_offset_, parts_.table.get_start());
  scrub_digest_ = {};
  if (offset >= std::min(limit, parts_.writer.get_written_end())) {
    scrub_offset_ = {};
    return on_done(0);
  }
  auto on_read = [this, offset,
                  on_done = std::move(on_done)](Result<SegmentReader::FileBatches> result) mutable {
    if (result) {
      parts_.compressor.schedule_rewrite();
      scrub_offset_ = result->end_offset;
      scrub_digest_ = {{offset, scrub_offset_}, checksum_batches(result->batches, {})};
      parts_.cache.get_statistics().scrubbed_bytes += result->batches.size();
      return on_done(result->batches.size());
    }
    const std::optional<OffsetInterval> damaged = parts_.damage.find_range(offset);
    if (damaged && damaged->start == offset) {
      scrub_offset_ = damaged->end;
    } else if (result.error().code == ErrorCode::kIo && offset >= parts_.table.get_start() &&
               offset < parts_.table.get_end()) {
      // The next pass tries this segment again.
      scrub_offset_ = parts_.table.find_segment(offset).end;
    }
    on_done(io::kBlockSize);
  };
  parts_.reader.read_file(offset, std::min(max_size, kMaxStoredBatchSize), ReadSource::kDevice,
                          std::move(on_read));
}

}  // namespace vrlog::storage
