#pragma once

#include <deque>
#include <memory>

#include "base/function.h"
#include "base/lifetime.h"
#include "base/permit_pool.h"
#include "io/event_loop.h"

namespace vrlog::storage {

// Grants one permit at a time, in the order of the requests.
class PermitQueue {
 public:
  explicit PermitQueue(io::EventLoop& loop) : loop_(loop) {}

  // on_acquired never runs inside this call. The permit must be destroyed on the loop's thread.
  void acquire_permit(Function<void(Permit)> on_acquired);

 private:
  void schedule_grant();

  io::EventLoop& loop_;
  // The first one holds the permit, or is about to get it.
  std::deque<Function<void(Permit)>> waiters_;
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
