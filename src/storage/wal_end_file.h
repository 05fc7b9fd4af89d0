#pragma once

#include "storage/read_errors.h"
#include "storage/wal_format.h"

// The end file holds a position up to which all WAL writes have completed. No entry counts as
// durable before the file covers it, so boot can tell a torn write from a damaged one. Its two
// blocks are written in turn, and each sector of a block has the whole position.
namespace vrlog::storage {

inline constexpr std::size_t kWalEndBlockCount = 2;
// In WalRecord::reported_damage, it states that the end file is maintained. The boot of a release
// that has no such file removes it.
inline constexpr Checksum kWalEndFileFlag{0x646e652d6c6177};

struct WalEnd {
  WalPosition position = 0;
  // No block is lost, so no entry from position on has counted as durable.
  bool is_exact = true;
};

Buffer encode_wal_end_block(WalPosition position, std::uint32_t salt);

// These block.
Result<WalEnd> read_wal_end(io::Disk& disk, const std::string& shard_path, std::uint32_t salt,
                            ReadErrors& errors);
// Durably stores position in every block, and returns the file.
Result<std::shared_ptr<io::File>> reset_wal_end(io::Disk& disk, const std::string& shard_path,
                                                WalPosition position, std::uint32_t salt);

}  // namespace vrlog::storage
