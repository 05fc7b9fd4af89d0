#include "io/linux/core_count.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>
#include <thread>

namespace vrlog::io {
namespace {

std::optional<double> read_cpu_quota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

}  // namespace

std::optional<double> find_cpu_quota(const std::filesystem::path& membership_file,
                                     const std::filesystem::path& cgroup_root) {
  std::optional<double> min_quota;
  std::ifstream membership(membership_file);
  for (std::string line; std::getline(membership, line);) {
    // The hierarchy ID, the controllers (none in version 2) and the path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::set<std::string> controllers = absl::StrSplit(fields[1], ',', absl::SkipEmpty());
    if (!controllers.empty() && !controllers.contains("cpu")) continue;
    for (auto path = std::filesystem::path(fields[2]).relative_path();; path = path.parent_path()) {
      if (const std::optional<double> quota = read_cpu_quota(cgroup_root / fields[1] / path))
        min_quota = std::min(*quota, min_quota.value_or(*quota));
      if (path.empty()) break;
    }
  }
  return min_quota;
}

std::size_t count_usable_cores() {
  cpu_set_t cpus;
  const std::size_t count = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0
                                ? CPU_COUNT(&cpus)
                                : std::thread::hardware_concurrency();
  const std::optional<double> quota = find_cpu_quota("/proc/self/cgroup", "/sys/fs/cgroup");
  return quota ? std::min(count, static_cast<std::size_t>(std::ceil(*quota))) : count;
}

}  // namespace vrlog::io
