#include "storage/segment/segment_reader.h"

#include "base/probe.h"
#include "storage/segment/unopenable_file.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kMaxHintCount = 16;
// Smaller device reads delay a WAL write less, and larger ones reach more bandwidth.
constexpr std::size_t kAppendingStepSize = std::size_t{128} << 10U;
constexpr std::size_t kIdleStepSize = std::size_t{2} << 20U;
constexpr std::size_t kMaxReadAheadSize = std::size_t{2} << 20U;
constexpr std::size_t kMinBlockStepSize = std::size_t{64} << 10U;

// Reads the batch that contains offset and its successors, verifying all batches from start.
struct ReadJob {
  SegmentName name;
  Cursor start;
  Offset offset;
  Offset limit;
  std::size_t max_size = 0;
  std::size_t index_interval = 0;
  ReadMethod method;
  bool keeps_blocks = false;

  Result<VerifiedBatches> operator()(io::Disk& disk) {
    Result<VerifiedBatches> result = read_segment(disk);
    if (result || !is_unopenable(disk, name.get_data_path())) return result;
    hit_probe<"segment.unopenable">();
    return VerifiedBatches{.end = start, .is_damaged = true, .has_read_error = true};
  }

  Result<VerifiedBatches> read_segment(io::Disk& disk) {
    if (name.layout == kBlockLayout) {
      return read_block_file(disk, name, {start, offset, limit, max_size, method, keeps_blocks});
    }
    while (true) {
      const std::size_t read_size = max_size + (start.offset == offset ? 0 : index_interval);
      VerifiedBatches result = TRY(read_batches(disk, name, start, limit, read_size, method));
      if (result.end.offset > offset || result.is_damaged) return trim_result(std::move(result));
      start = result.end;
    }
  }

  VerifiedBatches trim_result(VerifiedBatches result) const {
    const std::size_t skipped_size = measure_batches_before(result.batches, offset);
    const Bytes rest = Bytes(result.batches).subspan(skipped_size);
    const std::size_t first_size = rest.empty() ? 0 : BatchView(rest).get_size();
    const std::size_t size = measure_fitting_batches(rest, std::max(max_size, first_size));
    if (size < rest.size()) {
      result.end = start;
      Bytes kept = Bytes(result.batches).first(skipped_size + size);
      while (const auto batch = take_batch(kept)) result.end.advance_past(*batch, name.layout);
      result.is_damaged = false;
    }
    result.batches = result.batches.slice(skipped_size, size);
    return result;
  }
};

}  // namespace

SegmentReader::SegmentReader(SegmentCache& cache, SegmentTable& table, const SegmentWriter& writer,
                             DamageSet& damage)
    : cache_(cache),
      table_(table),
      writer_(writer),
      damage_(damage),
      queue_(cache.get_read_monitor().create_queue(table.get_group())) {}

void SegmentReader::read_file(Offset offset, std::size_t max_size, ReadSource source,
                              ReadCallback on_done, Offset end) {
  if (source != ReadSource::kAny)
    return locate_and_read(offset, max_size, source, std::move(on_done), end);
  if (read_ahead_.has_range_at(offset)) {
    hit_probe<"segment.read_ahead_used">();
    auto [batches, next] = read_ahead_.take_batches(offset, max_size);
    const bool can_continue = batches.size() < max_size / 2 || next == get_file_limit(offset);
    start_read_ahead(next, max_size);
    return on_done(FileBatches{std::move(batches), next, can_continue});
  }
  if (running_read_ahead_ && running_read_ahead_->offset == offset &&
      !running_read_ahead_->on_done) {
    running_read_ahead_ = RunningReadAhead{offset, std::move(on_done), max_size};
    return;
  }
  if (std::ranges::any_of(hints_,
                          [&](const Location& hint) { return hint.cursor.offset == offset; })) {
    on_done = [this, max_size, on_done = std::move(on_done)](Result<FileBatches> result) mutable {
      if (result) start_read_ahead(result->end_offset, max_size);
      on_done(std::move(result));
    };
  }
  locate_and_read(offset, max_size, source, std::move(on_done));
}

