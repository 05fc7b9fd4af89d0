#include "storage/segment/segment_log.h"

#include "base/concatenate.h"
#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

// A log that adds more between two checkpoints is not slow, and syncs its own file.
constexpr std::size_t kMaxRunSize = 64 << 10;

struct FileSize {
  std::uint64_t total = 0;
  std::uint64_t hole = 0;
};

}  // namespace

Result<OffsetInterval> check_batch_sequence(Bytes batches) {
  // It leaves room for any record count to be added.
  constexpr Offset kMaxOffset{INT64_MAX / 2};
  const Offset start = parse_batch(batches) ? BatchView(batches).get_base_offset() : Offset{};
  Offset end = start;
  do {
    const std::optional<BatchView> batch = take_batch(batches);
    if (!batch || batch->get_base_offset() != end || end < Offset{0} || end > kMaxOffset) {
      return make_error(ErrorCode::kInvalidArgument, "no whole batch starts at offset={}", end);
    }
    end = batch->get_end_offset();
  } while (!batches.empty());
  return OffsetInterval{start, end};
}

// A read that continues through files and then the tail until it has max_size bytes.
struct SegmentLog::PendingRead {
  std::size_t remaining_size = 0;
  Offset end{INT64_MAX};
  ReadSource source = ReadSource::kAny;
  ReadCallback on_done;
  std::vector<Buffer> pieces;

  // Returns whether another batch could fit.
  bool add_piece(const Buffer& piece) {
    const std::size_t size =
        pieces.empty() ? piece.size() : measure_fitting_batches(piece, remaining_size);
    if (size > 0) pieces.push_back(piece.slice(0, size));
    remaining_size -= std::min(remaining_size, piece.size());
    return remaining_size >= kBatchHeaderSize;
  }

  void finish_read() { on_done(concatenate_buffers(pieces)); }
};

SegmentLog::SegmentLog(GroupId group, std::string directory, SegmentCache& cache,
                       SegmentListener& listener)
    : cache_(cache),
      listener_(listener),
      table_(group, std::move(directory), cache),
      tail_(cache),
      writer_(cache, table_, tail_, [this](const Result<>& result) { handle_job_done(result); }),
      damage_(
          table_, cache.get_statistics(), [this] { listener_.handle_damage(); },
          [this] { damage_markers_.update_markers(); }),
      reader_(cache, table_, writer_, damage_),
      maintenance_queue_(cache.get_loop().create_disk_queue(io::DiskPriority::kBackground)) {}

std::vector<Offset> SegmentLog::list_base_offsets() const {
  std::vector<Offset> offsets = table_.list_base_offsets();
  offsets.insert(std::ranges::lower_bound(offsets, table_.get_start()), table_.get_start());
  if (const std::optional<Offset> offset = trimmer_.find_new_base_offset())
    offsets.insert(std::ranges::lower_bound(offsets, *offset), *offset);
  return offsets;
}

void SegmentLog::close_segments(Task on_closed) {
  is_closed_ = true;
  damage_markers_.stop_updating();
  retention_.stop_deleting();
  repairer_.stop_repairing();
  writer_.stop_writing();
  compressor_.stop_rewriting();
  trimmer_.stop_trimming();
  gap_finder_.stop_reading();
  writer_.wait_for_job([this, on_closed = std::move(on_closed)]() mutable {
    // A read can store an index that it rebuilt.
    reader_.wait_for_jobs([this, on_closed = std::move(on_closed)]() mutable {
      run_after_jobs(*maintenance_queue_, std::move(on_closed));
    });
  });
}

std::optional<std::uint64_t> SegmentLog::poll_stored_size() {
  std::vector<SegmentName> names;
  for (const Offset base_offset : recovery_.take_found_base_offsets()) {
    if (table_.get_segment_count() > 0 && base_offset >= table_.get_first_base_offset())
      names.push_back(table_.get_name(base_offset));
  }
  if (!names.empty() && !is_closed_) {
    is_measuring_files_ = true;
    maintenance_queue_->submit_job(
        [names = std::move(names)](io::Disk& disk) {
          std::map<Offset, FileSize> sizes;
          for (const SegmentName& name : names) {
            if (const auto file = disk.open_file(name.get_data_path(), {})) {
              sizes[name.base_offset] = {(*file)->get_size().value_or(0),
                                         (*file)->measure_deallocated_prefix().value_or(0)};
            }
          }
          return sizes;
        },
        [this](const std::map<Offset, FileSize>& sizes) {
          is_measuring_files_ = false;
          for (const auto& [base_offset, size] : sizes) {
            table_.set_file_size(base_offset, size.total, /*is_initial=*/true);
            table_.set_hole_size(base_offset, size.hole);
          }
        });
  }
  if (is_measuring_files_) return std::nullopt;
  return table_.get_total_file_size() + tail_.get_unwritten_size();
}

