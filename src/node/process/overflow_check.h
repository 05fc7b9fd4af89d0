#pragma once

#include "base/result.h"
#include "node/options.h"
#include "node/process/build_info.h"

namespace vrlog::node {

// Fails with kFailedPrecondition if the node has an overflow file and build does not read such
// files.
Result<> check_overflow_files(const NodeOptions& options, const BuildInfo& build);

}  // namespace vrlog::node
