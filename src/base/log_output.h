#pragma once

#include <string_view>

#include "base/time.h"

// Writes the log to standard error without waiting for its reader. Up to 1 MiB waits in memory.
// Further lines are dropped, and reported as NodeProblem::kLogOutput. All are thread-safe.
namespace vrlog {

void write_log_output(std::string_view line);

// Moves the writes to a thread, for a file, which can block although it polls as writable. A killed
// process then loses the lines that wait. Throws std::system_error if the thread cannot start.
void start_log_thread();

// Writes the waiting lines, and gives the reader timeout to accept them.
void flush_log_output(Duration timeout = {});

}  // namespace vrlog
