#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace vrlog::io {

// Returns a value that changes when the file system of path is unmounted and mounted again, as a
// restore of its block device requires. It is valid within one boot of the kernel. Returns nothing
// if the kernel has no such value, or if the file system can roll back while it is mounted.
std::optional<std::uint64_t> find_mount_id(const std::string& path);

}  // namespace vrlog::io
