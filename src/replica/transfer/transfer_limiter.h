#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/lifetime.h"
#include "io/event_loop.h"

namespace vrlog::replica {

// Bounds the rate and the number of the chunks that one shard copies from its peers at a time.
class TransferLimiter {
 public:
  // The right to copy one chunk. Destroying the last copy returns it.
  using Permit = std::shared_ptr<void>;

  TransferLimiter(io::EventLoop& loop, std::uint64_t bytes_per_second);

  void set_rate(std::uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // Ends the delay that charge_bytes has caused so far.
  void discard_charges();
  // Grants permits by increasing remaining_chunk_count, then in order, and never inside this call.
  // Transfers therefore end one after another. Every eighth permit goes to the oldest waiter, so
  // that none starves. See journal/design/rebuild-beside-appends.md.
  void acquire_permit(Function<void(Permit)> on_acquired, std::int64_t remaining_chunk_count = 0);
  // Delays later permits by the time that size bytes take at the rate. At most once a permit.
  void charge_bytes(std::size_t size);

 private:
  struct Waiter {
    std::int64_t remaining_chunk_count = 0;
    Function<void(Permit)> on_acquired;
  };

  bool can_grant_permit() const;
  void schedule_grant();
  void grant_due_permits();
  void grant_permit();

  io::EventLoop& loop_;
  std::uint64_t bytes_per_second_;
  std::size_t permit_count_ = 0;
  MonotonicTime next_grant_time_;
  // Each charge delays one grant, so that concurrent transfers alternate and do not form bursts.
  std::deque<MonotonicTime> grant_times_;
  std::uint64_t grant_count_ = 0;
  // By arrival index.
  std::map<std::uint64_t, Waiter> waiters_;
  // The remaining chunk count and the arrival index of each waiter.
  std::set<std::pair<std::int64_t, std::uint64_t>> priorities_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

// Returns the time that size bytes take at bytes_per_second.
Duration compute_transfer_time(std::size_t size, std::uint64_t bytes_per_second);

}  // namespace vrlog::replica
