#include "io/linux/linux_event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>

#include "base/log.h"
#include "base/node_problem.h"
#include "io/background_queue.h"
#include "io/linux/disk_pools.h"
#include "io/linux/file_writer.h"
#include "io/linux/linux_network.h"
#include "io/linux/timer_queue.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {
namespace {

// An append passes through up to six iterations, and can wait for a slice in each.
constexpr Duration kBackgroundSlice = 100us;
// After this much other work in an iteration, the jobs get only 1 / kBusyDivisor of its time. The
// messages and writes of a step cause about four times as much work in later iterations, so a
// larger share would sustain an overload. See journal/design/iteration-budget.md.
constexpr Duration kMinBusyDuration = 300us;
constexpr int kBusyDivisor = 16;

class EpollEventLoop final : public LinuxEventLoop {
 public:
  EpollEventLoop(LoopOptions options, Descriptor epoll, Descriptor timer, Descriptor wakeup)
      : write_method_(options.write_method),
        poller_(std::move(epoll)),
        timers_(poller_, std::move(timer)),
        wakeup_(std::move(wakeup)),
        // Each write to an eventfd is an edge, so the counter is never read.
        wakeup_watch_(poller_.watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET, [] {})),
        network_(*this, poller_, network_workers_, std::move(options)) {}

  MonotonicTime get_monotonic_time() const override { return std::chrono::steady_clock::now(); }

  WallTime get_wall_time() const override {
    return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  }

  void post_task(Task task) override {
    {
      const std::lock_guard lock(mutex_);
      posted_tasks_.push_back(std::move(task));
      if (!std::exchange(is_sleeping_, false)) return;
    }
    ::eventfd_write(wakeup_.get(), 1);
  }

  void defer_task(Task task) override { deferred_tasks_.push_back(std::move(task)); }

  void start_background_job(Function<bool()> run_step) override {
    background_jobs_.add_job(std::move(run_step));
  }

  std::unique_ptr<Timer> create_timer(Task on_expiry) override {
    return timers_.create_timer(std::move(on_expiry));
  }

  std::unique_ptr<DiskQueue> create_disk_queue(DiskPriority priority) override {
    return disk_pools_.create_queue(priority, *this);
  }

  void start_write(std::shared_ptr<File> file, std::uint64_t position, Buffer bytes,
                   Function<void(Result<>)> on_done) override {
    start_pooled_write(write_pool_, std::move(file), position, std::move(bytes),
                       std::move(on_done));
  }

  void start_pooled_write(WorkerPool& pool, std::shared_ptr<File> file, std::uint64_t position,
                          Buffer bytes, Function<void(Result<>)> on_done) override {
    new_writes_.push_back({std::move(file), position, std::move(bytes), std::move(on_done), &pool});
  }

  Disk& get_disk() override { return get_linux_disk(); }
  Network& get_network() override { return network_; }

  std::uint64_t generate_random() override {
    if (random_count_ == 0) {
      const int status = ::getentropy(random_values_.data(), sizeof(random_values_));
      CHECK(status == 0, "getentropy errno={}", errno);
      random_count_ = random_values_.size();
    }
    return random_values_[--random_count_];
  }

  void run_until_stopped() override {
    busy_start_time_ = get_monotonic_time();
    while (!std::exchange(should_stop_, false)) run_iteration();
  }

  void request_stop() override {
    post_task([this] { should_stop_ = true; });
  }

  LoopLoad get_load() override {
    const std::lock_guard lock(mutex_);
    return published_load_;
  }

