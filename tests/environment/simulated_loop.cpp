#include "environment/simulated_loop.h"

#include <deque>

namespace vrlog::environment {
namespace {

constexpr Duration kNever = Duration::max();

class SimulatedTimer final : public io::Timer {
 public:
  SimulatedTimer(SimulatedLoop& loop, Scheduler& scheduler, Task on_expiry)
      : state_(std::make_shared<State>(loop, scheduler, std::move(on_expiry))) {}
  ~SimulatedTimer() override {
    state_->deadline = kNever;
    if (!state_->is_in_callback) state_->on_expiry = nullptr;
  }

  void start_timer(Duration delay) override {
    state_->deadline = state_->scheduler.get_elapsed_time() + std::clamp(delay, {}, kNever / 2);
    schedule_wakeup(state_);
  }

  void cancel_timer() override { state_->deadline = kNever; }

 private:
  struct State {
    SimulatedLoop& loop;
    Scheduler& scheduler;
    Task on_expiry;
    Duration deadline = kNever;
    // The time of the earliest scheduled event. Postponing the deadline schedules no other.
    Duration wakeup_time = kNever;
    bool is_in_callback = false;
  };

  static void schedule_wakeup(const std::shared_ptr<State>& state) {
    if (state->deadline >= state->wakeup_time) return;
    state->wakeup_time = state->deadline;
    const Duration delay = state->deadline - state->scheduler.get_elapsed_time();
    state->loop.schedule_task(delay, [state = state] { handle_wakeup(state); });
  }

  static void handle_wakeup(const std::shared_ptr<State>& state) {
    const Duration now = state->scheduler.get_elapsed_time();
    if (state->wakeup_time > now) return;
    state->wakeup_time = kNever;
    if (state->deadline > now) return schedule_wakeup(state);
    state->deadline = kNever;
    state->is_in_callback = true;
    state->on_expiry();
    state->is_in_callback = false;
  }

  std::shared_ptr<State> state_;
};

// A job takes effect at one instant, and completes after the latency of its syncs.
class SimulatedDiskQueue final : public io::DiskQueue {
 public:
  SimulatedDiskQueue(SimulatedLoop& loop, Machine& machine)
      : state_(std::make_shared<State>(loop, machine)) {}
  ~SimulatedDiskQueue() override {
    state_->is_destroyed = true;
    // A worker thread may already have started the first job.
    const bool has_started_job =
        !state_->jobs.empty() && state_->machine.get_scheduler().get_random().generate_bool();
    state_->jobs.resize(has_started_job ? 1 : 0);
  }

  void enqueue_job(Job job) override {
    state_->jobs.push_back(std::move(job));
    if (!state_->is_busy) schedule_job(state_);
  }

 private:
  struct State {
    SimulatedLoop& loop;
    Machine& machine;
    std::deque<Job> jobs{};
    bool is_busy = false;
    bool is_destroyed = false;
  };

  static void schedule_job(const std::shared_ptr<State>& state) {
    state->is_busy = !state->jobs.empty();
    if (!state->is_busy) return;
    state->loop.schedule_disk_task(state->machine.generate_disk_latency(),
                                   [state = state] { run_job(state); });
  }

  static void run_job(const std::shared_ptr<State>& state) {
    if (state->jobs.empty()) return;
    Job job = std::move(state->jobs.front());
    state->jobs.pop_front();
    ProcessDisk& disk = state->loop.get_disk();
    const std::uint64_t previous_sync_count = disk.get_sync_count();
    Task completion = job(disk);
    const auto sync_count = static_cast<std::int64_t>(disk.get_sync_count() - previous_sync_count);
    state->loop.schedule_task(state->machine.generate_disk_latency() * sync_count,
                              [state, completion = std::move(completion)]() mutable {
                                if (state->is_destroyed) return;
                                schedule_job(state);
                                if (completion) completion();
                              });
  }

