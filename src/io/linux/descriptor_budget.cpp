#include "io/linux/descriptor_budget.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/node_problem.h"

namespace vrlog::io {

std::int64_t get_file_descriptor_reserve() {
  return std::min<std::int64_t>(::sysconf(_SC_OPEN_MAX) / 8, 2048);
}

bool is_within_budget(int new_descriptor, ConnectionClass connection_class) {
  constexpr std::array kReservePercentages{200, 175, 100};
  const int percentage = kReservePercentages.at(static_cast<std::size_t>(connection_class));
  return new_descriptor >= 0 &&
         new_descriptor <
             ::sysconf(_SC_OPEN_MAX) - (get_file_descriptor_reserve() * percentage / 100);
}

std::string record_descriptor_shortage() {
  std::string description =
      fmt::format("it refuses connections for lack of descriptors; raise RLIMIT_NOFILE={}",
                  ::sysconf(_SC_OPEN_MAX));
  record_process_problem(NodeProblem::kDescriptors, description);
  return description;
}

void check_descriptor_budget() {
  const Descriptor lowest_free(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  if (!is_within_budget(lowest_free.get(), ConnectionClass::kKafka)) record_descriptor_shortage();
}

}  // namespace vrlog::io
