#include "storage/segment/segment_writer.h"

#include "base/concatenate.h"
#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr Duration kNoSpaceRetryDelay = 500ms;
// Fewer dirty bytes are left to the next sync.
constexpr std::uint64_t kMinWriteBackSize = 64 << 10;
// Under write pressure, a job takes up to this many times write_size.
constexpr std::size_t kPressureWriteFactor = 8;
// A block below write_size / kSmallBlockDivisor compresses badly. Its write waits for as long as
// the segment had been open at the previous write, up to kMaxSmallBlockDelay.
constexpr std::size_t kSmallBlockDivisor = 8;
constexpr Duration kMaxSmallBlockDelay = 5min;

Result<std::unique_ptr<io::File>> open_segment_file(io::Disk& disk, const SegmentName& name,
                                                    bool is_new) {
  constexpr io::OpenOptions kOptions{.is_writable = true, .should_create = true};
  auto file = disk.open_file(name.get_data_path(), kOptions);
  if (file || file.error().code != ErrorCode::kNotFound) return file;
  if (!is_new) TRY(sync_segment_directory(disk, name.directory));
  // A boot on a full disk may have been unable to create the directories.
  TRY(ensure_replica_directories(disk, name.directory.substr(0, name.directory.rfind('/'))));
  return disk.open_file(name.get_data_path(), kOptions);
}

}  // namespace

Result<> SegmentWriter::Job::operator()(io::Disk& disk) {
  TRY(remove_segments(disk, discarded_names));
  if (finished_name) TRY(remove_tree(disk, finished_name->get_tail_path()));
  std::unique_ptr<io::File> file = std::move(segment->file);
  if (file) {
    permit = std::move(segment->permit);
  } else {
    file = TRY(open_segment_file(disk, segment->name, segment->end.position == 0));
  }
  if (batches.size > 0) {
    if (follows_sync) TRY(segment->last_page.save_copy(disk, segment->name));
    TRY(write_pieces(*file));
  }
  if (!should_sync) {
    TRY(make_error_final(write_back(*file)));
    // An open file is certain to receive the error of a failed writeback.
    if (permit) segment->file = std::move(file);
    segment->permit = std::move(permit);
    return {};
  }
  TRY(make_error_final(file->sync_data()));
  file->release_cache(segment->end.position -
                      std::min(segment->end.position, options.page_cache_window));
  if (!std::exchange(segment->is_name_durable, true)) {
    TRY(make_error_final(sync_segment_directory(disk, segment->name.directory)));
  }
  if (index) update_index_file(disk, *index);
  return {};
}

Result<> SegmentWriter::Job::write_pieces(io::File& file) {
  const SegmentName& name = segment->name;
  if (name.layout != kBlockLayout) {
    BufferBuilder bytes;
    const Cursor end = encode_batches(bytes, name, segment->end, batches.pieces);
    TRY(append_bytes(file, bytes));
    segment->end = end;
    return {};
  }
  const Buffer blocks =
      has_blocks
          ? concatenate_buffers(batches.pieces)
          : compress_batches(batches.pieces, name.group,
                             {.is_deferred = defers_compression, .backoff = &segment->backoff});
  compression_permit.reset();
  TRY(append_bytes(file, blocks));
  segment->written_blocks = locate_blocks(blocks, segment->end.position);
  segment->end = segment->written_blocks.back().get_end();
  return {};
}

Result<> SegmentWriter::Job::append_bytes(io::File& file, Bytes bytes) const {
  TRY(file.write_at(segment->end.position, bytes));
  segment->last_page.append_bytes(bytes);
  return {};
}

// The index of the active segment is stored when it has a new point, and a sealed one always.
void SegmentWriter::Job::update_index_file(io::Disk& disk, SegmentIndex& new_index) const {
  for (const LocatedBlock& block : segment->written_blocks) {
    if (block.continues_at(new_index.end)) new_index.add_block(block, options.index_interval);
  }
  if (new_index.points.size() <= (is_sealed ? 1 : segment->stored_point_count)) return;
  segment->stored_point_count = new_index.points.size();
  store_index(disk, segment->name, new_index);
}

Result<> SegmentWriter::Job::write_back(io::File& file) const {
  const std::uint64_t end = segment->end.position / io::kBlockSize * io::kBlockSize;
  if (permit && end - segment->written_back_size < kMinWriteBackSize) return {};
  const std::uint64_t start = std::exchange(segment->written_back_size, end);
  // Without a permit the file is closed, and the kernel can then forget a failed writeback.
  return file.write_back(start, (permit ? end : segment->end.position) - start);
}

