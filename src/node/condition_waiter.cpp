#include "node/condition_waiter.h"

namespace vrlog::node {
namespace {

constexpr Duration kPollInterval = 5ms;

}  // namespace

void ConditionWaiter::wait_until(Condition condition, Duration timeout,
                                 Function<void(Result<>)> on_done) {
  const auto wait =
      waits_.insert(waits_.end(), {.condition = std::move(condition),
                                   .deadline = shards_.loop.get_monotonic_time() + timeout,
                                   .on_done = std::move(on_done)});
  wait->timer = shards_.loop.create_timer([this, wait] { poll_shards(wait); });
  poll_shards(wait);
}

void ConditionWaiter::poll_shards(std::list<Wait>::iterator wait) {
  auto handle_reasons = [this, wait](std::vector<std::string> reasons) {
    std::erase(reasons, "");
    if (!reasons.empty() && shards_.loop.get_monotonic_time() < wait->deadline) {
      wait->timer->start_timer(kPollInterval);
      return;
    }
    Function<void(Result<>)> on_done = std::move(wait->on_done);
    waits_.erase(wait);
    on_done(reasons.empty() ? Result<>() : make_error(ErrorCode::kTimeout, "{}", reasons.front()));
  };
  shards_.collect_from_all<std::string>(wait->condition, handle_reasons);
}

}  // namespace vrlog::node
