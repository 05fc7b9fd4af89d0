#include "runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/probe.h"

namespace vrlog::simulation {
namespace {

constexpr std::size_t kMaxProbeCount = 2048;
// A simulation that uses this much CPU time is in an endless loop.
constexpr itimerval kCpuLimit{.it_value = {.tv_sec = 60}};

struct SharedTotals {
  std::atomic<std::uint64_t> next_index;
  std::atomic<std::uint64_t> passed_count;
  std::atomic<std::uint64_t> record_count;
  std::atomic<std::uint64_t> simulated_milliseconds;
  // For each probe, the number of simulations that reached it.
  std::array<std::atomic<std::uint64_t>, kMaxProbeCount> probe_counts;
};

// Returns memory that child processes share. It is never freed.
template <typename Value>
Value& allocate_shared_value() {
  void* memory =
      mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "mmap: {}", std::strerror(errno));
  return *new (memory) Value{};
}

class Runner {
 public:
  Runner(const std::vector<SimulationInput>& inputs, const RunnerOptions& options)
      : inputs_(inputs), options_(options) {}

  std::uint64_t run_workers() {
    const auto start_time = std::chrono::steady_clock::now();
    while (workers_.size() < std::min<std::size_t>(options_.job_count, inputs_.size()))
      start_worker();
    while (!workers_.empty()) {
      int status = 0;
      const Worker worker = workers_.extract(wait(&status)).mapped();
      if (status != 0) report_failure(worker, status);
      close(worker.error_descriptor);
    }
    if (options_.should_print_probes) print_probes();
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print("passed={} failed={} records={} simulated_seconds={} elapsed_seconds={:.1f}\n",
               totals_.passed_count.load(), failure_count_, totals_.record_count.load(),
               totals_.simulated_milliseconds / 1000, elapsed.count());
    return failure_count_;
  }

 private:
  struct Worker {
    SimulationInput* current_input;
    // Holds the worker's standard error.
    int error_descriptor;
  };

  void start_worker() {
    const Worker worker{&allocate_shared_value<SimulationInput>(), memfd_create("stderr", 0)};
    std::fflush(stdout);
    const pid_t pid = fork();
    CHECK(pid >= 0 && worker.error_descriptor >= 0, "cannot start a worker: {}",
          std::strerror(errno));
    if (pid > 0) {
      workers_.emplace(pid, worker);
      return;
    }
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(worker.error_descriptor, STDERR_FILENO);
    for (std::uint64_t index = totals_.next_index++; index < inputs_.size();
         index = totals_.next_index++) {
      *worker.current_input = inputs_[index];
      run_input(inputs_[index]);
    }
    std::exit(0);
  }

  void run_input(const SimulationInput& input) {
    setitimer(ITIMER_PROF, &kCpuLimit, nullptr);
    const SimulationResult result = run_simulation(input);
    CHECK(!options_.should_check_replay || run_simulation(input).trace == result.trace,
          "the replay differs from the first run");
    ++totals_.passed_count;
    totals_.record_count += result.record_count;
    totals_.simulated_milliseconds += result.simulated_time / 1ms;
    std::size_t index = 0;
    for (const auto& [name, count] : get_probe_counts()) {
      if (std::exchange(previous_probe_counts_.at(index), count) != count)
        ++totals_.probe_counts[index];
      ++index;
    }
  }

  void report_failure(const Worker& worker, int status) {
    std::string message(16 << 10, '\0');
    message.resize(
        std::max<ssize_t>(0, pread(worker.error_descriptor, message.data(), message.size(), 0)));
    if (message.empty()) message = fmt::format("{}\n", strsignal(WTERMSIG(status)));
    const SimulationInput& input = *worker.current_input;
    fmt::print("FAILED --seed {}{}{}: {}", input.seed,
               input.has_small_disks ? " --small-disks" : "",
               input.crash_index ? fmt::format(" --crash-at {}", *input.crash_index) : "", message);
    if (++failure_count_ >= options_.max_failure_count) totals_.next_index = inputs_.size();
    if (totals_.next_index < inputs_.size()) start_worker();
  }

  void print_probes() const {
    std::size_t index = 0;
    std::size_t reached_count = 0;
    for (const auto& [name, own_count] : get_probe_counts()) {
      const std::uint64_t count = totals_.probe_counts.at(index++);
      reached_count += count > 0 ? 1 : 0;
      fmt::print("{:>9} {}\n", count, name);
    }
    fmt::print("reached {} of {} probes\n", reached_count, index);
  }

  const std::vector<SimulationInput>& inputs_;
  const RunnerOptions& options_;
  SharedTotals& totals_ = allocate_shared_value<SharedTotals>();
  std::map<pid_t, Worker> workers_;
  std::array<std::uint64_t, kMaxProbeCount> previous_probe_counts_{};
  std::uint64_t failure_count_ = 0;
};

}  // namespace

std::uint64_t run_simulations(const std::vector<SimulationInput>& inputs,
                              const RunnerOptions& options) {
  return Runner(inputs, options).run_workers();
}

}  // namespace vrlog::simulation
