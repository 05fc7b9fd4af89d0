#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "bench/load/driver.h"

namespace vrlog::bench {

// Scripts wait for this status line.
inline constexpr std::string_view kLoadStartedLine = "load started";

// The threads and the terminal of a run. Tests implement it in the simulated environment.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // The loop of the thread that calls run_benchmark. It runs only inside run_main_loop.
  virtual io::EventLoop& get_main_loop() = 0;
  // Runs at least the tasks that have been posted.
  virtual void run_main_loop(Duration duration) = 0;
  // Returns a loop that runs on a new thread until the Runtime is destroyed.
  virtual io::EventLoop& start_worker_loop() = 0;
  // Runs task on the thread of a worker loop, and waits for it.
  virtual void call_on_loop(io::EventLoop& loop, absl::FunctionRef<void()> task) = 0;

  // Returns Unix time minus monotonic time.
  virtual Duration get_clock_offset() const = 0;
  // The first request ends the load, and the second the drain.
  virtual int get_stop_request_count() const = 0;
  virtual void print_status(std::string_view line) = 0;
};

// Connects, generates the load, drains and returns the history. A failure after the load has
// started is reported in RunInfo::error. A run with only replay consumers ends when they finish.
Result<History> run_benchmark(Runtime& runtime, DriverFactory create_driver,
                              const RunOptions& options, HistoryWriter& writer);

}  // namespace vrlog::bench
