#include "storage/segment/block_correction.h"

#include <set>

#include "base/probe.h"
#include "storage/segment/block_parity.h"

namespace vrlog::storage {
namespace {

// Returns the position of each marker in bytes, and their size.
std::vector<std::size_t> list_boundaries(Bytes bytes) {
  std::vector<std::size_t> boundaries;
  const std::string_view text = to_string_view(bytes);
  for (std::size_t index = 0; (index = text.find(kBlockMarker, index)) < text.size(); ++index) {
    if (index % kBlockWordSize == 0) boundaries.push_back(index);
  }
  boundaries.push_back(bytes.size());
  return boundaries;
}

// A block whose marker is damaged is found by its own trailer or by its predecessor's header.
std::set<std::size_t> list_possible_starts(Bytes bytes, std::span<const std::size_t> boundaries) {
  std::set<std::size_t> starts{0};
  for (const std::size_t boundary : boundaries) {
    starts.insert(boundary);
    starts.insert(boundary - std::min(boundary, read_size_in_trailer(bytes.first(boundary))));
    if (const std::optional<BlockHeader> header = parse_block_header(bytes.subspan(boundary)))
      starts.insert(boundary + header->size);
  }
  return starts;
}

// bytes are at cursor.position.
std::optional<CorrectedBlock> correct_any_block(Bytes bytes, GroupId group, const Cursor& cursor,
                                                std::uint64_t end_position, Offset end_offset) {
  const std::vector<std::size_t> boundaries = list_boundaries(bytes);
  for (const std::size_t start : list_possible_starts(bytes, boundaries)) {
    if (start >= bytes.size() || cursor.position + start >= end_position) break;
    // The damage of a header can contain markers.
    std::size_t end =
        *std::ranges::lower_bound(boundaries, std::min(start + (2 * io::kBlockSize), bytes.size()));
    if (const std::optional<BlockHeader> header = parse_block_header(bytes.subspan(start)))
      end = std::clamp(start + header->size, end, bytes.size());
    std::optional<Buffer> block = correct_block(bytes.subspan(start, end - start), group);
    if (!block) continue;
    const BlockHeader header = parse_block_header(*block).value();
    if (header.end <= cursor.offset || header.start >= end_offset) continue;
    hit_probe<"segment.block_corrected">();
    return CorrectedBlock{{header, cursor.position + start}, *std::move(block)};
  }
  return std::nullopt;
}

}  // namespace

std::optional<CorrectedBlock> find_corrected_block(io::Disk& disk, const SegmentName& name,
                                                   BlockScanner& scanner, const BlockGap& gap,
                                                   std::uint64_t end_position, Offset end_offset) {
  const std::uint64_t gap_end = gap.next ? gap.next->position : UINT64_MAX;
  const std::size_t max_size = std::min(gap_end, end_position + kMaxBlockSize) - gap.start.position;
  Bytes stored = scanner.read_bytes(gap.start.position, max_size);
  stored = stored.first(std::min(stored.size(), max_size));
  const auto correct_bytes = [&](Bytes bytes) -> std::optional<CorrectedBlock> {
    auto block = correct_any_block(bytes, name.group, gap.start, end_position, end_offset);
    if (block && block->location.get_end().position > gap_end) return std::nullopt;
    return block;
  };
  if (std::optional<CorrectedBlock> block = correct_bytes(stored)) return block;
  for (const SavedPage& page : read_saved_pages(disk, name)) {
    const std::optional<Buffer> bytes = page.apply_to(stored, gap.start.position);
    if (std::optional<CorrectedBlock> block = bytes ? correct_bytes(*bytes) : std::nullopt) {
      hit_probe<"segment.saved_page_used">();
      return block;
    }
  }
  return std::nullopt;
}

Result<Buffer> read_corrected_block(io::Disk& disk, const SegmentName& name, Cursor start,
                                    Offset offset) {
  BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
  std::optional<LocatedBlock> next = scanner.find_block(start, Offset{INT64_MAX});
  for (; next && next->header.end <= offset; next = scanner.find_block(start, Offset{INT64_MAX}))
    start = next->get_end();
  if (next && next->header.start <= offset) {
    const std::size_t size = next->header.size;
    return Buffer::copy_from(scanner.read_bytes(next->position, size).first(size));
  }
  const BlockGap gap{.start = {offset, start.position}, .next = next};
  if (std::optional<CorrectedBlock> block = find_corrected_block(
          disk, name, scanner, gap, start.position + kMaxBlockSize, offset + 1)) {
    return std::move(block->bytes);
  }
  return make_error(ErrorCode::kCorruption, "the damage at position={} of {} exceeds its parity",
                    start.position, name.get_data_path());
}

}  // namespace vrlog::storage
