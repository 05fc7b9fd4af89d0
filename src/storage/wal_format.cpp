#include "storage/wal_format.h"

#include <cstring>

#include "base/checksum.h"
#include "storage/aligned_buffer.h"
#include "storage/files.h"
#include "storage/options.h"

namespace vrlog::storage {
namespace {

namespace endian = boost::endian;

constexpr std::size_t kWritePositionField = 4;
constexpr std::size_t kIndexField = 12;
constexpr std::size_t kCountField = 14;
constexpr std::uint64_t kMaxWalSize = std::uint64_t{16} << 30;
constexpr std::uint64_t kEraseChunkSize = 1 << 20;

std::uint32_t compute_sector_checksum(Bytes sector, std::uint32_t salt) {
  return compute_crc32c(sector.subspan(kWritePositionField)) ^ salt;
}

}  // namespace

bool is_valid_wal_size(std::uint64_t size) {
  return size >= kMinWalSize && size <= kMaxWalSize && size % io::kBlockSize == 0;
}

SectorHeader peek_sector(Bytes sector) {
  return {.write_position = endian::load_little_u64(&sector[kWritePositionField]),
          .index = endian::load_little_u16(&sector[kIndexField]),
          .count = endian::load_little_u16(&sector[kCountField])};
}

std::optional<SectorHeader> parse_sector(Bytes sector, std::uint32_t salt) {
  const SectorHeader header = peek_sector(sector);
  if (endian::load_little_u32(sector.data()) != compute_sector_checksum(sector, salt) ||
      header.write_position % io::kBlockSize != 0 || header.count % kSectorsPerBlock != 0 ||
      header.index * kSectorSize >= header.get_write_size()) {
    return std::nullopt;
  }
  return header;
}

void seal_sector(MutableBytes sector, SectorHeader header, std::uint32_t salt) {
  endian::store_little_u64(&sector[kWritePositionField], header.write_position);
  endian::store_little_u16(&sector[kIndexField], header.index);
  endian::store_little_u16(&sector[kCountField], header.count);
  endian::store_little_u32(sector.data(), compute_sector_checksum(sector, salt));
}

void SectorEncoder::append_payload(Bytes bytes) {
  while (!bytes.empty()) {
    if (size_ % kSectorSize == 0) size_ += kSectorHeaderSize;
    const std::size_t length = std::min(bytes.size(), kSectorSize - (size_ % kSectorSize));
    CHECK(size_ + length <= output_.size(), "payload exceeds write size={}", output_.size());
    std::copy_n(bytes.data(), length, &output_[size_]);
    size_ += length;
    bytes = bytes.subspan(length);
  }
}

void SectorEncoder::finish_write(WalPosition position, bool has_entries, std::uint32_t salt) {
  std::memset(output_.data() + size_, 0, output_.size() - size_);
  const auto count = static_cast<std::uint16_t>(output_.size() / kSectorSize);
  const bool is_marker = !has_entries && count == kSectorsPerBlock;
  SectorHeader header{.write_position = position, .count = is_marker ? std::uint16_t{0} : count};
  for (; header.index < count; ++header.index)
    seal_sector(output_.subspan(header.index * kSectorSize, kSectorSize), header, salt);
}

Result<> erase_wal_range(io::File& file, WalGeometry geometry, WalRange range) {
  const AlignedBuffer buffer(std::min(kEraseChunkSize, range.end - range.start));
  for (WalPosition position = range.start; position < range.end;) {
    const std::uint64_t file_position = position % geometry.size;
    const MutableBytes chunk = buffer.get_bytes().first(
        std::min({kEraseChunkSize, range.end - position, geometry.size - file_position}));
    for (std::size_t start = 0; start < chunk.size(); start += io::kBlockSize) {
      SectorEncoder(chunk.subspan(start, io::kBlockSize))
          .finish_write(position + start - geometry.size, false, geometry.salt);
    }
    TRY(file.write_at(file_position, chunk));
    position += chunk.size();
  }
  return {};
}

}  // namespace vrlog::storage
