#pragma once

#include <string>

#include "base/result.h"

namespace vrlog::io {

// Removes the name of a file or an empty directory at once. A background thread then frees the
// blocks of a large file in small steps, because freeing them together delays the disk's other
// writes. A file that has another name or is still open keeps its contents.
Result<> remove_path_gradually(const std::string& path);

}  // namespace vrlog::io
