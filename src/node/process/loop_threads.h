#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "io/linux/linux_event_loop.h"
#include "io/linux/thread_class.h"
#include "node/clients/loop_pool.h"

namespace vrlog::node {

// A node's event loops and their threads. Thread-safe.
class LoopThreads final : public LoopPool {
 public:
  // Returns the first loops, which replace any earlier ones and do not run until start_threads.
  Result<std::vector<io::EventLoop*>> create_loops(io::LoopOptions options, std::size_t count);
  void start_threads();
  // The loops remain until the destructor.
  void stop_threads();
  void set_thread_class(io::ThreadClass thread_class);
  io::EventLoop& get_first_loop();

  std::size_t get_core_count() override;
  Result<> add_loop(absl::FunctionRef<void(io::EventLoop&)> initialize) override;
  io::LoopLoad get_load(std::size_t loop_index) override;

 private:
  Result<std::unique_ptr<io::LinuxEventLoop>> create_loop() const;
  // Requires mutex_. The loop runs once it is released.
  void start_thread(io::LinuxEventLoop& loop);

  std::mutex mutex_;
  io::LoopOptions options_;
  std::vector<std::unique_ptr<io::LinuxEventLoop>> loops_;
  // Empty before start_threads and after stop_threads.
  std::vector<std::thread> threads_;
};

}  // namespace vrlog::node