void SegmentReader::start_read_ahead(Offset offset, std::size_t max_size) {
  if (running_read_ahead_ || max_size <= cache_.get_options().max_small_read_size ||
      offset >= get_file_limit(offset - 1) || read_ahead_.has_range_at(offset)) {
    return;
  }
  Permit permit = cache_.acquire_read_ahead_permit();
  if (!permit) return;
  running_read_ahead_ = RunningReadAhead{.offset = offset};
  auto on_read = [this, offset, permit = std::move(permit)](Result<FileBatches> result) mutable {
    RunningReadAhead request = std::exchange(running_read_ahead_, std::nullopt).value();
    if (result)
      read_ahead_.add_range(std::move(result->batches), result->end_offset, std::move(permit));
    if (!request.on_done) return;
    if (!result) return request.on_done(std::move(result));
    read_file(offset, request.max_size, ReadSource::kAny, std::move(request.on_done));
  };
  locate_and_read(offset, std::min(max_size, kMaxReadAheadSize), ReadSource::kAny,
                  std::move(on_read));
}

void SegmentReader::locate_and_read(Offset offset, std::size_t max_size, ReadSource source,
                                    ReadCallback on_done, Offset end) {
  locate_offset(offset, [this, offset, max_size, source, end,
                         on_done = std::move(on_done)](Result<Location> location) mutable {
    if (!location) return on_done(tl::make_unexpected(location.error()));
    start_read(*location, offset, max_size, source, std::move(on_done), end);
  });
}

void SegmentReader::locate_offset(Offset offset, Function<void(Result<Location>)> on_done) {
  const Offset segment_base = table_.find_segment(offset).start;
  if (offset == segment_base) return on_done(Location{segment_base, {.offset = offset}});
  const auto hint = std::ranges::find_if(hints_, [&](const Location& other) {
    return other.segment_base == segment_base && other.cursor.offset == offset;
  });
  if (hint != hints_.end()) {
    const Location location = *hint;
    hints_.erase(hint);
    return on_done(location);
  }
  get_index(offset, [this, offset,
                     on_done = std::move(on_done)](Result<const SegmentIndex*> result) mutable {
    on_done(result.map([&](const SegmentIndex* index) {
      return Location{table_.find_segment(offset).start, index->find_cursor(offset)};
    }));
  });
}

void SegmentReader::skip_to_timestamp(Offset start, std::int64_t timestamp,
                                      Function<void(Result<Offset>)> on_done) {
  start = table_.skip_to_timestamp(start, timestamp);
  if (start >= table_.get_end()) return on_done(start);
  get_index(start, [this, start, timestamp,
                    on_done = std::move(on_done)](Result<const SegmentIndex*> index) mutable {
    if (start < table_.get_start()) return skip_to_timestamp(start, timestamp, std::move(on_done));
    if (!index) return on_done(tl::make_unexpected(index.error()));
    const Offset offset = (*index)->skip_to_timestamp(start, timestamp);
    const Offset segment_end = table_.find_segment(start).end;
    if (offset < segment_end) return on_done(offset);
    skip_to_timestamp(segment_end, timestamp, std::move(on_done));
  });
}

Offset SegmentReader::get_file_limit(Offset offset) const {
  return std::min(table_.find_segment(offset).end, writer_.get_written_end());
}

void SegmentReader::record_damage(Offset damaged_offset, Offset needed_offset) {
  if (needed_offset < table_.get_start()) return;
  Offset end = get_file_limit(needed_offset);
  if (const SegmentIndex* index = table_.find_index(table_.find_segment(needed_offset).start)) {
    end = std::min(end, index->find_next_boundary(needed_offset).value_or(end));
  }
  damage_.add_range({.start = damaged_offset, .end = end});
}

