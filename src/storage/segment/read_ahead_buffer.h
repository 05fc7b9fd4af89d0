#pragma once

#include <list>

#include "base/ids.h"
#include "storage/segment/segment_cache.h"

namespace vrlog::storage {

// Verified batches that sequential readers of a log will request next: the rest of an expanded
// block, or the result of a read-ahead. The SegmentCache evicts them.
class ReadAheadBuffer {
 public:
  explicit ReadAheadBuffer(SegmentCache& cache) : cache_(cache) {}

  bool has_range_at(Offset offset) { return find_range(offset) != ranges_.end(); }
  // Holds permit for as long as any of batches.
  void add_range(Buffer batches, Offset end, Permit permit = nullptr);
  // Removes and returns the first batch of the range that starts at offset, and its successors up
  // to max_size bytes in all, with their end offset.
  std::pair<Buffer, Offset> take_batches(Offset offset, std::size_t max_size);
  void clear_ranges() { ranges_.clear(); }

 private:
  struct Range : CacheItem {
    using CacheItem::CacheItem;

    Buffer batches;
    Offset end;
    Permit permit;
  };

  std::list<Range>::iterator find_range(Offset start);

  SegmentCache& cache_;
  // Oldest first, which is the order of eviction.
  std::list<Range> ranges_;
};

}  // namespace vrlog::storage
