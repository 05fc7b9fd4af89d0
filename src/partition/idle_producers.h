#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "partition/producer_state.h"

namespace vrlog::partition {

// The producers that have no batch in progress, in a third of the memory of active ones.
class IdleProducers {
 public:
  const auto& get_states() const { return states_; }
  std::size_t get_batch_count() const { return batch_count_; }

  void add_producer(ProducerState state);
  std::optional<ProducerState> take_producer(std::int64_t producer_id);
  // Removes the producers whose last_time is below min_time, and passes their IDs to on_expired.
  void expire_producers(LogTime min_time, absl::FunctionRef<void(std::int64_t)> on_expired);

 private:
  absl::btree_map<std::int64_t, ProducerState> states_;
  std::size_t batch_count_ = 0;
  // No last_time is lower.
  LogTime oldest_time_{INT64_MAX};
};

}  // namespace vrlog::partition
