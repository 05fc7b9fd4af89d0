#pragma once

#include <array>

#include "base/permit_pool.h"
#include "io/event_loop.h"
#include "storage/segment/intrusive_list.h"

namespace vrlog::storage {

// A callback that runs once for each registration, with the permit for one background write.
// Destroying it cancels the registration.
struct WriteTrigger : AutoUnlinkHook {
  explicit WriteTrigger(Function<void(Permit)> task) : callback(std::move(task)) {}

  Function<void(Permit)> callback;
  // When it entered size_class of WaitingWriters.
  MonotonicTime wait_start_time;
  std::uint8_t size_class = 0;
  bool is_due = false;
};

// The writers that are not due, ordered by their unwritten size times the duration of their wait.
// A log's write size is then proportional to the square root of its rate, which needs the fewest
// writes for a given amount of memory. See journal/design/write-order.md.
class WaitingWriters {
 public:
  explicit WaitingWriters(const io::EventLoop& loop) : loop_(loop) {}

  // writer must be unlinked, or in this object. Its wait restarts each time that size doubles.
  void add_writer(WriteTrigger& writer, std::size_t size);
  // Returns null if no writer waits.
  WriteTrigger* find_first_writer();

 private:
  const io::EventLoop& loop_;
  // List n has the sizes below 2^n KiB, and the last one has all larger sizes too.
  std::array<IntrusiveList<WriteTrigger>, 9> lists_;
};

}  // namespace vrlog::storage
