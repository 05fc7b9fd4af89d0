#include "base/node_problem.h"

#include <mutex>

namespace vrlog {
namespace {

struct ProblemTable {
  struct Entry {
    std::string description;
    MonotonicTime record_time;
    Duration lifetime;
  };

  std::mutex mutex;
  std::map<NodeProblem, Entry> entries;
};

// Never destroyed, because resolver threads can outlive main.
ProblemTable& get_table() {
  static ProblemTable& table = *new ProblemTable;
  return table;
}

}  // namespace

void record_process_problem(NodeProblem problem, std::string description, Duration lifetime) {
  const std::lock_guard lock(get_table().mutex);
  get_table().entries[problem] = {std::move(description), std::chrono::steady_clock::now(),
                                  lifetime};
}

NodeProblems list_process_problems() {
  NodeProblems problems;
  const std::lock_guard lock(get_table().mutex);
  for (const auto& [problem, entry] : get_table().entries) {
    if (std::chrono::steady_clock::now() - entry.record_time < entry.lifetime)
      problems[problem] = entry.description;
  }
  return problems;
}

}  // namespace vrlog
