#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <vector>

#include "base/function.h"
#include "base/time.h"
#include "environment/random.h"

namespace vrlog::environment {

// Simulated time and its event queue. Events with equal times run in the order of scheduling.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : random_(seed) {}

  Duration get_elapsed_time() const { return now_; }
  Random& get_random() { return random_; }
  // The host whose event loop is in an iteration, or an empty string. It labels log lines.
  std::string_view get_running_host() const { return running_host_; }
  void set_running_host(std::string_view host) { running_host_ = host; }

  // Runs task after delay, outside of any process.
  void schedule_event(Duration delay, Task task);

  void run_for(Duration duration);
  // Evaluates condition before each event. Returns false if it is still false after timeout.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

 protected:
  void discard_events();

 private:
  struct Event {
    Duration time;
    std::uint64_t sequence;
    std::size_t task_index;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  Task pop_task();

  Random random_;
  Duration now_{};
  std::string_view running_host_;
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_task_indexes_;
};

}  // namespace vrlog::environment
