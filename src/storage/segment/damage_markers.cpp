#include "storage/segment/damage_markers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kReadSize = 1 << 20;
constexpr const char* kSuffix = "damaged";

std::string get_damage_marker_path(const std::string& directory, OffsetInterval range) {
  return fmt::format("{}/{:020}.{:020}.{}", directory, range.start, range.end, kSuffix);
}

Result<std::set<OffsetInterval>> list_damage_markers(io::Disk& disk, const std::string& directory) {
  std::set<OffsetInterval> ranges;
  const std::vector<std::string> file_names = TRY(list_names(disk, directory));
  for (const std::string& file_name : file_names) {
    const std::vector<absl::string_view> parts = absl::StrSplit(file_name, '.');
    if (OffsetInterval range; parts.size() == 3 && parts[2] == kSuffix &&
                              absl::SimpleAtoi(parts[0], &range.start.value) &&
                              absl::SimpleAtoi(parts[1], &range.end.value)) {
      ranges.insert(range);
    }
  }
  return ranges;
}

// A marker is removed only after its successors are durable.
Result<> replace_markers(io::Disk& disk, const std::string& directory,
                         const std::set<OffsetInterval>& ranges) {
  const std::set<OffsetInterval> old_ranges = TRY(list_damage_markers(disk, directory));
  if (!std::ranges::includes(old_ranges, ranges)) {
    for (const OffsetInterval range : ranges) {
      if (old_ranges.contains(range)) continue;
      TRY(disk.open_file(get_damage_marker_path(directory, range),
                         {.is_writable = true, .should_create = true}));
    }
    TRY(disk.sync_directory(directory));
  }
  for (const OffsetInterval range : old_ranges) {
    if (!ranges.contains(range)) TRY(disk.remove_path(get_damage_marker_path(directory, range)));
  }
  return {};
}

}  // namespace

Result<> DamageMarkers::load_markers() {
  stored_ranges_ = unverified_ranges_ =
      TRY(list_damage_markers(parts_.cache.get_loop().get_disk(), parts_.table.get_directory()));
  return {};
}

void DamageMarkers::verify_marked_ranges() {
  if (!unverified_ranges_.empty() && !std::exchange(is_verifying_, true)) verify_next_range();
}

void DamageMarkers::verify_next_range() {
  for (; !unverified_ranges_.empty() && !is_closed_;
       unverified_ranges_.erase(unverified_ranges_.begin())) {
    const OffsetInterval range = *unverified_ranges_.begin();
    const Offset offset = std::max({next_offset_, range.start, parts_.table.get_start()});
    if (offset >= std::min(range.end, parts_.writer.get_written_end())) continue;
    const auto on_read = [this, offset, range](const Result<SegmentReader::FileBatches>& result) {
      const std::optional<OffsetInterval> damage = parts_.damage.find_range(offset);
      if (result) {
        next_offset_ = result->end_offset;
      } else {
        next_offset_ = damage && damage->start == offset ? damage->end : range.end;
      }
      verify_next_range();
    };
    return parts_.reader.read_file(offset, kReadSize, ReadSource::kDevice, on_read, range.end);
  }
  update_markers();
}

void DamageMarkers::update_markers() {
  if (is_writing_ || is_closed_) return;
  std::set<OffsetInterval> ranges = unverified_ranges_;
  for (auto range = parts_.damage.find_range(); range; range = parts_.damage.find_range(range->end))
    ranges.insert(*range);
  if (ranges == stored_ranges_) return;
  stored_ranges_ = ranges;
  is_writing_ = true;
  parts_.maintenance_queue.submit_job(
      [directory = parts_.table.get_directory(), ranges = std::move(ranges)](io::Disk& disk) {
        return replace_markers(disk, directory, ranges);
      },
      // A full disk must not delay the repair, and the next change writes the markers again.
      [this](const Result<>& /*replaced*/) {
        is_writing_ = false;
        update_markers();
      });
}

}  // namespace vrlog::storage
