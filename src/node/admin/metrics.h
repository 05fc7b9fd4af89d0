#pragma once

#include <string>

#include "io/linux/tls_context.h"
#include "node/config/config.h"
#include "node/node.h"

namespace vrlog::node {

// Passes the node's metrics to on_done, in the Prometheus text format. Call it on the node's first
// event loop.
void collect_metrics(Node& node, NodeId node_id, Function<void(std::string)> on_done);

// Returns the metrics of the process, in the same format. It reads files, so no event loop may
// call it.
std::string format_process_metrics(const NodeConfig& config,
                                   const std::optional<io::CertificateExpiry>& expiry);

}  // namespace vrlog::node