void SegmentReader::get_index(Offset offset, Function<void(Result<const SegmentIndex*>)> on_done) {
  const Offset segment_base = table_.find_segment(offset).start;
  const SegmentIndex* cached = table_.find_index(segment_base);
  if (cached != nullptr &&
      (offset < cached->end.offset || get_file_limit(offset) <= cached->end.offset)) {
    return on_done(cached);
  }
  ++cache_.get_statistics().index_load_count;
  queue_->submit_job(
      [name = table_.get_name(segment_base), limit = get_file_limit(offset),
       interval = cache_.get_options().index_interval](io::Disk& disk) {
        return load_index(disk, name, limit, interval);
      },
      fail_after_truncation<SegmentIndex>(
          [this, offset, segment_base, generation = generation_,
           on_done = std::move(on_done)](Result<SegmentIndex> index) mutable {
            cache_.get_read_monitor().record_result(table_.get_group(), index);
            if (const Result<> retained = check_retained(offset); !retained || !index) {
              return on_done(tl::make_unexpected(retained ? index.error() : retained.error()));
            }
            // A repair may have replaced the segment during the job.
            if (table_.find_segment(offset).start != segment_base || generation != generation_) {
              return get_index(offset, std::move(on_done));
            }
            table_.cache_index(segment_base, *std::move(index));
            on_done(table_.find_index(segment_base));
          }));
}

void SegmentReader::start_read(Location location, Offset offset, std::size_t max_size,
                               ReadSource source, ReadCallback on_done, Offset end) {
  const Offset limit = get_file_limit(offset);
  auto finish = fail_after_truncation<VerifiedBatches>(
      [=, this, generation = generation_,
       on_done = std::move(on_done)](Result<VerifiedBatches> result) mutable {
        if (generation != generation_ && check_retained(offset))
          return locate_and_read(offset, max_size, source, std::move(on_done), end);
        if (result && source != ReadSource::kAny) result->remainder = {};
        on_done(finish_read(location, offset, limit, std::move(result)));
      });
  auto on_read = [this, offset,
                  finish = std::move(finish)](Result<VerifiedBatches> result) mutable {
    if (!result || !result->is_damaged || !check_retained(offset) || offset >= table_.get_end()) {
      return finish(std::move(result));
    }
    // Without the index, the damaged range would extend to the end of the segment.
    get_index(offset, [result = std::move(result), finish = std::move(finish)](
                          const Result<const SegmentIndex*>& /*index*/) mutable {
      finish(std::move(result));
    });
  };
  ReadJob job{.name = table_.get_name(location.segment_base),
              .start = location.cursor,
              .offset = offset,
              .limit = std::min(limit, end),
              .max_size = max_size,
              .index_interval = cache_.get_options().index_interval,
              .keeps_blocks = source == ReadSource::kStoredBlocks};
  const bool is_small =
      source != ReadSource::kDevice && max_size <= cache_.get_options().max_small_read_size;
  if (!is_small) job.method = choose_read_method(location);
  if (job.name.layout == kBlockLayout) {
    job.method.step_size = std::min(job.method.step_size, estimate_stored_size(max_size));
  }
  if (is_small) return queue_->submit_job(std::move(job), std::move(on_read));
  job.method.is_direct |= source == ReadSource::kDevice;
  cache_.get_read_scheduler().schedule_read(lifetime_.guard_callback(
      [this, job = std::move(job), on_read = std::move(on_read)](Task notify_scheduler) mutable {
        queue_->submit_job(std::move(job),
                           [notify_scheduler = std::move(notify_scheduler),
                            on_read = std::move(on_read)](Result<VerifiedBatches> result) mutable {
                             notify_scheduler();
                             on_read(std::move(result));
                           });
      }));
}

