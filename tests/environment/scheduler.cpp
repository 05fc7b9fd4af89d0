#include "environment/scheduler.h"

namespace vrlog::environment {

void Scheduler::schedule_event(Duration delay, Task task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  events_.push({now_ + std::max(delay, Duration{}), next_sequence_++, task_index});
}

Task Scheduler::pop_task() {
  const std::size_t task_index = events_.top().task_index;
  events_.pop();
  free_task_indexes_.push_back(task_index);
  return std::exchange(tasks_[task_index], nullptr);
}

void Scheduler::run_for(Duration duration) {
  (void)run_until([] { return false; }, duration);
}

bool Scheduler::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.top().time > deadline) {
      now_ = deadline;
      return condition();
    }
    now_ = events_.top().time;
    pop_task()();
  }
  return true;
}

void Scheduler::discard_events() {
  while (!events_.empty()) pop_task();
}

}  // namespace vrlog::environment
