#include "storage/segment/segment_trimmer.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kStepSize = 512 << 10;
constexpr Duration kPermitDelay = 200ms;
constexpr Duration kRetryDelay = 5s;

std::uint64_t get_hole_size(std::uint64_t prefix_size) {
  return prefix_size - (prefix_size % io::kBlockSize);
}

// Readers take the hole for damage among expired records. Only in kBlockLayout do they find the
// batches behind that without an index.
bool can_deallocate_prefix(const SegmentName& name, std::uint64_t prefix_size) {
  return name.layout == kBlockLayout && get_hole_size(prefix_size) > 0;
}

Result<> deallocate_prefix(io::Disk& disk, const SegmentName& name, Offset start,
                           std::uint64_t prefix_size) {
  // A repair can have moved the blocks since prefix_size was measured.
  const std::optional<LocatedBlock> block =
      TRY(BlockScanner::open_file(disk, name)).read_block(prefix_size);
  if (!block || block->header.start > start)
    return make_error(ErrorCode::kUnavailable, "no expired prefix ends at {}", prefix_size);
  return TRY(disk.open_file(name.get_data_path(), {.is_writable = true}))
      ->deallocate_prefix(get_hole_size(prefix_size));
}

void log_postponed_trim(GroupId group, const Error& error) {
  log_warning("event=segment_trim_postponed group={} cause={:?}", group, error.message);
}

}  // namespace

struct SegmentTrimmer::Trim {
  SegmentName old_name;
  Offset start;
  std::optional<std::uint64_t> min_size;
  Offset limit;
  std::uint64_t truncation_count = 0;
  // Held during an attempt. Only jobs touch the members after it while one is in flight.
  Permit permit;
  // The copy has the temporary name of the old segment, whose deletion removes a leftover.
  std::unique_ptr<io::File> copy;
  Cursor end;

  SegmentName get_new_name() const {
    return {old_name.directory, old_name.group, start, old_name.layout};
  }

  // If the copy does not fit, this frees the prefix in place instead, and leaves copy null.
  Result<> open_copy(io::Disk& disk, std::uint64_t prefix_size) {
    const std::uint64_t size = TRY(TRY(disk.open_file(old_name.get_data_path(), {}))->get_size());
    // The other shards may be copying too.
    const std::uint64_t needed_size = 2 * (size - std::min(size, prefix_size));
    if (TRY(disk.get_space(old_name.directory)).available_bytes < needed_size) {
      if (can_deallocate_prefix(old_name, prefix_size))
        return deallocate_prefix(disk, old_name, start, prefix_size);
      return make_error(ErrorCode::kNoSpace, "fewer than {} bytes are available", needed_size);
    }
    TRY(remove_tree(disk, old_name.get_copy_path()));
    copy =
        TRY(disk.open_file(old_name.get_copy_path(), {.is_writable = true, .should_create = true}));
    end = {.offset = start};
    return {};
  }

  Result<> append_batches(const Buffer& batches) {
    const std::uint64_t position = end.position;
    end = TRY(write_batches(*copy, get_new_name(), end, {&batches, 1}));
    if (end.offset < limit) return copy->write_back(position, end.position - position);
    TRY(copy->sync_data());
    copy->release_cache(end.position);
    return {};
  }
};

void SegmentTrimmer::schedule_trim(Offset start, std::optional<std::uint64_t> min_size) {
  const SegmentTable& table = parts_.table;
  const std::pair request(start, min_size);
  if (trim_) {
    next_request_ = request;
    return;
  }
  postponed_request_.reset();
  if (start > retention_.get_deletable_end()) {
    postponed_request_ = request;
    return;
  }
  if (is_stopped_ || start != table.get_start() || start >= table.get_end() ||
      table.get_first_base_offset() >= start || table.count_segments_below(start) > 0 ||
      (std::exchange(last_request_, request) == request && min_size))
    return;
  trim_ = std::make_shared<Trim>(Trim{.old_name = table.get_name(start),
                                      .start = start,
                                      .min_size = min_size,
                                      .truncation_count = table.get_truncation_count()});
  start_attempt();
}

