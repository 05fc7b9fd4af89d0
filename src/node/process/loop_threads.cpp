#include "node/process/loop_threads.h"

#include "io/linux/process_limits.h"

namespace vrlog::node {

Result<std::unique_ptr<io::LinuxEventLoop>> LoopThreads::create_loop() const {
  auto loop = TRY(io::create_event_loop(options_));
  TRY(loop->reserve_threads());
  return loop;
}

Result<std::vector<io::EventLoop*>> LoopThreads::create_loops(io::LoopOptions options,
                                                              std::size_t count) {
  const std::lock_guard lock(mutex_);
  options_ = std::move(options);
  loops_.clear();
  std::vector<io::EventLoop*> loops(count);
  for (io::EventLoop*& loop : loops) loop = loops_.emplace_back(TRY(create_loop())).get();
  return loops;
}

void LoopThreads::start_thread(io::LinuxEventLoop& loop) {
  threads_.emplace_back([this, &loop, name = fmt::format("vrlog-shard-{}", threads_.size())] {
    {
      const std::lock_guard lock(mutex_);
      ::pthread_setname_np(::pthread_self(), name.c_str());
    }
    loop.run_until_stopped();
  });
}

void LoopThreads::start_threads() {
  const std::lock_guard lock(mutex_);
  for (const auto& loop : loops_) start_thread(*loop);
}

void LoopThreads::stop_threads() {
  std::unique_lock lock(mutex_);
  for (const auto& loop : loops_) loop->request_stop();
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  for (std::thread& thread : threads) thread.join();
}

void LoopThreads::set_thread_class(io::ThreadClass thread_class) {
  const std::lock_guard lock(mutex_);
  for (const auto& loop : loops_) loop->post_task([=] { io::set_thread_class(thread_class); });
}

io::EventLoop& LoopThreads::get_first_loop() {
  const std::lock_guard lock(mutex_);
  return *loops_.front();
}

std::size_t LoopThreads::get_core_count() { return io::count_usable_cores(); }

Result<> LoopThreads::add_loop(absl::FunctionRef<void(io::EventLoop&)> initialize) {
  auto loop = TRY(create_loop());
  const std::lock_guard lock(mutex_);
  if (threads_.empty()) return make_error(ErrorCode::kUnavailable, "the process is exiting");
  try {
    start_thread(*loop);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kNoSpace, "cannot start a thread: {}", error.what());
  }
  initialize(*loops_.emplace_back(std::move(loop)));
  return {};
}

io::LoopLoad LoopThreads::get_load(std::size_t loop_index) {
  const std::lock_guard lock(mutex_);
  return loops_[loop_index]->get_load();
}

}  // namespace vrlog::node
