#include "storage/segment/segment_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/block_file.h"

namespace vrlog::storage {
namespace {

constexpr const char* kDataSuffix = "segment";
constexpr const char* kIndexSuffix = "index";
constexpr const char* kExpiryMarkerSuffix = "expired";
constexpr std::size_t kScanSize = std::size_t{1} << 20U;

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

Cursor encode_compact_batches(GroupId group, Cursor cursor, std::span<const Buffer> pieces,
                              BufferBuilder& bytes) {
  const std::uint64_t position = cursor.position;
  for (Bytes rest : pieces) {
    while (!rest.empty()) {
      const BatchView batch(rest);
      append_compact_batch(bytes, batch, cursor.context, group);
      cursor.advance_past_compact(batch, position + bytes.size() - cursor.position);
      rest = rest.subspan(batch.get_size());
    }
  }
  return cursor;
}

// Returns an unverified bound of the stored size of the next batch. It exceeds the size of the
// restored batch by at most kMaxCompactHeaderSize.
std::size_t peek_size_limit(SequentialReader& reader, SegmentLayout layout) {
  const Bytes header = reader.peek_bytes(kBatchHeaderSize);
  if (header.size() < kBatchHeaderSize) return header.size();
  return std::min(
      layout == kCompactLayout ? read_compact_size_limit(header) : BatchView(header).get_size(),
      kMaxStoredBatchSize + kMaxCompactHeaderSize);
}

}  // namespace

std::size_t restore_batch(BufferBuilder& output, Bytes stored, const SegmentName& name,
                          const Cursor& cursor) {
  if (name.layout == kCompactLayout) {
    return expand_compact_batch(output, stored, cursor.context, name.group, cursor.offset);
  }
  if (!starts_with_batch(stored)) return 0;
  const std::size_t start = output.size();
  output.append(BatchView(stored).get_bytes());
  const MutableBytes batch = MutableBytes(output).subspan(start);
  toggle_checksum(batch, name.group);
  if (BatchView(batch).get_base_offset() != cursor.offset) output.truncate(start);
  return output.size() - start;
}

Result<> check_segment_layout(SegmentLayout layout, std::string_view source) {
  if (kMinSegmentLayout <= layout && layout <= kMaxSegmentLayout) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} has segment layout={}, and this build reads layouts [{}, {}]; start a "
                    "release that reads that layout",
                    source, layout, kMinSegmentLayout, kMaxSegmentLayout);
}

std::string SegmentName::get_data_path() const { return format_path(*this, kDataSuffix); }

std::string SegmentName::get_index_path() const { return format_path(*this, kIndexSuffix); }

std::string SegmentName::get_copy_path() const { return get_data_path().append(kTemporarySuffix); }

std::string SegmentName::get_tail_path() const { return format_path(*this, "tail"); }

std::string SegmentName::get_patch_path() const { return format_path(*this, "patch"); }

