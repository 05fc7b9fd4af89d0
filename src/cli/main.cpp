#include <csignal>

#include "base/memory.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  vrlog::configure_heap();
  // An inherited SIG_IGN would discard the exit status of child processes.
  std::signal(SIGCHLD, SIG_DFL);
  return run_command_line(vrlog::cli::make_root_command(), argument_count, arguments);
}
