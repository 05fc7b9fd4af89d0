#pragma once

#include "storage/segment/deferred_compressor.h"

namespace vrlog::storage {

class SegmentListener {
 public:
  virtual ~SegmentListener() = default;

  // A write or sync failed. The log writes nothing more.
  virtual void handle_segment_error(const Error& error) = 0;
  // is_backlogged returned true and may now return false.
  virtual void handle_backlog_change() = 0;
  // find_damaged_range has a range to report.
  virtual void handle_damage() {}
  // The log will discard no batch below this offset, except by retention.
  virtual Offset get_applied_end() const = 0;
  // Returns the oldest of the replicated layouts of range. A revert checks only those layouts.
  virtual SegmentLayout find_oldest_layout(OffsetInterval /*range*/) const {
    return kMinSegmentLayout;
  }
};

// The members of one SegmentLog that its recovery, retention and repair share.
struct SegmentParts {
  SegmentCache& cache;
  SegmentListener& listener;
  SegmentTable& table;
  SegmentWriter& writer;
  DamageSet& damage;
  SegmentReader& reader;
  io::DiskQueue& maintenance_queue;
  DeferredCompressor& compressor;
};

}  // namespace vrlog::storage
