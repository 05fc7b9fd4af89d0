#include "replica/lifecycle/unusable_ranges.h"

#include "base/log.h"
#include "storage/segment/range_salvage.h"

namespace vrlog::replica {
namespace {

using format::RangeFile;

constexpr std::size_t kMaxReadSize = 4 << 20;

// Returns the first offset that a segment or a range file can have.
Result<std::optional<Offset>> find_stored_start(io::Disk& disk, const std::string& directory) {
  std::optional<Offset> start =
      TRY(storage::scan_record_inventory(disk, directory)).find_stored_start();
  if (const auto segments = TRY(storage::list_segments(disk, directory)); !segments.empty())
    start = std::min(start.value_or(Offset{INT64_MAX}), segments.front().base_offset);
  return start;
}

Result<bool> is_file_readable(io::Disk& disk, const storage::RangeFileName& name) {
  Checksum checksum;
  for (std::uint64_t position = 0; position < name.file.size;) {
    const Buffer blocks = TRY(storage::read_range_blocks(disk, name, position, kMaxReadSize)).bytes;
    if (blocks.empty()) return false;
    checksum = storage::checksum_blocks(blocks, checksum);
    position += blocks.size();
  }
  return checksum == name.file.checksum;
}

Result<Buffer> read_blocks(io::Disk& disk, const storage::RangeFileName& name,
                           const ReadRangeFile& call) {
  const std::uint64_t position = std::min(call.position, call.file.size);
  if (call.max_size == ReadRangeFile::kDamagedBytes)
    return storage::read_range_bytes(disk, name, position, kMaxReadSize);
  const std::size_t max_size = std::min<std::size_t>(call.max_size, kMaxReadSize);
  Buffer blocks = TRY(storage::read_range_blocks(disk, name, position, max_size)).bytes;
  if (!blocks.empty()) return blocks;
  return make_error(ErrorCode::kCorruption, ErrorCause::kDamagedRecords,
                    "its unusable replica cannot read the compacted offsets [{}, {})",
                    call.file.start, call.file.end);
}

}  // namespace

void UnusableRanges::check_primary(NodeId primary, Function<void(Result<bool>)> on_done) {
  primary_ = primary;
  on_done_ = std::move(on_done);
  has_unreadable_file_ = false;
  queue_.submit_job([directory = context_.store.get_segment_directory(group_)](
                        io::Disk& disk) { return find_stored_start(disk, directory); },
                    lifetime_->guard_callback([this](const Result<std::optional<Offset>>& start) {
                      if (!start) return finish_check(tl::make_unexpected(start.error()));
                      *start ? list_primary_files(**start) : finish_check(true);
                    }));
}

void UnusableRanges::list_primary_files(Offset stored_start) {
  verifier_->list_range_files(primary_, [this, stored_start](Result<std::vector<RangeFile>> files) {
    if (!files) return finish_check(tl::make_unexpected(files.error()));
    pending_files_ = *std::move(files);
    std::erase_if(pending_files_, [&](const RangeFile& file) {
      return file.end <= stored_start || verified_files_.contains({primary_, file});
    });
    verify_next_file();
  });
}

void UnusableRanges::verify_next_file() {
  permit_.reset();
  if (pending_files_.empty()) return finish_check(!has_unreadable_file_);
  const RangeFile file = pending_files_.back();
  pending_files_.pop_back();
  const auto on_verified = [this, file](const Result<>& result) {
    if (result) {
      verified_files_.emplace(primary_, file);
      return verify_next_file();
    }
    if (result.error().cause == ErrorCause::kDamagedRecords) return verify_own_file(file);
    finish_check(tl::make_unexpected(result.error()));
  };
  context_.limiter.acquire_permit(
      lifetime_->guard_callback([this, file, on_verified](TransferLimiter::Permit permit) {
        permit_ = std::move(permit);
        verifier_->verify_range_file({primary_}, file, on_verified);
      }));
}

void UnusableRanges::verify_own_file(const RangeFile& file) {
  const auto on_read = [this, file](const Result<bool>& is_readable) {
    if (!is_readable) return finish_check(tl::make_unexpected(is_readable.error()));
    if (own_files_.emplace(file, *is_readable).second && *is_readable) {
      log_warning("event=segments_kept_for_repair group={} primary={} offset={}", group_, primary_,
                  file.start);
    }
    if (*is_readable) {
      return finish_check(make_error(ErrorCode::kUnavailable,
                                     "the primary has not repaired offset={} yet", file.start));
    }
    has_unreadable_file_ = true;
    verify_next_file();
  };
  if (const auto known = own_files_.find(file); known != own_files_.end())
    return on_read(known->second);
  queue_.submit_job(
      [name = storage::RangeFileName{context_.store.get_segment_directory(group_), group_, file}](
          io::Disk& disk) { return is_file_readable(disk, name); },
      lifetime_->guard_callback(on_read));
}

void UnusableRanges::finish_check(Result<bool> result) {
  permit_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

void UnusableRanges::serve_read(const ReadRangeFile& call, CallCallback on_done) {
  queue_.submit_job(
      [name =
           storage::RangeFileName{context_.store.get_segment_directory(group_), group_, call.file},
       call](io::Disk& disk) { return read_blocks(disk, name, call); },
      [this, file = call.file, on_done = std::move(on_done)](Result<Buffer> blocks) mutable {
        if (blocks) return on_done(ReadRangeFile::Reply{*std::move(blocks)});
        own_files_.erase(file);
        on_done(make_call_failure(blocks.error()));
      });
}

void UnusableRanges::stop_checking() {
  lifetime_.reset();
  verifier_.reset();
  permit_.reset();
}

}  // namespace vrlog::replica
