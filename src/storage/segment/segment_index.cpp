#include "storage/segment/segment_index.h"

#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr std::uint64_t kMaxIndexFileSize = std::uint64_t{64} << 20U;

auto find_point_above(const std::vector<IndexPoint>& points, Offset offset) {
  return std::ranges::upper_bound(points, offset, {},
                                  [](const IndexPoint& point) { return point.start.offset; });
}

}  // namespace

Result<SegmentIndex> read_index(io::Disk& disk, const SegmentName& name) {
  const std::unique_ptr<io::File> file = TRY(disk.open_file(name.get_index_path(), {}));
  const std::size_t size = std::min(TRY(file->get_size()), kMaxIndexFileSize);
  BufferBuilder bytes(size);
  bytes.truncate(TRY(file->read_at(0, {bytes.extend(size), size})));
  const format::Frame frame = TRY(format::parse_frame(bytes.finish()));
  SegmentIndex index = TRY(format::decode_frame<SegmentIndex>(frame));
  if (index.group != name.group || index.points.empty() ||
      index.points.front().start.offset != name.base_offset) {
    return make_error(ErrorCode::kCorruption, "{} indexes another segment", name.get_index_path());
  }
  return index;
}

void SegmentIndex::add_block(const LocatedBlock& block, std::size_t interval) {
  // A search by time must not skip the damaged batches.
  if (end.offset < block.header.start) points.push_back({.start = end, .max_timestamp = INT64_MAX});
  if (points.empty() || !block.continues_at(end) || block.header.restored_size >= interval / 2 ||
      end.position - points.back().start.position >= interval) {
    points.push_back({.start = {std::max(end.offset, block.header.start), block.position}});
  }
  points.back().max_timestamp = std::max(points.back().max_timestamp, block.header.max_timestamp);
  end = block.get_end();
}

Cursor SegmentIndex::find_cursor(Offset offset) const {
  return offset >= end.offset ? end : std::prev(find_point_above(points, offset))->start;
}

std::optional<Offset> SegmentIndex::find_next_boundary(Offset offset) const {
  if (offset >= end.offset) return std::nullopt;
  const auto point = find_point_above(points, offset);
  return point == points.end() ? end.offset : point->start.offset;
}

Offset SegmentIndex::skip_to_timestamp(Offset start, std::int64_t timestamp) const {
  if (start >= end.offset) return start;
  const auto point =
      std::find_if(std::prev(find_point_above(points, start)), points.end(),
                   [&](const IndexPoint& other) { return other.max_timestamp >= timestamp; });
  return point == points.end() ? end.offset : std::max(start, point->start.offset);
}

std::int64_t SegmentIndex::get_max_timestamp() const {
  if (points.empty()) return INT64_MIN;
  return std::ranges::max(points, {}, &IndexPoint::max_timestamp).max_timestamp;
}

void store_index(io::Disk& disk, const SegmentName& name, const SegmentIndex& index) {
  const auto file =
      disk.open_file(name.get_index_path(), {.is_writable = true, .should_create = true});
  const FormatVersion version =
      std::max(format::kSupportedVersions.min, get_first_reading_version(name.layout));
  if (file) (void)(*file)->write_at(0, format::encode_frame(index, version));
}

SegmentIndex read_stored_index(io::Disk& disk, const SegmentName& name) {
  return read_index(disk, name).value_or(make_empty_index(name.group, name.base_offset));
}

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

Result<SegmentIndex> load_index(io::Disk& disk, const SegmentName& name, Offset limit,
                                std::size_t interval) {
  const Result<SegmentIndex> stored = read_index(disk, name);
  SegmentIndex index = stored.value_or(make_empty_index(name.group, name.base_offset));
  // An index of one point saves no read, so it has no file.
  std::size_t stored_count = std::max<std::size_t>(index.points.size(), 1);
  if (name.layout == kBlockLayout) {
    BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
    // A restore over existing files can pair a file with the index of other blocks.
    if (!index.points.empty()) {
      const Cursor last = index.points.back().start;
      if (const auto block = scanner.read_block(last.position);
          !block || !block->continues_at(last)) {
        index = make_empty_index(name.group, name.base_offset);
        stored_count = 1;
      }
    }
    while (const auto block = scanner.find_block(index.end, limit))
      index.add_block(*block, interval);
  } else {
    TRY(scan_batches(disk, name, index.end, limit,
                     [&](BatchView batch) { index.add_batch(batch, name.layout, interval); }));
  }
  // An unreadable index may be intact, and alone know the batch boundaries behind damage.
  const bool may_store =
      stored || stored.error().code != ErrorCode::kIo || index.end.offset >= limit;
  if (may_store && index.points.size() > stored_count) {
    hit_probe<"segment.index_rebuilt">();
    store_index(disk, name, index);
  }
  return index;
}

}  // namespace vrlog::storage
