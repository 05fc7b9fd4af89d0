#include "storage/segment/salvage_reader.h"

#include "storage/segment/block_correction.h"
#include "storage/segment/segment_index.h"

namespace vrlog::storage {

Result<Buffer> SalvageReader::read_range(io::Disk& disk, OffsetInterval range) {
  if (segments_.empty()) segments_ = TRY(list_segments(disk, name_.directory));
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    const ListedSegment& segment = segments_[index];
    const Offset limit = index + 1 < segments_.size()
                             ? std::min(segments_[index + 1].base_offset, range.end)
                             : range.end;
    if (limit <= std::max(range.start, segment.base_offset)) continue;
    if (name_.base_offset != segment.base_offset || cursor_.offset > range.start)
      cursor_ = {.offset = segment.base_offset};
    name_.base_offset = segment.base_offset;
    name_.layout = segment.layout;
    TRY(check_segment_layout(name_.layout, name_.get_data_path()));
    while (cursor_.offset < limit) {
      const Buffer batches = TRY(read_next_batches(disk, limit));
      const std::size_t start = measure_batches_before(batches, range.start);
      const std::size_t end = measure_batches_before(batches, limit);
      if (start < end) return batches.slice(start, end - start);
    }
  }
  return Buffer();
}

Result<Buffer> SalvageReader::read_next_batches(io::Disk& disk, Offset limit) {
  constexpr std::size_t kReadSize = 1 << 20;
  const VerifiedBatches read = TRY(read_batches(disk, name_, cursor_, limit, kReadSize));
  cursor_ = read.end;
  if (!read.batches.empty()) return read.batches;
  if (name_.layout == kBlockLayout) return recover_next_block(disk, limit);
  // In the other layouts, only the index knows a batch boundary behind damage.
  const SegmentIndex index = read_stored_index(disk, name_);
  const std::optional<Offset> boundary = index.find_next_boundary(cursor_.offset);
  cursor_ = boundary ? index.find_cursor(*boundary) : Cursor{.offset = limit};
  return Buffer();
}

Result<Buffer> SalvageReader::recover_next_block(io::Disk& disk, Offset limit) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name_));
  const BlockGap gap{cursor_, scanner.find_block(cursor_, limit)};
  const std::size_t next_size = gap.next ? gap.next->header.size : 0;
  const Buffer next_block =
      gap.next
          ? Buffer::copy_from(scanner.read_bytes(gap.next->position, next_size).first(next_size))
          : Buffer();
  const std::optional<CorrectedBlock> block =
      find_corrected_block(disk, name_, scanner, gap, INT64_MAX, limit);
  if (block) {
    cursor_ = block->location.get_end();
    return expand_blocks(block->bytes);
  }
  cursor_ = gap.next ? gap.next->get_end() : Cursor{.offset = limit};
  return gap.next ? expand_blocks(next_block) : Buffer();
}

}  // namespace vrlog::storage
