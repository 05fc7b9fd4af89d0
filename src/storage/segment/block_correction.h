#pragma once

#include "storage/segment/saved_pages.h"

// Recovers damaged blocks from their parity and from saved pages, with no peer. It writes nothing.
namespace vrlog::storage {

struct CorrectedBlock {
  LocatedBlock location;
  Buffer bytes;
};

// The bytes from start to next, or to the end of the file, in which no block is intact.
struct BlockGap {
  Cursor start;
  std::optional<LocatedBlock> next;
};

// Blocks. Returns a correctable block of gap that starts below end_position and has an offset from
// gap.start.offset to below end_offset.
std::optional<CorrectedBlock> find_corrected_block(io::Disk& disk, const SegmentName& name,
                                                   BlockScanner& scanner, const BlockGap& gap,
                                                   std::uint64_t end_position, Offset end_offset);

// Blocks. Returns the block that contains offset, corrected if necessary, or kCorruption. start is
// at or before that block.
Result<Buffer> read_corrected_block(io::Disk& disk, const SegmentName& name, Cursor start,
                                    Offset offset);

}  // namespace vrlog::storage
