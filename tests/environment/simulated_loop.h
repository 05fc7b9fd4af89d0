#pragma once

#include <memory>
#include <vector>

#include "environment/loop_network.h"
#include "environment/process_disk.h"
#include "io/background_queue.h"
#include "io/event_loop.h"

namespace vrlog::environment {

// An idle loop handles an event at once. Each iteration then keeps it busy for iteration_time, and
// the events of that interval are batched into the next iteration.
class SimulatedLoop final : public io::EventLoop {
 public:
  // A step takes no simulated time, so a slice ends after this many.
  static constexpr int kBackgroundStepsPerSlice = 16;

  SimulatedLoop(Process& process, ProcessDisk& disk);

  MonotonicTime get_monotonic_time() const override { return machine_.get_monotonic_time(); }
  WallTime get_wall_time() const override { return machine_.get_wall_time(); }
  void post_task(Task task) override;
  void defer_task(Task task) override;
  void start_background_job(Function<bool()> run_step) override;
  std::unique_ptr<io::Timer> create_timer(Task on_expiry) override;
  std::unique_ptr<io::DiskQueue> create_disk_queue(io::DiskPriority priority) override;
  void start_write(std::shared_ptr<io::File> file, std::uint64_t position, Buffer bytes,
                   Function<void(Result<>)> on_done) override;
  ProcessDisk& get_disk() override { return disk_; }
  io::Network& get_network() override { return network_; }
  std::uint64_t generate_random() override { return scheduler_.get_random().generate_bits(); }

  Process& get_process() const { return process_; }
  bool is_running() const { return is_running_; }

  // Runs task in an iteration, which may be inside this call. Only a Scheduler event may call it.
  void dispatch_task(Task task);
  void schedule_task(Duration delay, Task task);
  // Like schedule_task, but also waits for the end of any disk stall.
  void schedule_disk_task(Duration delay, Task task);
  // Runs task after the deferred tasks.
  void defer_output(Task task);
  void request_iteration();
  void discard_tasks();

 private:
  void enqueue_task(std::vector<Task>& queue, Task task);
  void run_tasks(std::vector<Task>& queue);
  void finish_tasks();
  void run_iteration();

  Process& process_;
  Machine& machine_;
  Scheduler& scheduler_;
  ProcessDisk& disk_;
  LoopNetwork network_;
  std::vector<Task> ready_tasks_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> output_tasks_;
  std::vector<Task> running_tasks_;
  io::BackgroundQueue background_jobs_;
  Duration busy_end_{};
  bool is_running_ = false;
  bool is_iteration_scheduled_ = false;
};

}  // namespace vrlog::environment
