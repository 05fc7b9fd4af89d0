#pragma once

#include "bench/command/arguments.h"

namespace vrlog::bench {

// Returns the exit status.
int run_command(std::span<const char* const> command_line, const std::vector<NamedDriver>& drivers);

}  // namespace vrlog::bench
