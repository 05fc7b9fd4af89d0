#include "partition/compaction/range_file_store.h"

#include <algorithm>
#include <numeric>

#include "base/log.h"
#include "base/probe.h"
#include "partition/compaction/range_rebuilder.h"
#include "storage/file_queue.h"
#include "storage/files.h"
#include "storage/segment/block_combination.h"

namespace vrlog::partition {
namespace {

using format::RangeFile;
using storage::RangeFileIndex;
using storage::RangeFileRead;

constexpr std::size_t kMaxIndexCount = 8;
constexpr std::size_t kVerificationStepSize = std::size_t{2} << 20U;
// As for the damaged bytes of a segment.
constexpr std::size_t kMaxDamagedReadSize = std::size_t{4} << 20U;
// A member that has lacked the space for a committed file this long may go below the limit of a
// pass. Only that file frees its predecessors, and a pass or a move holds space for less time.
constexpr Duration kShortageTimeout = 15s;

}  // namespace

Result<> RangeFileStore::open_files() {
  const auto files = TRY(storage::list_range_files(cache_.get_loop().get_disk(), directory_));
  using enum RangeInventory::FileState;
  for (const auto& [file, is_complete, has_damage_marker] : files) {
    const auto complete_state = has_damage_marker ? kDamaged : kIntact;
    inventory_.add_found_file(file, is_complete ? complete_state : kIncomplete);
  }
  return {};
}

void RangeFileStore::close_files(Task on_closed) {
  is_closed_ = true;
  if (!write_queue_) return on_closed();
  storage::run_after_jobs(*write_queue_, std::move(on_closed));
}

io::DiskQueue& RangeFileStore::get_read_queue() {
  if (!read_queue_) read_queue_ = cache_.get_read_monitor().create_queue(group_);
  return *read_queue_;
}

io::DiskQueue& RangeFileStore::get_write_queue() {
  if (!write_queue_)
    write_queue_ = cache_.get_loop().create_disk_queue(io::DiskPriority::kWriteBack);
  return *write_queue_;
}

void RangeFileStore::handle_state_change() {
  inventory_.handle_applied_change();
  handle_inventory_change();
}

// A boot has loaded a durable checkpoint. A state transfer has deleted the same files already.
void RangeFileStore::handle_snapshot() {
  handle_state_change();
  inventory_.start_checkpoint();
  inventory_.finish_checkpoint();
}

void RangeFileStore::start_leading() {
  inventory_.forget_donor_ranges();
  handle_inventory_change();
}

void RangeFileStore::handle_inventory_change() {
  const bool had_missing_file = has_missing_file();
  inventory_.update_absent_files();
  segments_.get_retention().set_deletion_limit(inventory_.find_kept_segment_start());
  if (inventory_.needs_checkpoint()) host_.request_checkpoint();
  if (!inventory_.has_absent_file()) {
    shortage_time_.reset();
    was_disk_full_ = false;
  }
  if (had_missing_file || has_missing_file()) host_.request_repair();
}

void RangeFileStore::handle_checkpoint_durable() {
  inventory_.finish_checkpoint();
  delete_replaced_files();
}

bool RangeFileStore::adopt_donor_ranges(vsr::CommittedRanges ranges) {
  const bool is_adopted = inventory_.adopt_donor_ranges(std::move(ranges));
  handle_inventory_change();
  review_space();
  delete_replaced_files();
  return is_adopted;
}

// A nearly full disk ends the undo delays of its topics. So the kept records go at twice that
// threshold, which leaves a margin for the appends and other transfers until the next review.
void RangeFileStore::review_space() {
  if (is_closed_ || !inventory_.keeps_applied_records()) return;
  const auto release_records = [this] {
    if (is_closed_ || !inventory_.keeps_applied_records()) return;
    inventory_.set_space_shortage(true);
    handle_inventory_change();
    hit_probe<"partition.applied_records_released">();
    log_info("event=replaced_records_released group={} revision={}", group_,
             log_.compaction.revision);
    delete_replaced_files();
    segments_.get_retention().delete_expired_segments();
  };
  if (shortage_time_ || host_.is_disk_nearly_full()) return release_records();
  const storage::SegmentOptions& options = cache_.get_options();
  const std::uint64_t min_size = (2 * options.reserved_disk_size) + options.range_file_size;
  get_write_queue().submit_job(
      [directory = directory_](io::Disk& disk) { return disk.get_space(directory); },
      [release_records, min_size](const Result<io::DiskSpace>& space) {
        if (space && space->available_bytes < min_size) release_records();
      });
}

// On a full disk it does not wait, because the next file may be what frees that disk.
void RangeFileStore::sync_replaced_records(Task on_synced) {
  Task report = [this, on_synced = std::move(on_synced)]() mutable {
    cache_.get_loop().defer_task(lifetime_.guard_callback(std::move(on_synced)));
  };
  segments_.write_batches([this, report = std::move(report)]() mutable {
    segments_.is_out_of_space() ? report() : segments_.sync_batches(std::move(report));
  });
}

void RangeFileStore::delete_replaced_files() {
  for (const RangeFile& file : inventory_.list_deletable_files()) discard_file(file);
}

Result<> RangeFileStore::check_offer(const RangeFile& file) const {
  if (inventory_.is_replaced_by_donor(file))
    return make_error(ErrorCode::kUnavailable, "revision={} is replaced already", file.revision);
  const storage::SegmentTable& table = segments_.get_table();
  const std::optional<Offset> kept_start = inventory_.find_unreplaced_start();
  if (!kept_start || file.start <= *kept_start || file.start >= table.get_end()) return {};
  return make_error(ErrorCode::kUnavailable, "it first needs the compacted records at offset={}",
                    *kept_start);
}

void RangeFileStore::discard_file(const RangeFile& file) {
  if (is_closed_) return;
  inventory_.remove_file(file);
  // The next boot finds a file whose removal has failed or was not durable.
  get_write_queue().submit_job(
      [name = make_name(file)](io::Disk& disk) -> Result<> {
        TRY(storage::remove_tree(disk, name.get_copy_path()));
        TRY(storage::remove_tree(disk, name.get_path()));
        return storage::remove_tree(disk, name.get_damage_marker_path());
      },
      [](const Result<>& /*removed*/) {});
}

Error RangeFileStore::report_damage(const RangeFile& file) {
  std::erase_if(indexes_, [&](const CachedIndex& index) { return index.first == file; });
  const bool was_intact = inventory_.mark_damaged(file);
  if (is_obsolete(file) || inventory_.is_replaced_by_donor(file)) {
    return make_error(ErrorCode::kNotFound,
                      "the file of the compacted offsets [{}, {}) of group={} is replaced",
                      file.start, file.end, group_)
        .value();
  }
  if (was_intact && !is_closed_) {
    hit_probe<"partition.range_file_damaged">();
    log_warning("event=range_file_damaged group={} path={:?}", group_, make_name(file).get_path());
    ++cache_.get_statistics().damaged_range_count;
    // A full disk must not delay the repair.
    get_write_queue().submit_job(
        [name = make_name(file)](io::Disk& disk) -> Result<> {
          TRY(disk.open_file(name.get_damage_marker_path(),
                             {.is_writable = true, .should_create = true}));
          return disk.sync_directory(name.directory);
        },
        [](const Result<>& /*created*/) {});
    handle_inventory_change();
  }
  return make_error(ErrorCode::kCorruption, ErrorCause::kDamagedRecords,
                    "the compacted offsets [{}, {}) of group={} are damaged or missing", file.start,
                    file.end, group_)
      .value();
}

Result<Buffer> RangeFileStore::accept_read(const RangeFile& file, Result<RangeFileRead> read) {
  cache_.get_read_monitor().record_result(group_, read);
  RangeFileRead result = TRY(std::move(read));
  if (result.is_unopenable) cache_.get_read_monitor().record_error(group_);
  if (result.is_damaged) {
    Error error = report_damage(file);
    if (result.bytes.empty()) return tl::make_unexpected(std::move(error));
  }
  cache_.get_statistics().file_read_bytes += result.bytes.size();
  return std::move(result.bytes);
}

void RangeFileStore::read_batches(const RangeFile& file, const storage::BatchQuery& query,
                                  ReadCallback on_done) {
  const auto cached = std::ranges::find(indexes_, file, &CachedIndex::first);
  auto read = [name = make_name(file), query,
               index =
                   cached != indexes_.end() ? cached->second : nullptr](io::Disk& disk) mutable {
    if (!index && query.offset > name.file.start) {
      const Result<RangeFileIndex> loaded = storage::load_range_index(disk, name);
      if (loaded) index = std::make_shared<const RangeFileIndex>(*loaded);
    }
    const RangeFileIndex empty_index;
    return std::pair(storage::read_range_batches(disk, name, index ? *index : empty_index, query),
                     index);
  };
  auto on_read = [this, file, on_done = std::move(on_done)](auto result) mutable {
    if (result.second && std::ranges::count(indexes_, file, &CachedIndex::first) == 0) {
      if (indexes_.size() == kMaxIndexCount) indexes_.erase(indexes_.begin());
      indexes_.emplace_back(file, std::move(result.second));
    }
    on_done(accept_read(file, std::move(result.first)));
  };
  get_read_queue().submit_job(std::move(read), std::move(on_read));
}

void RangeFileStore::export_blocks(const RangeFile& file, std::uint64_t position,
                                   std::size_t max_size, ReadCallback on_done) {
  get_read_queue().submit_job(
      [name = make_name(file), position, max_size](io::Disk& disk) -> Result<RangeFileRead> {
        if (position >= name.file.size) {
          return make_error(ErrorCode::kInvalidArgument, "position={} is outside a file of size={}",
                            position, name.file.size);
        }
        return storage::read_range_blocks(disk, name, position, max_size);
      },
      [this, file, on_done = std::move(on_done)](Result<RangeFileRead> read) mutable {
        on_done(accept_read(file, std::move(read)));
      });
}

void RangeFileStore::export_damaged_bytes(const RangeFile& file, std::uint64_t position,
                                          ReadCallback on_done) {
  get_read_queue().submit_job(
      [name = make_name(file), position](io::Disk& disk) {
        return storage::read_range_bytes(disk, name, std::min(position, name.file.size),
                                         kMaxDamagedReadSize);
      },
      std::move(on_done));
}

void RangeFileStore::combine_blocks(std::vector<Buffer> copies, ReadCallback on_done) {
  get_read_queue().submit_job(
      [copies = std::move(copies), group = group_](io::Disk& /*disk*/) -> Result<Buffer> {
        if (std::optional<Buffer> block = storage::combine_blocks(copies, group)) return *block;
        return make_error(ErrorCode::kCorruption, "{} damaged copies restore no block",
                          copies.size());
      },
      std::move(on_done));
}

// Retention can have entered the file's range before or after the pass.
void RangeFileStore::rebuild_file(const RangeFile& file, Callback on_done) {
  auto on_rebuilt = [this, file, on_done = std::move(on_done)](const Result<>& result) mutable {
    if (result || log_.start_offset <= file.start) return on_done(result);
    start_rebuild(file, log_.start_offset, std::move(on_done));
  };
  sync_replaced_records([this, file, on_rebuilt = std::move(on_rebuilt)]() mutable {
    start_rebuild(file, file.start, std::move(on_rebuilt));
  });
}

void RangeFileStore::start_rebuild(const RangeFile& file, Offset start, Callback on_done) {
  if (!log_.compaction.has_file(file))
    return on_done(make_error(ErrorCode::kNotFound, "the file is replaced"));
  const storage::RecordInventory inventory{list_files(), log_.compaction.end_offset,
                                           log_.compaction.revision, list_stored_files()};
  continue_rebuild(
      std::make_shared<RangeRebuilder>(directory_, group_, inventory,
                                       log_.compaction.list_ranges_from(file.end - 1).front(),
                                       start, log_.end_offset),
      [this, file, on_done = std::move(on_done)](Result<Buffer> blocks) mutable {
        if (!blocks) return on_done(tl::make_unexpected(blocks.error()));
        import_blocks(file, 0, *std::move(blocks), std::move(on_done));
      });
}

void RangeFileStore::continue_rebuild(std::shared_ptr<RangeRebuilder> rebuilder,
                                      ReadCallback on_done) {
  if (is_closed_) return;
  if (!rebuild_queue_)
    rebuild_queue_ = cache_.get_loop().create_disk_queue(io::DiskPriority::kCompaction);
  rebuild_queue_->submit_job(
      [rebuilder](io::Disk& disk) { return rebuilder->advance_rebuild(disk); },
      [this, rebuilder, on_done = std::move(on_done)](Result<std::optional<Buffer>> step) mutable {
        if (!step) return on_done(tl::make_unexpected(step.error()));
        if (*step) return on_done(**std::move(step));
        continue_rebuild(std::move(rebuilder), std::move(on_done));
      });
}

// reserved_disk_size is about twice the space that a full disk has left. Compaction is what frees
// such a disk, so it may use three quarters of that space. No file makes another disk full, because
// that state ends only at half of reserved_disk_size: an urgent one leaves half of that margin. A
// replica that has started to free a full disk may finish, although its disk has recovered since.
std::function<Result<>(io::Disk&, std::uint64_t)> RangeFileStore::make_space_check(
    bool is_urgent) const {
  const storage::SegmentOptions& options = cache_.get_options();
  std::uint64_t reserved_size = options.reserved_disk_size / 2;
  if (host_.is_disk_full() || (is_urgent && was_disk_full_)) {
    reserved_size /= 4;
  } else if (is_urgent) {
    reserved_size = std::midpoint(reserved_size, options.min_available_size);
  }
  return [directory = directory_, reserved_size](io::Disk& disk, std::uint64_t size) -> Result<> {
    if (TRY(disk.get_space(directory)).available_bytes >= reserved_size + size) return {};
    return make_error(ErrorCode::kNoSpace, "fewer than {} bytes are available in {}",
                      reserved_size + size, directory);
  };
}

void RangeFileStore::import_blocks(const RangeFile& file, std::uint64_t position, Buffer blocks,
                                   Callback on_done) {
  if (is_closed_) return;
  // A move ends at a nearly full disk, as it does for segments. The rest is for the node's members.
  if (position == 0 && !host_.has_transfer_space() && !host_.is_disk_full()) {
    return cache_.get_loop().defer_task(
        lifetime_.guard_callback([this, on_done = std::move(on_done)]() mutable {
          on_done(make_error(ErrorCode::kNoSpace,
                             "cannot import a range file of group={}: the disk is nearly full",
                             group_));
        }));
  }
  inventory_.start_import(file);
  const std::size_t size = blocks.size();
  was_disk_full_ |= host_.is_disk_full() && inventory_.has_absent_file();
  const bool is_urgent =
      shortage_time_ &&
      cache_.get_loop().get_monotonic_time() - *shortage_time_ > kShortageTimeout &&
      host_.has_transfer_space() && inventory_.has_predecessor(file);
  auto write = [name = make_name(file), position, blocks = std::move(blocks),
                check_space = make_space_check(is_urgent)](io::Disk& disk) -> Result<> {
    const auto write_blocks = [&]() -> Result<> {
      if (position == 0) TRY(storage::sync_segment_directory(disk, name.directory));
      TRY(check_space(disk, name.file.size - std::min(position, name.file.size)));
      TRY(storage::write_range_blocks(disk, name, position, blocks));
      if (position + blocks.size() < name.file.size) return {};
      return storage::publish_range_file(disk, name);
    };
    Result<> result = write_blocks();
    if (!result) std::ignore = storage::remove_tree(disk, name.get_copy_path());
    if (result && position + blocks.size() >= name.file.size)
      std::ignore = storage::remove_tree(disk, name.get_damage_marker_path());
    return result;
  };
  auto on_written = [this, file, size, is_last = position + size >= file.size,
                     on_done = std::move(on_done)](const Result<>& result) mutable {
    cache_.report_write(size);
    if (!result && result.error().code == ErrorCode::kIo) {
      return host_.report_fatal_error(
          {result.error().code, result.error().message, ErrorCause::kStoredFile});
    }
    if (!result && result.error().code == ErrorCode::kNoSpace && inventory_.has_predecessor(file))
      shortage_time_ = shortage_time_.value_or(cache_.get_loop().get_monotonic_time());
    if (result && is_last && inventory_.finish_import(file)) handle_import(file);
    on_done(result);
  };
  get_write_queue().submit_job(std::move(write), std::move(on_written));
}

void RangeFileStore::handle_import(const RangeFile& file) {
  std::erase_if(indexes_, [&](const CachedIndex& index) { return index.first == file; });
  const bool has_kept_segments = inventory_.find_kept_segment_start().has_value();
  handle_inventory_change();
  delete_replaced_files();
  if (!log_.compaction.has_file(file)) return;
  // The next file may need this space, and an idle partition writes no further checkpoint.
  if (has_kept_segments) segments_.get_retention().delete_expired_segments();
  segments_.get_trimmer().resume_trim();
  repair_listener_();
}

void RangeFileStore::open_scratch_file(Function<void(Result<std::unique_ptr<io::File>>)> on_done) {
  if (is_closed_) return;
  get_write_queue().submit_job(
      [path = directory_ + "/scratch"](io::Disk& disk) -> Result<std::unique_ptr<io::File>> {
        auto file = TRY(disk.open_file(path, {.is_writable = true, .should_create = true}));
        TRY(disk.remove_path(path));
        return file;
      },
      std::move(on_done));
}

void RangeFileStore::verify_blocks(const Verification& start, std::size_t max_size,
                                   Function<void(Result<Verification>)> on_done) {
  auto verify = [name = make_name(start.file), start,
                 max_size](io::Disk& disk) -> Result<std::optional<Verification>> {
    if (start.position == 0) storage::evict_cached_pages(disk, name.get_path());
    const RangeFileRead read =
        TRY(storage::read_range_blocks(disk, name, start.position, max_size));
    const Verification end{name.file, start.position + read.bytes.size(),
                           storage::checksum_blocks(read.bytes, start.checksum)};
    const bool is_last = end.position >= name.file.size;
    if (is_last) storage::evict_cached_pages(disk, name.get_path());
    if (read.is_damaged || (is_last && end.checksum != name.file.checksum)) return std::nullopt;
    return end;
  };
  auto on_verified = [this, file = start.file, on_done = std::move(on_done)](
                         const Result<std::optional<Verification>>& end) mutable {
    cache_.get_read_monitor().record_result(group_, end);
    if (!end) return on_done(tl::make_unexpected(end.error()));
    if (!*end) return on_done(tl::make_unexpected(report_damage(file)));
    on_done(**end);
  };
  get_read_queue().submit_job(std::move(verify), std::move(on_verified));
}

void RangeFileStore::verify_file(const RangeFile& file, Callback on_done) {
  continue_verification({.file = file}, std::move(on_done));
}

void RangeFileStore::continue_verification(const Verification& start, Callback on_done) {
  verify_blocks(start, kVerificationStepSize,
                [this, on_done = std::move(on_done)](const Result<Verification>& end) mutable {
                  if (!end) return on_done(tl::make_unexpected(end.error()));
                  if (end->position >= end->file.size) return on_done({});
                  continue_verification(*end, std::move(on_done));
                });
}

void RangeFileStore::scrub_files(std::size_t max_size, Function<void(std::size_t)> on_done) {
  if (scrub_.position >= scrub_.file.size || !log_.compaction.has_file(scrub_.file)) {
    const std::span<const CompactedRange> ranges =
        log_.compaction.list_ranges_from(scrub_.file.end);
    scrub_ = ranges.empty() ? Verification{} : Verification{ranges.front().file};
    if (ranges.empty()) return on_done(0);
  }
  verify_blocks(scrub_, max_size,
                [this, on_done = std::move(on_done)](const Result<Verification>& end) mutable {
                  const std::size_t size = end ? end->position - scrub_.position : io::kBlockSize;
                  scrub_ = end.value_or(Verification{scrub_.file, scrub_.file.size});
                  cache_.get_statistics().scrubbed_bytes += size;
                  on_done(size);
                });
}

}  // namespace vrlog::partition
