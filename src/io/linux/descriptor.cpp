#include "io/linux/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

#include "base/node_problem.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::io {
namespace {

// It takes 1 MiB of kernel memory.
constexpr rlim_t kDescriptorTableSize = 1 << 17;

ErrorCode classify_error(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return ErrorCode::kNoSpace;
    case EAGAIN:
    case ECONNREFUSED:
    case ECONNRESET:
    case EPIPE:
      return ErrorCode::kUnavailable;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

tl::unexpected<Error> make_system_error(std::string_view operation, std::string_view subject,
                                        int error_number) {
  auto error = make_error(classify_error(error_number), "{} {}: {}", operation, subject,
                          std::system_category().message(error_number));
  const std::string& message = error.value().message;
  if (error_number == EMFILE || error_number == ENFILE) {
    record_process_problem(
        NodeProblem::kDescriptors,
        message + (error_number == EMFILE ? "; raise RLIMIT_NOFILE" : "; raise fs.file-max"));
  } else if (error_number == ENOMEM || error_number == ENOBUFS) {
    record_process_problem(NodeProblem::kKernelMemory, message);
  }
  return error;
}

Result<Descriptor> own_descriptor(int number, std::string_view operation,
                                  std::string_view subject) {
  if (number < 0) return make_system_error(operation, subject);
  return Descriptor(number);
}

std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{.rlim_cur = limit.rlim_max, .rlim_max = limit.rlim_max};
  if (::setrlimit(RLIMIT_NOFILE, &raised) == 0) limit = raised;
  // Once a process has a second thread, each doubling of its descriptor table waits for an RCU
  // grace period, and blocks every thread that opens a descriptor for tens of milliseconds.
  const auto last_number = static_cast<int>(std::min(limit.rlim_cur, kDescriptorTableSize) - 1);
  const Descriptor last_descriptor(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_number));
  return limit.rlim_cur;
}

}  // namespace vrlog::io
