#include "storage/segment/segment_log.h"

#include "base/concatenate.h"
#include "base/log.h"
#include "base/probe.h"
#include "storage/segment/saved_pages.h"

namespace vrlog::storage {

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
      damage_(table_, cache.get_statistics(), [this] { listener_.handle_damage(); }),
      reader_(cache, table_, writer_, damage_),
      maintenance_queue_(cache.get_loop().create_disk_queue(io::DiskPriority::kBackground)) {}

Result<> SegmentLog::open_segments() {
  const std::vector<ListedSegment> segments =
      TRY(list_segments(cache_.get_loop().get_disk(), table_.get_directory()));
  for (const ListedSegment& segment : segments) {
    table_.insert_segment(segment.base_offset, segment.layout);
    unmeasured_base_offsets_.push_back(segment.base_offset);
    if (!segment.has_data) missing_base_offsets_.push_back(segment.base_offset);
  }
  expiry_markers_ = TRY(list_expiry_markers(cache_.get_loop().get_disk(), table_.get_directory()));
  writer_.discard_below(table_.get_end());
  table_.set_start(table_.get_first_base_offset());
  return {};
}

std::vector<Offset> SegmentLog::list_base_offsets() const {
  std::vector<Offset> offsets = table_.list_base_offsets();
  offsets.insert(std::ranges::lower_bound(offsets, table_.get_start()), table_.get_start());
  return offsets;
}

void SegmentLog::remove_unlisted_segments(const std::vector<Offset>& base_offsets, Offset end) {
  if (base_offsets.empty()) return;
  std::ranges::set_difference(base_offsets, table_.list_base_offsets(),
                              std::back_inserter(lost_base_offsets_));
  // The writer removes the later files, in order with the writes that replace them.
  if (!boot_runs_.empty()) end = boot_runs_.front().start;
  for (const Offset offset : table_.list_base_offsets()) {
    if (offset < base_offsets.front() || offset >= end ||
        std::ranges::binary_search(base_offsets, offset))
      continue;
    const SegmentName name = table_.remove_segment(offset);
    log_warning("event=leftover_segment_removed group={} path={:?}", name.group,
                name.get_data_path());
    std::erase(missing_base_offsets_, offset);
    remove_files({name});
  }
}

void SegmentLog::adopt_range(OffsetInterval range) {
  if (range.end > table_.get_end()) writer_.discard_below(range.end);
  committed_start_ = std::max(committed_start_, range.start);
  table_.set_start(committed_start_);
  table_.advance_range(range);
  if (table_.get_first_base_offset() > table_.get_start()) {
    // A restore can leave a marker behind, so it counts only if records of the checkpoint are gone.
    if (table_.get_start() >= range.end) {
      discard_batches_from(range.end);
    } else if (!expiry_markers_.empty() && expiry_markers_.back() > committed_start_) {
      advance_start(expiry_markers_.back());
      is_start_unconfirmed_ = true;
    }
  }
  for (const Offset base_offset : std::exchange(missing_base_offsets_, {})) {
    if (base_offset >= table_.get_first_base_offset() && base_offset < range.end) {
      damage_.add_range(table_.find_segment(base_offset));
    }
  }
  if (table_.get_first_base_offset() > table_.get_start()) {
    hit_probe<"segment.first_segment_missing">();
    restore_leading_segments(range.end);
  }
}

void SegmentLog::close_segments(Task on_closed) {
  is_closed_ = true;
  writer_.stop_writing();
  compressor_.stop_rewriting();
  writer_.wait_for_job([this, on_closed = std::move(on_closed)]() mutable {
    // A read can store an index that it rebuilt.
    reader_.wait_for_jobs([this, on_closed = std::move(on_closed)]() mutable {
      run_after_jobs(*maintenance_queue_, std::move(on_closed));
    });
  });
}

std::optional<std::uint64_t> SegmentLog::poll_stored_size() {
  std::vector<SegmentName> names;
  for (const Offset base_offset : std::exchange(unmeasured_base_offsets_, {})) {
    if (table_.get_segment_count() > 0 && base_offset >= table_.get_first_base_offset())
      names.push_back(table_.get_name(base_offset));
  }
  if (!names.empty() && !is_closed_) {
    is_measuring_files_ = true;
    maintenance_queue_->submit_job(
        [names = std::move(names)](io::Disk& disk) {
          std::map<Offset, std::uint64_t> sizes;
          for (const SegmentName& name : names) {
            if (const auto file = disk.open_file(name.get_data_path(), {}))
              sizes[name.base_offset] = (*file)->get_size().value_or(0);
          }
          return sizes;
        },
        [this](const std::map<Offset, std::uint64_t>& sizes) {
          is_measuring_files_ = false;
          for (const auto& [base_offset, size] : sizes)
            table_.set_file_size(base_offset, size, /*is_initial=*/true);
        });
  }
  if (is_measuring_files_) return std::nullopt;
  return table_.get_total_file_size() + tail_.get_unwritten_size();
}

bool SegmentLog::is_backlogged() const {
  if (!cache_.is_backlogged() || tail_.get_unwritten_size() == 0 || is_out_of_space()) return false;
  hit_probe<"segment.backlogged">();
  has_reported_backlog_ = true;
  return true;
}

Result<> SegmentLog::append_batches(Bytes batches, SegmentLayout layout,
                                    std::uint64_t max_segment_size) {
  batches = batches.subspan(measure_batches_before(batches, committed_start_));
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
  if (start == table_.get_end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "batch at offset={} does not follow end_offset={} of the segments in {}", start,
                    table_.get_end(), table_.get_directory());
}

void SegmentLog::discard_batches_from(Offset end) {
  end = std::max(end, committed_start_);
  const bool has_later_file =
      table_.get_segment_count() > 0 && table_.get_last_base_offset() >= end;
  if (end >= table_.get_end() && !has_later_file) return;
  hit_probe<"segment.unapplied_batches_discarded">();
  if (end < table_.get_end()) {
    log_info("event=unapplied_records_discarded group={} start_offset={} end_offset={}",
             table_.get_group(), end, table_.get_end());
  }
  damage_.remove_range({.start = end, .end = table_.get_end()});
  std::erase_if(missing_base_offsets_, [end](Offset base_offset) { return base_offset >= end; });
  reader_.clear_hints();
  writer_.discard_from(end, table_.remove_segments_from(end));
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

void SegmentLog::advance_start(Offset start) {
  if (start > table_.get_end()) {
    hit_probe<"segment.log_restarted">();
    writer_.discard_below(start);
  }
  if (start >= committed_start_) is_start_unconfirmed_ = false;
  committed_start_ = std::max(committed_start_, start);
  table_.advance_range({.start = start, .end = start});
  damage_.remove_range({.end = start});
}

void SegmentLog::delete_segments_below(Offset limit) {
  CHECK(limit <= table_.get_start(), "limit={} start={}", limit, table_.get_start());
  remove_expiry_markers(limit);
  remove_files_below(limit);
}

void SegmentLog::delete_expired_segments() {
  if (!has_expired_segments() || is_closed_) return;
  const Offset start = table_.get_start();
  maintenance_queue_->enqueue_job(
      [directory = table_.get_directory(), start](io::Disk& disk) -> Task {
        // A full disk must not delay the deletion. Without the marker, a boot reports it as damage.
        if (disk.open_file(get_expiry_marker_path(directory, start),
                           {.is_writable = true, .should_create = true})) {
          (void)disk.sync_directory(directory);
        }
        return [] {};
      });
  std::erase(expiry_markers_, start);
  remove_expiry_markers(Offset{INT64_MAX});
  expiry_markers_.push_back(start);
  remove_files_below(start);
}

void SegmentLog::lower_start(Offset start) {
  committed_start_ = start;
  remove_expiry_markers(Offset{INT64_MAX});
}

void SegmentLog::drop_unconfirmed_start(OffsetInterval range) {
  if (!std::exchange(is_start_unconfirmed_, false) || range.start >= committed_start_) return;
  log_warning("event=leftover_expiry_marker_removed group={} marker_offset={} start_offset={}",
              table_.get_group(), committed_start_, range.start);
  lower_start(range.start);
  discard_batches_from(range.end);
  adopt_range(range);
}

void SegmentLog::remove_expiry_markers(Offset max_offset) {
  std::erase_if(expiry_markers_, [&](Offset offset) {
    if (offset > max_offset || is_closed_) return false;
    maintenance_queue_->submit_job([path = get_expiry_marker_path(table_.get_directory(), offset)](
                                       io::Disk& disk) { return disk.remove_path(path); },
                                   [](const Result<>& /*removed*/) {});
    return true;
  });
}

void SegmentLog::remove_files_below(Offset limit) {
  std::vector<SegmentName> names = table_.remove_segments_below(limit);
  if (names.empty()) return;
  log_info("event=segments_deleted group={} segment_count={} start_offset={}", table_.get_group(),
           names.size(), limit);
  cache_.get_statistics().deleted_segment_count += names.size();
  writer_.discard_below(table_.get_first_base_offset());
  remove_files(std::move(names));
}

void SegmentLog::remove_files(std::vector<SegmentName> names) {
  // A write in flight could create one of the files again.
  writer_.wait_for_job([this, names = std::move(names)]() mutable {
    if (is_closed_) return;
    if (compressor_.is_renaming()) {
      return reader_.wait_for_jobs([this, names] { remove_files(names); });
    }
    // The saved pages of a missing segment with retained records can serve its repair.
    const SegmentName first_retained{table_.get_directory(), table_.get_group(),
                                     std::min(committed_start_, table_.get_first_base_offset())};
    maintenance_queue_->submit_job(
        [names = std::move(names), first_retained](io::Disk& disk) {
          return remove_segments(disk, names).map([&] {
            remove_expired_pages(disk, first_retained);
          });
        },
        [this](const Result<>& result) {
          if (!result) listener_.handle_segment_error(result.error());
        });
  });
}

void SegmentLog::handle_job_done(const Result<>& result) {
  if (!result) {
    if (result.error().code != ErrorCode::kNoSpace) {
      return listener_.handle_segment_error(result.error());
    }
    // The checkpoint that would release expired segments waits for this very write.
    delete_expired_segments();
  }
  compressor_.schedule_rewrite();
  if (std::exchange(has_reported_backlog_, false)) listener_.handle_backlog_change();
}

}  // namespace vrlog::storage