bool SegmentLog::is_backlogged() const {
  if (!cache_.is_backlogged() || tail_.get_unwritten_size() == 0 || is_out_of_space()) return false;
  hit_probe<"segment.backlogged">();
  cache_.wait_for_space(space_trigger_);
  return true;
}

Result<> SegmentLog::append_batches(Bytes batches, SegmentLayout layout,
                                    std::uint64_t max_segment_size) {
  batches = batches.subspan(measure_batches_before(batches, retention_.get_committed_start()));
  if (!batches.empty()) TRY(prepare_append(BatchView(batches).get_base_offset()));
  while (!batches.empty()) {
    const BatchView batch(batches);
    if (table_.get_active_restored_size() + batch.get_size() > max_segment_size) seal_segment();
    table_.add_batch(batch, layout);
    tail_.add_batch(batch, table_.get_last_base_offset());
    batches = batches.subspan(batch.get_size());
  }
  cache_.get_read_scheduler().record_append();
  writer_.schedule_write();
  return {};
}

Result<> SegmentLog::append_entry_batches(const Buffer& batches, SegmentLayout layout) {
  if (!TailBuffer::should_share(batches) ||
      BatchView(batches).get_base_offset() < retention_.get_committed_start()) {
    return append_batches(batches, layout);
  }
  TRY(prepare_append(BatchView(batches).get_base_offset()));
  for (Bytes rest = batches; !rest.empty();) table_.add_batch(*take_batch(rest), layout);
  tail_.share_batches(batches, table_.get_last_base_offset());
  cache_.get_read_scheduler().record_append();
  writer_.schedule_write();
  return {};
}

Result<> SegmentLog::append_blocks(Buffer blocks, std::uint64_t max_segment_size) {
  CHECK(can_append_blocks(), "group={}", table_.get_group());
  const std::vector<BlockHeader> headers = list_blocks(blocks);
  TRY(prepare_append(headers.front().start));
  tail_.drop_blocks_below(table_.get_end());
  for (const BlockHeader& header : headers) {
    if (table_.get_active_restored_size() + header.restored_size > max_segment_size) seal_segment();
    table_.add_block(header);
    writer_.add_block(table_.get_last_base_offset(), header, blocks.slice(0, header.size));
    blocks = blocks.slice(header.size, blocks.size() - header.size);
  }
  cache_.get_read_scheduler().record_append();
  return {};
}

Result<> SegmentLog::prepare_append(Offset start) {
  discard_batches_from(start);
  recovery_.handle_append();
  if (start == table_.get_end()) return {};
  return make_error(ErrorCode::kInvalidArgument, ErrorCause::kStoredFile,
                    "batch at offset={} does not follow end_offset={} of the segments in {}", start,
                    table_.get_end(), table_.get_directory());
}

void SegmentLog::discard_batches_from(Offset end) {
  end = std::max(end, retention_.get_committed_start());
  const bool has_later_file =
      table_.get_segment_count() > 0 && table_.get_last_base_offset() >= end;
  if (end >= table_.get_end() && !has_later_file) return;
  hit_probe<"segment.unapplied_batches_discarded">();
  if (end < table_.get_end()) {
    log_info("event=unapplied_records_discarded group={} start_offset={} end_offset={}",
             table_.get_group(), end, table_.get_end());
  }
  damage_.remove_range({.start = end, .end = table_.get_end()});
  recovery_.handle_truncation(end);
  reader_.clear_hints();
  writer_.discard_from(end, table_.remove_segments_from(end));
}

std::optional<CarriedRecords> SegmentLog::carry_batches(OffsetInterval carried, Offset end) {
  cache_.defer_small_writes();
  const Offset start = writer_.get_synced_end();
  if (start >= end || !tail_.contains(start) || start != writer_.get_written_end() ||
      start < table_.get_start() || start < table_.get_last_base_offset()) {
    return std::nullopt;
  }
  const bool keeps_runs = carried.start == start && carried.end > start && carried.end <= end;
  RecordRun run{keeps_runs ? carried.end : start, end, table_.get_name(start).layout.value};
  if (run.start < end) {
    const Buffer batches = tail_.read_batches(run.start, kMaxRunSize);
    run.batches = batches.slice(0, measure_batches_before(batches, end));
    if (run.batches.size() > kMaxRunSize || is_run_damaged(run)) return std::nullopt;
  }
  writer_.sync_next_write();
  return CarriedRecords{keeps_runs, std::move(run)};
}

