#include "node/replica/transfer_limiter.h"

namespace vrlog::node {
namespace {

constexpr std::size_t kMaxPermitCount = 4;

}  // namespace

Duration compute_transfer_time(std::size_t size, std::uint64_t bytes_per_second) {
  return Duration(size * std::nano::den / std::max<std::uint64_t>(bytes_per_second, 1));
}

TransferLimiter::TransferLimiter(io::EventLoop& loop, std::uint64_t bytes_per_second)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      next_grant_time_(loop.get_monotonic_time()),
      timer_(loop.create_timer([this] { grant_permit(); })) {}

void TransferLimiter::acquire_permit(Function<void(Permit)> on_acquired) {
  waiters_.push_back(std::move(on_acquired));
  schedule_grant();
}

void TransferLimiter::charge_bytes(std::size_t size) {
  // The chunk has already taken some of its time.
  const Duration cost = compute_transfer_time(size, bytes_per_second_);
  next_grant_time_ = std::max(next_grant_time_ + cost, loop_.get_monotonic_time());
  grant_times_.push_back(next_grant_time_);
  schedule_grant();
}

void TransferLimiter::schedule_grant() {
  if (waiters_.empty() || permit_count_ == kMaxPermitCount) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  timer_->start_timer(grant_times_.empty() ? Duration::zero()
                                           : std::max(grant_times_.front(), now) - now);
}

void TransferLimiter::grant_permit() {
  Function<void(Permit)> on_acquired = std::move(waiters_.front());
  waiters_.pop_front();
  if (!grant_times_.empty()) grant_times_.pop_front();
  ++permit_count_;
  schedule_grant();
  on_acquired(Permit(nullptr, lifetime_.guard_callback([this](void* /*unused*/) {
    --permit_count_;
    schedule_grant();
  })));
}

}  // namespace vrlog::node
