#pragma once

#include <map>
#include <set>

#include "base/function.h"
#include "storage/read_errors.h"
#include "storage/wal_copies.h"
#include "storage/wal_format.h"

namespace vrlog::storage {

struct ScannedEntry {
  format::Entry entry;
  // The start of the write that holds it.
  WalPosition position = 0;
};

// A write, or a run of unreadable writes, that may have held acknowledged entries.
struct DamagedWrite {
  WalRange range;
  // The heads of the groups that lost an entry. Absent if it is unknown which groups did.
  std::optional<std::vector<WalHead>> lost_heads;
  // Equal in a later scan unless more is lost.
  Checksum fingerprint;
};

struct WalScan {
  // The next write starts here.
  WalPosition head = 0;
  std::vector<ScannedEntry> entries;
  // Below head, and either unreadable or declared durable by a later write or record.
  std::vector<DamagedWrite> damaged_writes;
  // The last writes, from head, if they may be either torn or damaged.
  std::optional<DamagedWrite> undecidable_writes;
  // The end file proves that none of undecidable_writes has counted as durable.
  bool is_tail_unacknowledged = false;
  // By position, the blocks below head that the ring lacks and that their copies have restored.
  std::map<WalPosition, AlignedBuffer> restored_blocks;
  // Everything beyond head that is not from an earlier lap, and wholly damaged blocks before it.
  // An unreadable block before head stays, because a later boot may be able to read it.
  std::vector<WalRange> erasable_ranges;
  // The start of the first write with such a block, or 0.
  WalPosition first_unreadable_position = 0;
  WalWriteHeads last_write;
  // The highest WalSummary::record_sequence.
  std::uint64_t record_sequence = 0;
  // The versions of the summaries and entries from the tail on.
  std::set<FormatVersion> versions;
  // The ring has overwritten the recorded tail, so the record is out of date.
  bool is_tail_overwritten = false;
};

struct WalScanOptions {
  std::string path;
  // durable_position includes what the replicas' records declare.
  WalRecord record;
  format::VersionRange readable_versions;
  // Selects the entries to return.
  Function<bool(const ScannedEntry&) const> is_needed;
  // No write below this position is torn.
  WalPosition completed_position = 0;
  // From completed_position on, only writes with a copy have counted as durable.
  bool is_completed_position_exact = false;
  // Absent if no write has a copy.
  std::optional<WalCopies> copies;
};

// Reads the ring from its tail and classifies what it finds. It changes no byte. A missing or short
// file counts as damage. So does a block that it adds to errors, which the caller must confirm.
Result<WalScan> scan_wal(io::Disk& disk, const WalScanOptions& options, ReadErrors& errors);

}  // namespace vrlog::storage
