#include "storage/segment/block_file.h"

#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kScanStepSize = std::size_t{128} << 10U;
// Covers the blocks before the first requested batch, and the one that does not fit.
constexpr std::size_t kReadMarginSize = std::size_t{512} << 10U;

// Accumulates the result of read_block_file.
class BlockReader {
 public:
  BlockReader(SequentialReader file, GroupId group, const BlockRead& read)
      : file_(std::move(file)), group_(group), read_(read), cursor_(read.start) {}

  VerifiedBatches read_blocks() {
    while (cursor_.offset < read_.limit && read_next_block()) {
    }
    const Buffer bytes = output_.finish();
    return {.batches = bytes.slice(skipped_size_, bytes.size() - skipped_size_),
            .end = cursor_,
            .is_damaged = is_damaged_,
            .has_read_error = is_damaged_ && file_.has_failed(),
            .has_deferred_block = has_deferred_block_,
            .remainder = remainder_};
  }

 private:
  // Returns whether the read goes on.
  bool read_next_block() {
    const std::size_t size = output_.size() - skipped_size_;
    std::optional<BlockHeader> header = parse_block_header(file_.peek_bytes(kBlockHeaderSize));
    if (header && size > 0 && !has_room_for(*header, size)) return false;
    const Bytes block = file_.peek_bytes(header ? header->size : 0);
    header = verify_block(block, group_);
    is_damaged_ = !header || !LocatedBlock{*header, cursor_.position}.continues_at(cursor_);
    if (is_damaged_) return false;
    has_deferred_block_ |= header->is_deferred;
    const bool is_kept = read_.keeps_blocks && header->end <= read_.limit &&
                         header->start == std::max(read_.offset, cursor_.offset);
    const bool is_expanded = !is_kept && header->end > read_.offset;
    if (is_kept) output_.append(block);
    if (is_expanded) {
      if (read_.keeps_blocks && size > 0) return false;
      expand_batches(block, *header);
      if (cursor_.offset < header->end) return false;
    }
    cursor_ = LocatedBlock{*header, cursor_.position}.get_end();
    file_.skip_bytes(header->size);
    return !(is_expanded && read_.keeps_blocks);
  }

  bool has_room_for(const BlockHeader& header, std::size_t size) const {
    if (read_.keeps_blocks) return size + header.size <= read_.max_size;
    // The next read would expand the rest of a block again.
    return header.start == cursor_.offset &&
           (size + header.restored_size <= read_.max_size || size < read_.max_size / 2);
  }

  // Appends the requested batches that fit, and advances the cursor's offset past them.
  void expand_batches(Bytes block, const BlockHeader& header) {
    std::size_t position = output_.size();
    if (position == 0) {
      output_.reserve(header.restored_size + (header.end < read_.limit ? read_.max_size : 0));
    }
    is_damaged_ = !expand_block(output_, block);
    if (is_damaged_) return;
    std::size_t max_size = read_.max_size - std::min(read_.max_size, position - skipped_size_);
    if (position == 0) {
      position = skipped_size_ = measure_batches_before(output_, read_.offset);
      max_size = std::max(max_size, BatchView(Bytes(output_).subspan(position)).get_size());
    }
    Bytes rest = Bytes(output_).subspan(position);
    if (header.end <= read_.limit && rest.size() <= max_size) {
      cursor_.offset = header.end;
      return;
    }
    rest = rest.first(measure_fitting_batches(rest, max_size));
    while (!rest.empty() && cursor_.offset < read_.limit) {
      cursor_.offset = take_batch(rest).value().get_end_offset();
    }
    const std::size_t size = rest.data() - output_.data();
    if (header.end <= read_.limit) remainder_ = Buffer::copy_from(Bytes(output_).subspan(size));
    output_.truncate(size);
  }

  SequentialReader file_;
  GroupId group_;
  BlockRead read_;
  Cursor cursor_;
  BufferBuilder output_;
  // The leading bytes of output_ that precede the requested batch.
  std::size_t skipped_size_ = 0;
  Buffer remainder_;
  bool is_damaged_ = false;
  bool has_deferred_block_ = false;
};

}  // namespace

