#include "storage/read_errors.h"

#include "base/probe.h"
#include "storage/aligned_buffer.h"

namespace vrlog::storage {
namespace {

// A device that fails reads at random passes each round with a probability of at most a quarter.
constexpr int kRetryCount = 8;
constexpr Duration kRetryDelay = 400ms;

std::uint64_t get_block_start(std::uint64_t position) {
  return position - (position % io::kBlockSize);
}

bool can_read_block(io::Disk& disk, const std::string& path, std::uint64_t position) {
  const Result<std::unique_ptr<io::File>> file = disk.open_file(path, {.is_direct = true});
  return file && (*file)->read_at(position, AlignedBuffer(io::kBlockSize).get_bytes());
}

}  // namespace

void ReadErrors::record_read(const std::string& path, std::uint64_t position,
                             const Result<std::size_t>& size) {
  if (!size) {
    errors_.emplace(Block(path, get_block_start(position)), size.error());
  } else if (*size > 0 && !readable_block_) {
    readable_block_.emplace(path, get_block_start(position));
  }
  if (readable_block_ && errors_.contains(*readable_block_)) readable_block_.reset();
}

const Error* ReadErrors::find_error(const std::string& path, std::uint64_t start,
                                    std::uint64_t end) const {
  if (errors_.empty() || start >= end) return nullptr;
  const auto found = errors_.lower_bound({path, get_block_start(start)});
  if (found == errors_.end() || found->first >= Block(path, end)) return nullptr;
  return &found->second;
}

Result<> ReadErrors::confirm_bad_blocks(io::Disk& disk) const {
  if (errors_.empty()) return {};
  for (int round = 0; round < kRetryCount; ++round) {
    disk.wait_before_retry(kRetryDelay);
    if (!readable_block_ ||
        !can_read_block(disk, readable_block_->first, readable_block_->second)) {
      return make_error(ErrorCode::kIo, "{}; the device fails other reads too",
                        errors_.begin()->second.message);
    }
    for (const auto& [block, error] : errors_) {
      if (can_read_block(disk, block.first, block.second)) {
        return make_error(ErrorCode::kIo, "{}; a later read of position={} succeeded",
                          error.message, block.second);
      }
    }
  }
  hit_probe<"storage.bad_block_confirmed">();
  return {};
}

}  // namespace vrlog::storage
