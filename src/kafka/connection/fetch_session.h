#pragma once

#include "kafka/protocol/fetch.h"

namespace vrlog::kafka {

// A connection's fetch session (KIP-227). Its incremental requests and responses name only the
// partitions that have changed. It ends with the first response in which a partition has an error,
// so it holds only partitions that exist and that the user may read.
class FetchSession {
 public:
  // Returns whether request, a full one, asks for a session and is large enough to gain from it.
  static bool should_open(const protocol::FetchRequest& request);

  FetchSession(std::int32_t id, protocol::ApiVersion version,
               const protocol::FetchRequest& request);

  bool is_next_request(const protocol::FetchRequest& request, protocol::ApiVersion version) const;
  // Applies the next request, and returns the equivalent full request.
  protocol::FetchRequest expand_request(protocol::FetchRequest request);
  // response answers the last full or expanded request. This sets its session_id, and removes the
  // unchanged partitions if the request was incremental.
  void reduce_response(protocol::FetchResponse& response);

 private:
  struct Partition {
    protocol::FetchPartition query;
    // As last sent to the client.
    std::int64_t high_watermark = -1;
    std::int64_t last_stable_offset = -1;
    std::int64_t log_start_offset = -1;
    bool had_records = false;
  };
  using Topic = protocol::FetchTopicOf<Partition>;

  void update_partitions(const std::vector<protocol::FetchTopic>& changes);
  void forget_partitions(const std::vector<protocol::FetchTopicOf<std::int32_t>>& forgotten);
  bool can_continue_after(const protocol::FetchResponse& response) const;

  // 0 once the session has ended.
  std::int32_t id_;
  protocol::ApiVersion version_;
  std::int32_t epoch_ = 0;
  bool is_response_pending_ = true;
  std::vector<Topic> topics_;
};

}  // namespace vrlog::kafka
