#pragma once

#include <string>

#include "base/result.h"

namespace vrlog::cli {

// Prints the replica that `node resolve-forks` archived at path, as one JSON object a line.
Result<> dump_archive(const std::string& path);

}  // namespace vrlog::cli
