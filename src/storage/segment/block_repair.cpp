#include "storage/segment/block_repair.h"

#include <set>

#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/block_correction.h"

namespace vrlog::storage {
namespace {

constexpr io::OpenOptions kWriteOptions{.is_writable = true, .should_create = true};

// The bytes [start, end) of a file become blocks.
struct Splice {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  Buffer blocks;
  // They hold every batch that those bytes held.
  bool is_complete = false;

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

Result<> write_spliced_copy(io::Disk& disk, const SegmentName& name, BlockScanner& source,
                            const Splice& splice) {
  hit_probe<"segment.file_replaced">();
  TRY(remove_tree(disk, name.get_copy_path()));
  const std::unique_ptr<io::File> copy = TRY(disk.open_file(name.get_copy_path(), kWriteOptions));
  TRY(copy->write_at(splice.start, splice.blocks));
  TRY(copy_bytes(source, 0, splice.start, *copy, 0));
  TRY(copy_bytes(source, splice.end, UINT64_MAX, *copy, splice.start + splice.blocks.size()));
  TRY(make_error_final(copy->sync_data()));
  TRY(source.confirm_bad_blocks(disk, name.get_copy_path()));
  return replace_with_copy(disk, name);
}

Result<> write_splice(io::Disk& disk, const BlockRepairJob& job, BlockScanner& source,
                      const Splice& splice) {
  if (splice.is_in_place()) {
    // A missing directory must not look like a failed sync.
    TRY(disk.open_file(job.name.get_data_path(), kWriteOptions));
    // The new blocks may have other boundaries.
    TRY(remove_index(disk, job.name));
    return patch_segment(disk, job.name, source, {splice.start, splice.blocks, splice.is_complete});
  }
  if (!job.can_replace_file) {
    return make_error(ErrorCode::kUnavailable,
                      "{} cannot be replaced before its records are applied",
                      job.name.get_data_path());
  }
  Result<> written = write_spliced_copy(disk, job.name, source, splice);
  if (!written) (void)remove_tree(disk, job.name.get_copy_path());
  return written;
}

// Fills the gap between cursor and next with the part of batches that belongs there.
Splice plan_splice(const Cursor& cursor, const std::optional<LocatedBlock>& next,
                   const BlockRepairJob& job) {
  const Buffer& batches = job.batches;
  const Offset batches_end = find_end_offset(batches);
  const std::size_t start = measure_batches_before(batches, cursor.offset);
  const std::size_t end =
      next ? std::max(start, measure_batches_before(batches, next->header.start)) : batches.size();
  const Buffer missing = batches.slice(start, end - start);
  const bool closes_gap = next && next->header.start <= batches_end;
  Buffer blocks =
      compress_batches({&missing, 1}, job.name.group,
                       {.padded_size = closes_gap ? next->position - cursor.position : 0});
  const std::uint64_t blocks_end = cursor.position + blocks.size();
  const bool ends_at_next = next && (closes_gap || blocks_end > next->position);
  const bool is_complete = BatchView(batches).get_base_offset() <= cursor.offset &&
                           (closes_gap || batches_end >= job.limit);
  return {cursor.position, ends_at_next ? next->position : blocks_end, std::move(blocks),
          is_complete};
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
  std::set<Offset> corrected_offsets;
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
    const Splice splice = plan_splice(index.end, next, *this);
    // The splice would destroy this block, which may be the only copy of some of its batches.
    const std::optional<CorrectedBlock> block = find_corrected_block(
        disk, name, scanner, {index.end, next}, splice.end, next ? next->header.start : limit);
    if (block && !corrected_offsets.insert(block->location.header.end).second) break;
    if (!block) spliced_offset = index.end.offset;
    const Result<> written =
        block ? patch_segment(disk, name, scanner, {block->location.position, block->bytes})
              : write_splice(disk, *this, scanner, splice);
    if (!written) return make_failed_repair(written.error());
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

}  // namespace vrlog::storage
