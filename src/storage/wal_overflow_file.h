#pragma once

#include "storage/wal_scanner.h"

// An overflow file is a sequence of entry frames that have left the WAL ring. It is written once,
// and counts as a write of that ring at the position in its name. See docs/formats.md.
namespace vrlog::storage {

// unique_id distinguishes the files of one position.
std::string get_overflow_file_name(std::uint32_t salt, WalPosition position,
                                   std::uint64_t unique_id);

// Returns the path of an overflow file of any shard of a data directory. Blocks.
std::optional<std::string> find_overflow_file(io::Disk& disk, const std::string& data_path);

struct ScannedOverflowFile {
  std::string name;
  // Those that WalScanOptions::is_needed selects.
  std::vector<format::Entry> entries;
  // A frame is unreadable, or the file belongs to another ring.
  bool is_damaged = false;
};

// Reads every overflow file of a shard. An unfinished one is returned without entries. Blocks.
Result<std::vector<ScannedOverflowFile>> scan_overflow_files(io::Disk& disk,
                                                             const std::string& shard_path,
                                                             const WalScanOptions& options,
                                                             ReadErrors& errors);

}  // namespace vrlog::storage
