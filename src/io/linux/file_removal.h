#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace vrlog::io {

// The removed files whose blocks are not free yet.
struct RemovalBacklog {
  std::int64_t file_count = 0;
  std::int64_t size = 0;
  // The size after the latest removal.
  std::int64_t initial_size = 0;
};

// Returns how many bytes a second to free. WAL writes wait behind discards, so the rate is only
// as high as the backlog requires. See journal/design/background-disk-work.md.
std::int64_t compute_truncation_rate(const RemovalBacklog& backlog, std::int64_t available_size);

// Removes the name of a file or an empty directory at once. A background thread then frees the
// blocks of a large file in small steps, because freeing them together delays the disk's other
// writes. A file that has another name or is still open keeps its contents.
Result<> remove_path_gradually(const std::string& path);
// Renames from to to, and frees the blocks of a large file that it replaces in the same way.
// Returns 0 or an error number.
int replace_path_gradually(const std::string& from, const std::string& to);

}  // namespace vrlog::io
