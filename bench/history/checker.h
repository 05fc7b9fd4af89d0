#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "bench/history/history.h"
#include "bench/history/partition_filter.h"

namespace vrlog::bench {

enum class Violation : std::uint8_t {
  // The offset of an acknowledged record holds another record, or consumers skipped it.
  kLost,
  // No consumer reached the offset of an acknowledged record.
  kUnread,
  // One record is stored at two offsets.
  kDuplicate,
  // A producer's records are stored out of order, or a consumer's offsets did not increase.
  kReordered,
  // A consumer's offsets are not consecutive.
  kGap,
  // A record fails its checksum, or two reads of one offset differ.
  kChanged,
  // A generator whose history is present never sent the record.
  kUnsent,
};

inline constexpr std::array<std::string_view, 7> kViolationNames = {
    "lost", "unread", "duplicate", "reordered", "gap", "changed", "unsent"};

struct CheckResult {
  std::uint64_t sent_count = 0;
  std::uint64_t acknowledged_count = 0;
  // Acknowledged records that a consumer read, intact and at their offset.
  std::uint64_t verified_count = 0;
  // Acknowledged records that retention deleted before a consumer read them.
  std::uint64_t expired_count = 0;
  // Distinct offsets that were read.
  std::uint64_t read_count = 0;
  // Records without a valid checksum below the first acknowledged offset of their partition.
  std::uint64_t foreign_count = 0;
  // Counts records, by Violation.
  std::array<std::uint64_t, kViolationNames.size()> violation_counts{};
  std::vector<std::string> examples;

  std::uint64_t get_violation_count() const;
};

// Checks partitions in parallel. Each needs memory in proportion to its own ranges.
Result<CheckResult> check_history(const History& history, const PartitionFilter& filter = {});

}  // namespace vrlog::bench