void SegmentTrimmer::resume_trim() {
  if (const auto request = std::exchange(postponed_request_, std::nullopt))
    schedule_trim(request->first, request->second);
}

void SegmentTrimmer::deallocate_expired_prefix() {
  const SegmentTable& table = parts_.table;
  const Offset start = table.get_start();
  if (start > retention_.get_deletable_end()) return;
  if (is_stopped_ || deallocation_permit_ || retention_.is_start_unconfirmed() ||
      start == deallocated_end_ || start >= table.get_end() ||
      table.get_first_base_offset() >= std::min(start, parts_.writer.get_written_end()) ||
      table.count_segments_below(start) > 0)
    return;
  deallocation_permit_ = parts_.cache.acquire_rewrite_permit();
  if (!deallocation_permit_) return;
  auto on_located = [this, start,
                     name = table.get_name(start)](const Result<SegmentReader::Location>& found) {
    if (!found || is_stopped_ || retention_.get_deletable_end() < start ||
        found->segment_base != name.base_offset) {
      deallocation_permit_.reset();
      return;
    }
    deallocated_end_ = start;
    // If start is not written yet, the last blocks stay, because the job verifies one.
    const SegmentIndex* index = parts_.table.find_index(name.base_offset);
    const bool is_unwritten =
        index != nullptr && !index->points.empty() && start >= index->end.offset;
    const std::uint64_t prefix_size =
        is_unwritten ? index->points.back().start.position : found->cursor.position;
    if (!can_deallocate_prefix(name, prefix_size)) return deallocation_permit_.reset();
    parts_.maintenance_queue.submit_job(
        [=](io::Disk& disk) { return deallocate_prefix(disk, name, start, prefix_size); },
        [=, this](const Result<>& result) {
          deallocation_permit_.reset();
          if (!result) return log_postponed_trim(name.group, result.error());
          hit_probe<"segment.prefix_deallocated_before_checkpoint">();
          record_hole(name, start, prefix_size);
        });
  };
  parts_.reader.locate_offset(start, std::move(on_located));
}

std::optional<Offset> SegmentTrimmer::find_new_base_offset() const {
  return trim_ ? std::optional(trim_->start) : std::nullopt;
}

bool SegmentTrimmer::is_current() const {
  const SegmentTable& table = parts_.table;
  return !is_stopped_ && table.get_start() == trim_->start &&
         retention_.get_deletable_end() == trim_->start &&
         table.get_truncation_count() == trim_->truncation_count &&
         table.get_first_base_offset() == trim_->old_name.base_offset &&
         table.count_segments_below(trim_->start) == 0;
}

void SegmentTrimmer::start_timer(Duration delay) {
  if (!timer_) timer_ = parts_.cache.get_loop().create_timer([this] { start_attempt(); });
  timer_->start_timer(delay);
}

void SegmentTrimmer::start_attempt() {
  if (!is_current()) return end_attempt(false);
  parts_.reader.locate_offset(trim_->start, [this](const Result<SegmentReader::Location>& found) {
    if (!found || !is_current()) return end_attempt(!found);
    if (found->cursor.position <= trim_->min_size) return end_attempt(false);
    open_copy(found->cursor.position);
  });
}

void SegmentTrimmer::open_copy(std::uint64_t prefix_size) {
  trim_->limit = parts_.table.find_segment(trim_->start).end;
  if (trim_->limit == parts_.table.get_end()) parts_.table.seal_segment();
  // The writer may remove a segment of unapplied records at any time, and reuse its name.
  if (trim_->limit > parts_.listener.get_applied_end() || parts_.writer.is_out_of_space())
    return start_timer(kRetryDelay);
  if (trim_->limit > parts_.writer.get_synced_end()) {
    parts_.writer.sync_batches([] {});
    return start_timer(kPermitDelay);
  }
  trim_->permit = parts_.cache.acquire_rewrite_permit();
  if (!trim_->permit) return start_timer(kPermitDelay);
  parts_.maintenance_queue.submit_job(
      [trim = trim_, prefix_size](io::Disk& disk) { return trim->open_copy(disk, prefix_size); },
      make_step([this, prefix_size] {
        if (trim_->copy) return copy_batches();
        record_hole(trim_->old_name, trim_->start, prefix_size);
        end_attempt(!trim_->min_size);
      }));
}

