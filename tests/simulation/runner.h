#pragma once

#include <vector>

#include "simulation.h"

namespace vrlog::simulation {

struct RunnerOptions {
  std::uint32_t job_count = 1;
  // No further simulation starts after this many have failed.
  std::uint32_t max_failure_count = 10;
  // Runs each simulation twice, and compares the trace checksums.
  bool should_check_replay = false;
  bool should_print_probes = false;
};

// Runs the simulations in worker processes, because a violation aborts its process. Prints each
// failure and a summary, and returns the number of failures.
std::uint64_t run_simulations(const std::vector<SimulationInput>& inputs,
                              const RunnerOptions& options);

}  // namespace vrlog::simulation