Result<std::vector<ListedSegment>> list_segments(io::Disk& disk, const std::string& directory) {
  std::vector<ListedSegment> segments;
  const std::vector<std::string> file_names = TRY(list_names(disk, directory));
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

Result<> sync_segment_directory(io::Disk& disk, const std::string& segment_path) {
  Result<> synced = disk.sync_directory(segment_path);
  if (synced || synced.error().code != ErrorCode::kNotFound) return synced;
  const std::string replica_path = segment_path.substr(0, segment_path.rfind('/'));
  TRY(ensure_replica_directories(disk, replica_path));
  TRY(disk.sync_directory(replica_path));
  return disk.sync_directory(replica_path.substr(0, replica_path.rfind('/')));
}

Result<> remove_segments(io::Disk& disk, const std::vector<SegmentName>& names) {
  if (names.empty()) return {};
  for (const SegmentName& name : names) {
    TRY(remove_tree(disk, name.get_copy_path()));
    TRY(remove_tree(disk, name.get_tail_path()));
    TRY(remove_tree(disk, name.get_patch_path()));
    TRY(remove_tree(disk, name.get_index_path()));
    TRY(remove_tree(disk, name.get_data_path()));
  }
  return sync_segment_directory(disk, names.front().directory);
}

Result<> remove_index(io::Disk& disk, const SegmentName& name) {
  TRY(remove_tree(disk, name.get_index_path()));
  return make_error_final(disk.sync_directory(name.directory));
}

Result<> replace_with_copy(io::Disk& disk, const SegmentName& name) {
  TRY(remove_index(disk, name));
  TRY(disk.rename_path(name.get_copy_path(), name.get_data_path()));
  return make_error_final(disk.sync_directory(name.directory));
}

std::string get_expiry_marker_path(const std::string& directory, Offset start) {
  return fmt::format("{}/{:020}.{}", directory, start, kExpiryMarkerSuffix);
}

Result<std::vector<Offset>> list_expiry_markers(io::Disk& disk, const std::string& directory) {
  std::vector<Offset> offsets;
  const std::vector<std::string> file_names = TRY(list_names(disk, directory));
  for (const std::string& file_name : file_names) {
    const std::vector<absl::string_view> parts = absl::StrSplit(file_name, '.');
    if (Offset offset; parts.size() == 2 && parts[1] == kExpiryMarkerSuffix &&
                       absl::SimpleAtoi(parts[0], &offset.value)) {
      offsets.push_back(offset);
    }
  }
  return offsets;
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

Cursor encode_batches(BufferBuilder& bytes, const SegmentName& name, Cursor start,
                      std::span<const Buffer> pieces) {
  if (name.layout == kBlockLayout) {
    const Buffer blocks = compress_batches(pieces, name.group);
    bytes.append(blocks);
    return blocks.empty() ? start : locate_blocks(blocks, start.position).back().get_end();
  }
  std::size_t total_size = 0;
  for (const Buffer& piece : pieces) total_size += piece.size();
  bytes.reserve(total_size);
  if (name.layout == kCompactLayout)
    return encode_compact_batches(name.group, start, pieces, bytes);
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
  return end;
}

Result<Cursor> write_batches(io::File& file, const SegmentName& name, Cursor start,
                             std::span<const Buffer> pieces) {
  BufferBuilder bytes;
  const Cursor end = encode_batches(bytes, name, start, pieces);
  TRY(file.write_at(start.position, bytes));
  return end;
}

Result<> make_error_final(Result<> result) {
  if (!result) result.error().code = ErrorCode::kIo;
  return result;
}

void evict_cached_pages(io::Disk& disk, const std::string& path) {
  const Result<std::unique_ptr<io::File>> file = disk.open_file(path, {});
  if (file) (*file)->release_cache(INT64_MAX);
}

Result<VerifiedBatches> read_batches(io::Disk& disk, const SegmentName& name, Cursor start,
                                     Offset limit, std::size_t max_size, ReadMethod method) {
  if (name.layout == kBlockLayout) {
    return read_block_file(disk, name, {start, start.offset, limit, max_size, method});
  }
  // The margin covers the header of the first batch that does not fit.
  const std::size_t expected_size = max_size + kMaxCompactHeaderSize;
  SequentialReader reader = TRY(SequentialReader::open_file(disk, name.get_data_path(),
                                                            start.position, expected_size, method));
  VerifiedBatches result{.end = start};
  // The first batch may exceed max_size.
  const std::size_t capacity =
      std::max(max_size, peek_size_limit(reader, name.layout)) + io::kBlockSize;
  BufferBuilder batches(std::min(capacity, 2 * reader.get_expected_size()));
  while (result.end.offset < limit) {
    const std::size_t size = batches.size();
    const std::size_t size_limit = peek_size_limit(reader, name.layout);
    if (size > 0 && size + size_limit > expected_size) break;
    const std::size_t stored_size =
        restore_batch(batches, reader.peek_bytes(size_limit), name, result.end);
    result.is_damaged = stored_size == 0;
    if (result.is_damaged || (size > 0 && batches.size() > max_size)) {
      batches.truncate(size);
      break;
    }
    reader.skip_bytes(stored_size);
    const BatchView batch(Bytes(batches).subspan(size));
    if (name.layout == kCompactLayout) {
      result.end.advance_past_compact(batch, stored_size);
    } else {
      result.end.advance_past(batch);
    }
  }
  // A buffered read decides: it isolates an unreadable sector, and sees what a repair sees.
  if (method.is_direct && result.is_damaged) {
    evict_cached_pages(disk, name.get_data_path());
    return read_batches(disk, name, start, limit, max_size);
  }
  result.batches = batches.finish();
  result.has_read_error = result.is_damaged && reader.has_failed();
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

Offset find_end_offset(Bytes batches) {
  Offset end;
  while (const auto batch = take_batch(batches)) end = batch->get_end_offset();
  return end;
}

Checksum checksum_batches(Bytes batches, Checksum checksum) {
  while (const auto batch = take_batch(batches)) {
    checksum = compute_checksum(batch->get_bytes(), checksum);
  }
  return checksum;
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
