#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "io/event_loop.h"
#include "io/linux/thread_class.h"

namespace vrlog::io {

// Runs blocking tasks. It starts a thread only when a task finds none idle. If the kernel refuses
// one, the task waits for a thread that exists.
class WorkerPool {
 public:
  WorkerPool(const char* thread_name, std::size_t max_thread_count,
             ThreadClass thread_class = ThreadClass::kDefault)
      : thread_name_(thread_name),
        max_thread_count_(max_thread_count),
        thread_class_(thread_class) {}
  // Waits for the running tasks and drops the others.
  ~WorkerPool();

  // All are thread-safe. After reserve_thread has succeeded, every task runs.
  Result<> reserve_thread();
  // If task has not started by start_deadline, later tasks overtake it for up to a minute.
  void enqueue_task(Task task, MonotonicTime start_deadline = MonotonicTime::max());
  // task runs before all waiting tasks of enqueue_task.
  void enqueue_urgent_task(Task task);
  std::size_t count_waiting_tasks();
  // It stops no thread that has started.
  void set_max_thread_count(std::size_t count);

 private:
  struct QueuedTask {
    Task task;
    MonotonicTime start_deadline = MonotonicTime::max();
  };
  using TaskQueue = std::deque<QueuedTask>;

  void add_task(TaskQueue& queue, QueuedTask task);
  // The next three require mutex_.
  std::size_t count_tasks() const {
    return tasks_.size() + urgent_tasks_.size() + overdue_tasks_.size();
  }
  TaskQueue& select_queue();
  Result<> start_thread();
  void run_worker();

  const char* thread_name_;
  std::size_t max_thread_count_;
  ThreadClass thread_class_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  TaskQueue tasks_;
  TaskQueue urgent_tasks_;
  TaskQueue overdue_tasks_;
  std::vector<std::thread> threads_;
  std::size_t idle_count_ = 0;
  bool is_stopping_ = false;
};

// Returns a queue whose jobs run on pool and whose completions run on loop.
std::unique_ptr<DiskQueue> create_serial_queue(WorkerPool& pool, EventLoop& loop);

}  // namespace vrlog::io
