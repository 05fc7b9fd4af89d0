#pragma once

#include <deque>
#include <mutex>

#include "cli/admin_client.h"
#include "cli/mirror/options.h"
#include "cli/mirror/status.h"
#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

// Keeps the retention.bytes of each target topic at or above the size of the copy of the records
// that the source retains, which can exceed their size in the source. Any thread may use it.
class RetentionGuard {
 public:
  RetentionGuard(const MirrorOptions& options, MirrorStatus& status, TargetCluster target,
                 AdminClient admin)
      : options_(options), status_(status), target_(std::move(target)), admin_(std::move(admin)) {}

  // start_offsets must be those of a verified source.
  void record_source_starts(const OffsetMap& start_offsets);
  // Calls alter_topic with settings, whose retention.bytes it first raises as far as the copy
  // requires. topic is the target's entry of topic.list.
  Result<> apply_settings(const Json& topic, Properties settings,
                          absl::FunctionRef<Result<>(Properties)> alter_topic);
  // Precedes each append. Raises a copied limit, and fails if that of --config is too low.
  Result<> reserve_extent(const PartitionId& id, const CopyExtent& extent);

 private:
  // The part of a partition's copy, below end_offset, whose records the source retains.
  struct RetainedCopy {
    std::deque<CopyExtent> extents;
    std::int64_t size = 0;
    std::int64_t end_offset = 0;

    void add_extent(const CopyExtent& extent);
    void remove_extents_from(std::int64_t offset);
    void remove_expired_extents(std::int64_t source_start);
  };

  struct TopicState {
    std::uint64_t topic_id = 0;
    // The target's retention.bytes. -1 means no limit.
    std::int64_t limit = -1;
    std::map<std::int32_t, RetainedCopy> partitions;
  };

  // Reads the batches below end_offset that this process has neither appended nor read before.
  Result<> measure_copy(const PartitionId& id, std::int64_t end_offset);
  // Returns the limit for a topic that has current_limit, and gets the lower requested_limit.
  Result<std::int64_t> choose_lower_limit(const Json& topic, std::int64_t current_limit,
                                          std::int64_t requested_limit);
  // Returns a limit that exceeds copy_size, or an error if limit is that of --config.
  Result<std::int64_t> choose_raised_limit(const std::string& topic, std::int64_t limit,
                                           std::int64_t copy_size);

  const MirrorOptions& options_;
  MirrorStatus& status_;
  // Held during requests, so that no append is reserved while a limit changes.
  std::mutex mutex_;
  TargetCluster target_;
  AdminClient admin_;
  OffsetMap source_starts_;
  std::map<std::string, TopicState> topics_;
};

}  // namespace vrlog::cli
