#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace vrlog::node {

// Syncs an unnamed file in each of paths. Returns those for which that neither succeeds nor fails
// within timeout of the first success.
std::vector<std::string> find_hung_directories(const std::vector<std::string>& paths,
                                               Duration timeout);

}  // namespace vrlog::node
