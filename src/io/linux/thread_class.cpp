#include "io/linux/thread_class.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace vrlog::io {
namespace {

// The first version of the kernel's sched_attr, which glibc declares only from 2.41.
struct SchedulingAttributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice_value;
  std::uint32_t priority;
  // The time slice under SCHED_OTHER and SCHED_BATCH, or 0 for the default.
  std::uint64_t runtime_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

// A waking thread can preempt one with a longer slice. The default is about 3 ms.
std::uint64_t get_time_slice_ns(ThreadClass thread_class) {
  if (thread_class == ThreadClass::kDurableWriter) return 100'000;
  if (thread_class == ThreadClass::kUrgentLoop) return 300'000;
  if (thread_class == ThreadClass::kBulkComputation) return 1'000'000;
  return thread_class == ThreadClass::kDefault ? 0 : 20'000'000;
}

}  // namespace

void set_thread_class(ThreadClass thread_class) {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, /*pid=*/0, &attributes, sizeof(attributes), /*flags=*/0) != 0 ||
      attributes.policy != SCHED_OTHER) {
    return;
  }
  // Also for kDefault, because a thread inherits the time slice of its creator.
  attributes.runtime_ns = get_time_slice_ns(thread_class);
  if (thread_class == ThreadClass::kComputation || thread_class == ThreadClass::kBulkComputation) {
    attributes.policy = SCHED_BATCH;
    attributes.nice_value += 5;
  }
  ::syscall(SYS_sched_setattr, /*pid=*/0, &attributes, /*flags=*/0);
}

}  // namespace vrlog::io
