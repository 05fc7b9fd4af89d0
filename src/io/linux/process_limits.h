#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace vrlog::io {

// Returns the number of cores that the affinity and the cgroups of this process allow.
std::size_t count_usable_cores();
// Returns the size of the machine's memory, or the lower limit of a cgroup of this process.
std::uint64_t measure_usable_memory();

// Returns the lowest CPU quota, in cores, of the cgroups in membership_file and of their ancestors.
// cgroup_root is the mount point of version 2, or the parent of those of version 1.
std::optional<double> find_cpu_quota(const std::filesystem::path& membership_file,
                                     const std::filesystem::path& cgroup_root);
// The same for the limits on memory, in bytes. memory.high counts, because it throttles a process.
std::optional<std::uint64_t> find_memory_limit(const std::filesystem::path& membership_file,
                                               const std::filesystem::path& cgroup_root);

}  // namespace vrlog::io
