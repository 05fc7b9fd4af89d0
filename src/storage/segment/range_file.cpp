#include "storage/segment/range_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "storage/files.h"
#include "storage/replica_files.h"
#include "storage/segment/unopenable_file.h"

namespace vrlog::storage {
namespace {

// compress_batches makes one block of fewer than 256 KiB.
constexpr std::size_t kBlockInputSize = std::size_t{224} << 10U;
// A WAL write waits in the device for about this many bytes.
constexpr std::size_t kWriteSize = std::size_t{256} << 10U;

std::optional<ListedRangeFile> parse_file_name(const std::string& file_name) {
  const std::vector<absl::string_view> parts = absl::StrSplit(file_name, '.');
  RangeFileName name;
  format::RangeFile& file = name.file;
  if (parts.size() < 7 || !absl::SimpleAtoi(parts[0], &file.start.value) ||
      !absl::SimpleAtoi(parts[1], &file.end.value) || !absl::SimpleAtoi(parts[2], &file.revision) ||
      !absl::SimpleAtoi(parts[3], &file.leader_epoch.value) ||
      !absl::SimpleAtoi(parts[4], &file.size) || !absl::SimpleAtoi(parts[5], &file.checksum.value))
    return std::nullopt;
  const std::string path = '/' + file_name;
  const ListedRangeFile listed{file, path == name.get_path(),
                               path == name.get_damage_marker_path()};
  if (listed.is_complete || listed.has_damage_marker || path == name.get_copy_path()) return listed;
  return std::nullopt;
}

// Reads the blocks of one file in order, and corrects those that their parity can.
class BlockCursor {
 public:
  static Result<BlockCursor> open_file(io::Disk& disk, const RangeFileName& name,
                                       const std::string& path, std::uint64_t position) {
    return BlockCursor(TRY(BlockScanner::open_file(disk, path, name.group)), name, position);
  }

  // Returns no bytes at the end of the file and at damage. They are valid until the next call.
  Bytes take_block() {
    if (position_ >= file_size_) return {};
    Bytes block;
    if (const std::optional<LocatedBlock> intact = scanner_.read_block(position_)) {
      block = scanner_.read_bytes(position_, intact->header.size).first(intact->header.size);
    } else {
      is_damaged_ = true;
      const Bytes bytes = scanner_.read_bytes(position_, kMaxBlockSize);
      block = corrected_block_ = correct_block(bytes, group_).value_or(Buffer());
    }
    position_ += block.size();
    return block;
  }

  bool is_damaged() const { return is_damaged_; }

 private:
  BlockCursor(BlockScanner scanner, const RangeFileName& name, std::uint64_t position)
      : scanner_(std::move(scanner)),
        group_(name.group),
        file_size_(name.file.size),
        position_(position) {}

