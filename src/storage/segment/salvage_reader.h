#pragma once

#include "storage/segment/damage_set.h"
#include "storage/segment/segment_file.h"

namespace vrlog::storage {

// Reads all that a directory of segments can yield with no peer and no checkpoint: it corrects
// blocks, and continues behind those that it cannot correct. It blocks, and changes no file.
class SalvageReader {
 public:
  SalvageReader(std::string directory, GroupId group) : name_{std::move(directory), group} {}

  // Returns the first readable batch that has an offset of range, and some direct successors, or no
  // bytes. A call that starts where the last result ended reads nothing twice.
  Result<Buffer> read_range(io::Disk& disk, OffsetInterval range);

 private:
  // Both advance cursor_, to limit if the segment has nothing more.
  Result<Buffer> read_next_batches(io::Disk& disk, Offset limit);
  Result<Buffer> recover_next_block(io::Disk& disk, Offset limit);

  SegmentName name_;
  std::vector<ListedSegment> segments_;
  // In the segment name_.
  Cursor cursor_;
};

}  // namespace vrlog::storage
