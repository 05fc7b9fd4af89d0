#include "base/log_output.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/node_problem.h"

namespace vrlog {
namespace {

constexpr std::size_t kMaxBacklogSize = 1 << 20;
constexpr Duration kMaxUnreportedDelay = 1s;

class LogOutput {
 public:
  // Appends line to the backlog and writes what it can. Returns whether the output is behind.
  bool write_line(std::string_view line) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (backlog_.empty()) backlog_start_time_ = now;
    const bool is_dropped = !line.empty() && backlog_.size() >= kMaxBacklogSize;
    if (is_dropped) {
      ++dropped_line_count_;
    } else {
      backlog_ += line;
    }
    const int error_number = has_thread_ ? wake_thread() : write_backlog();
    if (is_dropped || (error_number != 0 && now - backlog_start_time_ > kMaxUnreportedDelay)) {
      record_process_problem(
          NodeProblem::kLogOutput,
          fmt::format(
              "its log output accepts nothing ({}); {} bytes wait, and {} lines were dropped",
              describe_error(error_number), backlog_.size(), dropped_line_count_));
    }
    return error_number == EAGAIN;
  }

  void start_thread() {
    const std::lock_guard lock(mutex_);
    std::thread([this] { run_thread(); }).detach();
    has_thread_ = true;
  }

 private:
  // Returns 0 or an error number. O_NONBLOCK would affect every process that shares the output, so
  // this polls instead. A pipe or socket that polls as writable accepts PIPE_BUF bytes at once.
  int write_backlog() {
    while (!backlog_.empty()) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      if (::poll(&request, 1, 0) == 0) return EAGAIN;
      const ssize_t size = TEMP_FAILURE_RETRY(::write(
          STDERR_FILENO, backlog_.data(), std::min<std::size_t>(backlog_.size(), PIPE_BUF)));
      if (size < 0) return errno;
      backlog_.erase(0, size);
    }
    return 0;
  }

  // Returns what write_backlog would.
  int wake_thread() {
    if (backlog_.empty()) return 0;
    wakeup_.notify_one();
    return thread_error_number_ != 0 ? thread_error_number_ : EAGAIN;
  }

  [[noreturn]] void run_thread() {
    std::unique_lock lock(mutex_);
    while (true) {
      if (backlog_.empty() || thread_error_number_ != 0) wakeup_.wait(lock);
      const std::string lines = backlog_;
      lock.unlock();
      const ssize_t size = TEMP_FAILURE_RETRY(::write(STDERR_FILENO, lines.data(), lines.size()));
      const int error_number = size < 0 ? errno : 0;
      lock.lock();
      thread_error_number_ = error_number;
      if (size < 0) continue;
      backlog_.erase(0, size);
      backlog_start_time_ = std::chrono::steady_clock::now();
    }
  }

  std::string describe_error(int error_number) const {
    if (error_number != EAGAIN) return std::system_category().message(error_number);
    return has_thread_ ? "its file system is stalled" : "the reader is blocked";
  }

  std::mutex mutex_;
  std::string backlog_;
  MonotonicTime backlog_start_time_;
  std::uint64_t dropped_line_count_ = 0;
  bool has_thread_ = false;
  std::condition_variable wakeup_;
  int thread_error_number_ = 0;
};

// Never destroyed, because its thread outlives main.
LogOutput& get_output() {
  static LogOutput& output = *new LogOutput;
  return output;
}

}  // namespace

void write_log_output(std::string_view line) { get_output().write_line(line); }

void start_log_thread() { get_output().start_thread(); }

void flush_log_output(Duration timeout) {
  constexpr Duration kPollInterval = 5ms;
  for (; get_output().write_line({}) && timeout > Duration::zero(); timeout -= kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace vrlog
