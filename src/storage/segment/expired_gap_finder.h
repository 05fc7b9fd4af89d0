#pragma once

#include "storage/segment/segment_parts.h"

namespace vrlog::storage {

// Finds out whether the block with a log's start also holds an expired batch that has fewer records
// than offsets. Release 1.5.0 takes such a block for damage, with its retained batches.
class ExpiredGapFinder {
 public:
  explicit ExpiredGapFinder(const SegmentParts& parts) : parts_(parts) {}

  // Returns nullopt until the block has been read, and starts that read.
  std::optional<bool> poll_gap();
  // Whether poll_gap has found a gap, and the log has kept that block.
  bool has_found_gap() const { return has_gap_ && inspected_ == get_prefix(); }
  void stop_reading() { is_stopped_ = true; }

 private:
  // The expired offsets of the segment that has the start.
  OffsetInterval get_prefix() const;
  void read_block(OffsetInterval prefix);

  const SegmentParts& parts_;
  // The prefix to which has_gap_ applies.
  std::optional<OffsetInterval> inspected_;
  bool has_gap_ = false;
  bool is_reading_ = false;
  bool is_stopped_ = false;
};

}  // namespace vrlog::storage
