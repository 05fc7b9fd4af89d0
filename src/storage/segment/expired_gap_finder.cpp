#include "storage/segment/expired_gap_finder.h"

#include "storage/segment/block_file.h"

namespace vrlog::storage {
namespace {

// The search for the block with start begins at position. A damaged block has no gap, because it
// must not delay a change of format, and its repair comes from a replica that converts too.
Result<bool> has_gap_in_block(io::Disk& disk, const SegmentName& name, Offset start,
                              std::uint64_t position) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  std::optional<LocatedBlock> block =
      scanner.find_block({.offset = start, .position = position}, start + 1);
  // A rewrite of the segment can have moved the block.
  if (!block && position > 0) block = scanner.find_block({.offset = start}, start + 1);
  if (!block || block->header.start >= start) return false;
  const std::size_t size = block->header.size;
  const Buffer batches =
      expand_blocks(scanner.read_bytes(block->position, size).first(size)).value_or(Buffer());
  for (Bytes rest = batches; !rest.empty();) {
    const BatchView batch = *take_batch(rest);
    if (batch.get_record_count() != batch.get_offset_count()) return true;
  }
  return false;
}

}  // namespace

OffsetInterval ExpiredGapFinder::get_prefix() const {
  const SegmentTable& table = parts_.table;
  const Offset start = table.get_start();
  if (table.get_segment_count() == 0 || table.get_first_base_offset() >= start)
    return {start, start};
  return {table.find_segment(start).start, start};
}

std::optional<bool> ExpiredGapFinder::poll_gap() {
  const OffsetInterval prefix = get_prefix();
  if (is_free_of_gaps_ || prefix.start == prefix.end ||
      parts_.table.get_name(prefix.end).layout != kBlockLayout) {
    is_free_of_gaps_ = true;
    return false;
  }
  if (gap_prefix_ == prefix) return true;
  if (is_reading_ || is_stopped_) return std::nullopt;
  const Offset written_end = parts_.writer.get_written_end();
  // The next block begins at the start.
  is_free_of_gaps_ = written_end == prefix.end;
  if (is_free_of_gaps_) return false;
  if (written_end < prefix.end) {
    parts_.writer.write_batches([] {});
  } else {
    read_block(prefix);
  }
  return std::nullopt;
}

void ExpiredGapFinder::reset_result() {
  ++reset_count_;
  is_free_of_gaps_ = false;
  gap_prefix_.reset();
}

void ExpiredGapFinder::read_block(OffsetInterval prefix) {
  is_reading_ = true;
  auto on_located = [this, prefix, reset_count = reset_count_,
                     name = parts_.table.get_name(prefix.end)](
                        const Result<SegmentReader::Location>& found) {
    if (is_stopped_) return;
    parts_.maintenance_queue.submit_job(
        [name, start = prefix.end, position = found ? found->cursor.position : 0](io::Disk& disk) {
          return has_gap_in_block(disk, name, start, position);
        },
        [this, prefix, reset_count](const Result<bool>& has_gap) {
          is_reading_ = false;
          if (!has_gap || reset_count != reset_count_) return;
          is_free_of_gaps_ = !*has_gap;
          gap_prefix_ = *has_gap ? std::optional(prefix) : std::nullopt;
        });
  };
  parts_.reader.locate_offset(prefix.end, std::move(on_located));
}

}  // namespace vrlog::storage
