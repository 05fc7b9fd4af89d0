#pragma once

#include <cstdint>

namespace vrlog::io {

// How a thread competes for a core with the other threads of its node.
enum class ThreadClass : std::uint8_t {
  kDefault,
  // Preempts a default thread when it wakes.
  kUrgentLoop,
  // Runs for microseconds between blocking writes, and preempts an event loop when it wakes.
  kDurableWriter,
  // Copies or compresses megabytes between blocking writes. An event loop that wakes preempts it.
  kBulkWriter,
  // Computes for milliseconds. It preempts no thread, and gets a quarter of a contended core.
  kComputation,
  // Like kComputation, for threads that can occupy every core. An event loop that fails to preempt
  // one waits for its time slice, which is therefore short.
  kBulkComputation,
};

// Applies to the calling thread. It is a hint: time slices need Linux 6.12, and a process with a
// scheduling policy other than the default keeps it. See journal/design/process-takeover.md.
void set_thread_class(ThreadClass thread_class);

}  // namespace vrlog::io