  Result<> reserve_threads() override {
    TRY(disk_pools_.reserve_threads());
    TRY(write_pool_.reserve_thread());
    return network_.reserve_threads();
  }

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Task on_readable) override {
    return poller_.watch_descriptor(descriptor, EPOLLIN, std::move(on_readable));
  }

 private:
  void run_iteration() {
    const bool should_sleep = prepare_to_sleep();
    poller_.collect_events(should_sleep);
    if (should_sleep) busy_start_time_ = get_monotonic_time();
    {
      const std::lock_guard lock(mutex_);
      is_sleeping_ = false;
      published_load_ = load_;
      running_tasks_.swap(posted_tasks_);
    }
    poller_.dispatch_events();
    load_.client_read_count += network_.read_streams();
    const std::int64_t waiting_client_count = network_.count_ready_clients();
    run_tasks();
    timers_.run_expired_timers();
    finish_tasks();
    if (background_jobs_.has_jobs()) run_background_slice();
    const MonotonicTime now = get_monotonic_time();
    const Duration duration = now - std::exchange(busy_start_time_, now);
    load_.client_time += network_.get_client_time();
    network_.finish_iteration(duration);
    load_.busy_time += duration;
    load_.iteration_durations.record_latency(duration);
    load_.client_wait_time += waiting_client_count * duration;
  }

  void finish_tasks() {
    while (!deferred_tasks_.empty()) {
      running_tasks_.swap(deferred_tasks_);
      run_tasks();
    }
    // The longest path to a commit starts first: a backup's write, then the local one.
    network_.flush_streams(StreamKind::kPeer);
    submit_writes();
    network_.flush_streams(StreamKind::kClient);
  }

  void run_background_slice() {
    const MonotonicTime now = get_monotonic_time();
    const Duration busy_duration = now - busy_start_time_;
    const MonotonicTime deadline =
        now + (busy_duration < kMinBusyDuration ? kBackgroundSlice : busy_duration / kBusyDivisor);
    background_jobs_.run_slice([&] { return get_monotonic_time() < deadline; });
    finish_tasks();
  }

  // Returns false if there is work to do.
  bool prepare_to_sleep() {
    if (!deferred_tasks_.empty() || !new_writes_.empty() || network_.has_work() ||
        background_jobs_.has_jobs()) {
      return false;
    }
    timers_.schedule_wakeup();
    const std::lock_guard lock(mutex_);
    is_sleeping_ = posted_tasks_.empty();
    return is_sleeping_;
  }

  void run_tasks() {
    for (Task& task : running_tasks_) std::exchange(task, nullptr)();
    running_tasks_.clear();
  }

  void submit_writes() {
    for (FileWrite& write : new_writes_) {
      if (write_method_ != WriteMethod::kThreads && !kernel_writer_) open_kernel_writer();
      if (!kernel_writer_ || !kernel_writer_->submit_write(write))
        write_on_thread(std::move(write));
    }
    new_writes_.clear();
  }

  void write_on_thread(FileWrite write) {
    WorkerPool& pool = *write.pool;
    pool.enqueue_task([this, write = std::move(write)]() mutable {
      Result<> result = write.file->write_at(write.position, write.bytes);
      post_task([write = std::move(write), result = std::move(result)]() mutable {
        write.on_done(std::move(result));
      });
    });
  }

  void open_kernel_writer() {
    auto writer =
        create_uring_writer(poller_, std::bind_front(&EpollEventLoop::write_on_thread, this));
    if (writer) {
      kernel_writer_ = *std::move(writer);
      return;
    }
    log_warning("event=writer_threads_selected reason={:?}", writer.error().message);
    write_method_ = WriteMethod::kThreads;
    if (writer.error().code != ErrorCode::kNoSpace) return;
    record_process_problem(NodeProblem::kIoUring,
                           "it writes its WAL with threads: " + writer.error().message,
                           Duration::max());
  }

  WriteMethod write_method_;
  Poller poller_;
  TimerQueue timers_;
  Descriptor wakeup_;
  std::unique_ptr<DescriptorWatch> wakeup_watch_;
  LinuxNetwork network_;
  bool should_stop_ = false;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> running_tasks_;
  BackgroundQueue background_jobs_;
  std::vector<FileWrite> new_writes_;
  std::unique_ptr<FileWriter> kernel_writer_;
  std::array<std::uint64_t, 32> random_values_{};
  std::size_t random_count_ = 0;
  MonotonicTime busy_start_time_;
  LoopLoad load_;

  // Guards the next three members.
  std::mutex mutex_;
  LoopLoad published_load_;
  std::vector<Task> posted_tasks_;
  bool is_sleeping_ = false;

  // Last, because their threads post tasks until they are joined.
  NetworkWorkers network_workers_;
  WorkerPool write_pool_{"vrlog-wal", 8, ThreadClass::kDurableWriter};
  DiskPools disk_pools_;
};

}  // namespace

Result<std::unique_ptr<LinuxEventLoop>> create_event_loop(LoopOptions options) {
  Descriptor epoll = TRY(own_descriptor(::epoll_create1(EPOLL_CLOEXEC), "create", "epoll"));
  Descriptor timer =
      TRY(own_descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "create", "timerfd"));
  Descriptor wakeup = TRY(own_descriptor(::eventfd(0, EFD_CLOEXEC), "create", "eventfd"));
  return std::make_unique<EpollEventLoop>(std::move(options), std::move(epoll), std::move(timer),
                                          std::move(wakeup));
}

}  // namespace vrlog::io
