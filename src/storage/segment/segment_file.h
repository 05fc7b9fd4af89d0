#pragma once

#include <span>
#include <string>

#include "base/function.h"
#include "base/result.h"
#include "format/features.h"
#include "io/disk.h"
#include "storage/segment/batch_view.h"
#include "storage/segment/compact_batch.h"
#include "storage/segment/sequential_reader.h"

// The layout of a segment file. The functions that take a Disk or a File block.
//
// Layout 1 is the batches back to back, with no header or padding. The base offset field of each
// holds `base offset XOR checksum(rest of the batch, seed of the group)`. A reader knows which
// offset comes next, so that one comparison verifies the bytes, the offset and the group.
// Layout 2 is the batches of compact_batch.h, back to back. A file of these two layouts is a
// function of its committed batches, so writing a range twice changes nothing.
//
// Layout 3 is the blocks of block.h, back to back. Each write ends a block.
namespace vrlog::storage {

using SegmentLayout = StrongInteger<struct SegmentLayoutTag, std::uint16_t>;

inline constexpr SegmentLayout kSegmentLayout1{1};
inline constexpr SegmentLayout kCompactLayout{2};
inline constexpr SegmentLayout kBlockLayout{3};
// The layouts that this build reads.
inline constexpr SegmentLayout kMinSegmentLayout = kSegmentLayout1;
inline constexpr SegmentLayout kMaxSegmentLayout = kBlockLayout;

// Every build that supports this format version, or a later one, reads layout.
constexpr FormatVersion get_first_reading_version(SegmentLayout layout) {
  // Each layout is readable one format before the one that writes it.
  if (layout == kBlockLayout) return get_first_version(Feature::kBlockLayout) - 1;
  return layout == kCompactLayout ? get_first_version(Feature::kCompactLayout) - 1
                                  : FormatVersion{};
}

// Returns kUnsupportedVersion, naming source, if this build cannot read layout.
Result<> check_segment_layout(SegmentLayout layout, std::string_view source);

struct SegmentName {
  std::string directory;
  GroupId group;
  Offset base_offset;
  SegmentLayout layout = kSegmentLayout1;

  std::string get_data_path() const;
  std::string get_index_path() const;
  // Names the successor of a file until it is complete.
  std::string get_copy_path() const;
  // Name the files of saved_pages.h: that of appends, and that of repairs.
  std::string get_tail_path() const;
  std::string get_patch_path() const;
};

struct ListedSegment {
  Offset base_offset;
  SegmentLayout layout;
  // False if only the index file exists.
  bool has_data = false;
};

// Returns the segments in directory by increasing offset. A missing directory has none.
Result<std::vector<ListedSegment>> list_segments(io::Disk& disk, const std::string& directory);

// Removes the files of names, in that order, and syncs their directory.
Result<> remove_segments(io::Disk& disk, const std::vector<SegmentName>& names);

// Durably removes the index file.
Result<> remove_index(io::Disk& disk, const SegmentName& name);
// Durably replaces the data file by its synced copy, and removes the index.
Result<> replace_with_copy(io::Disk& disk, const SegmentName& name);

// An expiry marker is an empty file. It states that retention has deleted the segments below its
// offset, although the checkpoint may still name them.
std::string get_expiry_marker_path(const std::string& directory, Offset start);
// Returns the offsets of the markers in directory, in increasing order.
Result<std::vector<Offset>> list_expiry_markers(io::Disk& disk, const std::string& directory);

// Returns kUnsupportedVersion if a file with records from start on has a layout that this build
// cannot read. [start, end) are the offsets of the replica's checkpoint.
Result<> check_segment_files(io::Disk& disk, const std::string& directory, Offset start,
                             Offset end);

// A batch boundary: the offset that starts there, and its byte position in the segment. In layout
// 3, the position is that of the block that contains the offset.
struct Cursor {
  Offset offset;
  std::uint64_t position = 0;
  // Only layout 2 has one.
  CompactContext context;

  void advance_past(BatchView batch, SegmentLayout layout = kSegmentLayout1) {
    if (layout == kCompactLayout)
      return advance_past_compact(batch, get_compact_size(batch, context));
    offset += batch.get_offset_count();
    position += batch.get_size();
  }

  void advance_past_compact(BatchView batch, std::size_t compact_size) {
    offset += batch.get_offset_count();
    position += compact_size;
    context = make_compact_context(batch);
  }

  static void visit_fields(auto& self, auto& field) {
    field("offset", self.offset);
    field("position", self.position);
    field("context", self.context, {.min = get_first_reading_version(kCompactLayout)});
  }
};

// Appends the stored form of pieces to bytes, which is empty. Each piece holds whole batches, and
// the first one starts at start. Returns where they end.
Cursor encode_batches(BufferBuilder& bytes, const SegmentName& name, Cursor start,
                      std::span<const Buffer> pieces);
// The same, but writes them at start.
Result<Cursor> write_batches(io::File& file, const SegmentName& name, Cursor start,
                             std::span<const Buffer> pieces);

// Appends the batch of layout 1 or 2 at the start of stored to output, and returns its stored size.
// Returns 0, and appends nothing, unless it is the intact batch at cursor.
std::size_t restore_batch(BufferBuilder& output, Bytes stored, const SegmentName& name,
                          const Cursor& cursor);

// The kernel may drop the pages that a sync failed to write, so even kNoSpace is final.
Result<> make_error_final(Result<> result);

void evict_cached_pages(io::Disk& disk, const std::string& path);

struct VerifiedBatches {
  Buffer batches;
  Cursor end;
  // The batch at end is damaged or missing.
  bool is_damaged = false;
  // The cause of that is an I/O error.
  bool has_read_error = false;
  bool has_deferred_block = false;
  // The batches from end to the end of its block, or none.
  Buffer remainder;
};

// Reads and verifies the batches from start that are below limit: one, and then up to max_size
// bytes. An error, such as too many open files, says nothing about the segment.
Result<VerifiedBatches> read_batches(io::Disk& disk, const SegmentName& name, Cursor start,
                                     Offset limit, std::size_t max_size, ReadMethod method = {});

// Passes each batch from start to visitor. Returns where it stopped: at limit, or at damage.
Result<Cursor> scan_batches(io::Disk& disk, const SegmentName& name, Cursor start, Offset limit,
                            Function<void(BatchView)> visitor = {});

// Returns the size of the batches at the start of batches that end at or below offset.
std::size_t measure_batches_before(Bytes batches, Offset offset);

// Returns the offset that follows the last of batches, of which there must be one.
Offset find_end_offset(Bytes batches);

// Continues checksum over each batch, so that the result does not depend on where reads end.
Checksum checksum_batches(Bytes batches, Checksum checksum);

// Returns the size of the batches at the start of batches that fit in max_size.
std::size_t measure_fitting_batches(Bytes batches, std::size_t max_size);

// Creates the directory and its replica's again if they were deleted under the running node.
Result<> sync_segment_directory(io::Disk& disk, const std::string& segment_path);

}  // namespace vrlog::storage
