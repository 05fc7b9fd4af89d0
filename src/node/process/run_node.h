#pragma once

#include "node/config/config.h"

namespace vrlog::node {

// Runs a node until SIGTERM or SIGINT has drained it, or a successor process has taken over. Call
// it on the main thread before any other thread exists. A boot error is returned; a later fatal
// error ends the process, with exit status 78 for a refusal and 1 otherwise.
Result<> run_node(const ConfigSource& source);

}  // namespace vrlog::node
