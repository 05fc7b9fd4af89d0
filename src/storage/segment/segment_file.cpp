#include "storage/segment/segment_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr const char* kDataSuffix = "segment";
constexpr const char* kIndexSuffix = "index";
constexpr std::size_t kScanSize = std::size_t{1} << 20U;
// A WAL write waits in the device for the reads before it. Read-ahead would make those megabytes.
constexpr std::size_t kMaxDeviceReadSize = std::size_t{256} << 10U;

std::string format_path(const SegmentName& name, const char* suffix) {
  return fmt::format("{}/{:020}.{}.{}", name.directory, name.base_offset, name.layout, suffix);
}

// Converts the base offset field of batch between its plain and its stored form.
void toggle_checksum(MutableBytes batch, GroupId group) {
  const Checksum checksum =
      compute_checksum(batch.subspan(batch_field::BaseOffset::kEnd), get_checksum_seed(group));
  const auto field = static_cast<std::uint64_t>(batch_field::BaseOffset::load(batch.data()));
  batch_field::BaseOffset::store(batch.data(), static_cast<std::int64_t>(field ^ checksum.value));
}

// Returns the bytes that precede the first unreadable sector.
BufferBuilder read_range(io::File& file, std::uint64_t position, std::size_t size) {
  constexpr std::size_t kSectorSize = 512;
  BufferBuilder bytes(size);
  for (bool has_failed = false; bytes.size() < size;) {
    const std::size_t start = bytes.size();
    const std::size_t length =
        std::min(size - start, has_failed ? kSectorSize - ((position + start) % kSectorSize)
                                          : kMaxDeviceReadSize);
    const Result<std::size_t> count =
        file.read_at(position + start, {bytes.extend(length), length});
    bytes.truncate(start + count.value_or(0));
    if (count ? *count < length : std::exchange(has_failed, true)) break;
    if (!count) hit_probe<"segment.read_error">();
  }
  return bytes;
}

// Reads up to max_size bytes, or the first batch if that is larger.
BufferBuilder read_stored_bytes(io::File& file, SegmentLayout layout, std::uint64_t position,
                                std::size_t max_size) {
  const std::uint64_t available_size = std::max(file.get_size().value_or(0), position) - position;
  BufferBuilder bytes =
      read_range(file, position, std::min(std::max(max_size, kBatchHeaderSize), available_size));
  if (bytes.size() < kBatchHeaderSize) return bytes;
  const std::size_t first_size = layout == kCompactLayout
                                     ? std::min(read_compact_size_limit(bytes), available_size)
                                     : BatchView(bytes).get_size();
  if (first_size <= bytes.size() ||
      first_size > std::min(available_size, kMaxStoredBatchSize + kMaxCompactHeaderSize)) {
    return bytes;
  }
  return read_range(file, position, first_size);
}

Result<Cursor> write_compact_batches(io::File& file, GroupId group, Cursor cursor,
                                     std::span<const Buffer> pieces, BufferBuilder& bytes) {
  const std::uint64_t position = cursor.position;
  for (Bytes rest : pieces) {
    while (!rest.empty()) {
      const BatchView batch(rest);
      append_compact_batch(bytes, batch, cursor.context, group);
      cursor.advance_past_compact(batch, position + bytes.size() - cursor.position);
      rest = rest.subspan(batch.get_size());
    }
  }
  TRY(file.write_at(position, bytes));
  return cursor;
}

VerifiedBatches expand_batches(Bytes stored, GroupId group, Cursor cursor, Offset limit,
                               std::size_t max_size) {
  BufferBuilder batches(std::min(max_size + io::kBlockSize, 2 * stored.size()));
  while (cursor.offset < limit) {
    const std::size_t start = batches.size();
    const std::size_t size =
        expand_compact_batch(batches, stored, cursor.context, group, cursor.offset);
    // max_size may have cut any batch but the first. A read that starts there decides.
    if (size == 0 && start == 0) return {.end = cursor, .is_damaged = true};
    if (size == 0 || (start > 0 && batches.size() > max_size)) {
      batches.truncate(start);
      break;
    }
    cursor.advance_past_compact(BatchView(Bytes(batches).subspan(start)), size);
    stored = stored.subspan(size);
  }
  return {.batches = batches.finish(), .end = cursor};
}

}  // namespace

Result<> check_segment_layout(SegmentLayout layout, std::string_view source) {
  if (kMinSegmentLayout <= layout && layout <= kMaxSegmentLayout) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} has segment layout={}, and this build reads layouts [{}, {}]; start a "
                    "release that reads that layout",
                    source, layout, kMinSegmentLayout, kMaxSegmentLayout);
}

std::string SegmentName::get_data_path() const { return format_path(*this, kDataSuffix); }

std::string SegmentName::get_index_path() const { return format_path(*this, kIndexSuffix); }

