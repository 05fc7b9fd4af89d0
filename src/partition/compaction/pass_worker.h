#pragma once

#include <optional>
#include <vector>

#include "partition/compaction/range_builder.h"
#include "partition/compaction/survivor_finder.h"

namespace vrlog::partition {

// What one compaction pass does, as decided at its start.
struct PassPlan {
  GroupId group;
  std::vector<CompactedRange> ranges;
  Offset segment_start;
  // The pass rewrites the records below rewrite_end. Those up to scan_end only replace others.
  Offset rewrite_end;
  Offset scan_end;
  // The tombstones below it have expired.
  Offset tombstone_end;
  // The end offsets of the retention spans.
  std::vector<Offset> span_ends;
  // Selects the batches that read_committed consumers never receive. It runs on another thread.
  std::function<bool(BatchView)> is_invisible;
  std::size_t range_file_size = 0;
};

// The part of a pass that runs off the event loop, one call at a time. The functions that take a
// Disk block.
//
// The first read finds the surviving records, and sorts their offsets by unit: a compacted range,
// or a part of the segments. The second read builds new ranges from consecutive units.
class PassWorker {
 public:
  struct Unit {
    Offset start;
    Offset end;
    std::uint64_t size = 0;
    std::uint64_t record_count = 0;
    std::uint64_t survivor_count = 0;
    bool is_range = false;

    bool is_unchanged() const { return is_range && survivor_count == record_count; }
  };

  PassWorker(PassPlan plan, SurvivorFinder finder, SpillStore survivors);

  const PassPlan& get_plan() const { return plan_; }
  // Complete after the last take_survivors.
  const std::vector<Unit>& get_units() const { return units_; }

  void select_slice(std::uint32_t index, std::uint32_t count) {
    finder_->select_slice(index, count);
  }
  Result<> scan_batches(io::Disk& disk, Bytes batches);
  // Follows the scan of a slice, until it returns true.
  Result<bool> take_survivors(io::Disk& disk);

  // Adds the unit to the open range, or opens one. Its batches follow.
  Result<> start_unit(std::size_t index);
  // The records below retained_start may be missing from batches.
  Result<> rewrite_batches(Bytes batches, Offset retained_start);
  Result<> finish_unit(Offset retained_start);
  // Returns whether the open range has no room for unit.
  bool is_range_full(const Unit& unit) const;
  bool has_open_range() const { return builder_.has_value(); }
  BuiltRange finish_range(std::uint64_t revision, LeaderEpoch leader_epoch);

 private:
  void extend_units(BatchView batch);

  PassPlan plan_;
  // Released before the second read.
  std::optional<SurvivorFinder> finder_;
  SpillStore survivors_;
  std::vector<Unit> units_;
  std::optional<RangeBuilder> builder_;
  // The end of the last started unit.
  Offset unit_end_;
};

}  // namespace vrlog::partition
