#pragma once

#include <map>
#include <vector>

#include "bench/load/options.h"
#include "bench/load/recorder.h"

namespace vrlog::bench {

struct OffsetRange {
  std::int64_t start = 0;
  std::int64_t end = 0;
};

// A consumer's state in one partition.
struct Cursor {
  std::uint32_t partition;
  // start is the next offset to read.
  OffsetRange remaining;
  RangeLog log;
  StallTracker stalls{};

  bool is_finished() const { return remaining.start >= remaining.end; }
};

enum class ConsumerRole : std::uint8_t {
  // Reads new records, and measures the time from their scheduled send.
  kTail,
  // Reads the records that existed at the start, and measures throughput.
  kReplay,
  // Reads the run's records after the load, and measures nothing.
  kVerify,
};

// Verifies and records what one consumer reads on one thread.
class ReadTracker {
 public:
  ReadTracker(Recorder& recorder, const ConsumerOptions& options, ConsumerRole role,
              const std::map<std::uint32_t, OffsetRange>& offsets);

  std::map<std::uint32_t, Cursor>& get_cursors() { return cursors_; }
  // Returns how long the consumer must wait to stay below its rate limit.
  Duration get_throttle_delay() const;

  void record_read(Cursor& cursor, std::int64_t offset, Bytes key, Bytes value, Timestamp now);
  // Call it when the broker has deleted the records below start_offset.
  void skip_deleted_records(Cursor& cursor, std::int64_t start_offset);

 private:
  Recorder& recorder_;
  const ConsumerOptions& options_;
  ConsumerRole role_;
  Timestamp start_time_;
  std::uint64_t replayed_bytes_ = 0;
  std::map<std::uint32_t, Cursor> cursors_;
};

}  // namespace vrlog::bench
