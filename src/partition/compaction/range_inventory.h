#pragma once

#include <map>
#include <optional>
#include <set>

#include "partition/partition_state.h"
#include "storage/segment/segment_table.h"
#include "vsr/range_store.h"

namespace vrlog::partition {

// Knows the range files in one replica's directory, and decides which files and segments may be
// deleted: those whose offsets have expired, or whose committed replacement is intact beside them.
// It does no I/O.
//
// The committed files are those of the applied state or, during a state transfer, of the donor. A
// donor's file lacks the values that later offsets replace, so the records of the applied state
// stay until the donor's revision is applied, unless the disk lacks space.
class RangeInventory {
 public:
  using RangeFile = format::RangeFile;
  enum class FileState : std::uint8_t { kIncomplete, kDamaged, kIntact };

  RangeInventory(const LogState& log, const storage::SegmentTable& segments)
      : log_(log), segments_(segments) {}

  void add_found_file(const RangeFile& file, FileState state);
  void start_import(const RangeFile& file) { files_.try_emplace(file, FileState::kIncomplete); }
  // Returns false if the file was removed during its import.
  bool finish_import(const RangeFile& file);
  // Returns whether the file counted as intact.
  bool mark_damaged(const RangeFile& file);
  void remove_file(const RangeFile& file);

  void handle_applied_change();
  // See vsr::RangeStore::adopt_donor_ranges.
  bool adopt_donor_ranges(vsr::CommittedRanges ranges);
  void forget_donor_ranges() { donor_.reset(); }
  void set_space_shortage(bool lacks_space) { lacks_space_ = lacks_space; }
  // Whether only a shortage of space would let the replica delete records of its applied state.
  bool keeps_applied_records() const;
  // Follows each of the changes above, and updates the two lists below.
  void update_absent_files();
  bool has_absent_file() const { return !absent_files_.empty(); }
  // The files of the applied state that are not intact, and that the donor has not replaced.
  const std::vector<RangeFile>& get_missing_files() const { return missing_files_; }

  // No boot needs the files that are obsolete now once the next checkpoint is durable.
  void start_checkpoint();
  void finish_checkpoint() { released_files_.merge(releasable_files_); }
  bool needs_checkpoint() const;

  bool is_empty() const { return files_.empty(); }
  bool has_file(const RangeFile& file) const;
  bool is_obsolete(const RangeFile& file) const;
  bool is_replaced_by_donor(const RangeFile& file) const;
  std::uint64_t get_intact_size() const;
  std::vector<RangeFile> list_applied_files() const;
  // Includes the damaged ones.
  std::vector<RangeFile> list_complete_files() const;
  std::vector<RangeFile> list_deletable_files() const;
  // Returns the offset from which the segments stay, because a committed file is not intact. All
  // later segments stay too: they have the markers of its transactions.
  std::optional<Offset> find_unreplaced_start() const;
  // Returns that offset, or the start of the applied segments if it is lower and they are kept.
  std::optional<Offset> find_kept_segment_start() const;
  // Whether file is committed and not intact, and a segment or another file has some of its
  // offsets.
  bool has_predecessor(const RangeFile& file) const;

 private:
  bool is_predecessor(const RangeFile& file) const;
  bool duplicates_applied_records(const RangeFile& file) const;

  const LogState& log_;
  const storage::SegmentTable& segments_;
  std::map<RangeFile, FileState> files_;
  // The previous process may have ended before it synced this name. Unless a command has named the
  // file already, it counts toward a majority only after another import.
  std::optional<RangeFile> last_found_file_;
  std::optional<vsr::CommittedRanges> donor_;
  bool lacks_space_ = false;
  // The committed files that are not intact, by increasing offset.
  std::vector<RangeFile> absent_files_;
  std::vector<RangeFile> missing_files_;
  // Those that were obsolete when the last checkpoint started, and in a durable one.
  std::set<RangeFile> releasable_files_;
  std::set<RangeFile> released_files_;
};

}  // namespace vrlog::partition
