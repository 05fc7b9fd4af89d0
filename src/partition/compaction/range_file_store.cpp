#include "partition/compaction/range_file_store.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "storage/file_queue.h"
#include "storage/files.h"

namespace vrlog::partition {
namespace {

using format::RangeFile;
using storage::RangeFileIndex;
using storage::RangeFileRead;

constexpr std::size_t kMaxIndexCount = 8;
constexpr std::size_t kVerificationStepSize = std::size_t{2} << 20U;

}  // namespace

Result<> RangeFileStore::open_files() {
  const auto files = TRY(storage::list_range_files(cache_.get_loop().get_disk(), directory_));
  for (const auto& [file, is_complete] : files) {
    known_files_.insert(file);
    if (is_complete) intact_files_.insert(file);
  }
  const auto newest = std::ranges::max_element(intact_files_, {}, [](const RangeFile& file) {
    return std::pair(file.revision, file.leader_epoch);
  });
  if (newest != intact_files_.end()) last_found_file_ = *newest;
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
  const bool had_missing_file = has_missing_file();
  missing_files_ = list_files();
  std::erase_if(missing_files_, std::bind_front(&RangeFileStore::has_file, this));
  obsolete_files_.clear();
  std::ranges::copy_if(known_files_, std::back_inserter(obsolete_files_),
                       std::bind_front(&RangeFileStore::is_obsolete, this));
  if (!obsolete_files_.empty()) host_.request_checkpoint();
  if (had_missing_file || has_missing_file()) host_.request_repair();
}

void RangeFileStore::handle_checkpoint_durable() {
  for (const RangeFile& file : std::exchange(releasable_files_, {})) {
    if (is_obsolete(file)) discard_file(file);
  }
}

void RangeFileStore::discard_file(const RangeFile& file) {
  if (is_closed_) return;
  known_files_.erase(file);
  intact_files_.erase(file);
  std::erase(obsolete_files_, file);
  // The next boot finds a file whose removal has failed or was not durable.
  get_write_queue().submit_job(
      [name = make_name(file)](io::Disk& disk) -> Result<> {
        TRY(storage::remove_tree(disk, name.get_copy_path()));
        return storage::remove_tree(disk, name.get_path());
      },
      [](const Result<>& /*removed*/) {});
}

std::uint64_t RangeFileStore::get_stored_size() const {
  std::uint64_t size = 0;
  for (const RangeFile& file : intact_files_) size += file.size;
  return size;
}

std::vector<RangeFile> RangeFileStore::list_files() const {
  std::vector<RangeFile> files(log_.compaction.ranges.size());
  std::ranges::transform(log_.compaction.ranges, files.begin(), &CompactedRange::file);
  return files;
}

bool RangeFileStore::is_obsolete(const RangeFile& file) const {
  return file.end <= log_.start_offset ||
         (file.revision <= log_.compaction.revision && !log_.compaction.has_file(file));
}

Error RangeFileStore::report_damage(const RangeFile& file) {
  std::erase_if(indexes_, [&](const CachedIndex& index) { return index.first == file; });
  if (intact_files_.erase(file) > 0 && !is_obsolete(file)) {
    hit_probe<"partition.range_file_damaged">();
    log_warning("event=range_file_damaged group={} path={:?}", group_, make_name(file).get_path());
    ++cache_.get_statistics().damaged_range_count;
    handle_state_change();
  }
  return make_error(ErrorCode::kCorruption, ErrorCause::kDamagedRecords,
                    "the compacted offsets [{}, {}) of group={} are damaged or missing", file.start,
                    file.end, group_)
      .value();
}

Result<Buffer> RangeFileStore::accept_read(const RangeFile& file, Result<RangeFileRead> read) {
  cache_.get_read_monitor().record_result(group_, read);
  RangeFileRead result = TRY(std::move(read));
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

// reserved_disk_size is about twice the space that a full disk has left. Compaction is what frees
// such a disk, so it may use three quarters of that space. It never makes another disk full.
std::function<Result<>(io::Disk&, std::uint64_t)> RangeFileStore::make_space_check() const {
  const std::uint64_t reserved_size =
      cache_.get_options().reserved_disk_size / (host_.is_disk_full() ? 8 : 2);
  return [directory = directory_, reserved_size](io::Disk& disk, std::uint64_t size) -> Result<> {
    if (TRY(disk.get_space(directory)).available_bytes >= reserved_size + size) return {};
    return make_error(ErrorCode::kNoSpace, "fewer than {} bytes are available in {}",
                      reserved_size + size, directory);
  };
}

void RangeFileStore::import_blocks(const RangeFile& file, std::uint64_t position, Buffer blocks,
                                   Callback on_done) {
  if (is_closed_) return;
  known_files_.insert(file);
  const std::size_t size = blocks.size();
  auto write = [name = make_name(file), position, blocks = std::move(blocks),
                check_space = make_space_check()](io::Disk& disk) -> Result<> {
    const auto write_blocks = [&]() -> Result<> {
      if (position == 0) TRY(storage::sync_segment_directory(disk, name.directory));
      TRY(check_space(disk, name.file.size - std::min(position, name.file.size)));
      TRY(storage::write_range_blocks(disk, name, position, blocks));
      if (position + blocks.size() < name.file.size) return {};
      return storage::publish_range_file(disk, name);
    };
    Result<> result = write_blocks();
    if (!result) std::ignore = storage::remove_tree(disk, name.get_copy_path());
    return result;
  };
  auto on_written = [this, file, size, is_last = position + size >= file.size,
                     on_done = std::move(on_done)](const Result<>& result) mutable {
    cache_.report_write(size);
    if (!result && result.error().code == ErrorCode::kIo) {
      return host_.report_fatal_error(
          {result.error().code, result.error().message, ErrorCause::kStoredFile});
    }
    // Otherwise the file was discarded during the write.
    if (result && is_last && known_files_.contains(file)) {
      intact_files_.insert(file);
      std::erase_if(indexes_, [&](const CachedIndex& index) { return index.first == file; });
      // The import has synced the directory.
      last_found_file_.reset();
      const bool was_missing = log_.compaction.has_file(file);
      handle_state_change();
      if (was_missing) repair_listener_();
    }
    on_done(result);
  };
  get_write_queue().submit_job(std::move(write), std::move(on_written));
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
