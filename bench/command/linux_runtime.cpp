#include "bench/command/linux_runtime.h"

#include <sys/prctl.h>

#include <csignal>
#include <future>

namespace vrlog::bench {
namespace {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

LinuxRuntime::LinuxRuntime(io::LoopOptions loop_options, bool is_quiet)
    : loop_options_(std::move(loop_options)),
      is_quiet_(is_quiet),
      main_loop_(create_loop()),
      clock_offset_(std::chrono::system_clock::now().time_since_epoch() -
                    main_loop_->get_monotonic_time().time_since_epoch()) {
  // The workers inherit the signal mask and the timer slack, whose default adds 50 us of lateness.
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_TIMERSLACK, 1000);
  io::raise_descriptor_limit();
}

LinuxRuntime::~LinuxRuntime() {
  for (const WorkerThread& worker : workers_) worker.loop->request_stop();
}

std::unique_ptr<io::LinuxEventLoop> LinuxRuntime::create_loop() const {
  auto loop = io::create_event_loop(loop_options_);
  CHECK(loop, "{}", loop.error().message);
  return *std::move(loop);
}

void LinuxRuntime::run_main_loop(Duration duration) {
  const auto timer = main_loop_->create_timer(
      [this] { main_loop_->post_task([this] { main_loop_->request_stop(); }); });
  timer->start_timer(duration);
  main_loop_->run_until_stopped();
  const sigset_t signals = get_stop_signals();
  const timespec no_wait{};
  if (sigtimedwait(&signals, nullptr, &no_wait) > 0) ++stop_request_count_;
}

io::EventLoop& LinuxRuntime::start_worker_loop() {
  WorkerThread& worker = workers_.emplace_back();
  worker.loop = create_loop();
  worker.thread = std::jthread([loop = worker.loop.get()] { loop->run_until_stopped(); });
  return *worker.loop;
}

void LinuxRuntime::call_on_loop(io::EventLoop& loop, absl::FunctionRef<void()> task) {
  std::packaged_task<void()> packaged_task(task);
  std::future<void> completion = packaged_task.get_future();
  loop.post_task(std::move(packaged_task));
  completion.get();
}

void LinuxRuntime::print_status(std::string_view line) {
  if (!is_quiet_ || line == kLoadStartedLine) fmt::print(stderr, "{}\n", line);
}

}  // namespace vrlog::bench
