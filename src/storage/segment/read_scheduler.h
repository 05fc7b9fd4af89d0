#pragma once

#include <deque>

#include "io/event_loop.h"

namespace vrlog::storage {

// Starts the large file reads of one shard. While the shard appends, they run one at a time,
// because a WAL write waits in the device for the reads before it.
// See journal/design/background-disk-work.md.
class ReadScheduler {
 public:
  // Starts a read, and calls on_done when it has completed.
  using ReadStarter = Function<void(Task on_done)>;

  // How long the shard counts as appending after an append.
  static constexpr Duration kAppendWindow = 250ms;
  // The longest time for which a read delays the next one. Reads therefore overlap on a slow or
  // saturated disk, where consumers would otherwise fall behind the producers.
  static constexpr Duration kMaxReadInterval = 4ms;

  explicit ReadScheduler(io::EventLoop& loop);

  void record_append() { append_window_end_ = loop_.get_monotonic_time() + kAppendWindow; }
  bool is_appending() const { return loop_.get_monotonic_time() < append_window_end_; }
  // Reads start in order, possibly inside the call.
  void schedule_read(ReadStarter start_read);
  // Starts every waiting read now, so that a log that closes does not wait for its turn.
  void start_all_reads();

 private:
  void start_next_read();

  io::EventLoop& loop_;
  MonotonicTime append_window_end_ = MonotonicTime::min();
  std::deque<ReadStarter> waiting_reads_;
  std::uint64_t started_count_ = 0;
  // The latest read has neither completed nor reached kMaxReadInterval.
  bool is_busy_ = false;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace vrlog::storage
