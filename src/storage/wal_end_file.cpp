#include "storage/wal_end_file.h"

#include "storage/aligned_buffer.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

std::string get_wal_end_path(const std::string& shard_path) { return shard_path + "/end-position"; }

}  // namespace

Buffer encode_wal_end_block(WalPosition position, std::uint32_t salt) {
  const AlignedBuffer block(io::kBlockSize);
  SectorEncoder(block.get_bytes()).finish_write(position, false, salt);
  return block.share_prefix(io::kBlockSize);
}

Result<WalEnd> read_wal_end(io::Disk& disk, const std::string& shard_path, std::uint32_t salt,
                            ReadErrors& errors) {
  const std::string path = get_wal_end_path(shard_path);
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
  const AlignedBuffer block(io::kBlockSize);
  WalEnd end;
  for (std::size_t index = 0; index < kWalEndBlockCount; ++index) {
    TRY(read_blocks(file.get(), path, index * io::kBlockSize, block.get_bytes(), errors));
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

Result<std::shared_ptr<io::File>> reset_wal_end(io::Disk& disk, const std::string& shard_path,
                                                WalPosition position, std::uint32_t salt) {
  std::shared_ptr<io::File> file =
      TRY(disk.open_file(get_wal_end_path(shard_path), kDirectWriteOptions));
  for (std::size_t index = 0; index < kWalEndBlockCount; ++index)
    TRY(file->write_at(index * io::kBlockSize, encode_wal_end_block(position, salt)));
  TRY(disk.sync_directory(shard_path));
  return file;
}

}  // namespace vrlog::storage