void SegmentTrimmer::record_hole(const SegmentName& name, Offset start, std::uint64_t prefix_size) {
  hit_probe<"segment.prefix_deallocated">();
  log_info("event=segment_prefix_deallocated group={} start_offset={} size={}", name.group, start,
           prefix_size);
  parts_.table.set_hole_size(name.base_offset, get_hole_size(prefix_size));
}

void SegmentTrimmer::copy_batches() {
  if (trim_->end.offset >= trim_->limit) return replace_segment();
  auto on_read = [this](Result<SegmentReader::FileBatches> read) {
    if (!read || !is_current()) return end_attempt(!read);
    // A start inside a batch cannot be the base of a segment.
    if (BatchView(read->batches).get_base_offset() != trim_->end.offset) return end_attempt(false);
    parts_.cache.report_write(read->batches.size());
    parts_.maintenance_queue.submit_job(
        [trim = trim_, batches = std::move(read->batches)](io::Disk& /*disk*/) {
          return trim->append_batches(batches);
        },
        make_step([this] { copy_batches(); }));
  };
  parts_.reader.read_file(trim_->end.offset, kStepSize, ReadSource::kDevice, std::move(on_read));
}

void SegmentTrimmer::replace_segment() {
  const auto rename_copy = [trim = trim_](io::Disk& disk) -> Result<> {
    TRY(remove_index(disk, trim->get_new_name()));
    TRY(disk.rename_path(trim->old_name.get_copy_path(), trim->get_new_name().get_data_path()));
    return make_error_final(disk.sync_directory(trim->old_name.directory));
  };
  parts_.maintenance_queue.submit_job(rename_copy, [this](const Result<>& result) {
    if (!result && result.error().code == ErrorCode::kIo)
      return parts_.listener.handle_segment_error(result.error());
    if (!result || is_stopped_) return end_attempt(true);
    const Offset start = trim_->start;
    if (is_current()) {
      hit_probe<"segment.trimmed">();
      log_info("event=segment_trimmed group={} start_offset={}", trim_->old_name.group, start);
      parts_.table.insert_segment(start, trim_->old_name.layout);
      parts_.reader.replace_index(start, make_empty_index(trim_->old_name.group, start));
      parts_.table.set_file_size(start, trim_->end.position);
      retention_.delete_segments_below(start);
    } else if (std::ranges::count(parts_.table.list_base_offsets(), start) == 0) {
      retention_.remove_files({trim_->get_new_name()});
    }
    end_attempt(false);
  });
}

Function<void(const Result<>&)> SegmentTrimmer::make_step(Task on_success) {
  return [this, on_success = std::move(on_success)](const Result<>& result) mutable {
    if (result && is_current()) return on_success();
    if (!result) log_postponed_trim(trim_->old_name.group, result.error());
    end_attempt(!result);
  };
}

void SegmentTrimmer::end_attempt(bool should_retry) {
  if (std::exchange(trim_->permit, nullptr) && !is_stopped_) {
    parts_.maintenance_queue.submit_job(
        [trim = trim_](io::Disk& disk) {
          trim->copy.reset();
          return remove_tree(disk, trim->old_name.get_copy_path());
        },
        [](const Result<>& /*removed*/) {});
  }
  if (should_retry && is_current()) return start_timer(kRetryDelay);
  trim_.reset();
  if (const auto request = std::exchange(next_request_, std::nullopt))
    schedule_trim(request->first, request->second);
}

}  // namespace vrlog::storage
