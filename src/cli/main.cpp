#include <malloc.h>

#include <csignal>

#include "base/experiment.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  // An inherited SIG_IGN would discard the exit status of child processes.
  std::signal(SIGCHLD, SIG_DFL);
  if (vrlog::is_prototype_enabled('T')) {
    ::mallopt(M_MMAP_THRESHOLD, 4 << 20);
    ::mallopt(M_TRIM_THRESHOLD, 8 << 20);
  }
  return run_command_line(vrlog::cli::make_root_command(), argument_count, arguments);
}
