#pragma once

#include <list>
#include <thread>

#include "bench/load/runner.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::bench {

// Real threads. SIGINT and SIGTERM request a stop, and status lines go to standard error.
class LinuxRuntime final : public Runtime {
 public:
  LinuxRuntime(io::LoopOptions loop_options, bool is_quiet);
  ~LinuxRuntime() override;

  io::EventLoop& get_main_loop() override { return *main_loop_; }
  void run_main_loop(Duration duration) override;
  io::EventLoop& start_worker_loop() override;
  void call_on_loop(io::EventLoop& loop, absl::FunctionRef<void()> task) override;
  Duration get_clock_offset() const override { return clock_offset_; }
  int get_stop_request_count() const override { return stop_request_count_; }
  void print_status(std::string_view line) override;

 private:
  struct WorkerThread {
    std::unique_ptr<io::LinuxEventLoop> loop;
    std::jthread thread;
  };

  std::unique_ptr<io::LinuxEventLoop> create_loop() const;

  io::LoopOptions loop_options_;
  bool is_quiet_;
  std::unique_ptr<io::LinuxEventLoop> main_loop_;
  Duration clock_offset_;
  int stop_request_count_ = 0;
  std::list<WorkerThread> workers_;
};

}  // namespace vrlog::bench
