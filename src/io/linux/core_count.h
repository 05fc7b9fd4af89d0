#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

namespace vrlog::io {

// Returns the number of cores that the affinity and the cgroups of this process allow.
std::size_t count_usable_cores();

// Returns the lowest CPU quota, in cores, of the cgroups in membership_file and of their ancestors.
// cgroup_root is the mount point of version 2, or the parent of those of version 1.
std::optional<double> find_cpu_quota(const std::filesystem::path& membership_file,
                                     const std::filesystem::path& cgroup_root);

}  // namespace vrlog::io
