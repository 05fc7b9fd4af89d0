#pragma once

#include <deque>
#include <string>

#include "base/function.h"
#include "storage/segment/block_file.h"

namespace vrlog::storage {

// A file of layout 3 that receives the batches of large entries before they commit, while the WAL
// gets only a reference to them. A hard link then makes it a segment, so they are written once. See
// docs/internals/segments.md.
//
// Its blocks have consecutive offsets, come from one view, and end on a page boundary after each
// entry. A BatchFileWriter and a SegmentLog share this object on the event loop.
struct BatchFile {
  std::string path;
  Offset base_offset;
  // The durable blocks that the SegmentLog has not taken yet.
  std::deque<LocatedBlock> blocks;
  // The entries below this offset were applied from the file. Later ones may be abandoned.
  Offset adopted_end = base_offset;
  // The SegmentLog adopts no further entry.
  bool is_sealed = false;
  // A write has failed, so no further block follows.
  bool has_failed = false;
  // Runs when blocks or has_failed changes. It may be null.
  Task on_progress;
};

}  // namespace vrlog::storage
