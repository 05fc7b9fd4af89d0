#pragma once

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"

namespace vrlog::cli {

// Why a copy is no state that compaction can have made of its source's log.
struct CopyDifference {
  enum class Kind : std::uint8_t {
    // The two sides have different records at the offset.
    kRecord,
    // The copy lacks a record that compaction cannot have removed from it.
    kMissingRecord,
    // The source lacks a record that compaction cannot have replaced there.
    kExtraRecord,
    // The copy has a key whose records all precede the source's start, so the source has lost it to
    // either retention or a tombstone. offset is the target's offset that follows those records.
    kUnverifiableKey,
  };

  Kind kind = Kind::kRecord;
  std::int64_t offset = 0;

  bool operator==(const CopyDifference&) const = default;
};

struct CopyComparison {
  std::optional<CopyDifference> difference;
  // The last compared record that both sides have.
  std::optional<RecordIdentity> last_common_record;
  // With a kUnverifiableKey: that of the copy's last record before its first gap from
  // TombstoneCheck::get_unchecked_start on, or 0.
  std::int64_t timestamp_before_gap = 0;
};

enum class ComparisonScope : std::uint8_t {
  kCommonRange,
  // Also the keys of the copy's records below the source's start.
  kWholeCopy,
};

// With can_miss_tombstone, a record that only the copy has is taken for a missed deletion.
tl::unexpected<MirrorError> report_difference(const PartitionId& id, CopyDifference difference,
                                              bool can_miss_tombstone);

// Reads a partition on both sides. A
// record that only one side has is no difference if a later one has replaced it. Finding that out
// takes a second pass over all records, and memory for each key. Copiers may be running.
MirrorResult<CopyComparison> compare_copy(MirrorContext& context, const PartitionId& id,
                                          const CopyProgress& progress, ComparisonScope scope);

}  // namespace vrlog::cli
