#pragma once

#include <map>

#include "environment/file_system.h"
#include "format/entry.h"
#include "partition/compaction/compaction_state.h"

namespace vrlog::simulation {

// Checks that a replica of one partition deletes a segment or range file only if its offsets have
// expired, or their replacement is in the same directory. A commit is known late, so any stored
// command can excuse a deletion, and only a committed one can forbid it.
class DeletionChecker {
 public:
  void record_stored_entry(const format::Entry& entry);
  // Follows record_stored_entry.
  void record_committed_entry(const format::Entry& entry);
  // path is about to be removed.
  void check_removal(std::string_view path, const environment::FileSystem& files) const;

 private:
  // The names in the directory of the removed file.
  using Names = std::vector<std::string>;

  bool is_stored_or_replaced(const format::RangeFile& file, const Names& names) const;
  bool is_replaced(const format::RangeFile& file, const Names& names) const;

  // Returns the first offset that file has taken from the segments, and not from other files.
  Offset find_segment_start(const format::RangeFile& file) const;

  Offset expired_end_;
  std::map<format::EntryId, partition::CompactCommand> commands_;
  std::vector<format::RangeFile> committed_files_;
  // The end of each committed command, by its revision.
  std::map<std::uint64_t, Offset> committed_ends_;
};

}  // namespace vrlog::simulation
