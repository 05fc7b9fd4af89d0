#pragma once

#include <optional>
#include <span>

#include "storage/segment/range_file.h"

// Reads all that range files can yield with no peer. The functions block, and change no file.

namespace vrlog::storage {

// Returns the newest file in directory for each offset, by increasing offset. Without a checkpoint,
// nothing shows whether they are all of one compaction's files.
Result<std::vector<format::RangeFile>> list_newest_range_files(io::Disk& disk,
                                                               const std::string& directory);

struct SalvagedRange {
  Buffer batches;
  // Instead of batches: the records from the requested offset up to this one are unreadable.
  std::optional<Offset> damage_end;
};

// Returns the next batches from start on, or neither batches nor damage after the last.
Result<SalvagedRange> salvage_range_files(io::Disk& disk, const std::string& directory,
                                          GroupId group, std::span<const format::RangeFile> files,
                                          Offset start);

}  // namespace vrlog::storage
