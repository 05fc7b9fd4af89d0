#pragma once

#include <set>

#include "storage/segment/segment_parts.h"

namespace vrlog::storage {

// Keeps one empty file for each range of a DamageSet, so that a restart forgets no damage. A marker
// is only a hint: boot reads its range, and that read records the damage.
class DamageMarkers {
 public:
  explicit DamageMarkers(const SegmentParts& parts) : parts_(parts) {}

  // Lists the markers, blocking.
  Result<> load_markers();
  // Reads the ranges of the loaded markers, as far as they are written.
  void verify_marked_ranges();
  // Follows each change of the DamageSet.
  void update_markers();
  void stop_updating() { is_closed_ = true; }

 private:
  void verify_next_range();

  const SegmentParts& parts_;
  // The ranges that have a marker, once the running job has ended.
  std::set<OffsetInterval> stored_ranges_;
  // The loaded ranges that are not verified yet. They keep their markers.
  std::set<OffsetInterval> unverified_ranges_;
  // The verification of the first of those continues here.
  Offset next_offset_;
  bool is_verifying_ = false;
  bool is_writing_ = false;
  bool is_closed_ = false;
};

}  // namespace vrlog::storage
