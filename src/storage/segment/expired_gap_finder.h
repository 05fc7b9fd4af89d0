#pragma once

#include "storage/segment/segment_parts.h"

namespace vrlog::storage {

// Finds out whether the block with a log's start also holds an expired batch that has fewer records
// than offsets. Release 1.5.0 takes such a block for damage, with its retained batches.
class ExpiredGapFinder {
 public:
  explicit ExpiredGapFinder(const SegmentParts& parts) : parts_(parts) {}

  // Returns nullopt until the block has been read, and starts that read. The log must retain no
  // such batch. A later start then has none in its block either, so false holds until reset_result.
  std::optional<bool> poll_gap();
  // The log may have gained such batches.
  void reset_result();
  // Whether poll_gap has found a gap, and the log has kept that block.
  bool has_found_gap() const { return gap_prefix_ && gap_prefix_ == get_prefix(); }
  void stop_reading() { is_stopped_ = true; }

 private:
  // The expired offsets of the segment that has the start.
  OffsetInterval get_prefix() const;
  void read_block(OffsetInterval prefix);

  const SegmentParts& parts_;
  // The prefix whose last block has a gap.
  std::optional<OffsetInterval> gap_prefix_;
  std::uint32_t reset_count_ = 0;
  bool is_free_of_gaps_ = false;
  bool is_reading_ = false;
  bool is_stopped_ = false;
};

}  // namespace vrlog::storage
