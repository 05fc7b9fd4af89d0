#pragma once

#include "io/disk.h"
#include "storage/records.h"

// A WAL write is a whole number of blocks. Each of its 512-byte sectors is valid by itself:
//
//   0 CRC-32C xor salt u32 | 4 write position u64 | 12 sector index u16 | 14 sector count u16
//
// The rest of the sectors is one payload: a WalSummary frame, entry frames, and zeros. A sector
// count of 0 denotes a one-block write without entries.
namespace vrlog::storage {

inline constexpr std::size_t kSectorSize = 512;
inline constexpr std::size_t kSectorHeaderSize = 16;
inline constexpr std::size_t kSectorPayloadSize = kSectorSize - kSectorHeaderSize;
inline constexpr std::size_t kSectorsPerBlock = io::kBlockSize / kSectorSize;
inline constexpr std::size_t kBlockPayloadSize = kSectorsPerBlock * kSectorPayloadSize;

// The entries of one group and view in one write.
struct WalHead {
  GroupId group;
  // The one with the highest op.
  format::LostEntry entry;
  std::uint32_t entry_count = 0;

  auto operator<=>(const WalHead&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("entry", self.entry);
    field("entry_count", self.entry_count);
  }
};

struct WalWriteHeads {
  // 0 if the write is unknown.
  WalPosition position = 0;
  std::vector<WalHead> heads;

  static void visit_fields(auto& self, auto& field) {
    field("position", self.position);
    field("heads", self.heads);
  }
};

struct WalSummary {
  static constexpr format::FrameType kFrameType{0x0204};

  // Every write below this position had completed when this one started.
  WalPosition durable_position = 0;
  // The record table's batch of this sequence had completed.
  std::uint64_t record_sequence = 0;
  WalWriteHeads current;
  WalWriteHeads previous;

  static void visit_fields(auto& self, auto& field) {
    field("durable_position", self.durable_position);
    field("record_sequence", self.record_sequence);
    field("current", self.current);
    field("previous", self.previous);
  }
};

// The limits that follow from the size of a ring. Boot relies on them, so they are part of the
// format.
struct WalGeometry {
  std::uint64_t size = 0;
  std::uint32_t salt = 0;

  // A write above the window size has one entry, of format 5 or later, and overlaps no other write.
  std::uint64_t get_max_write_size() const {
    return std::min<std::uint64_t>(size / 8 / io::kBlockSize * io::kBlockSize, 12 << 20);
  }
  // Otherwise this bounds the sum of the writes in flight.
  std::uint64_t get_window_size() const {
    return std::min<std::uint64_t>(get_max_write_size(), 8 << 20);
  }
  // New entries use at most this much. The rest is for rewriting entries that are still needed.
  std::uint64_t get_capacity() const { return size - (2 * get_window_size()); }
  // See wal_copies.h. A write has a copy only if it ends within this distance of the durable ones.
  std::uint64_t get_copy_area_size() const {
    return std::min<std::uint64_t>(get_window_size(), 128 << 10);
  }
};

bool is_valid_wal_size(std::uint64_t size);

struct SectorHeader {
  WalPosition write_position = 0;
  std::uint16_t index = 0;
  std::uint16_t count = 0;

  WalPosition get_position() const { return write_position + (index * kSectorSize); }
  std::size_t get_write_size() const { return count == 0 ? io::kBlockSize : count * kSectorSize; }
};

// Reads the header without verifying it.
SectorHeader peek_sector(Bytes sector);
// Returns nullopt for a damaged sector.
std::optional<SectorHeader> parse_sector(Bytes sector, std::uint32_t salt);
// Writes header, and the checksum that covers it and the payload.
void seal_sector(MutableBytes sector, SectorHeader header, std::uint32_t salt);

constexpr std::size_t get_write_size(std::size_t payload_size) {
  return (payload_size + kBlockPayloadSize - 1) / kBlockPayloadSize * io::kBlockSize;
}

// Spreads a payload over the sectors of one write.
class SectorEncoder {
 public:
  explicit SectorEncoder(MutableBytes output) : output_(output) {}

  void append_payload(Bytes bytes);
  // Zeroes the remaining payload and writes the sector headers.
  void finish_write(WalPosition position, bool has_entries, std::uint32_t salt);

 private:
  MutableBytes output_;
  std::size_t size_ = 0;
};

struct WalRange {
  WalPosition start = 0;
  WalPosition end = 0;
};

// Overwrites range with empty blocks of the previous lap. Blocks.
Result<> erase_wal_range(io::File& file, WalGeometry geometry, WalRange range);

}  // namespace vrlog::storage
