#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::simulation {

struct SimulationInput {
  std::uint64_t seed = 0;
  // Adds a power loss during the disk mutation with this index, counted over all machines.
  std::optional<std::uint64_t> crash_index;
  // Replaces the faults by those of exercise_small_disks.
  bool has_small_disks = false;
};

struct SimulationResult {
  // Covers the time and the bytes of every transmission and disk operation.
  Checksum trace;
  Duration simulated_time{};
  std::uint64_t record_count = 0;
  // The disk mutations until the cluster has recovered from the injected faults.
  std::uint64_t mutation_count = 0;
  // get_probe_counts() at the same point. It includes earlier simulations of the process.
  std::map<std::string_view, std::uint64_t> probe_counts;
};

// Creates a cluster, injects faults under load, ends them, and checks that the cluster recovers
// with every record. A violation aborts the process. Log lines go to standard output.
SimulationResult run_simulation(const SimulationInput& input);

}  // namespace vrlog::simulation
