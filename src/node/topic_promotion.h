#pragma once

#include <nlohmann/json.hpp>

#include <list>
#include <map>

#include "base/lifetime.h"
#include "control/agent.h"
#include "node/shard_set.h"

namespace vrlog::node {

// topic.promote. Without `force`, it is refused unless each partition has a stored MirrorLag which
// shows that the target has all records of the source. Beside a following mirror, it waits
// for a comparison that has begun after the call.
class TopicPromoter {
 public:
  explicit TopicPromoter(const ShardSet& shards) : shards_(shards) {}

  void promote_topic(control::Agent& agent, nlohmann::json arguments,
                     control::ClientCheck is_client_connected,
                     control::Agent::AdminCallback on_done);

  // By partition index and MirrorLag::session_id, the first comparison_number that a call has read.
  using FirstComparisons = std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t>;

 private:
  struct Call {
    control::Agent& agent;
    nlohmann::json arguments;
    control::ClientCheck is_client_connected;
    control::Agent::AdminCallback on_done;
    FirstComparisons first_comparisons;
    std::unique_ptr<io::Timer> timer;
  };
  using CallIterator = std::list<Call>::iterator;

  void query_progress(CallIterator call);
  void finish_call(CallIterator call, const Result<>& verdict);

  const ShardSet& shards_;
  std::list<Call> calls_;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
