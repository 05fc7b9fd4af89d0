#include "storage/segment/segment_retention.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/segment/saved_pages.h"

namespace vrlog::storage {

Result<> SegmentRetention::load_expiry_markers() {
  expiry_markers_ =
      TRY(list_expiry_markers(parts_.cache.get_loop().get_disk(), parts_.table.get_directory()));
  return {};
}

void SegmentRetention::adopt_start(Offset start) {
  committed_start_ = std::max(committed_start_, start);
  parts_.table.set_start(committed_start_);
}

void SegmentRetention::adopt_expiry_marker() {
  if (expiry_markers_.empty() || expiry_markers_.back() <= committed_start_) return;
  advance_start(expiry_markers_.back());
  is_start_unconfirmed_ = true;
}

void SegmentRetention::advance_start(Offset start) {
  if (start > parts_.table.get_end()) {
    hit_probe<"segment.log_restarted">();
    parts_.writer.discard_below(start);
  }
  if (start >= committed_start_) is_start_unconfirmed_ = false;
  committed_start_ = std::max(committed_start_, start);
  parts_.table.advance_range({.start = start, .end = start});
  parts_.damage.remove_range({.end = start});
}

void SegmentRetention::delete_segments_below(Offset limit) {
  CHECK(limit <= parts_.table.get_start(), "limit={} start={}", limit, parts_.table.get_start());
  remove_expiry_markers(limit);
  remove_files_below(std::min(limit, get_deletable_end()));
}

// The writer removes them before its next write, which a full disk does not admit. No new segment
// can have a name below the start.
void SegmentRetention::remove_discarded_files() {
  std::vector<SegmentName> names = parts_.writer.get_discarded_names();
  std::erase_if(names, [this](const SegmentName& name) {
    return name.base_offset >= std::min(get_deletable_end(), parts_.table.get_first_base_offset());
  });
  if (!names.empty()) remove_files(std::move(names));
}

void SegmentRetention::delete_expired_segments() {
  remove_discarded_files();
  if (!has_expired_segments() || is_closed_) return;
  const Offset start = get_deletable_end();
  parts_.maintenance_queue.enqueue_job(
      [directory = parts_.table.get_directory(), start](io::Disk& disk) -> Task {
        // A full disk must not delay the deletion. Without the marker, a boot reports it as damage.
        if (disk.open_file(get_expiry_marker_path(directory, start),
                           {.is_writable = true, .should_create = true})) {
          (void)disk.sync_directory(directory);
        }
        return [] {};
      });
  std::erase(expiry_markers_, start);
  remove_expiry_markers(Offset{INT64_MAX});
  expiry_markers_.push_back(start);
  remove_files_below(start);
}

void SegmentRetention::lower_start(Offset start) {
  committed_start_ = start;
  remove_expiry_markers(Offset{INT64_MAX});
}

void SegmentRetention::remove_expiry_markers(Offset max_offset) {
  std::erase_if(expiry_markers_, [&](Offset offset) {
    if (offset > max_offset || is_closed_) return false;
    parts_.maintenance_queue.submit_job(
        [path = get_expiry_marker_path(parts_.table.get_directory(), offset)](io::Disk& disk) {
          return disk.remove_path(path);
        },
        [](const Result<>& /*removed*/) {});
    return true;
  });
}

void SegmentRetention::remove_files_below(Offset limit) {
  std::vector<SegmentName> names = parts_.table.remove_segments_below(limit);
  if (names.empty()) return;
  log_info("event=segments_deleted group={} segment_count={} start_offset={}",
           parts_.table.get_group(), names.size(), limit);
  parts_.cache.get_statistics().deleted_segment_count += names.size();
  parts_.writer.discard_below(parts_.table.get_first_base_offset());
  remove_files(std::move(names));
}

void SegmentRetention::remove_files(std::vector<SegmentName> names) {
  // A write in flight could create one of the files again.
  parts_.writer.wait_for_job([this, names = std::move(names)]() mutable {
    if (is_closed_) return;
    if (parts_.compressor.is_renaming()) {
      return parts_.reader.wait_for_jobs([this, names] { remove_files(names); });
    }
    // The saved pages of a missing segment with retained records can serve its repair.
    const SegmentName first_retained{
        parts_.table.get_directory(), parts_.table.get_group(),
        std::min(committed_start_, parts_.table.get_first_base_offset())};
    parts_.maintenance_queue.submit_job(
        [names = std::move(names), first_retained](io::Disk& disk) {
          return remove_segments(disk, names).map([&] {
            remove_expired_pages(disk, first_retained);
          });
        },
        [this](const Result<>& result) {
          if (!result) parts_.listener.handle_segment_error(result.error());
        });
  });
}

}  // namespace vrlog::storage