SegmentWriter::SegmentWriter(SegmentCache& cache, SegmentTable& table, TailBuffer& tail,
                             Function<void(const Result<>&)> on_job_done)
    : cache_(cache),
      table_(table),
      tail_(tail),
      on_job_done_(std::move(on_job_done)),
      queue_(cache.get_loop().create_disk_queue(io::DiskPriority::kBackground)),
      write_back_queue_(cache.get_loop().create_disk_queue(io::DiskPriority::kWriteBack)),
      trigger_([this](Permit permit) { handle_trigger(std::move(permit)); }) {}

void SegmentWriter::schedule_write() {
  if (cache_.has_write_pressure() && !cache_.defers_small_writes()) due_end_ = table_.get_end();
  if (const std::size_t size = tail_.get_unwritten_size(); size > 0 && !is_busy_) {
    due_end_ = std::max(due_end_, table_.get_last_base_offset());
    cache_.schedule_write(trigger_,
                          size >= cache_.get_options().write_size || written_end_ < due_end_, size);
  }
  cache_.enforce_limits();
}

void SegmentWriter::write_batches(Task on_written) {
  waiters_.push_back({.end = table_.get_end(), .on_done = std::move(on_written)});
  notify_waiters();
  start_job();
}

void SegmentWriter::sync_batches(Task on_synced) {
  waiters_.push_back(
      {.end = table_.get_end(), .needs_sync = true, .on_done = std::move(on_synced)});
  notify_waiters();
  start_job();
}

void SegmentWriter::discard_below(Offset offset) {
  tail_.drop_blocks_below(offset);
  if (segment_ && segment_->name.base_offset < offset) segment_.reset();
  written_end_ = std::max(written_end_, offset);
  synced_end_ = std::max(synced_end_, offset);
  drop_written_blocks();
  notify_waiters();
}

void SegmentWriter::discard_from(Offset offset, const std::vector<SegmentName>& names) {
  tail_.drop_batches_from(offset);
  std::erase_if(imported_blocks_,
                [&](const ImportedBlock& block) { return block.range.start >= offset; });
  for (ImportedBlock& block : imported_blocks_) block.range.end = std::min(block.range.end, offset);
  if (segment_ && segment_->name.base_offset >= offset) segment_.reset();
  discarded_names_.insert(discarded_names_.end(), names.begin(), names.end());
  for (Offset* end : {&due_end_, &written_end_, &synced_end_, &job_end_}) {
    *end = std::min(*end, offset);
  }
  for (Waiter& waiter : waiters_) waiter.end = std::min(waiter.end, offset);
  notify_waiters();
}

void SegmentWriter::wait_for_job(Task task) {
  run_after_jobs(*write_back_queue_, [this, task = std::move(task)]() mutable {
    run_after_jobs(*queue_, std::move(task));
  });
}

void SegmentWriter::handle_trigger(Permit permit) {
  const std::size_t size = tail_.get_unwritten_size();
  if (segment_ && segment_->name.layout == kBlockLayout && size > 0 &&
      size < cache_.get_options().write_size / kSmallBlockDivisor && written_end_ >= due_end_ &&
      !cache_.has_write_pressure() &&
      cache_.get_loop().get_monotonic_time() < segment_->next_small_write_time) {
    return cache_.schedule_write(trigger_, false, size);
  }
  start_job(std::move(permit));
}

void SegmentWriter::start_job(Permit permit) {
  if (is_busy_ || is_stopped_) return;
  if (!segment_) {
    // Any unsynced bytes belong to a discarded segment.
    synced_end_ = written_end_;
    notify_waiters();
  }
  std::optional<Job> job = plan_job(permit || is_out_of_space());
  if (!job) {
    retry_timer_.reset();
    return;
  }
  is_busy_ = true;
  trigger_.unlink();
  write_permit_ = std::move(permit);
  job_end_ = job->batches.end.offset;
  job->discarded_names = discarded_names_;
  auto on_done = [this, segment = segment_, end = job->batches.end, size = job->batches.size,
                  removed_count = std::ssize(discarded_names_), has_blocks = job->has_blocks,
                  is_synced = job->should_sync](const Result<>& result) {
    write_permit_.reset();
    if (!result) return handle_failure(result.error());
    is_busy_ = false;
    if (retry_timer_) log_info("event=segment_writes_resumed group={}", table_.get_group());
    retry_timer_.reset();
    cache_.report_write(size);
    SegmentStatistics& statistics = cache_.get_statistics();
    statistics.written_bytes += size;
    statistics.write_count += size > 0 ? 1 : 0;
    statistics.sync_count += is_synced ? 1 : 0;
    if (size > 0 && !has_blocks) tail_.mark_written(end);
    // After a discard, another segment can have the same base offset.
    if (segment == segment_) {
      table_.add_written_blocks(segment->name.base_offset, segment->written_blocks);
      table_.set_file_size(segment->name.base_offset, segment->end.position);
    }
    segment->written_blocks.clear();
    segment->unsynced_size = is_synced ? 0 : segment->unsynced_size + size;
    discarded_names_.erase(discarded_names_.begin(), discarded_names_.begin() + removed_count);
    written_end_ = std::max(written_end_, job_end_);
    drop_written_blocks();
    if (is_synced) synced_end_ = std::max(synced_end_, job_end_);
    notify_waiters();
    start_job();
    schedule_write();
    on_job_done_(result);
  };
  (write_permit_ ? write_back_queue_ : queue_)->submit_job(*std::move(job), std::move(on_done));
}