  std::shared_ptr<State> state_;
};

}  // namespace

SimulatedLoop::SimulatedLoop(Process& process, ProcessDisk& disk)
    : process_(process),
      machine_(process.get_machine()),
      scheduler_(machine_.get_scheduler()),
      disk_(disk),
      network_(*this) {}

void SimulatedLoop::enqueue_task(std::vector<Task>& queue, Task task) {
  if (!process_.is_alive()) {
    // The caller does not expect the captures of task to be destroyed inside this call.
    scheduler_.schedule_event({}, [task = std::move(task)] {});
    return;
  }
  queue.push_back(std::move(task));
  request_iteration();
}

void SimulatedLoop::post_task(Task task) { enqueue_task(ready_tasks_, std::move(task)); }

void SimulatedLoop::defer_task(Task task) { enqueue_task(deferred_tasks_, std::move(task)); }

void SimulatedLoop::start_background_job(Function<bool()> run_step) {
  if (!process_.is_alive()) return enqueue_task(ready_tasks_, [run_step = std::move(run_step)] {});
  background_jobs_.add_job(std::move(run_step));
  request_iteration();
}

void SimulatedLoop::defer_output(Task task) { enqueue_task(output_tasks_, std::move(task)); }

std::unique_ptr<io::Timer> SimulatedLoop::create_timer(Task on_expiry) {
  return std::make_unique<SimulatedTimer>(*this, scheduler_, std::move(on_expiry));
}

std::unique_ptr<io::DiskQueue> SimulatedLoop::create_disk_queue(io::DiskPriority /*priority*/) {
  return std::make_unique<SimulatedDiskQueue>(*this, machine_);
}

void SimulatedLoop::start_write(std::shared_ptr<io::File> file, std::uint64_t position,
                                Buffer bytes, Function<void(Result<>)> on_done) {
  const std::uint64_t write_id = disk_.begin_write(std::move(file), position, std::move(bytes));
  // The write is durable but not yet reported during the last quarter of its latency.
  const Duration report_delay = machine_.generate_disk_latency() / 4;
  schedule_disk_task(3 * report_delay, [=, this, on_done = std::move(on_done)]() mutable {
    schedule_task(report_delay, [result = disk_.finish_write(write_id),
                                 on_done = std::move(on_done)]() mutable { on_done(result); });
  });
}

void SimulatedLoop::dispatch_task(Task task) {
  if (!process_.is_alive()) return;
  ready_tasks_.push_back(std::move(task));
  if (!is_iteration_scheduled_ && scheduler_.get_elapsed_time() >= busy_end_) {
    run_iteration();
  } else {
    request_iteration();
  }
}

void SimulatedLoop::schedule_task(Duration delay, Task task) {
  scheduler_.schedule_event(
      delay, [this, task = std::move(task)]() mutable { dispatch_task(std::move(task)); });
}

void SimulatedLoop::schedule_disk_task(Duration delay, Task task) {
  scheduler_.schedule_event(delay, [this, task = std::move(task)]() mutable {
    const Duration stall = machine_.get_remaining_stall();
    if (stall <= Duration{} || !process_.is_alive()) return dispatch_task(std::move(task));
    // Polls, because stall_disk may shorten the stall.
    schedule_disk_task(std::min<Duration>(stall, 50ms) + machine_.generate_disk_latency(),
                       std::move(task));
  });
}

void SimulatedLoop::request_iteration() {
  if (is_running_ || is_iteration_scheduled_) return;
  is_iteration_scheduled_ = true;
  scheduler_.schedule_event(busy_end_ - scheduler_.get_elapsed_time(), [this] {
    is_iteration_scheduled_ = false;
    run_iteration();
  });
}

void SimulatedLoop::run_tasks(std::vector<Task>& queue) {
  running_tasks_.swap(queue);
  for (Task& task : running_tasks_) {
    if (process_.is_alive()) std::exchange(task, nullptr)();
  }
  running_tasks_.clear();
}

void SimulatedLoop::finish_tasks() {
  while (!deferred_tasks_.empty()) run_tasks(deferred_tasks_);
  run_tasks(output_tasks_);
}

void SimulatedLoop::run_iteration() {
  if (process_.is_paused() || !process_.is_alive()) return;
  CHECK(!is_running_, "a callback must not call run_for or run_until");
  is_running_ = true;
  scheduler_.set_running_host(machine_.get_host());
  run_tasks(ready_tasks_);
  finish_tasks();
  if (background_jobs_.has_jobs()) {
    int step_count = 0;
    background_jobs_.run_slice(
        [&] { return process_.is_alive() && step_count++ < kBackgroundStepsPerSlice; });
    finish_tasks();
  }
  scheduler_.set_running_host({});
  is_running_ = false;
  busy_end_ = scheduler_.get_elapsed_time() +
              scheduler_.get_random().generate_delay(machine_.get_options().iteration_time);
  if (!ready_tasks_.empty() || background_jobs_.has_jobs()) request_iteration();
}

void SimulatedLoop::discard_tasks() {
  ready_tasks_.clear();
  deferred_tasks_.clear();
  output_tasks_.clear();
  background_jobs_ = {};
}

}  // namespace vrlog::environment
