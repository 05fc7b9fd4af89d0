#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "format/range_file.h"
#include "partition/log_time.h"

// The replicated state of log compaction, and the command that changes it. See
// docs/internals/compaction.md.

namespace vrlog::partition {

struct CompactedRange {
  format::RangeFile file;
  std::uint64_t record_count = 0;
  // The size of its batches, as consumers receive them.
  std::uint64_t batch_size = 0;
  std::int64_t max_timestamp = INT64_MIN;
  std::optional<Offset> first_tombstone;

  bool operator==(const CompactedRange&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("file", self.file);
    field("record_count", self.record_count);
    field("batch_size", self.batch_size);
    field("max_timestamp", self.max_timestamp);
    field("first_tombstone", self.first_tombstone);
  }
};

// By how many bytes the retention span that contains offset becomes smaller.
struct SpanReduction {
  Offset offset;
  std::int64_t size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("offset", self.offset);
    field("size", self.size);
  }
};

// Replaces the records of the offsets [start, end) by those of result. The primary proposes it once
// a majority stores that file. Neither bound lies inside a batch or a compacted range.
struct CompactCommand {
  static constexpr FormatVersion kFirstVersion = format::RangeFile::kFirstVersion;

  LogTime log_time;
  // The command has no effect unless this follows CompactionState::revision.
  std::uint64_t revision = 0;
  Offset start;
  Offset end;
  // Absent if no record remains.
  std::optional<CompactedRange> result;
  std::vector<SpanReduction> reductions;
  // The last command of a pass raises CompactionState::examined_end.
  Offset examined_end;

  static void visit_fields(auto& self, auto& field) {
    field("log_time", self.log_time);
    field("revision", self.revision);
    field("start", self.start);
    field("end", self.end);
    field("result", self.result);
    field("reductions", self.reductions);
    field("examined_end", self.examined_end);
  }
};

// The records below end_offset have been compacted since log_time or earlier.
struct CompactionTime {
  Offset end_offset;
  LogTime log_time;

  bool operator==(const CompactionTime&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("end_offset", self.end_offset);
    field("log_time", self.log_time);
  }
};

// Beyond this count two neighbours merge, which delays the expiry of some tombstones. Changing it
// changes the replicated state.
inline constexpr std::size_t kMaxCompactionTimeCount = 64;

// Invariant: no two records below end_offset have the same key. A tombstone there therefore hides
// no value, and can be removed without restoring one.
struct CompactionState {
  // The records below it are in ranges, and the others in segments.
  Offset end_offset;
  // No record below it replaces one that remains below end_offset.
  Offset examined_end;
  // That of the last command.
  std::uint64_t revision = 0;
  // By increasing end. The offsets between two of them have no records. After bug 1201 of release
  // 1.6.0 two can overlap, and their common offsets belong to the first.
  std::vector<CompactedRange> ranges;
  // By increasing offset, from the first tombstone on.
  std::vector<CompactionTime> times;
  // The end of the last appended batch for which has_mirrored_gap holds.
  Offset sparse_end;

  // Returns the ranges that end above offset.
  std::span<const CompactedRange> list_ranges_from(Offset offset) const;
  bool has_file(const format::RangeFile& file) const;
  // Returns the offset below which every record has been compacted since log_time.
  Offset find_end_at_time(LogTime log_time) const;
  // Returns since when the first tombstone has been compacted.
  std::optional<LogTime> find_oldest_tombstone_time() const;
  // Fails unless command has the next revision, and replaces only whole ranges.
  Result<> check_command(const CompactCommand& command) const;

  void replace_ranges(const CompactCommand& command);
  void remove_ranges_below(Offset start_offset);

  bool operator==(const CompactionState&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("end_offset", self.end_offset);
    field("examined_end", self.examined_end);
    field("revision", self.revision);
    field("ranges", self.ranges);
    field("times", self.times);
    field("sparse_end", self.sparse_end);
  }
};

}  // namespace vrlog::partition
