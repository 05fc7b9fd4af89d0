#pragma once

#include "storage/read_errors.h"
#include "storage/wal_format.h"

// The end file holds a position up to which all WAL writes have completed. No write counts as
// durable before that position covers it or the file has its copy (wal_copies.h), so boot can tell
// a torn write from a damaged one. Its two end blocks are written in turn, and each sector of a
// block has the whole position.
namespace vrlog::storage {

inline constexpr std::size_t kWalEndBlockCount = 2;
inline constexpr std::uint64_t kWalCopyAreaPosition = kWalEndBlockCount * io::kBlockSize;
// In WalRecord::reported_damage, it states that the end file is maintained. The boot of a release
// that has no such file removes it.
inline constexpr Checksum kWalEndFileFlag{0x646e652d6c6177};
// The same for the copy area.
inline constexpr Checksum kWalCopiesFlag{0x79706f632d6c6177};

struct WalEndLayout {
  std::uint32_t salt = 0;
  bool has_copies = false;
};

struct WalEnd {
  WalPosition position = 0;
  // No block is lost, so from position on, only writes with a copy have counted as durable.
  bool is_exact = true;
};

std::string get_wal_end_path(const std::string& shard_path);
Buffer encode_wal_end_block(WalPosition position, WalEndLayout layout, std::size_t block_index);

// These block.
Result<WalEnd> read_wal_end(io::Disk& disk, const std::string& shard_path, WalEndLayout layout,
                            ReadErrors& errors);
// Durably stores position in every end block.
Result<> reset_wal_end(io::File& file, WalPosition position, WalEndLayout layout);

}  // namespace vrlog::storage
