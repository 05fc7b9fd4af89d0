#pragma once

#include "storage/segment/segment_parts.h"

namespace vrlog::storage {

// The start of one SegmentLog, its expiry markers, and the deletion of its files.
class SegmentRetention {
 public:
  explicit SegmentRetention(const SegmentParts& parts) : parts_(parts) {}

  // The highest start that retention is known to have reached. Until adopt_start, the table's start
  // is that of the first file, which is higher if an earlier file is missing.
  Offset get_committed_start() const { return committed_start_; }

  // Raises the start, and the end if it is lower. Files stay until delete_segments_below.
  void advance_start(Offset start);
  // Undoes an advance_start that a faulty build made. adopt_range must follow.
  void lower_start(Offset start);
  // No call deletes or trims the records from limit on, even if they are below the start.
  void set_deletion_limit(std::optional<Offset> limit) { deletion_limit_ = limit; }
  // Returns the start, or that limit if it is lower.
  Offset get_deletable_end() const {
    return std::min(parts_.table.get_start(), deletion_limit_.value_or(Offset{INT64_MAX}));
  }
  bool has_expired_segments() const {
    return parts_.table.count_segments_below(get_deletable_end()) > 0;
  }
  // Deletes the segments wholly below limit, which is the start in the durable checkpoint.
  void delete_segments_below(Offset limit);
  // Deletes the segments wholly below the start without waiting for a checkpoint.
  void delete_expired_segments();
  // Deletes the files of segments that the table no longer lists.
  void remove_files(std::vector<SegmentName> names);
  void stop_deleting() { is_closed_ = true; }

  // Lists the directory, blocking.
  Result<> load_expiry_markers();
  // Raises the committed start to at least start, and sets the table's start to it.
  void adopt_start(Offset start);
  // Raises the start to the highest expiry marker.
  void adopt_expiry_marker();
  // Whether only an expiry marker vouches for the start.
  bool is_start_unconfirmed() const { return is_start_unconfirmed_; }
  // Returns the same, and clears that state.
  bool take_unconfirmed_start() { return std::exchange(is_start_unconfirmed_, false); }

 private:
  void remove_files_below(Offset limit);
  void remove_discarded_files();
  void remove_expiry_markers(Offset max_offset);

  const SegmentParts& parts_;
  Offset committed_start_;
  std::optional<Offset> deletion_limit_;
  // The offsets of the expiry markers on disk, in increasing order.
  std::vector<Offset> expiry_markers_;
  bool is_start_unconfirmed_ = false;
  bool is_closed_ = false;
};

}  // namespace vrlog::storage
