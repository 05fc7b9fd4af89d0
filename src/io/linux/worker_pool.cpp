#include "io/linux/worker_pool.h"

#include <pthread.h>

#include <list>

#include "base/node_problem.h"

namespace vrlog::io {
namespace {

constexpr Duration kMaxOverdueTime = 1min;

class SerialQueue final : public DiskQueue {
 public:
  SerialQueue(WorkerPool& pool, EventLoop& loop) : pool_(pool), loop_(loop) {}

  ~SerialQueue() override {
    if (!state_) return;
    state_->is_closed = true;
    std::list<Job> dropped_jobs;
    const std::lock_guard lock(state_->mutex);
    dropped_jobs.swap(state_->jobs);
  }

  void enqueue_job(Job job) override {
    if (!state_) state_ = std::make_shared<State>(pool_, loop_);
    {
      const std::lock_guard lock(state_->mutex);
      state_->jobs.push_back(std::move(job));
      if (std::exchange(state_->is_scheduled, true)) return;
    }
    schedule_job(state_);
  }

 private:
  struct State {
    WorkerPool& pool;
    EventLoop& loop;
    // Used only on the loop.
    bool is_closed = false;
    std::mutex mutex{};
    std::list<Job> jobs{};
    bool is_scheduled = false;
  };

  // One job for each pool task, so that a long queue does not starve the others.
  static void schedule_job(const std::shared_ptr<State>& state) {
    state->pool.enqueue_task([state] { run_job(state); });
  }

  static void run_job(const std::shared_ptr<State>& state) {
    std::unique_lock lock(state->mutex);
    if (state->jobs.empty()) return;
    Job job = std::move(state->jobs.front());
    state->jobs.pop_front();
    lock.unlock();

    Task completion = job(state->loop.get_disk());
    job = nullptr;
    if (completion) {
      state->loop.post_task([state, completion = std::move(completion)]() mutable {
        if (!state->is_closed) completion();
      });
    }

    lock.lock();
    state->is_scheduled = !state->jobs.empty();
    if (state->is_scheduled) schedule_job(state);
  }

  WorkerPool& pool_;
  EventLoop& loop_;
  // Null until the first job, which most queues of an idle replica never get.
  std::shared_ptr<State> state_;
};

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

Result<> WorkerPool::reserve_thread() {
  const std::lock_guard lock(mutex_);
  return threads_.empty() ? start_thread() : Result<>();
}

Result<> WorkerPool::start_thread() {
  try {
    threads_.emplace_back([this] { run_worker(); });
  } catch (const std::system_error& cause) {
    auto error =
        make_error(ErrorCode::kUnavailable,
                   "cannot start a {} thread: {}; raise RLIMIT_NPROC, TasksMax or RLIMIT_AS",
                   thread_name_, cause.code().message());
    record_process_problem(NodeProblem::kThreads, error.value().message, 1min);
    return error;
  }
  ++idle_count_;
  return {};
}

void WorkerPool::enqueue_task(Task task, MonotonicTime start_deadline) {
  add_task(tasks_, {std::move(task), start_deadline});
}

void WorkerPool::enqueue_urgent_task(Task task) { add_task(urgent_tasks_, {std::move(task)}); }

void WorkerPool::add_task(TaskQueue& queue, QueuedTask task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    queue.push_back(std::move(task));
    if (count_tasks() > idle_count_ && threads_.size() < max_thread_count_)
      std::ignore = start_thread();
  }
  has_work_.notify_one();
}

std::size_t WorkerPool::count_waiting_tasks() {
  const std::lock_guard lock(mutex_);
  return count_tasks();
}

void WorkerPool::set_max_thread_count(std::size_t count) {
  const std::lock_guard lock(mutex_);
  max_thread_count_ = count;
}

WorkerPool::TaskQueue& WorkerPool::select_queue() {
  if (!urgent_tasks_.empty()) return urgent_tasks_;
  const MonotonicTime now = std::chrono::steady_clock::now();
  for (; !tasks_.empty() && tasks_.front().start_deadline < now; tasks_.pop_front())
    overdue_tasks_.push_back(std::move(tasks_.front()));
  if (overdue_tasks_.empty()) return tasks_;
  const bool is_starved = overdue_tasks_.front().start_deadline + kMaxOverdueTime < now;
  return tasks_.empty() || is_starved ? overdue_tasks_ : tasks_;
}

void WorkerPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), thread_name_);
  set_thread_class(thread_class_);
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return is_stopping_ || count_tasks() != 0; });
    if (is_stopping_) return;
    TaskQueue& queue = select_queue();
    Task task = std::move(queue.front().task);
    queue.pop_front();
    --idle_count_;
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    ++idle_count_;
  }
}

std::unique_ptr<DiskQueue> create_serial_queue(WorkerPool& pool, EventLoop& loop) {
  return std::make_unique<SerialQueue>(pool, loop);
}

}  // namespace vrlog::io
