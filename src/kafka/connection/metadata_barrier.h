#pragma once

#include "base/lifetime.h"
#include "kafka/backend.h"

namespace vrlog::kafka {

// Runs Backend::sync_metadata for a shard's requests, one call at a time.
class MetadataBarrier {
 public:
  using Callback = Function<void(bool is_current)>;

  explicit MetadataBarrier(Backend& backend) : backend_(backend) {}

  // Passes to on_done the result of a sync_metadata call that starts after this call.
  void add_waiter(Callback on_done) {
    next_waiters_.push_back(std::move(on_done));
    start_sync();
  }

 private:
  void start_sync() {
    if (next_waiters_.empty() || std::exchange(is_syncing_, true)) return;
    backend_.sync_metadata(lifetime_.guard_callback(
        [this, waiters = std::exchange(next_waiters_, {})](bool is_current) mutable {
          for (Callback& waiter : waiters) waiter(is_current);
          is_syncing_ = false;
          start_sync();
        }));
  }

  Backend& backend_;
  std::vector<Callback> next_waiters_;
  bool is_syncing_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