Result<std::vector<ListedSegment>> list_segments(io::Disk& disk, const std::string& directory) {
  std::vector<ListedSegment> segments;
  Result<std::vector<std::string>> listing = disk.list_directory(directory);
  if (!listing && listing.error().code == ErrorCode::kNotFound) return segments;
  const std::vector<std::string> file_names = TRY(std::move(listing));
  for (const std::string& file_name : file_names) {
    const std::vector<absl::string_view> parts = absl::StrSplit(file_name, '.');
    Offset base_offset;
    std::uint32_t layout = 0;
    if (parts.size() != 3 || (parts[2] != kDataSuffix && parts[2] != kIndexSuffix) ||
        parts[0].size() != 20 || !absl::SimpleAtoi(parts[0], &base_offset.value) ||
        base_offset < Offset{0} || !absl::SimpleAtoi(parts[1], &layout) || layout > UINT16_MAX) {
      continue;
    }
    if (segments.empty() || segments.back().base_offset != base_offset) {
      segments.push_back({base_offset, SegmentLayout(layout)});
    }
    if (parts[2] == kDataSuffix) segments.back() = {base_offset, SegmentLayout(layout), true};
  }
  return segments;
}

Result<> check_segment_files(io::Disk& disk, const std::string& directory, Offset start,
                             Offset end) {
  const std::vector<ListedSegment> segments = TRY(list_segments(disk, directory));
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentName name{directory, {}, segments[index].base_offset, segments[index].layout};
    const Offset limit = index + 1 < segments.size() ? segments[index + 1].base_offset : end;
    if (name.base_offset < start && limit <= start) continue;
    TRY(check_segment_layout(name.layout, name.get_data_path()));
  }
  return {};
}

Result<Cursor> write_batches(io::File& file, const SegmentName& name, Cursor start,
                             std::span<const Buffer> pieces) {
  std::size_t total_size = 0;
  for (const Buffer& piece : pieces) total_size += piece.size();
  BufferBuilder bytes(total_size);
  if (name.layout == kCompactLayout)
    return write_compact_batches(file, name.group, start, pieces, bytes);
  Cursor end = start;
  for (const Buffer& piece : pieces) {
    bytes.append(piece);
    for (MutableBytes rest = MutableBytes(bytes).last(piece.size()); !rest.empty();) {
      const std::size_t size = BatchView(rest).get_size();
      end.advance_past(BatchView(rest));
      toggle_checksum(rest.first(size), name.group);
      rest = rest.subspan(size);
    }
  }
  TRY(file.write_at(start.position, bytes));
  return end;
}

Result<VerifiedBatches> read_batches(io::Disk& disk, const SegmentName& name, Cursor start,
                                     Offset limit, std::size_t max_size) {
  VerifiedBatches result{.end = start};
  auto opened = disk.open_file(name.get_data_path(), {.should_read_ahead = false});
  BufferBuilder bytes;
  if (opened || opened.error().code != ErrorCode::kNotFound) {
    bytes = read_stored_bytes(*TRY(std::move(opened)), name.layout, start.position, max_size);
  }
  if (name.layout == kCompactLayout)
    return expand_batches(bytes, name.group, start, limit, max_size);
  while (result.end.offset < limit && !result.is_damaged) {
    const MutableBytes rest = MutableBytes(bytes).subspan(result.end.position - start.position);
    const BatchView batch(rest);
    if (!starts_with_batch(rest)) {
      // max_size may have cut any batch but the first. A read that starts there decides.
      result.is_damaged = rest.size() == bytes.size();
      break;
    }
    toggle_checksum(rest.first(batch.get_size()), name.group);
    result.is_damaged = batch.get_base_offset() != result.end.offset;
    if (!result.is_damaged) result.end.advance_past(batch);
  }
  bytes.truncate(result.end.position - start.position);
  result.batches = bytes.finish();
  return result;
}

Result<Cursor> scan_batches(io::Disk& disk, const SegmentName& name, Cursor start, Offset limit,
                            Function<void(BatchView)> visitor) {
  while (start.offset < limit) {
    const VerifiedBatches result = TRY(read_batches(disk, name, start, limit, kScanSize));
    for (Bytes rest = result.batches; visitor && !rest.empty();) visitor(*take_batch(rest));
    start = result.end;
    if (result.is_damaged) break;
  }
  return start;
}

std::size_t measure_batches_before(Bytes batches, Offset offset) {
  Bytes rest = batches;
  while (!rest.empty() && BatchView(rest).get_end_offset() <= offset) {
    rest = rest.subspan(BatchView(rest).get_size());
  }
  return batches.size() - rest.size();
}

std::size_t measure_fitting_batches(Bytes batches, std::size_t max_size) {
  if (batches.size() <= max_size) return batches.size();
  std::size_t size = 0;
  while (true) {
    const std::size_t next_size = size + BatchView(batches.subspan(size)).get_size();
    if (next_size > max_size) return size;
    size = next_size;
  }
}

}  // namespace vrlog::storage
