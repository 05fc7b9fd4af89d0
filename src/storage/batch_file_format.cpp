#include "storage/batch_file_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/probe.h"
#include "storage/aligned_buffer.h"
#include "storage/files.h"
#include "storage/segment/segment_index.h"

namespace vrlog::storage {
namespace {

constexpr const char* kNamePrefix = "batches";

SegmentName get_segment_name(const std::string& replica_path, GroupId group, BatchFileName name) {
  return {get_segment_path(replica_path), group, name.base_offset, kBlockLayout};
}

// Returns the position of the first block that starts at or above offset.
Result<std::optional<std::uint64_t>> find_block_position(io::Disk& disk, const std::string& path,
                                                         const SegmentName& segment,
                                                         Offset offset) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, path, segment.group));
  const Cursor start = make_confirmed_prefix(read_stored_index(disk, segment), scanner, offset).end;
  std::optional<LocatedBlock> block = scanner.find_block(start, Offset{INT64_MAX});
  while (block && block->header.start < offset)
    block = scanner.find_block(block->get_end(), Offset{INT64_MAX});
  return block ? std::optional(block->position) : std::nullopt;
}

Result<> truncate_unadopted_blocks(io::Disk& disk, const std::string& path,
                                   const SegmentName& segment, Offset adopted_end) {
  // A segment extends to its successor, also beyond the checkpoint.
  const std::vector<ListedSegment> segments = TRY(list_segments(disk, segment.directory));
  const auto next =
      std::ranges::upper_bound(segments, segment.base_offset, {}, &ListedSegment::base_offset);
  if (next != segments.end()) adopted_end = std::max(adopted_end, next->base_offset);
  const std::optional<std::uint64_t> position =
      TRY(find_block_position(disk, path, segment, adopted_end));
  // After a repair, the page may also hold committed batches, and a power loss could tear it.
  if (!position || *position % io::kBlockSize != 0) return {};
  hit_probe<"storage.batch_file_truncated">();
  const std::unique_ptr<io::File> file = TRY(disk.open_file(path, {.is_writable = true}));
  TRY(file->set_size(*position));
  return file->sync_data();
}

}  // namespace

std::string BatchFileName::get_path(const std::string& replica_path) const {
  return fmt::format("{}/{}-{}-{}", replica_path, kNamePrefix, base_offset, id);
}

std::optional<BatchFileName> parse_batch_file_name(const std::string& name) {
  const std::vector<absl::string_view> parts = absl::StrSplit(name, '-');
  BatchFileName result;
  const bool is_valid = parts.size() == 3 && parts[0] == kNamePrefix &&
                        absl::SimpleAtoi(parts[1], &result.base_offset.value) &&
                        absl::SimpleAtoi(parts[2], &result.id);
  return is_valid ? std::optional(result) : std::nullopt;
}

std::optional<format::Entry> restore_entry(const WalReference& reference, Bytes blocks) {
  BufferBuilder frame(reference.prefix.size() + blocks.size() + reference.suffix.size());
  frame.append(reference.prefix);
  while (!blocks.empty()) {
    Bytes block = blocks;
    std::optional<Buffer> corrected_block;
    if (!verify_block(block, reference.group)) {
      corrected_block = correct_block(block, reference.group);
      if (!corrected_block) return std::nullopt;
      hit_probe<"storage.referenced_block_corrected">();
      block = *corrected_block;
    }
    if (!expand_block(frame, block)) return std::nullopt;
    blocks = blocks.subspan(std::min(blocks.size(), parse_block_header(block).value().size));
  }
  frame.append(reference.suffix);
  // The envelope in the prefix has the checksum of the entry.
  Result<format::Entry> entry = format::parse_entry(frame.finish(), {});
  return entry ? std::optional(*std::move(entry)) : std::nullopt;
}

Result<std::optional<format::Entry>> read_referenced_entry(io::Disk& disk,
                                                           const std::string& replica_path,
                                                           const WalReference& reference,
                                                           ReadErrors& errors) {
  const AlignedBuffer blocks(reference.size);
  // A copy of the directory can have only one of the two names, or can have separated them.
  for (const std::string& path :
       {reference.file.get_path(replica_path),
        get_segment_name(replica_path, reference.group, reference.file).get_data_path()}) {
    const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
    TRY(read_blocks(file.get(), path, reference.position, blocks.get_bytes(), errors));
    if (std::optional<format::Entry> entry = restore_entry(reference, blocks.get_bytes()))
      return entry;
  }
  return std::nullopt;
}

Result<> remove_batch_file(io::Disk& disk, const std::string& replica_path, GroupId group,
                           BatchFileName name, std::optional<Offset> adopted_end) {
  const std::string path = name.get_path(replica_path);
  if (adopted_end)
    TRY(truncate_unadopted_blocks(disk, path, get_segment_name(replica_path, group, name),
                                  *adopted_end));
  TRY(remove_tree(disk, path));
  // After a revert, no boot would remove a name that a power loss has brought back.
  return disk.sync_directory(replica_path);
}

}  // namespace vrlog::storage
