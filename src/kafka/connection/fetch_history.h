#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/time.h"
#include "partition/requests.h"

namespace vrlog::kafka {

// What a connection's Fetch requests have measured, from which the next one plans its reads.
class FetchHistory {
 public:
  void record_read(TopicId topic, Bytes batches);
  // Returns the probable size of a read of max_size bytes or one batch, from a partition that has
  // record_count unread records. Returns nothing before the first read of topic.
  std::optional<std::int64_t> estimate_read_size(TopicId topic, std::int64_t record_count,
                                                 std::int64_t max_size) const;

  // A partition has reported its offsets after latency.
  void record_query(Duration latency);
  // Returns how long the next Fetch waits for the offsets of one partition while another has
  // records. It covers the partitions that have answered since the previous call, so a distant
  // partition is served, and one without a primary delays the others little.
  Duration take_query_timeout();

  bool has_partition(GroupId group) const { return partitions_.contains(group); }
  void record_offsets(GroupId group, const partition::FetchReply& offsets, MonotonicTime now);
  // Returns the latest offsets of group, if they arrived after min_time and include fetch_offset.
  std::optional<partition::FetchReply> find_offsets(GroupId group, Offset fetch_offset,
                                                    MonotonicTime min_time) const;
  // A query of query_time is late. Returns the time of the first such query since record_offsets.
  MonotonicTime record_silence(GroupId group, MonotonicTime query_time);

  // The client's epoch of group is below epoch. Returns the time of the first such call.
  MonotonicTime record_fence(GroupId group, LeaderEpoch epoch, MonotonicTime now);

  // Returns false if the client has already been redirected for group since start_time.
  bool claim_redirection(GroupId group, MonotonicTime start_time);

 private:
  // Each size rises at once and falls gradually, because only an underestimate wastes a read.
  struct TopicSizes {
    std::int64_t record_size = 0;
    std::int64_t batch_size = 0;
  };

  struct PartitionOffsets {
    partition::FetchReply offsets;
    MonotonicTime reply_time = MonotonicTime::min();
    MonotonicTime silence_start = MonotonicTime::max();
  };

  PartitionOffsets& get_partition(GroupId group);

  absl::flat_hash_map<TopicId, TopicSizes> topics_;
  absl::flat_hash_map<GroupId, PartitionOffsets> partitions_;
  Duration max_query_latency_{};
  std::map<GroupId, MonotonicTime> redirections_;
  std::map<GroupId, std::pair<LeaderEpoch, MonotonicTime>> fences_;
};

}  // namespace vrlog::kafka
