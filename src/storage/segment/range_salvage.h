#pragma once

#include <optional>

#include "storage/segment/range_file.h"
#include "storage/segment/salvage_reader.h"

// Reads all that a directory with range files can yield with no peer. The functions block, and
// change no file.

namespace vrlog::storage {

// The files that can hold a replica's compacted records.
struct RecordInventory {
  // Those that the applied state names, by increasing offset. The other offsets below compacted_end
  // have no records. Without a state, nothing shows which offsets those are.
  std::vector<format::RangeFile> listed_files;
  Offset compacted_end;
  // That of the applied state.
  std::optional<std::uint64_t> revision;
  // All in the directory: also those that are replaced, offered or copied by a state transfer.
  std::vector<format::RangeFile> stored_files;
  // From this offset on, a segment takes precedence over a range file.
  Offset segment_start;

  // Both cover stored_files, and are absent without one.
  std::optional<Offset> find_stored_start() const;
  std::optional<Offset> find_stored_end() const;
};

// Returns the inventory of a replica whose state is unknown.
Result<RecordInventory> scan_record_inventory(io::Disk& disk, const std::string& directory);

struct SalvagedRange {
  // From a range file or a segment. Only the latter has markers and aborted records.
  Buffer batches;
  // Instead of batches: the records from the requested offset up to this one are unreadable.
  std::optional<Offset> damage_end;
  // Below this offset, compaction has removed all records that batches omit. It is 0 for a segment
  // and for damage.
  Offset compacted_end;
  // The result agrees with the applied state.
  bool is_listed = false;
  // That of the file if it is above the applied one, or else 0. Such a file can lack a key whose
  // later value the replica does not have.
  std::uint64_t unapplied_revision = 0;

  // Returns where the next read starts.
  Offset get_end() const;
};

// Takes each offset from the listed file, or else from a segment, or else from the newest file of
// an applied revision, or else from the oldest other file, which lacks the fewest keys.
class InventoryReader {
 public:
  InventoryReader(const std::string& directory, GroupId group, RecordInventory inventory);

  const RecordInventory& get_inventory() const { return inventory_; }
  // The result starts at range.start, and reaches beyond it. It reads no segment from range.end on.
  Result<SalvagedRange> read_range(io::Disk& disk, OffsetInterval range);

 private:
  Result<SalvagedRange> read_listed_file(io::Disk& disk, Offset start);
  Result<SalvagedRange> read_file(io::Disk& disk, const format::RangeFile& file, Offset start);

  RangeFileName name_;
  RecordInventory inventory_;
  // That of name_.
  std::optional<RangeFileIndex> index_;
  SalvageReader segments_;
};

}  // namespace vrlog::storage
