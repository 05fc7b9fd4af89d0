#pragma once

#include <optional>
#include <vector>

#include "storage/aligned_buffer.h"
#include "storage/read_errors.h"
#include "storage/wal_format.h"

// The copy area is a small second ring, which follows the blocks of the end file. A small WAL write
// goes to both rings at once, so it needs no end block before it counts as durable.
//
// A sector of a copy has the header of its original. Its payload is that of the original, xor the
// parity: the xor of all eight payloads of the block. A block can therefore be restored from its
// copy alone, and also if both have lost the same sector.
namespace vrlog::storage {

// Fills output with the copy of write, which has the same size.
void encode_wal_copy(Bytes write, std::uint32_t salt, MutableBytes output);

// Durably overwrites the copy area with sectors that precede every WAL position. Blocks.
Result<> erase_wal_copies(io::File& end_file, WalGeometry geometry);

// The content of the copy area at boot.
class WalCopies {
 public:
  // Blocks.
  static Result<WalCopies> read_copies(io::Disk& disk, const std::string& shard_path,
                                       WalGeometry geometry, ReadErrors& errors);

  // block has what the WAL ring holds at position. If that lacks a sector, and the copy determines
  // all that it lacks, replaces its content and returns true.
  bool restore_block(WalPosition position, MutableBytes block) const;
  // Whether a sector of range still has an earlier copy. A write that includes the sector then has
  // no complete copy.
  bool has_old_sector(WalRange range) const;
  // Each write that starts below the result has counted as durable, because the writer has reused
  // the space of its copy.
  WalPosition get_reused_position() const { return reused_position_; }

 private:
  WalCopies(WalGeometry geometry, AlignedBuffer content);

  const std::optional<SectorHeader>& get_header(WalPosition position) const {
    return headers_[position % geometry_.get_copy_area_size() / kSectorSize];
  }

  WalGeometry geometry_;
  AlignedBuffer content_;
  // One for each sector. Absent if it is damaged or misdirected.
  std::vector<std::optional<SectorHeader>> headers_;
  WalPosition reused_position_ = 0;
};

}  // namespace vrlog::storage
