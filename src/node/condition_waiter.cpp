#include "node/condition_waiter.h"

namespace vrlog::node {
namespace {

// A poll can visit thousands of replicas, and competes with the work for which it waits. The
// interval is therefore a fraction of the time since the first poll.
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 100ms;
constexpr int kPollIntervalDivisor = 16;

}  // namespace

void ConditionWaiter::wait_until(Condition condition, Duration timeout,
                                 Function<void(Result<>)> on_done) {
  const auto wait =
      waits_.insert(waits_.end(), {.condition = std::move(condition),
                                   .start_time = shards_.loop.get_monotonic_time(),
                                   .deadline = shards_.loop.get_monotonic_time() + timeout,
                                   .on_done = std::move(on_done)});
  wait->timer = shards_.loop.create_timer([this, wait] { poll_shards(wait); });
  poll_shards(wait);
}

void ConditionWaiter::poll_shards(std::list<Wait>::iterator wait) {
  auto handle_reasons = [this, wait](std::vector<std::string> reasons) {
    std::erase(reasons, "");
    if (const MonotonicTime now = shards_.loop.get_monotonic_time();
        !reasons.empty() && now < wait->deadline) {
      const Duration max_interval = std::min(kMaxPollInterval, wait->deadline - now);
      wait->timer->start_timer(
          std::max(kMinPollInterval,
                   std::min((now - wait->start_time) / kPollIntervalDivisor, max_interval)));
      return;
    }
    Function<void(Result<>)> on_done = std::move(wait->on_done);
    waits_.erase(wait);
    on_done(reasons.empty() ? Result<>() : make_error(ErrorCode::kTimeout, "{}", reasons.front()));
  };
  shards_.collect_from_all<std::string>(wait->condition, handle_reasons);
}

}  // namespace vrlog::node