std::optional<SegmentWriter::Job> SegmentWriter::plan_job(bool is_write_due) {
  const SegmentOptions& options = cache_.get_options();
  const auto sync_waiter = std::ranges::find(waiters_, true, &Waiter::needs_sync);
  // Unless batches are chosen below, the job only syncs segment_.
  Job job{.batches = {.end = {.offset = written_end_}}, .should_sync = true, .options = options};
  const bool is_write_awaited = !waiters_.empty() && written_end_ < waiters_.back().end;
  if (is_write_awaited || (is_write_due && written_end_ < table_.get_end())) {
    const std::size_t factor = cache_.has_write_pressure() ? kPressureWriteFactor : 1;
    UnwrittenBatches batches = get_unwritten(factor * options.write_size);
    const Offset base_offset = batches.segment_base;
    const MonotonicTime now = cache_.get_loop().get_monotonic_time();
    if (!segment_ || (segment_->name.base_offset != base_offset && segment_->unsynced_size == 0)) {
      if (segment_) job.finished_name = segment_->name;
      segment_ = std::make_shared<OpenSegment>(OpenSegment{
          .name = table_.get_name(base_offset), .end = {.offset = base_offset}, .opened_at = now});
    }
    if (segment_->name.base_offset == base_offset) {
      job.should_sync = std::exchange(should_sync_next_write_, false) ||
                        segment_->unsynced_size + batches.size >= options.sync_size ||
                        (sync_waiter != waiters_.end() && sync_waiter->end <= batches.end.offset);
      const std::size_t unwritten_size = tail_.get_unwritten_size();
      if (unwritten_size >= options.write_size && cache_.detect_overload(unwritten_size)) {
        job.compression_permit = cache_.acquire_compression_permit();
        job.defers_compression = !job.compression_permit;
      }
      segment_->next_small_write_time =
          now + std::min(now - segment_->opened_at, kMaxSmallBlockDelay);
      job.batches = std::move(batches);
      job.has_blocks = !imported_blocks_.empty();
    }
  } else if (sync_waiter == waiters_.end()) {
    return std::nullopt;
  }
  job.segment = segment_;
  job.follows_sync = segment_->unsynced_size == 0;
  job.permit = cache_.acquire_file_permit();
  const SegmentIndex* index = table_.find_index(segment_->name.base_offset);
  if (job.should_sync && index != nullptr) {
    job.index = *index;
    job.is_sealed = table_.find_segment(segment_->name.base_offset).end < table_.get_end();
  }
  return job;
}

UnwrittenBatches SegmentWriter::get_unwritten(std::size_t max_size) const {
  if (imported_blocks_.empty()) return tail_.get_unwritten(max_size);
  UnwrittenBatches result{.segment_base = imported_blocks_.front().segment_base};
  for (const ImportedBlock& block : imported_blocks_) {
    if (block.segment_base != result.segment_base || result.size >= max_size) break;
    result.pieces.push_back(block.bytes);
    result.size += block.bytes.size();
    result.end.offset = block.range.end;
  }
  return result;
}

void SegmentWriter::drop_written_blocks() {
  std::erase_if(imported_blocks_,
                [&](const ImportedBlock& block) { return block.range.end <= written_end_; });
}

void SegmentWriter::handle_failure(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) {
    hit_probe<"segment.write_found_no_space">();
    cache_.report_no_space(error);
    if (!retry_timer_) {
      log_warning("event=segment_writes_paused group={} cause={:?}", table_.get_group(),
                  error.message);
      retry_timer_ = cache_.get_loop().create_timer([this] {
        is_busy_ = false;
        start_job();
      });
    }
    retry_timer_->start_timer(kNoSpaceRetryDelay);
    notify_waiters();
    cache_.enforce_limits();
  }
  on_job_done_(tl::make_unexpected(error));
}

void SegmentWriter::notify_waiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const bool is_done = waiter.needs_sync ? waiter.end <= synced_end_
                                           : waiter.end <= written_end_ || is_out_of_space();
    if (is_done) {
      cache_.get_loop().defer_task(lifetime_.guard_callback(std::move(waiter.on_done)));
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

}  // namespace vrlog::storage
