#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/function.h"
#include "io/clock.h"
#include "io/disk.h"
#include "io/network.h"

namespace vrlog::io {

// Runs its callback once for each start_timer. Destroying it cancels it, also inside the callback.
class Timer {
 public:
  virtual ~Timer() = default;

  // Replaces any earlier deadline.
  virtual void start_timer(Duration delay) = 0;
  virtual void cancel_timer() = 0;
};

// Each priority has its own worker threads, so bulk work never delays a durable record.
enum class DiskPriority : std::uint8_t {
  kAgreement,
  kRead,
  kBackground,
  kDecompression,
  kWriteBack,
  kSnapshot,
  // For batches that can take many milliseconds. It yields its core to the event loops.
  kLargeDecompression,
  // For log compaction, which yields its core in the same way.
  kCompaction
};

// Runs blocking jobs off the event loop, one at a time and in order. Different queues run
// concurrently, and a queue is cheap. A job must own or share everything that it touches.
// Destroying the queue does not block: it drops all completions and the jobs that have not started.
class DiskQueue {
 public:
  // A job returns its completion, which runs on the event loop.
  using Job = Function<Task(Disk&)>;

  virtual ~DiskQueue() = default;

  virtual void enqueue_job(Job job) = 0;

  // Runs work(disk) off the event loop, and then on_done(its result) on the event loop.
  template <typename Work, typename Callback>
  void submit_job(Work work, Callback on_done) {
    enqueue_job([work = std::move(work), on_done = std::move(on_done)](Disk& disk) mutable -> Task {
      return [result = work(disk), on_done = std::move(on_done)]() mutable {
        on_done(std::move(result));
      };
    });
  }
};

// One shard's thread, and its only source of time, randomness and I/O. Only post_task is
// thread-safe.
//
// An iteration handles ready input, timers, completions and posted tasks, then runs deferred tasks
// until none is left, and then sends the queued output of all streams. If background jobs exist, it
// runs a slice of them next, and then their deferred tasks and output.
class EventLoop : public Clock {
 public:
  // Runs task in a later iteration. Tasks from one thread run in order.
  virtual void post_task(Task task) = 0;
  // Runs task at the end of this iteration, after earlier deferred tasks. This batches work.
  virtual void defer_task(Task task) = 0;
  // Calls run_step until it returns false, for work that grows with the number of groups. All jobs
  // take turns within one short slice of each iteration, so a step should take microseconds.
  virtual void start_background_job(Function<bool()> run_step) = 0;
  virtual std::unique_ptr<Timer> create_timer(Task on_expiry) = 0;

  virtual std::unique_ptr<DiskQueue> create_disk_queue(DiskPriority priority) = 0;
  // Starts file->write_at with the least possible latency; the WAL uses it. Concurrent writes
  // complete in any order.
  virtual void start_write(std::shared_ptr<File> file, std::uint64_t position, Buffer bytes,
                           Function<void(Result<>)> on_done) = 0;

  virtual Disk& get_disk() = 0;
  virtual Network& get_network() = 0;
  // Cryptographically strong on Linux, and seeded in the simulator.
  virtual std::uint64_t generate_random() = 0;
};

}  // namespace vrlog::io
