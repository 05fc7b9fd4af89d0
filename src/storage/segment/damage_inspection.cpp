#include "storage/segment/damage_inspection.h"

#include "storage/segment/block_correction.h"

namespace vrlog::storage {
namespace {

InspectedDamage inspect_blocks(io::Disk& disk, const SegmentName& name, BlockScanner& scanner,
                               OffsetInterval suspected, std::size_t max_size) {
  Cursor start = make_confirmed_prefix(read_stored_index(disk, name), scanner, suspected.start).end;
  std::optional<LocatedBlock> next = scanner.find_block(start, Offset{INT64_MAX});
  for (; next && next->header.end <= suspected.start;
       next = scanner.find_block(start, Offset{INT64_MAX}))
    start = next->get_end();
  InspectedDamage damage{.range = suspected};
  const auto end_before = [&](const LocatedBlock& block) {
    damage.range.end = std::clamp(block.header.start, damage.range.start, damage.range.end);
  };
  if (next) {
    end_before(*next);
    damage.next_block = Cursor{.offset = next->header.start, .position = next->position};
    max_size = std::min(max_size, next->position - start.position);
  }
  const BlockGap gap{.start = {suspected.start, start.position}, .next = next};
  if (const auto block = find_corrected_block(disk, name, scanner, gap, INT64_MAX, suspected.end))
    end_before(block->location);
  const Bytes bytes = scanner.read_bytes(start.position, max_size);
  damage.bytes = Buffer::copy_from(bytes.first(std::min(bytes.size(), max_size)));
  return damage;
}

// In these layouts, only the index knows a batch boundary behind damage.
Result<InspectedDamage> inspect_batches(io::Disk& disk, const SegmentName& name,
                                        BlockScanner& scanner, OffsetInterval suspected) {
  const Offset offset = suspected.start;
  const Result<SegmentIndex> stored_index = read_index(disk, name);
  if (!stored_index && stored_index.error().code == ErrorCode::kIo)
    return tl::make_unexpected(stored_index.error());
  const SegmentIndex index = stored_index.value_or(make_empty_index(name.group, name.base_offset));
  const Cursor start = index.find_cursor(offset);
  const Cursor intact_end = TRY(scan_batches(disk, name, start, offset + 1));
  if (intact_end.offset > offset || read_corrected_batches(disk, name, start, offset))
    return InspectedDamage{.range = {offset, offset}};
  // Unlike the scan, this read tells a read error from damage.
  BufferBuilder batch;
  const Bytes stored = scanner.read_bytes(intact_end.position, kMaxStoredBatchSize);
  const Offset end = restore_batch(batch, stored, name, intact_end) > 0
                         ? offset
                         : index.find_next_boundary(offset).value_or(suspected.end);
  return InspectedDamage{.range = {offset, std::min(end, suspected.end)}};
}

}  // namespace

Result<InspectedDamage> inspect_damage(io::Disk& disk, const SegmentName& name,
                                       OffsetInterval suspected, std::size_t max_size) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  if (name.layout == kBlockLayout) return inspect_blocks(disk, name, scanner, suspected, max_size);
  return inspect_batches(disk, name, scanner, suspected);
}

Result<Buffer> read_corrected_batches(io::Disk& disk, const SegmentName& name, Cursor start,
                                      Offset offset) {
  if (name.layout == kBlockLayout)
    return expand_blocks(TRY(read_corrected_block(disk, name, start, offset)));
  start = TRY(scan_batches(disk, name, start, offset));
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  for (const SavedPage& page : read_saved_pages(disk, name)) {
    const std::optional<Buffer> stored =
        page.apply_to(scanner.read_bytes(start.position, kMaxStoredBatchSize), start.position);
    BufferBuilder batch;
    if (start.offset == offset && stored && restore_batch(batch, *stored, name, start) > 0)
      return batch.finish();
  }
  return make_error(ErrorCode::kCorruption, "no saved page restores offset={} of {}", offset,
                    name.get_data_path());
}

}  // namespace vrlog::storage
