#include "replica/transfer/transfer_limiter.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kBasePermitCount = 4;
// Thousands of transfers have small chunks, and each step takes a long event-loop iteration.
constexpr std::size_t kWaitersPerExtraPermit = 128;
constexpr std::uint64_t kGrantsPerOldestWaiter = 8;

}  // namespace

Duration compute_transfer_time(std::size_t size, std::uint64_t bytes_per_second) {
  return Duration(size * std::nano::den / std::max<std::uint64_t>(bytes_per_second, 1));
}

TransferLimiter::TransferLimiter(io::EventLoop& loop, std::uint64_t bytes_per_second)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      next_grant_time_(loop.get_monotonic_time()),
      timer_(loop.create_timer([this] { grant_due_permits(); })) {}

void TransferLimiter::acquire_permit(Function<void(Permit)> on_acquired,
                                     std::int64_t remaining_chunk_count) {
  const std::uint64_t index = grant_count_ + waiters_.size();
  waiters_[index] = {remaining_chunk_count, std::move(on_acquired)};
  priorities_.emplace(remaining_chunk_count, index);
  schedule_grant();
}

void TransferLimiter::charge_bytes(std::size_t size) {
  // The chunk has already taken some of its time.
  const Duration cost = compute_transfer_time(size, bytes_per_second_);
  next_grant_time_ = std::max(next_grant_time_ + cost, loop_.get_monotonic_time());
  grant_times_.push_back(next_grant_time_);
  schedule_grant();
}

void TransferLimiter::discard_charges() {
  next_grant_time_ = loop_.get_monotonic_time();
  grant_times_.clear();
  schedule_grant();
}

bool TransferLimiter::can_grant_permit() const {
  return !waiters_.empty() &&
         permit_count_ < kBasePermitCount + (waiters_.size() / kWaitersPerExtraPermit);
}

void TransferLimiter::schedule_grant() {
  if (!can_grant_permit()) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  timer_->start_timer(grant_times_.empty() ? Duration::zero()
                                           : std::max(grant_times_.front(), now) - now);
}

void TransferLimiter::grant_due_permits() {
  for (std::size_t count = 1 + (waiters_.size() / kWaitersPerExtraPermit); count > 0; --count) {
    if (!can_grant_permit()) return;
    if (!grant_times_.empty() && grant_times_.front() > loop_.get_monotonic_time()) break;
    grant_permit();
  }
  schedule_grant();
}

void TransferLimiter::grant_permit() {
  const bool is_oldest_due = ++grant_count_ % kGrantsPerOldestWaiter == 0;
  const std::uint64_t index = is_oldest_due ? waiters_.begin()->first : priorities_.begin()->second;
  Waiter waiter = std::move(waiters_.extract(index).mapped());
  priorities_.erase({waiter.remaining_chunk_count, index});
  if (!grant_times_.empty()) grant_times_.pop_front();
  ++permit_count_;
  waiter.on_acquired(Permit(nullptr, lifetime_.guard_callback([this](void* /*unused*/) {
    --permit_count_;
    schedule_grant();
  })));
}

}  // namespace vrlog::replica
