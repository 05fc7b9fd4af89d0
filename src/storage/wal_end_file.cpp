#include "storage/wal_end_file.h"

#include "storage/aligned_buffer.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

// A release that does not read the copies takes the second block for lost. It then takes the
// position for a lower bound, and discards no damaged write beyond it silently.
std::uint32_t get_block_salt(WalEndLayout layout, std::size_t block_index) {
  return layout.has_copies && block_index == 1 ? ~layout.salt : layout.salt;
}

}  // namespace

std::string get_wal_end_path(const std::string& shard_path) { return shard_path + "/end-position"; }

Buffer encode_wal_end_block(WalPosition position, WalEndLayout layout, std::size_t block_index) {
  const AlignedBuffer block(io::kBlockSize);
  SectorEncoder(block.get_bytes())
      .finish_write(position, false, get_block_salt(layout, block_index));
  return block.share_prefix(io::kBlockSize);
}

Result<WalEnd> read_wal_end(io::Disk& disk, const std::string& shard_path, WalEndLayout layout,
                            ReadErrors& errors) {
  const std::string path = get_wal_end_path(shard_path);
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
  const AlignedBuffer block(io::kBlockSize);
  WalEnd end;
  for (std::size_t index = 0; index < kWalEndBlockCount; ++index) {
    TRY(read_blocks(file.get(), path, index * io::kBlockSize, block.get_bytes(), errors));
    const std::uint32_t salt = get_block_salt(layout, index);
    bool has_valid_sector = false;
    for (std::size_t start = 0; start < io::kBlockSize; start += kSectorSize) {
      if (const auto header = parse_sector(block.get_bytes().subspan(start, kSectorSize), salt)) {
        has_valid_sector = true;
        end.position = std::max(end.position, header->write_position);
      }
    }
    end.is_exact &= has_valid_sector;
  }
  return end;
}

Result<> reset_wal_end(io::File& file, WalPosition position, WalEndLayout layout) {
  for (std::size_t index = 0; index < kWalEndBlockCount; ++index)
    TRY(file.write_at(index * io::kBlockSize, encode_wal_end_block(position, layout, index)));
  return {};
}

}  // namespace vrlog::storage
