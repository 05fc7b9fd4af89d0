#pragma once

#include <list>

#include "io/event_loop.h"

namespace vrlog::storage {

// Runs task on the event loop once the jobs that are in queue now have ended.
inline void run_after_jobs(io::DiskQueue& queue, Task task) {
  queue.enqueue_job([task = std::move(task)](io::Disk&) mutable { return std::move(task); });
}

// Runs file operations that allocate space, in order. One that fails with kNoSpace runs again from
// its start after a delay, so it must not rely on anything that the failed run wrote. Any other
// error stops the queue. A completion may destroy the queue.
class FileQueue {
 public:
  using Work = Function<Result<>(io::Disk&)>;

  // on_error receives every error, kNoSpace included.
  FileQueue(io::EventLoop& loop, Function<void(const Error&)> on_error);

  void submit_work(Work work, Task on_done);
  // Drops all completions, and all work that is not running.
  void cancel_work();
  // Runs task once the running work has ended, even with an error.
  void wait_for_job(Task task) { run_after_jobs(*queue_, std::move(task)); }
  bool is_running() const { return is_running_; }

 private:
  struct Item {
    std::shared_ptr<Work> work;
    Task on_done;
  };

  void start_next();
  void handle_result(const Work* work, const Result<>& result);

  Function<void(const Error&)> on_error_;
  std::list<Item> items_;
  bool is_running_ = false;
  std::unique_ptr<io::DiskQueue> queue_;
  std::unique_ptr<io::Timer> retry_timer_;
};

}  // namespace vrlog::storage
