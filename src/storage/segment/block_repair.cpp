#include "storage/segment/block_repair.h"

#include "base/probe.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr io::OpenOptions kWriteOptions{.is_writable = true, .should_create = true};

// The bytes [start, end) of a file become blocks.
struct Splice {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  Buffer blocks;

  bool is_in_place() const { return blocks.size() == end - start; }
};

// Copies the bytes [start, end) that source has to position.
Result<> copy_bytes(BlockScanner& source, std::uint64_t start, std::uint64_t end, io::File& target,
                    std::uint64_t position) {
  while (true) {
    Bytes bytes = source.read_bytes(start, 1);
    bytes = bytes.first(std::min(bytes.size(), end - start));
    if (bytes.empty()) return {};
    TRY(target.write_at(position, bytes));
    TRY(target.write_back(position, bytes.size()));
    start += bytes.size();
    position += bytes.size();
  }
}

Result<> write_splice(io::Disk& disk, const SegmentName& name, BlockScanner& source,
                      const Splice& splice, io::File& target) {
  // The new blocks may have other boundaries.
  TRY(remove_index(disk, name));
  TRY(target.write_at(splice.start, splice.blocks));
  if (!splice.is_in_place()) {
    hit_probe<"segment.file_replaced">();
    TRY(copy_bytes(source, 0, splice.start, target, 0));
    TRY(copy_bytes(source, splice.end, UINT64_MAX, target, splice.start + splice.blocks.size()));
  }
  TRY(make_error_final(target.sync_data()));
  if (!splice.is_in_place()) return replace_with_copy(disk, name);
  return make_error_final(disk.sync_directory(name.directory));
}

// Returns index up to its last point below offset that the file confirms.
SegmentIndex make_confirmed_prefix(SegmentIndex index, BlockScanner& scanner, Offset offset) {
  while (!index.points.empty()) {
    index.end = index.points.back().start;
    index.points.pop_back();
    if (index.end.offset >= offset) continue;
    const std::optional<LocatedBlock> block = scanner.read_block(index.end.position);
    if (block && block->continues_at(index.end)) return index;
  }
  index.end.position = 0;
  return index;
}

// Fills the gap between cursor and next with the part of batches that belongs there.
Splice plan_splice(const Cursor& cursor, const std::optional<LocatedBlock>& next,
                   const Buffer& batches, Offset batches_end, GroupId group) {
  const std::size_t start = measure_batches_before(batches, cursor.offset);
  const std::size_t end =
      next ? std::max(start, measure_batches_before(batches, next->header.start)) : batches.size();
  const Buffer missing = batches.slice(start, end - start);
  const bool closes_gap = next && next->header.start <= batches_end;
  Buffer blocks = compress_batches(
      {&missing, 1}, group, {.padded_size = closes_gap ? next->position - cursor.position : 0});
  const std::uint64_t blocks_end = cursor.position + blocks.size();
  const bool ends_at_next = next && (closes_gap || blocks_end > next->position);
  return {cursor.position, ends_at_next ? next->position : blocks_end, std::move(blocks)};
}

// Extends index to limit. From the first point that it shares with old_index, it copies that one.
void complete_index(SegmentIndex& index, const SegmentIndex& old_index, BlockScanner& scanner,
                    Offset limit, std::size_t interval) {
  while (const std::optional<LocatedBlock> block = scanner.find_block(index.end, limit)) {
    const auto point =
        std::ranges::lower_bound(old_index.points, index.end.offset, {},
                                 [](const IndexPoint& other) { return other.start.offset; });
    if (point != old_index.points.end() && point->start.offset == index.end.offset &&
        block->continues_at(point->start)) {
      index.points.insert(index.points.end(), point, old_index.points.end());
      index.end = old_index.end;
      return;
    }
    index.add_block(*block, interval);
  }
}

}  // namespace

Result<RepairResult> BlockRepairJob::operator()(io::Disk& disk) const {
  const Offset start = BatchView(batches).get_base_offset();
  const Offset end = find_end_offset(batches);
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  SegmentIndex old_index = read_stored_index(disk, name);
  SegmentIndex index = make_confirmed_prefix(old_index, scanner, start);
  std::optional<Offset> spliced_offset;
  while (index.end.offset < verify_end) {
    const std::optional<LocatedBlock> next = scanner.find_block(index.end, limit);
    const bool is_earlier_gap = next && index.end.offset < start && next->header.start <= start &&
                                index.end.offset < next->header.start;
    if (next && (next->continues_at(index.end) || is_earlier_gap)) {
      index.add_block(*next, index_interval);
      continue;
    }
    // A write that the disk has lost is repeated by a later job.
    if (index.end.offset >= end || spliced_offset == index.end.offset) break;
    spliced_offset = index.end.offset;
    const Splice splice = plan_splice(index.end, next, batches, end, name.group);
    if (!splice.is_in_place()) {
      if (!can_replace_file) {
        return make_error(ErrorCode::kUnavailable,
                          "{} cannot be replaced before its records are applied",
                          name.get_data_path());
      }
      old_index.points.clear();
      TRY(remove_tree(disk, name.get_copy_path()));
    }
    const std::unique_ptr<io::File> file = TRY(disk.open_file(
        splice.is_in_place() ? name.get_data_path() : name.get_copy_path(), kWriteOptions));
    if (const Result<> written = write_splice(disk, name, scanner, splice, *file); !written) {
      (void)remove_tree(disk, name.get_copy_path());
      if (written.error().code == ErrorCode::kNoSpace) return tl::make_unexpected(written.error());
      return RepairResult{.write_result = written};
    }
    scanner = TRY(BlockScanner::open_file(disk, name));
  }
  RepairResult result{.intact_end = std::clamp(index.end.offset, start, limit),
                      .is_damaged = index.end.offset < verify_end,
                      .written_size = batches.size()};
  complete_index(index, old_index, scanner, limit, index_interval);
  if (index.points.size() > 1) {
    store_index(disk, name, index);
  } else {
    (void)remove_tree(disk, name.get_index_path());
  }
  result.index = std::move(index);
  return result;
}

Result<Buffer> read_corrected_block(io::Disk& disk, const SegmentName& name, Cursor start,
                                    Offset offset) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  while (true) {
    const std::optional<LocatedBlock> next = scanner.find_block(start, Offset{INT64_MAX});
    if (next && next->header.end <= offset) {
      start = next->get_end();
      continue;
    }
    if (next && next->header.start <= offset) {
      const std::size_t size = next->header.size;
      return Buffer::copy_from(scanner.read_bytes(next->position, size).first(size));
    }
    const std::size_t size =
        next ? std::min(next->position - start.position, kMaxBlockSize) : kMaxBlockSize;
    std::optional<Buffer> block =
        correct_block(scanner.read_bytes(start.position, size), name.group);
    if (!block) break;
    const LocatedBlock corrected{parse_block_header(*block).value(), start.position};
    if (!corrected.continues_at(start)) break;
    hit_probe<"segment.block_corrected">();
    if (corrected.header.end > offset) return *std::move(block);
    start = corrected.get_end();
  }
  return make_error(ErrorCode::kCorruption, "the damage at position={} of {} exceeds its parity",
                    start.position, name.get_data_path());
}

}  // namespace vrlog::storage