Result<VerifiedBatches> read_block_file(io::Disk& disk, const SegmentName& name, BlockRead read) {
  SequentialReader file =
      TRY(SequentialReader::open_file(disk, name.get_data_path(), read.start.position,
                                      read.max_size + kReadMarginSize, read.method));
  VerifiedBatches result = BlockReader(std::move(file), name.group, read).read_blocks();
  if (!read.method.is_direct || !result.is_damaged) return result;
  evict_cached_pages(disk, name.get_data_path());
  read.method = {};
  return read_block_file(disk, name, read);
}

std::vector<LocatedBlock> locate_blocks(Bytes blocks, std::uint64_t position) {
  std::vector<LocatedBlock> located;
  for (const BlockHeader& header : list_blocks(blocks)) {
    located.push_back({header, std::exchange(position, position + header.size)});
  }
  return located;
}

Result<BlockScanner> BlockScanner::open_file(io::Disk& disk, std::string path, GroupId group) {
  BlockScanner scanner;
  scanner.group_ = group;
  scanner.path_ = std::move(path);
  auto file = disk.open_file(scanner.path_, {.should_read_ahead = false});
  if (!file && file.error().code == ErrorCode::kNotFound) return scanner;
  scanner.file_ = TRY(std::move(file));
  scanner.file_size_ = TRY(scanner.file_->get_size());
  return scanner;
}

std::optional<LocatedBlock> BlockScanner::read_block(std::uint64_t position) {
  std::optional<BlockHeader> header = parse_block_header(read_bytes(position, kBlockHeaderSize));
  if (header) header = verify_block(read_bytes(position, header->size), group_);
  return header ? std::optional(LocatedBlock{*header, position}) : std::nullopt;
}

std::optional<LocatedBlock> BlockScanner::find_block(const Cursor& cursor, Offset limit) {
  if (cursor.offset >= limit) return std::nullopt;
  for (std::uint64_t position = cursor.position; position + kBlockHeaderSize < file_size_;) {
    const std::string_view bytes = to_string_view(read_bytes(position, kBlockHeaderSize));
    position += std::min(bytes.find(kBlockMarker), bytes.size() - kBlockMarker.size());
    const std::optional<LocatedBlock> block = read_block(position);
    if (block && block->header.end > cursor.offset && block->header.start < limit) {
      if (position > cursor.position) hit_probe<"segment.block_found_after_damage">();
      return block;
    }
    ++position;
  }
  return std::nullopt;
}

Bytes BlockScanner::read_bytes(std::uint64_t position, std::size_t min_size) {
  if (position >= file_size_) return {};
  if (position < window_position_ ||
      std::min(position + min_size, file_size_) > window_position_ + window_.size()) {
    window_position_ = position;
    window_.truncate(0);
    window_.extend(std::min(std::max(min_size, kScanStepSize), file_size_ - position));
    const bool has_failed = file_->read_at(position, window_).value_or(0) < window_.size();
    for (MutableBytes rest = window_; has_failed && !rest.empty();) {
      const std::uint64_t start = position + window_.size() - rest.size();
      const MutableBytes sector =
          rest.first(std::min(rest.size(), kSegmentSectorSize - (start % kSegmentSectorSize)));
      const Result<std::size_t> size = file_->read_at(start, sector);
      if (!size) errors_.record_read(path_, start, size);
      std::ranges::fill(sector.subspan(size.value_or(0)), kUnreadableByte);
      rest = rest.subspan(sector.size());
    }
  }
  return Bytes(window_).subspan(position - window_position_);
}

Result<> BlockScanner::confirm_bad_blocks(io::Disk& disk, const std::string& readable_path) {
  errors_.record_read(readable_path, 0, io::kBlockSize);
  Result<> result = errors_.confirm_bad_blocks(disk);
  if (!result) result.error().code = ErrorCode::kUnavailable;
  return result;
}

}  // namespace vrlog::storage
