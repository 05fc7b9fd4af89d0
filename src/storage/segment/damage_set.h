#pragma once

#include <memory>
#include <optional>

#include "storage/segment/segment_table.h"

namespace vrlog::storage {

// The retained offsets of one log that are known or suspected to be unreadable in its files.
// It only directs repair: reads verify every batch, whether or not it is in this set.
class DamageSet {
 public:
  // on_damage runs inside add_range, and on_change inside add_range and remove_range.
  DamageSet(const SegmentTable& table, SegmentStatistics& statistics, Task on_damage,
            Task on_change);
  ~DamageSet();

  void add_range(OffsetInterval range);
  void remove_range(OffsetInterval range);
  // Returns the first damaged offsets that are retained and at least start.
  std::optional<OffsetInterval> find_range(Offset start = {}) const;

 private:
  struct Intervals;

  const SegmentTable& table_;
  SegmentStatistics& statistics_;
  Task on_damage_;
  Task on_change_;
  std::unique_ptr<Intervals> intervals_;
};

}  // namespace vrlog::storage
