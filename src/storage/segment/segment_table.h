#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/segment/segment_cache.h"
#include "storage/segment/segment_index.h"

namespace vrlog::storage {

// The offsets [start, end).
struct OffsetInterval {
  Offset start;
  Offset end;

  auto operator<=>(const OffsetInterval&) const = default;
};

// The segments of one log, and the indexes that are in memory. It does no I/O.
//
// A segment extends to the base offset of the next one, whatever its file holds. A missing file
// therefore appears as a truncated predecessor, and is repaired as one.
class SegmentTable {
 public:
  SegmentTable(GroupId group, std::string directory, SegmentCache& cache)
      : group_(group), directory_(std::move(directory)), cache_(cache) {}

  GroupId get_group() const { return group_; }
  const std::string& get_directory() const { return directory_; }
  // Names the segment that contains offset, which must exist.
  SegmentName get_name(Offset offset) const;
  // Returns where the first later segment with another layout than that of offset starts.
  Offset find_layout_end(Offset offset) const;
  std::size_t get_segment_count() const { return segments_.size(); }
  Offset get_start() const { return range_.start; }
  Offset get_end() const { return range_.end; }
  // Returns the end if there is no segment.
  Offset get_first_base_offset() const;

  // Returns the offsets of the segment that contains offset, which must exist.
  OffsetInterval find_segment(Offset offset) const;
  // Returns an offset, at least start, below which no record from start reaches timestamp.
  Offset skip_to_timestamp(Offset start, std::int64_t timestamp) const;

  // Adds batch to the active segment, which it starts unless there is one with layout.
  void add_batch(BatchView batch, SegmentLayout layout);
  // The same for a block, which no index covers until add_written_blocks.
  void add_block(const BlockHeader& header);
  // Extends the index of a segment of layout 3, if it is in memory and ends at the first of blocks.
  void add_written_blocks(Offset base_offset, std::span<const LocatedBlock> blocks);
  Offset get_last_base_offset() const { return segments_.back().base_offset; }
  std::uint64_t get_active_size() const { return active_index_ ? active_index_->end.position : 0; }
  // The size of the active segment's batches, whatever its file takes.
  std::uint64_t get_active_restored_size() const { return active_index_ ? restored_size_ : 0; }
  void seal_segment();
  // Adds a sealed segment, which takes over the offsets from base_offset of the one before it.
  // An existing segment at base_offset keeps its layout.
  void insert_segment(Offset base_offset, SegmentLayout layout);
  // Raises the start and the end to at least those of range.
  void advance_range(OffsetInterval range);
  void set_start(Offset start) { range_.start = start; }

  // Returns the number of leading segments that hold no offset from limit on.
  std::size_t count_segments_below(Offset limit) const;
  // Removes those segments, and returns their names.
  std::vector<SegmentName> remove_segments_below(Offset limit);
  // Its predecessor takes over the offsets of the segment, which must be sealed.
  SegmentName remove_segment(Offset base_offset);
  std::vector<Offset> list_base_offsets() const;
  // Lowers the end, removes the segments that start at or above it, and returns their names.
  std::vector<SegmentName> remove_segments_from(Offset end);
  // Counts the calls of remove_segments_from. A read that spans one may have read removed files.
  std::uint64_t get_truncation_count() const { return truncation_count_; }

  // Ignores a segment that no longer exists, and with is_initial one whose size is known.
  void set_file_size(Offset base_offset, std::uint64_t size, bool is_initial = false);
  // Records the hole at the start of the first segment's file. Ignores any other base_offset.
  void set_hole_size(Offset base_offset, std::uint64_t size);
  // Excludes that hole.
  std::uint64_t get_total_file_size() const {
    return total_file_size_ - std::min<std::uint64_t>(total_file_size_, hole_size_);
  }

  // The segments that are known to have a deferred block.
  void mark_deferred(Offset base_offset) { deferred_segments_.insert(base_offset); }
  void clear_deferred(Offset base_offset) { deferred_segments_.erase(base_offset); }
  std::optional<Offset> find_deferred_segment() const {
    return deferred_segments_.empty() ? std::nullopt : std::optional(*deferred_segments_.begin());
  }

  // The result is valid until the shard's next cache_index or seal_segment.
  const SegmentIndex* find_index(Offset base_offset) const;
  // The segment must exist and be sealed.
  void cache_index(Offset base_offset, SegmentIndex index);

 private:
  struct Segment {
    Offset base_offset;
    SegmentLayout layout;
    // 0 if it is unknown.
    std::uint32_t file_size = 0;
    // An upper bound, which is tight once the segment's index has been in memory.
    std::int64_t max_timestamp = INT64_MAX;
  };

  struct CachedIndex : CacheItem {
    using CacheItem::CacheItem;

    SegmentIndex index;
  };

  void extend_active_segment(SegmentLayout layout, Offset end, std::size_t restored_size);
  void erase_derived_state(Offset base_offset);
  std::size_t find_segment_index(Offset offset) const;
  Offset get_segment_end(std::size_t index) const;

  GroupId group_;
  std::string directory_;
  SegmentCache& cache_;
  OffsetInterval range_;
  std::uint64_t truncation_count_ = 0;
  // Includes expired segments until their files are deleted.
  std::vector<Segment> segments_;
  // The index of the last segment, while batches are added to it.
  std::optional<SegmentIndex> active_index_;
  std::uint64_t restored_size_ = 0;
  std::uint64_t total_file_size_ = 0;
  std::uint64_t hole_size_ = 0;
  std::map<Offset, CachedIndex> cached_indexes_;
  std::set<Offset> deferred_segments_;
};

}  // namespace vrlog::storage
