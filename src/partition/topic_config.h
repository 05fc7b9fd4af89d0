#pragma once

#include <cstdint>
#include <optional>

#include "base/compaction_policy.h"
#include "base/ids.h"

namespace vrlog::partition {

inline constexpr std::int64_t kMillisecondsPerDay = std::int64_t{24} * 60 * 60 * 1000;

enum class TimestampType : std::uint8_t { kCreateTime, kLogAppendTime };

// The topic settings that a partition acts on. They are soft state: the primary reads them, and
// replicates its decisions. A negative retention limit means no limit.
struct TopicConfig {
  std::int64_t retention_ms = 30 * kMillisecondsPerDay;
  std::int64_t retention_bytes = -1;
  std::int64_t segment_bytes = std::int64_t{256} << 20U;
  std::int64_t segment_ms = 7 * kMillisecondsPerDay;
  TimestampType timestamp_type = TimestampType::kCreateTime;
  // How long DeleteRecords can be undone.
  std::int64_t deletion_delay_ms = 0;
  // The topic is deleted, and can still be restored. The partition serves no request.
  bool is_deleted = false;
  // The partition takes only mirrored batches. Otherwise it takes none.
  bool is_mirror_target = false;
  // A deleted topic may have had this name. Its producers then continue their sequences here.
  bool may_have_predecessor = false;
  // An earlier or later topic has had this name, possibly while this one was deleted.
  bool has_shared_name = false;
  // Another topic has had this name while this one was deleted.
  bool has_successor = false;
  // The topic was restored under another name, whose clients can have the epochs of other topics.
  bool is_renamed = false;
  // Exceeds the leader epochs that clients remember from a deleted topic of this name.
  LeaderEpoch min_leader_epoch;
  // Replies have it in place of every lower epoch. Such an epoch in a request is another topic's.
  LeaderEpoch min_record_epoch;
  // Set while the primary compacts the partition.
  std::optional<CompactionPolicy> compaction;

  bool operator==(const TopicConfig&) const = default;
};

}  // namespace vrlog::partition
