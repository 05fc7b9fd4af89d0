#include "cli/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "node/config/values.h"

namespace vrlog::cli {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

ProgressLine::ProgressLine() {
  winsize size{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0) terminal_width_ = size.ws_col;
}

ProgressLine::~ProgressLine() {
  if (terminal_width_ > 0 && !printed_text_.empty()) fmt::print(stderr, "{}", kEraseLine);
}

void ProgressLine::show_progress(const std::string& text) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const std::string line = fmt::format("[{}s] {}", (now - start_time_) / 1s, text);
  if (terminal_width_ > 0) {
    fmt::print(stderr, "{}{:.{}}", kEraseLine, line, terminal_width_ - 1);
  } else if (text != printed_text_ && now - print_time_ >= 1s) {
    fmt::print(stderr, "{}\n", line);
  } else {
    return;
  }
  print_time_ = now;
  printed_text_ = text;
}

Result<> wait_until_done(Duration timeout, Function<Result<std::string>()> get_pending_reason) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  ProgressLine progress;
  while (true) {
    const std::string reason = TRY(get_pending_reason());
    if (reason.empty()) return {};
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= timeout) {
      return make_error(ErrorCode::kTimeout, "timeout={} expired: {}",
                        node::format_duration(timeout), reason);
    }
    progress.show_progress(reason);
    std::this_thread::sleep_for(std::clamp<Duration>(elapsed / 10, 5ms, 500ms));
  }
}

}  // namespace vrlog::cli
