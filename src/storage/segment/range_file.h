#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/range_file.h"
#include "storage/segment/block_file.h"

// A range file holds compacted records. It is blocks of layout 3 back to back, and never changes. A
// block derives each base offset from the previous batch, so fillers, which are batches without
// records, stand for the removed offsets inside it. No function here returns a filler.
//
// The functions that take a Disk block.

namespace vrlog::storage {

struct RangeFileName {
  std::string directory;
  GroupId group;
  format::RangeFile file;

  std::string get_path() const;
  // Names the file until it is complete.
  std::string get_copy_path() const;
  // Names an empty file, which makes a boot remember damage.
  std::string get_damage_marker_path() const;
};

struct ListedRangeFile {
  format::RangeFile file;
  bool is_complete = false;
  bool has_damage_marker = false;
};

// Returns one element for each file with any of the three names. A missing directory has none.
Result<std::vector<ListedRangeFile>> list_range_files(io::Disk& disk, const std::string& directory);

// Builds the bytes of a range file.
class RangeFileEncoder {
 public:
  // The blocks are not copied while they stay within expected_size.
  explicit RangeFileEncoder(GroupId group, std::size_t expected_size = 0)
      : group_(group), blocks_(expected_size) {}

  // batch has records, and starts at or above the end of the previous one.
  void add_batch(Bytes batch);
  Buffer finish_blocks();

 private:
  void add_filler(BatchView next_batch);
  void compress_pending_batches();

  GroupId group_;
  BufferBuilder pending_batches_;
  Offset end_;
  BufferBuilder blocks_;
};

// Continues checksum over each of blocks, which must be whole. See format::RangeFile::checksum.
Checksum checksum_blocks(Bytes blocks, Checksum checksum = {});

struct RangeFileRead {
  Buffer bytes;
  // The read has met damage. If bytes is not empty, it precedes the damage or parity has corrected
  // it.
  bool is_damaged = false;
  // The damage is that the file cannot be opened.
  bool is_unopenable = false;
};

// Reads whole blocks from position: one, and then up to max_size bytes.
Result<RangeFileRead> read_range_blocks(io::Disk& disk, const RangeFileName& name,
                                        std::uint64_t position, std::size_t max_size);

// Reads up to max_size bytes from position, without verifying them.
Result<Buffer> read_range_bytes(io::Disk& disk, const RangeFileName& name, std::uint64_t position,
                                std::size_t max_size);

// The intact blocks of a file.
using RangeFileIndex = std::vector<LocatedBlock>;

Result<RangeFileIndex> load_range_index(io::Disk& disk, const RangeFileName& name);

struct BatchQuery {
  // The result starts with the first batch that ends above offset and reaches min_timestamp.
  Offset offset;
  // It holds that batch, and its successors up to this size in all.
  std::size_t max_size = 0;
  std::int64_t min_timestamp = INT64_MIN;
};

// Returns no bytes and no damage if no batch matches. An empty index makes it read from the start.
Result<RangeFileRead> read_range_batches(io::Disk& disk, const RangeFileName& name,
                                         const RangeFileIndex& index, const BatchQuery& query);

// Writes blocks to the copy, and starts their write-back.
Result<> write_range_blocks(io::Disk& disk, const RangeFileName& name, std::uint64_t position,
                            Bytes blocks);
// Verifies the copy, and durably gives it the file's name.
Result<> publish_range_file(io::Disk& disk, const RangeFileName& name);

}  // namespace vrlog::storage