ReadMethod SegmentReader::choose_read_method(const Location& location) const {
  const SegmentOptions& options = cache_.get_options();
  const std::uint64_t active_size = table_.get_active_size();
  const bool is_cached =
      active_size > 0 && location.segment_base == table_.get_last_base_offset() &&
      location.cursor.position + options.page_cache_window + options.sync_size >= active_size;
  return {
      .is_direct = !is_cached,
      .step_size = cache_.get_read_scheduler().is_appending() ? kAppendingStepSize : kIdleStepSize};
}

std::size_t SegmentReader::estimate_stored_size(std::size_t max_size) const {
  const auto size = static_cast<std::size_t>(stored_ratio_ * static_cast<float>(max_size));
  return std::max(kMinBlockStepSize, (size / io::kBlockSize + 1) * io::kBlockSize);
}

void SegmentReader::replace_index(Offset base_offset, SegmentIndex index) {
  ++generation_;
  table_.set_file_size(base_offset, index.end.position);
  clear_hints();
  if (base_offset >= table_.get_first_base_offset())
    table_.cache_index(base_offset, std::move(index));
}

void SegmentReader::add_index_point(const Cursor& start) {
  const Offset base_offset = table_.find_segment(start.offset).start;
  const SegmentIndex* cached = table_.find_index(base_offset);
  if (cached == nullptr || start.offset >= cached->end.offset ||
      cached->find_cursor(start.offset).offset == start.offset)
    return;
  SegmentIndex index = *cached;
  const auto next = std::ranges::upper_bound(
      index.points, start.offset, {}, [](const IndexPoint& point) { return point.start.offset; });
  index.points.insert(next, {.start = start, .max_timestamp = std::prev(next)->max_timestamp});
  if (base_offset == table_.get_last_base_offset()) table_.seal_segment();
  replace_index(base_offset, std::move(index));
}

void SegmentReader::wait_for_jobs(Task task) {
  cache_.get_read_scheduler().start_all_reads();
  run_after_jobs(*queue_, std::move(task));
}

Result<SegmentReader::FileBatches> SegmentReader::finish_read(Location location, Offset offset,
                                                              Offset limit,
                                                              Result<VerifiedBatches> result) {
  if (result ? result->has_read_error : result.error().code == ErrorCode::kIo)
    cache_.get_read_monitor().record_error(table_.get_group());
  TRY(check_retained(offset));
  VerifiedBatches verified = TRY(std::move(result));
  damage_.remove_range({.start = location.cursor.offset, .end = verified.end.offset});
  if (verified.has_deferred_block && table_.find_segment(offset).start == location.segment_base)
    table_.mark_deferred(location.segment_base);
  if (verified.is_damaged)
    record_damage(verified.end.offset, std::max(offset, verified.end.offset));
  if (verified.batches.empty()) {
    return make_error(ErrorCode::kCorruption, ErrorCause::kDamagedRecords,
                      "offset={} of group={} is damaged", offset, table_.get_group());
  }
  if (const std::uint64_t size = verified.end.position - location.cursor.position; size > 0) {
    stored_ratio_ =
        std::min(1.0F, static_cast<float>(size) / static_cast<float>(verified.batches.size()));
  }
  if (!verified.remainder.empty())
    read_ahead_.add_range(verified.remainder, find_end_offset(verified.remainder));
  if (hints_.size() == kMaxHintCount) hints_.erase(hints_.begin());
  hints_.push_back({location.segment_base, verified.end});
  return FileBatches{.batches = std::move(verified.batches),
                     .end_offset = verified.end.offset,
                     .can_continue = verified.end.offset == limit};
}

Result<> SegmentReader::check_retained(Offset offset) const {
  if (offset >= table_.get_start()) return {};
  return make_error(ErrorCode::kNotFound, "offset={} of group={} is below start_offset={}", offset,
                    table_.get_group(), table_.get_start());
}

}  // namespace vrlog::storage
