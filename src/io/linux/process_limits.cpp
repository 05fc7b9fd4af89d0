#include "io/linux/process_limits.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace vrlog::io {
namespace {

constexpr const char* kMembershipFile = "/proc/self/cgroup";
constexpr const char* kCgroupRoot = "/sys/fs/cgroup";

std::optional<double> read_cpu_quota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

// Returns the directories of the cgroups of controller in membership_file, and of their ancestors.
std::vector<std::filesystem::path> list_cgroups(const std::filesystem::path& membership_file,
                                                const std::filesystem::path& cgroup_root,
                                                const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream membership(membership_file);
  for (std::string line; std::getline(membership, line);) {
    // The hierarchy ID, the controllers (none in version 2) and the path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::set<std::string> controllers = absl::StrSplit(fields[1], ',', absl::SkipEmpty());
    if (!controllers.empty() && !controllers.contains(controller)) continue;
    for (auto path = std::filesystem::path(fields[2]).relative_path();; path = path.parent_path()) {
      directories.push_back(cgroup_root / fields[1] / path);
      if (path.empty()) break;
    }
  }
  return directories;
}

}  // namespace

std::optional<double> find_cpu_quota(const std::filesystem::path& membership_file,
                                     const std::filesystem::path& cgroup_root) {
  std::optional<double> min_quota;
  for (const std::filesystem::path& directory : list_cgroups(membership_file, cgroup_root, "cpu")) {
    if (const std::optional<double> quota = read_cpu_quota(directory))
      min_quota = std::min(*quota, min_quota.value_or(*quota));
  }
  return min_quota;
}

std::optional<std::uint64_t> find_memory_limit(const std::filesystem::path& membership_file,
                                               const std::filesystem::path& cgroup_root) {
  std::optional<std::uint64_t> min_limit;
  for (const auto& directory : list_cgroups(membership_file, cgroup_root, "memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      // Without a limit, version 2 has the text "max", and version 1 a value near 2^63.
      if (std::uint64_t limit = 0; std::ifstream(directory / name) >> limit)
        min_limit = std::min(limit, min_limit.value_or(limit));
    }
  }
  return min_limit;
}

std::uint64_t measure_usable_memory() {
  const auto size = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min(size, find_memory_limit(kMembershipFile, kCgroupRoot).value_or(size));
}

std::size_t count_usable_cores() {
  cpu_set_t cpus;
  const std::size_t count = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0
                                ? CPU_COUNT(&cpus)
                                : std::thread::hardware_concurrency();
  const std::optional<double> quota = find_cpu_quota(kMembershipFile, kCgroupRoot);
  return quota ? std::min(count, static_cast<std::size_t>(std::ceil(*quota))) : count;
}

}  // namespace vrlog::io