void SegmentLog::read_batches(Offset offset, std::size_t max_size, ReadCallback on_done) {
  start_read(offset, {.remaining_size = max_size, .on_done = std::move(on_done)});
}

void SegmentLog::read_blocks(Offset offset, std::size_t max_size, ReadCallback on_done) {
  const bool is_in_block = offset >= table_.get_start() && offset < writer_.get_written_end() &&
                           table_.get_name(offset).layout == kBlockLayout;
  start_read(offset, {.remaining_size = max_size,
                      .source = is_in_block ? ReadSource::kStoredBlocks : ReadSource::kAny,
                      .on_done = std::move(on_done)});
}

void SegmentLog::verify_batches(OffsetInterval range, std::size_t max_size, ReadCallback on_done) {
  start_read(range.start, {.remaining_size = max_size,
                           .end = range.end,
                           .source = ReadSource::kDevice,
                           .on_done = std::move(on_done)});
}

void SegmentLog::start_read(Offset offset, PendingRead read) {
  if (offset < table_.get_start() || offset >= table_.get_end()) {
    return read.on_done(make_error(ErrorCode::kNotFound,
                                   "offset={} of group={} is outside [{}, {})", offset,
                                   table_.get_group(), table_.get_start(), table_.get_end()));
  }
  read.remaining_size = std::min(read.remaining_size, kMaxStoredBatchSize);
  continue_read(offset, std::move(read));
}

void SegmentLog::continue_read(Offset offset, PendingRead read) {
  if (offset < table_.get_start() || offset >= table_.get_end()) return read.finish_read();
  if (tail_.contains(offset) &&
      (read.source == ReadSource::kAny || offset >= writer_.get_written_end())) {
    Buffer batches = tail_.read_batches(offset, read.remaining_size);
    if (read.pieces.empty()) return read.on_done(std::move(batches));
    read.add_piece(batches);
    return read.finish_read();
  }
  if (offset >= writer_.get_written_end()) {
    if (!read.pieces.empty()) return read.finish_read();
    return read.on_done(make_error(ErrorCode::kUnavailable,
                                   "the imported block at offset={} of group={} is not written yet",
                                   offset, table_.get_group()));
  }
  const std::size_t max_size = read.remaining_size;
  const ReadSource source = read.source;
  const Offset end = std::max(read.end, offset + 1);
  auto on_read = [this, read = std::move(read)](Result<SegmentReader::FileBatches> result) mutable {
    if (!result) {
      if (!read.pieces.empty()) return read.finish_read();
      return read.on_done(tl::make_unexpected(result.error()));
    }
    cache_.get_statistics().file_read_bytes += result->batches.size();
    if (read.source == ReadSource::kStoredBlocks) return read.on_done(result->batches);
    if (!read.add_piece(result->batches) || !result->can_continue || result->end_offset >= read.end)
      return read.finish_read();
    continue_read(result->end_offset, std::move(read));
  };
  reader_.read_file(offset, max_size, source, std::move(on_read), end);
}

void SegmentLog::find_batch_by_time(Offset start, std::int64_t timestamp, ReadCallback on_done) {
  auto on_read = [this, start, timestamp,
                  on_done = std::move(on_done)](Result<Buffer> batches) mutable {
    // Retention can overtake the search.
    if (!batches && batches.error().code == ErrorCode::kNotFound) {
      return find_batch_by_time(start, timestamp, std::move(on_done));
    }
    if (!batches || batches->empty()) return on_done(std::move(batches));
    for (Bytes rest = *batches; !rest.empty();) {
      const BatchView batch = *take_batch(rest);
      if (batch.get_max_timestamp() >= timestamp) {
        return on_done(
            batches->slice(batch.get_bytes().data() - batches->data(), batch.get_size()));
      }
      start = batch.get_end_offset();
    }
    find_batch_by_time(start, timestamp, std::move(on_done));
  };
  reader_.skip_to_timestamp(
      start, timestamp, [this, on_read = std::move(on_read)](Result<Offset> offset) mutable {
        if (!offset) return on_read(tl::make_unexpected(offset.error()));
        if (*offset >= table_.get_end()) return on_read(Buffer());
        read_batches(*offset, cache_.get_options().index_interval, std::move(on_read));
      });
}

void SegmentLog::handle_job_done(const Result<>& result) {
  if (!result) {
    if (result.error().code != ErrorCode::kNoSpace) {
      return listener_.handle_segment_error(result.error());
    }
    // The checkpoint that would release expired segments waits for this very write.
    retention_.delete_expired_segments();
    trimmer_.deallocate_expired_prefix();
  }
  compressor_.schedule_rewrite();
  if (!space_trigger_.is_linked()) return;
  space_trigger_.unlink();
  listener_.handle_backlog_change();
}

}  // namespace vrlog::storage
