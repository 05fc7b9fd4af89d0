#pragma once

#include "storage/segment/segment_table.h"

namespace vrlog::storage {

// What a file holds at an offset that a read has failed to deliver.
struct InspectedDamage {
  // The records that neither a read, parity nor a saved page restores. It may be empty.
  OffsetInterval range;
  // In layout 3, the stored bytes from the start of the damaged block.
  Buffer bytes;
  // In layout 3, the start of the next intact block.
  std::optional<Cursor> next_block;
};

// Blocks. suspected lies in the segment of name, and the result's range is a prefix of it.
Result<InspectedDamage> inspect_damage(io::Disk& disk, const SegmentName& name,
                                       OffsetInterval suspected, std::size_t max_size);

// Blocks. Returns batches that start at or before offset, and that the file holds only in damaged
// form. start is a batch boundary at or before offset.
Result<Buffer> read_corrected_batches(io::Disk& disk, const SegmentName& name, Cursor start,
                                      Offset offset);

}  // namespace vrlog::storage