  BlockScanner scanner_;
  GroupId group_;
  std::uint64_t file_size_;
  std::uint64_t position_;
  Buffer corrected_block_;
  bool is_damaged_ = false;
};

// The bytes between two intact blocks are damaged, and may hold the offsets between them.
std::uint64_t find_position(const RangeFileIndex& index, Offset offset) {
  const auto next = std::ranges::upper_bound(
      index, offset, {}, [](const LocatedBlock& block) { return block.header.end; });
  if (next != index.end() && next->header.start <= offset) return next->position;
  return next == index.begin() ? 0 : std::prev(next)->get_end().position;
}

// Appends the batches that query selects to output. Returns false once one does not fit.
bool select_batches(Bytes batches, const BatchQuery& query, BufferBuilder& output) {
  while (!batches.empty()) {
    const BatchView batch(batches);
    batches = batches.subspan(batch.get_size());
    if (batch.get_record_count() == 0 || batch.get_end_offset() <= query.offset ||
        (output.empty() && batch.get_max_timestamp() < query.min_timestamp))
      continue;
    if (!output.empty() && output.size() + batch.get_size() > query.max_size) return false;
    output.append(batch.get_bytes());
  }
  return true;
}

Result<RangeFileRead> classify_open_error(io::Disk& disk, const RangeFileName& name,
                                          const Error& error) {
  if (!is_unopenable(disk, name.get_path())) return tl::make_unexpected(error);
  return RangeFileRead{.is_damaged = true, .is_unopenable = true};
}

}  // namespace

std::string RangeFileName::get_path() const {
  return fmt::format("{}/{:020}.{:020}.{}.{}.{}.{}.range", directory, file.start, file.end,
                     file.revision, file.leader_epoch, file.size, file.checksum.value);
}

std::string RangeFileName::get_copy_path() const { return get_path().append(kTemporarySuffix); }

std::string RangeFileName::get_damage_marker_path() const { return get_path() + ".damaged"; }

Result<std::vector<ListedRangeFile>> list_range_files(io::Disk& disk,
                                                      const std::string& directory) {
  std::map<format::RangeFile, ListedRangeFile> files;
  const std::vector<std::string> file_names = TRY(list_names(disk, directory));
  for (const std::string& file_name : file_names) {
    const std::optional<ListedRangeFile> parsed = parse_file_name(file_name);
    if (!parsed) continue;
    ListedRangeFile& listed = files.try_emplace(parsed->file, *parsed).first->second;
    listed.is_complete |= parsed->is_complete;
    listed.has_damage_marker |= parsed->has_damage_marker;
  }
  std::vector<ListedRangeFile> list;
  list.reserve(files.size());
  for (const auto& [file, listed] : files) list.push_back(listed);
  return list;
}

void RangeFileEncoder::add_batch(Bytes batch) {
  const BatchView view(batch);
  if (pending_batches_.size() + batch.size() > kBlockInputSize ||
      view.get_base_offset() - end_ > INT32_MAX)
    compress_pending_batches();
  pending_batches_.reserve(kBlockInputSize + kBatchHeaderSize);
  if (!pending_batches_.empty() && view.get_base_offset() > end_) add_filler(view);
  pending_batches_.append(batch);
  end_ = view.get_end_offset();
}

// The fields that it shares with next_batch cost no further bytes in a block.
void RangeFileEncoder::add_filler(BatchView next_batch) {
  pending_batches_.append(next_batch.get_bytes().first(kBatchHeaderSize));
  const MutableBytes filler = MutableBytes(pending_batches_).last(kBatchHeaderSize);
  batch_field::BaseOffset::store(filler.data(), end_.value);
  batch_field::Length::store(filler.data(), kBatchHeaderSize - batch_field::Length::kEnd);
  batch_field::Attributes::store(filler.data(), 0);
  batch_field::LastOffsetDelta::store(
      filler.data(), static_cast<std::int32_t>(next_batch.get_base_offset() - end_ - 1));
  batch_field::MaxTimestamp::store(filler.data(), next_batch.get_base_timestamp());
  batch_field::RecordCount::store(filler.data(), 0);
  batch_field::Crc::store(filler.data(), compute_crc32c(filler.subspan(batch_field::Crc::kEnd)));
}

void RangeFileEncoder::compress_pending_batches() {
  if (pending_batches_.empty()) return;
  const Buffer batches = pending_batches_.finish();
  blocks_.append(compress_batches({&batches, 1}, group_));
}

Buffer RangeFileEncoder::finish_blocks() {
  compress_pending_batches();
  return blocks_.finish();
}

Checksum checksum_blocks(Bytes blocks, Checksum checksum) {
  for (const BlockHeader& header : list_blocks(blocks)) {
    checksum = compute_checksum(blocks.first(header.size), checksum);
    blocks = blocks.subspan(header.size);
  }
  return checksum;
}

Result<RangeFileRead> read_range_blocks(io::Disk& disk, const RangeFileName& name,
                                        std::uint64_t position, std::size_t max_size) {
  Result<BlockCursor> opened = BlockCursor::open_file(disk, name, name.get_path(), position);
  if (!opened) return classify_open_error(disk, name, opened.error());
  BlockCursor& cursor = *opened;
  BufferBuilder blocks;
  for (Bytes block = cursor.take_block(); !block.empty(); block = cursor.take_block()) {
    if (!blocks.empty() && blocks.size() + block.size() > max_size) break;
    blocks.append(block);
  }
  return RangeFileRead{blocks.finish(), cursor.is_damaged()};
}

Result<Buffer> read_range_bytes(io::Disk& disk, const RangeFileName& name, std::uint64_t position,
                                std::size_t max_size) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name.get_path(), name.group));
  const Bytes bytes = scanner.read_bytes(position, max_size);
  return Buffer::copy_from(bytes.first(std::min(bytes.size(), max_size)));
}

