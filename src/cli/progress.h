#pragma once

#include <string>

#include "base/function.h"
#include "base/result.h"
#include "base/time.h"

namespace vrlog::cli {

// Shows the state of a long command on standard error: one line that is rewritten on a terminal,
// and otherwise a line for each change, at most one a second.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void show_progress(const std::string& text);

 private:
  // 0 if standard error is not a terminal.
  std::size_t terminal_width_ = 0;
  MonotonicTime start_time_ = std::chrono::steady_clock::now();
  MonotonicTime print_time_ = start_time_;
  std::string printed_text_;
};

// Calls get_pending_reason until it returns an empty string or an error, and shows each reason as
// progress. kTimeout includes the last reason.
Result<> wait_until_done(Duration timeout, Function<Result<std::string>()> get_pending_reason);

}  // namespace vrlog::cli
