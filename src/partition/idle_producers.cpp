#include "partition/idle_producers.h"

namespace vrlog::partition {

void IdleProducers::add_producer(ProducerState state) {
  batch_count_ += state.window.size();
  oldest_time_ = std::min(oldest_time_, state.last_time);
  const std::int64_t producer_id = state.producer_id;
  states_.try_emplace(states_.end(), producer_id, std::move(state));
}

std::optional<ProducerState> IdleProducers::take_producer(std::int64_t producer_id) {
  auto node = states_.extract(producer_id);
  if (node.empty()) return std::nullopt;
  batch_count_ -= node.mapped().window.size();
  return std::move(node.mapped());
}

void IdleProducers::expire_producers(LogTime min_time,
                                     absl::FunctionRef<void(std::int64_t)> on_expired) {
  if (min_time <= oldest_time_) return;
  oldest_time_ = LogTime{INT64_MAX};
  absl::erase_if(states_, [&](const auto& entry) {
    const ProducerState& state = entry.second;
    if (state.last_time >= min_time) {
      oldest_time_ = std::min(oldest_time_, state.last_time);
      return false;
    }
    batch_count_ -= state.window.size();
    on_expired(state.producer_id);
    return true;
  });
}

}  // namespace vrlog::partition
