#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/time.h"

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

  // Returns false if the client has already been redirected for group since start_time.
  bool claim_redirection(GroupId group, MonotonicTime start_time);

 private:
  // Each size rises at once and falls gradually, because only an underestimate wastes a read.
  struct TopicSizes {
    std::int64_t record_size = 0;
    std::int64_t batch_size = 0;
  };

  absl::flat_hash_map<TopicId, TopicSizes> topics_;
  Duration max_query_latency_{};
  std::map<GroupId, MonotonicTime> redirections_;
};

}  // namespace vrlog::kafka
