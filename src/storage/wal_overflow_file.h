#pragma once

#include "storage/wal_scanner.h"

// An overflow file is a sequence of entry frames that have left the WAL ring. It is written once,
// and counts as a write of that ring at the position in its name. See docs/internals/formats.md.
namespace vrlog::storage {

// Precedes the name of the shard's directory. The refusal of an older release quotes it.
inline constexpr std::string_view kOverflowMarkerPrefix = "overflow-needs-release-1.5.0-";

// unique_id distinguishes the files of one position.
std::string get_overflow_file_name(std::uint32_t salt, WalPosition position,
                                   std::uint64_t unique_id);

// While a shard has overflow files, its data directory has a marker for it. Releases before 1.5.0
// parse the marker as a node file of an unsupported version, and refuse the directory.
bool is_overflow_marker(std::string_view name);
// These three block.
Result<> write_overflow_marker(io::Disk& disk, const std::string& shard_path);
// Does nothing while the shard has an overflow file.
Result<> remove_unused_overflow_marker(io::Disk& disk, const std::string& shard_path);
// The same for every marker, including those of shards that no longer exist.
Result<> remove_unused_overflow_markers(io::Disk& disk, const std::string& data_path);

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

using StoredEntryId = std::pair<GroupId, format::EntryId>;

struct OverflowContent {
  std::size_t size = 0;
  std::set<StoredEntryId> intact_ids;
};

// Finds the entries that a boot would read from the device. A missing file has none. Blocks.
OverflowContent verify_overflow_file(io::Disk& disk, const std::string& path);

}  // namespace vrlog::storage
