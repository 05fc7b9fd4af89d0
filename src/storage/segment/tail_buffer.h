#pragma once

#include <boost/container/deque.hpp>

#include <array>
#include <vector>

#include "storage/segment/segment_cache.h"
#include "storage/segment/segment_file.h"

namespace vrlog::storage {

// Consecutive batches of one segment that are not in its file yet.
struct UnwrittenBatches {
  Offset segment_base;
  std::vector<Buffer> pieces;
  std::size_t size = 0;
  Cursor end;
};

// The newest batches of a log: all that are unwritten, and written ones until the cache evicts
// them. Small batches are copied into append-only blocks, so they keep no network buffer alive.
// Slices of a block are safe on other threads.
class TailBuffer {
 public:
  explicit TailBuffer(SegmentCache& cache) : cache_(cache) {}

  bool contains(Offset offset) const {
    return !blocks_.empty() && blocks_.front().start.offset <= offset &&
           offset < blocks_.back().end.offset;
  }
  std::size_t get_unwritten_size() const { return unwritten_size_; }

  void add_batch(BatchView batch, Offset segment_base);
  // Whether batches are so large that a block of their own costs less than a copy.
  static bool should_share(Bytes batches);
  // Adds batches as one block, without a copy. They must take nearly all of their allocation.
  void share_batches(const Buffer& batches, Offset segment_base);
  // Returns the batch that contains offset, and its successors up to max_size bytes in all.
  Buffer read_batches(Offset offset, std::size_t max_size);

  // Returns the oldest unwritten block, which must exist, and its successors up to max_size bytes.
  UnwrittenBatches get_unwritten(std::size_t max_size) const;
  // Takes the end of an earlier get_unwritten.
  void mark_written(Cursor end);
  // Drops the blocks that end at or below offset, written or not.
  void drop_blocks_below(Offset offset);
  // Drops the batches from offset on. The next batch must start a segment.
  void drop_batches_from(Offset offset);

 private:
  struct Block : CacheItem {
    using CacheItem::CacheItem;

    Buffer memory;
    // The start of memory, or null if the block is shared.
    std::uint8_t* writable_data = nullptr;
    Offset segment_base;
    Cursor start;
    Cursor end;
    std::uint64_t written_position = 0;

    std::size_t get_size() const { return end.position - start.position; }
    Buffer slice_from(std::uint64_t position) const {
      return memory.slice(position - start.position, end.position - position);
    }
  };

  std::size_t choose_capacity(std::size_t batch_size) const;
  Block& add_block(Buffer memory, Offset segment_base, Offset start);
  void drop_first_block();
  // Returns the start of the batch of block that contains offset.
  Cursor find_batch(const Block& block, Offset offset) const;

  SegmentCache& cache_;
  // Unlike std::deque, it allocates nothing before its first element.
  boost::container::deque<Block> blocks_;
  // The number of leading blocks that are wholly written.
  std::size_t written_count_ = 0;
  std::size_t unwritten_size_ = 0;
  // The positions of a tail count the bytes of the batches added to it, and not those of a file.
  std::uint64_t end_position_ = 0;
  // Where the last read started and ended, which is where the next one usually starts.
  std::array<Cursor, 2> hints_{};
};

}  // namespace vrlog::storage