Result<RangeFileIndex> load_range_index(io::Disk& disk, const RangeFileName& name) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name.get_path(), name.group));
  RangeFileIndex index;
  Cursor cursor{name.file.start};
  while (const auto block = scanner.find_block(cursor, name.file.end)) {
    index.push_back(*block);
    cursor = block->get_end();
  }
  return index;
}

Result<RangeFileRead> read_range_batches(io::Disk& disk, const RangeFileName& name,
                                         const RangeFileIndex& index, const BatchQuery& query) {
  Result<BlockCursor> opened =
      BlockCursor::open_file(disk, name, name.get_path(), find_position(index, query.offset));
  if (!opened) return classify_open_error(disk, name, opened.error());
  BlockCursor& cursor = *opened;
  BufferBuilder output;
  BufferBuilder batches;
  Offset end = name.file.start;
  for (Bytes block = cursor.take_block(); !block.empty(); block = cursor.take_block()) {
    const BlockHeader header = parse_block_header(block).value();
    if (header.start < std::exchange(end, header.end) || header.end > name.file.end)
      return RangeFileRead{output.finish(), true};
    if (header.end <= query.offset ||
        (output.empty() && header.max_timestamp < query.min_timestamp))
      continue;
    // The next read would expand the rest of a block again.
    if (output.size() > query.max_size / 2 && output.size() + header.restored_size > query.max_size)
      break;
    batches.truncate(0);
    if (!expand_block(batches, block)) return RangeFileRead{output.finish(), true};
    if (!select_batches(batches, query, output)) break;
  }
  return RangeFileRead{output.finish(), cursor.is_damaged()};
}

Result<> write_range_blocks(io::Disk& disk, const RangeFileName& name, std::uint64_t position,
                            Bytes blocks) {
  // The rename over a damaged inode would return kIo, which fails the whole disk.
  if (position == 0 && is_unopenable(disk, name.get_path()))
    return make_error(ErrorCode::kUnavailable, "path={} cannot be replaced", name.get_path());
  const auto file =
      TRY(disk.open_file(name.get_copy_path(), {.is_writable = true, .should_create = true}));
  while (!blocks.empty()) {
    const Bytes piece = blocks.first(std::min(blocks.size(), kWriteSize));
    TRY(file->write_at(position, piece));
    TRY(file->write_back(position, piece.size()));
    position += piece.size();
    blocks = blocks.subspan(piece.size());
  }
  return {};
}

Result<> publish_range_file(io::Disk& disk, const RangeFileName& name) {
  TRY(TRY(disk.open_file(name.get_copy_path(), {.is_writable = true}))->sync_data());
  BlockCursor cursor = TRY(BlockCursor::open_file(disk, name, name.get_copy_path(), 0));
  Checksum checksum;
  for (Bytes block = cursor.take_block(); !block.empty(); block = cursor.take_block())
    checksum = checksum_blocks(block, checksum);
  if (cursor.is_damaged() || checksum != name.file.checksum)
    return make_error(ErrorCode::kCorruption, "{} fails its checksum", name.get_copy_path());
  TRY(disk.rename_path(name.get_copy_path(), name.get_path()));
  TRY(disk.sync_directory(name.directory));
  // While checkpoints carry a replica's records, nothing else makes its directories durable.
  const std::string replica_path = get_parent_path(name.directory);
  TRY(disk.sync_directory(replica_path));
  return disk.sync_directory(get_parent_path(replica_path));
}

}  // namespace vrlog::storage
