#include <malloc.h>
#include <CLI/CLI.hpp>

#include <set>
#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"
#include "runner.h"

namespace vrlog::simulation {
namespace {

struct Arguments {
  SimulationInput first{.seed = 1};
  std::uint64_t seed_count = 1;
  bool is_exhaustive = false;
  std::vector<std::string> selection_probes;
  int verbosity = 0;
  RunnerOptions runner{.job_count = std::thread::hardware_concurrency()};
};

void declare_options(CLI::App& app, Arguments& arguments) {
  app.add_option("--seed", arguments.first.seed, "The first seed")->capture_default_str();
  app.add_option("--count", arguments.seed_count, "The number of consecutive seeds")
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--crash-at", arguments.first.crash_index, "Cut power at this disk mutation");
  app.add_flag("--small-disks", arguments.first.has_small_disks,
               "Lose nodes and move replicas on small disks, and check that none becomes full");
  app.add_flag("--crash-everywhere", arguments.is_exhaustive,
               "Run each seed once for each of its disk mutations, with --crash-at");
  app.add_option(
      "--reach", arguments.selection_probes,
      "Run only the seed with the fewest disk mutations that reaches each of these probes");
  app.add_option("--jobs", arguments.runner.job_count, "Worker processes")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.runner.max_failure_count,
                 "Stop after this many failures")
      ->capture_default_str();
  app.add_flag("--check-replay", arguments.runner.should_check_replay,
               "Run each seed twice and compare all traffic and disk operations");
  app.add_flag("--probes", arguments.runner.should_print_probes,
               "Print how many seeds reached each coverage probe");
  app.add_flag("-v,--verbose", arguments.verbosity,
               "Run one seed in this process and print its log; twice adds debug lines");
}

// Returns the shortest of inputs for each probe. A fixed seed would take another path, and miss its
// probe, once the code changes.
std::vector<SimulationInput> select_inputs(const std::vector<SimulationInput>& inputs,
                                           const std::vector<std::string>& probes) {
  // The mutation count and the seed.
  std::map<std::string, std::set<std::pair<std::uint64_t, std::uint64_t>>> candidates;
  for (const SimulationInput& input : inputs) {
    auto previous_counts = get_probe_counts();
    const SimulationResult result = run_simulation(input);
    for (const auto& [name, count] : result.probe_counts) {
      if (count > previous_counts[name])
        candidates[std::string(name)].emplace(result.mutation_count, input.seed);
    }
  }
  std::vector<SimulationInput> selected;
  for (const std::string& probe : probes) {
    CHECK(candidates.contains(probe), "none of {} seeds reaches probe={}", inputs.size(), probe);
    const auto [mutation_count, seed] = *candidates[probe].begin();
    fmt::print("seed={} mutation_count={} reaches {}\n", seed, mutation_count, probe);
    if (std::ranges::count(selected, seed, &SimulationInput::seed) == 0)
      selected.push_back({.seed = seed, .has_small_disks = inputs.front().has_small_disks});
  }
  return selected;
}

std::vector<SimulationInput> list_inputs(const Arguments& arguments) {
  std::vector<SimulationInput> inputs;
  inputs.reserve(arguments.seed_count);
  for (std::uint64_t index = 0; index < arguments.seed_count; ++index) {
    inputs.push_back({arguments.first.seed + index, arguments.first.crash_index,
                      arguments.first.has_small_disks});
  }
  if (!arguments.selection_probes.empty())
    inputs = select_inputs(inputs, arguments.selection_probes);
  if (!arguments.is_exhaustive) return inputs;
  for (const SimulationInput& input : std::exchange(inputs, {})) {
    const std::uint64_t count = run_simulation(input).mutation_count;
    for (std::uint64_t index = 0; index < count; ++index)
      inputs.push_back({input.seed, index, input.has_small_disks});
  }
  return inputs;
}

int run_command(const Arguments& arguments) {
  if (arguments.verbosity > 0) {
    set_log_level(arguments.verbosity > 1 ? LogLevel::kDebug : LogLevel::kInfo);
    fmt::print("passed trace={:#x}\n", run_simulation(arguments.first).trace);
    return 0;
  }
  set_log_level(LogLevel::kOff);
  return run_simulations(list_inputs(arguments), arguments.runner) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace vrlog::simulation

int main(int argument_count, char** argument_values) {
  CLI::App app("Runs whole vrlog clusters on a simulated network, disk and clock");
  vrlog::simulation::Arguments arguments;
  declare_options(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);
  // Each simulation frees all its memory. Returning it to the kernel would only add page faults.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  return run_command(arguments);
}
