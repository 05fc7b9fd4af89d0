#include "replica/host/admission_pacer.h"

namespace vrlog::replica {
namespace {

// The delay rises from zero to kMaxDelay between these loads.
constexpr double kMinPacedLoad = 0.85;
constexpr double kFullyPacedLoad = 1.1;
constexpr Duration kMaxDelay = 1ms;
// The saving grows with the number of busy groups.
constexpr Duration kMaxDelayPerGroup = 150us;
// The entries of one group cost less than its requests would wait.
constexpr std::int64_t kMinGroupCount = 2;
// A shorter delay is not worth a timer.
constexpr Duration kMinDelay = 100us;
// With fewer requests, the shard is busy with other work, and a delay would join few of them.
constexpr Duration kMaxRequestInterval = 50us;
// The fixed cost of an entry is small beside that of a larger request.
constexpr std::size_t kMaxPacedSize = std::size_t{16} << 10U;

}  // namespace

void AdmissionPacer::record_load(double load, Duration sample_interval) {
  if (std::exchange(request_count_, 0) * kMaxRequestInterval < sample_interval) {
    delay_ = {};
    return;
  }
  // One delay after each sample counts the groups again.
  group_count_ = std::max(group_count_, kMinGroupCount);
  const double level =
      std::clamp((load - kMinPacedLoad) / (kFullyPacedLoad - kMinPacedLoad), 0.0, 1.0);
  // The delay lowers the load, so it would oscillate without smoothing.
  delay_ += (std::chrono::round<Duration>(level * kMaxDelay) - delay_) / 4;
}

void AdmissionPacer::record_request(Waiter& waiter, std::size_t size, bool is_first) {
  ++request_count_;
  if (size > kMaxPacedSize) return waiter.unlink();
  if (!is_first || delay_ < kMinDelay || group_count_ < kMinGroupCount || waiter.is_linked())
    return;
  if (waiters_.empty()) timer_->start_timer(std::min(delay_, group_count_ * kMaxDelayPerGroup));
  waiters_.push_back(waiter);
}

void AdmissionPacer::release_waiters() {
  group_count_ = std::ssize(waiters_);
  waiters_.clear_and_dispose([](Waiter* waiter) { waiter->on_released(); });
}

}  // namespace vrlog::replica
