#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return run_command_line(vrlog::cli::make_root_command(), argument_count, arguments);
}
