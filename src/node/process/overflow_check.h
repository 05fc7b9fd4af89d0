#pragma once

#include "base/result.h"
#include "node/options.h"
#include "node/process/build_info.h"

namespace vrlog::node {

// Fails with kFailedPrecondition if the node has an overflow file and build does not read such
// files.
Result<> check_overflow_files(const NodeOptions& options, const BuildInfo& build);

// Whether error comes from check_overflow_files or make_overflow_error, or is an older release's
// own refusal of the marker.
bool is_overflow_error(const Error& error);
tl::unexpected<Error> make_overflow_error(const BuildInfo& build);

}  // namespace vrlog::node
