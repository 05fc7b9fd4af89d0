#pragma once

#include <vector>

#include "format/envelope.h"
#include "storage/segment/block_file.h"

namespace vrlog::storage {

// Describes the batches from start to the next point.
struct IndexPoint {
  Cursor start;
  std::int64_t max_timestamp = INT64_MIN;

  static void visit_fields(auto& self, auto& field) {
    field("start", self.start);
    field("max_timestamp", self.max_timestamp);
  }
};

// A sparse index by offset and time of a prefix of one segment. It is derived data: its file is
// never synced, and one that is missing, damaged or short is rebuilt from the segment.
struct SegmentIndex {
  static constexpr format::FrameType kFrameType{0x02f0};

  GroupId group;
  std::vector<IndexPoint> points;
  Cursor end;

  // Adds the batch that starts at end.
  void add_batch(BatchView batch, SegmentLayout layout, std::size_t interval) {
    if (points.empty() || end.position - points.back().start.position >= interval) {
      points.push_back({.start = end});
    }
    points.back().max_timestamp = std::max(points.back().max_timestamp, batch.get_max_timestamp());
    end.advance_past(batch, layout);
  }

  // Adds a block of layout 3. If it does not continue at end, the damage between gets a point.
  void add_block(const LocatedBlock& block, std::size_t interval);

  // Returns the last known batch boundary at or below offset, which must be in the segment.
  Cursor find_cursor(Offset offset) const;
  // Returns the first known batch boundary above offset.
  std::optional<Offset> find_next_boundary(Offset offset) const;
  // Returns an offset, at least start, below which no record from start reaches timestamp.
  Offset skip_to_timestamp(Offset start, std::int64_t timestamp) const;
  std::int64_t get_max_timestamp() const;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("points", self.points);
    field("end", self.end);
  }
};

inline SegmentIndex make_empty_index(GroupId group, Offset base_offset) {
  return {.group = group, .end = {.offset = base_offset}};
}

// Blocks. It ignores errors, because the index can be rebuilt.
void store_index(io::Disk& disk, const SegmentName& name, const SegmentIndex& index);

// Blocks. Returns an empty index if the file is missing or damaged.
SegmentIndex read_stored_index(io::Disk& disk, const SegmentName& name);

// Blocks. Reads the index file and extends it to limit. Except in layout 3, damage ends it.
Result<SegmentIndex> load_index(io::Disk& disk, const SegmentName& name, Offset limit,
                                std::size_t interval);
// Returns index up to its last point below offset that the file of layout 3 confirms.
SegmentIndex make_confirmed_prefix(SegmentIndex index, BlockScanner& scanner, Offset offset);
// Like read_stored_index, but it reports why there is none.
Result<SegmentIndex> read_index(io::Disk& disk, const SegmentName& name);

}  // namespace vrlog::storage
