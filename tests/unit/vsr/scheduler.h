#pragma once

#include <bit>
#include <functional>
#include <map>
#include <random>

#include "base/time.h"

namespace vrlog::vsr {

// Simulated time and randomness. Events with equal times run in the order of scheduling.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : generator_(seed) {}

  MonotonicTime get_time() const { return now_; }

  void schedule_event(MonotonicTime time, std::function<void()> event) {
    events_.emplace(time, std::move(event));
  }

  // Returns false if predicate is still false after timeout.
  bool run_until(const auto& predicate, Duration timeout) {
    const MonotonicTime deadline = now_ + timeout;
    while (!predicate()) {
      if (events_.empty() || events_.begin()->first > deadline) {
        now_ = deadline;
        return false;
      }
      const auto event = events_.extract(events_.begin());
      now_ = std::max(now_, event.key());
      event.mapped()();
    }
    return true;
  }

  std::uint64_t draw_integer(std::uint64_t bound = UINT64_MAX) { return generator_() % bound; }
  bool draw_percent(std::uint64_t percent) { return percent > 0 && draw_integer(100) < percent; }

  // Returns a duration in [min, max] whose logarithm is about uniform.
  Duration draw_duration(Duration min, Duration max) {
    const auto ratio = static_cast<std::uint64_t>(max / min);
    const Duration lower = min * (std::int64_t{1} << draw_integer(std::bit_width(ratio)));
    return std::min(max, lower + Duration(draw_integer(lower.count())));
  }

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return *(values.begin() + draw_integer(values.size()));
  }

 private:
  std::mt19937_64 generator_;
  MonotonicTime now_;
  std::multimap<MonotonicTime, std::function<void()>> events_;
};

}  // namespace vrlog::vsr
