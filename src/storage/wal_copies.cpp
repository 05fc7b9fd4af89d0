#include "storage/wal_copies.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "storage/files.h"
#include "storage/wal_end_file.h"

namespace vrlog::storage {
namespace {

using Payload = std::array<std::uint8_t, kSectorPayloadSize>;
using SectorSet = std::bitset<kSectorsPerBlock>;

template <typename Span>
Span get_sector(Span block, std::size_t index) {
  return block.subspan(index * kSectorSize, kSectorSize);
}

template <typename Span>
Span get_payload(Span block, std::size_t index) {
  return get_sector(block, index).subspan(kSectorHeaderSize);
}

void xor_payload(MutableBytes output, Bytes input) {
  const auto load_word = [](auto* bytes) { return boost::endian::load_little_u64(bytes); };
  for (std::size_t start = 0; start < kSectorPayloadSize; start += sizeof(std::uint64_t))
    boost::endian::store_little_u64(&output[start],
                                    load_word(&output[start]) ^ load_word(&input[start]));
}

Payload compute_parity(Bytes block) {
  Payload parity{};
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index)
    xor_payload(parity, get_payload(block, index));
  return parity;
}

// Returns the parity of the original, given the sectors that are valid in it and in its copy.
std::optional<Payload> find_parity(Bytes block, SectorSet valid, Bytes copy, SectorSet copied) {
  // The sector count is even, so the copy has the parity of the original.
  if (copied.all()) return compute_parity(copy);
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (!valid[index] || !copied[index]) continue;
    Payload parity{};
    xor_payload(parity, get_payload(block, index));
    xor_payload(parity, get_payload(copy, index));
    return parity;
  }
  return std::nullopt;
}

// Restores the payloads that are not in valid. At most one of them may be absent from copied.
void restore_payloads(MutableBytes block, SectorSet valid, Bytes copy, SectorSet copied,
                      const Payload& parity) {
  MutableBytes lost_payload;
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (valid[index]) continue;
    const MutableBytes payload = get_payload(block, index);
    std::ranges::copy(parity, payload.begin());
    if (copied[index]) {
      xor_payload(payload, get_payload(copy, index));
    } else {
      lost_payload = payload;
    }
  }
  // With the parity in the lost payload, the xor of all payloads is the lost one.
  if (!lost_payload.empty()) std::ranges::copy(compute_parity(block), lost_payload.begin());
}

}  // namespace

void encode_wal_copy(Bytes write, std::uint32_t salt, MutableBytes output) {
  std::ranges::copy(write, output.begin());
  for (std::size_t start = 0; start < write.size(); start += io::kBlockSize) {
    const MutableBytes block = output.subspan(start, io::kBlockSize);
    const Payload parity = compute_parity(block);
    for (std::size_t index = 0; index < kSectorsPerBlock; ++index) {
      xor_payload(get_payload(block, index), parity);
      seal_sector(get_sector(block, index), peek_sector(get_sector(block, index)), salt);
    }
  }
}

Result<> erase_wal_copies(io::File& end_file, WalGeometry geometry) {
  // WAL positions start at the ring size, which exceeds the size of the area.
  const AlignedBuffer content(geometry.get_copy_area_size());
  for (std::size_t start = 0; start < content.get_bytes().size(); start += io::kBlockSize) {
    SectorEncoder(content.get_bytes().subspan(start, io::kBlockSize))
        .finish_write(start, false, geometry.salt);
  }
  return end_file.write_at(kWalCopyAreaPosition, content.get_bytes());
}

Result<WalCopies> WalCopies::read_copies(io::Disk& disk, const std::string& shard_path,
                                         WalGeometry geometry, ReadErrors& errors) {
  const std::string path = get_wal_end_path(shard_path);
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
  const AlignedBuffer content(geometry.get_copy_area_size());
  TRY(read_blocks(file.get(), path, kWalCopyAreaPosition, content.get_bytes(), errors));
  return WalCopies(geometry, content);
}

WalCopies::WalCopies(WalGeometry geometry, AlignedBuffer content)
    : geometry_(geometry), content_(std::move(content)) {
  const std::uint64_t area_size = geometry.get_copy_area_size();
  for (std::size_t start = 0; start < area_size; start += kSectorSize) {
    auto header = parse_sector(content_.get_bytes().subspan(start, kSectorSize), geometry.salt);
    if (header && header->get_position() % area_size != start) header.reset();
    if (header) {
      const WalPosition end = header->write_position + header->get_write_size();
      reused_position_ = std::max(reused_position_, end - std::min(end, area_size));
    }
    headers_.push_back(header);
  }
}

bool WalCopies::restore_block(WalPosition position, MutableBytes block) const {
  SectorSet copied;
  SectorHeader write;
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index) {
    const WalPosition expected = position + (index * kSectorSize);
    const std::optional<SectorHeader>& header = get_header(expected);
    copied[index] = header && header->get_position() == expected;
    if (copied[index]) write = *header;
  }
  if (copied.none()) return false;

  SectorSet valid;
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index) {
    const WalPosition expected = position + (index * kSectorSize);
    const std::optional<SectorHeader> header =
        parse_sector(get_sector(block, index), geometry_.salt);
    if (!header || header->get_position() < expected) continue;
    // A later lap proves that the recorded tail is out of date, which the scan must see.
    if (header->get_position() > expected &&
        (header->get_position() - expected) % geometry_.size == 0) {
      return false;
    }
    valid[index] = header->get_position() == expected;
  }
  if (valid.all() || (valid | copied).count() + 1 < kSectorsPerBlock) return false;

  const Bytes copy =
      content_.get_bytes().subspan(position % geometry_.get_copy_area_size(), io::kBlockSize);
  const std::optional<Payload> parity = find_parity(block, valid, copy, copied);
  if (!parity) return false;
  restore_payloads(block, valid, copy, copied, *parity);
  write.index = static_cast<std::uint16_t>((position - write.write_position) / kSectorSize);
  for (std::size_t index = 0; index < kSectorsPerBlock; ++index, ++write.index)
    seal_sector(get_sector(block, index), write, geometry_.salt);
  return true;
}

bool WalCopies::has_old_sector(WalRange range) const {
  for (WalPosition position = range.start; position < range.end; position += kSectorSize) {
    const std::optional<SectorHeader>& header = get_header(position);
    if (header && header->get_position() < position) return true;
  }
  return false;
}

}  // namespace vrlog::storage
