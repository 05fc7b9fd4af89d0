#pragma once

#include "storage/segment/block_file.h"

// The kernel writes whole pages, and a power loss can destroy any sector of them. A page that has
// synced batches is therefore copied to another file before it is written again. The checksums of
// the batches decide whether a copy is of use, so a torn or stale one is harmless.
// All functions block.
namespace vrlog::storage {

struct SavedPage {
  std::uint64_t position = 0;
  Buffer bytes;

  // Returns content, which is at start in the segment, with this page in place of its own bytes.
  // Returns nullopt if that changes nothing.
  std::optional<Buffer> apply_to(Bytes content, std::uint64_t start) const;
};

// The partial page at the end of a file that is being written. It stays in memory, because a read
// of it can fail while the append that endangers it succeeds.
class LastPage {
 public:
  // Follows each successful append, from the start of the file.
  void append_bytes(Bytes bytes);
  // Precedes an append to a file whose bytes are all synced.
  Result<> save_copy(io::Disk& disk, const SegmentName& name) const;

 private:
  std::uint64_t position_ = 0;
  std::vector<std::uint8_t> bytes_;
};

// Omits the pages that it cannot read.
std::vector<SavedPage> read_saved_pages(io::Disk& disk, const SegmentName& name);

// Removes the saved pages of all base offsets below that of first_retained, which release 1.4.0
// leaves behind when it removes a segment. It ignores errors, because the next call repeats it.
void remove_expired_pages(io::Disk& disk, const SegmentName& first_retained);

struct SegmentPatch {
  std::uint64_t position = 0;
  Bytes bytes;
  // They hold every batch that the bytes that they replace held.
  bool is_complete = true;
};

// Durably changes the file that scanner reads, and that nothing else may write. scanner is out of
// date afterwards. Returns kUnavailable or kNoSpace if it has destroyed nothing and can be
// repeated.
Result<> patch_segment(io::Disk& disk, const SegmentName& name, BlockScanner& scanner,
                       SegmentPatch patch);

}  // namespace vrlog::storage
