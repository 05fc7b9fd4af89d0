#pragma once

#include "storage/read_errors.h"
#include "storage/segment/block.h"
#include "storage/segment/segment_file.h"

// Synchronous reads of a segment file of layout 3, which is blocks back to back.
namespace vrlog::storage {

struct BlockRead {
  // Its position is that of the block that contains its offset.
  Cursor start;
  // The read returns the batch that contains offset, and its successors below limit.
  Offset offset;
  Offset limit;
  std::size_t max_size = 0;
  ReadMethod method;
  // If a block starts at offset and ends by limit, the result holds blocks instead of batches.
  bool keeps_blocks = false;
};

// Like read_batches. It ends at a block boundary if that yields half of max_size.
Result<VerifiedBatches> read_block_file(io::Disk& disk, const SegmentName& name, BlockRead read);

struct LocatedBlock {
  BlockHeader header;
  std::uint64_t position = 0;

  // Whether a read from cursor gets its next batch from this block.
  bool continues_at(const Cursor& cursor) const {
    return position == cursor.position && header.start <= cursor.offset &&
           cursor.offset < header.end;
  }
  Cursor get_end() const { return {.offset = header.end, .position = position + header.size}; }
};

// Lists blocks, of which the first is at position.
std::vector<LocatedBlock> locate_blocks(Bytes blocks, std::uint64_t position = 0);

// Finds the intact blocks of a file, also beyond damage and with no index.
class BlockScanner {
 public:
  // A missing file is empty.
  static Result<BlockScanner> open_file(io::Disk& disk, std::string path, GroupId group);
  static Result<BlockScanner> open_file(io::Disk& disk, const SegmentName& name) {
    return open_file(disk, name.get_data_path(), name.group);
  }

  std::optional<LocatedBlock> read_block(std::uint64_t position);
  // Returns the first block from cursor.position that has offsets in [cursor.offset, limit).
  std::optional<LocatedBlock> find_block(const Cursor& cursor, Offset limit);
  // Returns at least min_size bytes from position, or all up to the end of the file. They are valid
  // until the next call. An unreadable sector yields kUnreadableByte. It serves any layout.
  Bytes read_bytes(std::uint64_t position, std::size_t min_size);
  // Whether a read has failed in a page that has one of the file's bytes [start, end).
  bool has_read_error(std::uint64_t start, std::uint64_t end) const {
    return errors_.find_error(path_, start, std::min(end, file_size_)) != nullptr;
  }
  // Returns kUnavailable unless the pages of all failed reads are bad. readable_path names a synced
  // file of the same device.
  Result<> confirm_bad_blocks(io::Disk& disk, const std::string& readable_path);

 private:
  std::unique_ptr<io::File> file_;
  std::string path_;
  ReadErrors errors_;
  GroupId group_;
  std::uint64_t file_size_ = 0;
  BufferBuilder window_;
  std::uint64_t window_position_ = 0;
};

}  // namespace vrlog::storage
