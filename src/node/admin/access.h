#pragma once

#include "node/admin/http.h"
#include "node/config/config.h"

namespace vrlog::node {

// Returns kPermissionDenied unless request may be served. docs/operating/security.md gives the
// rules.
Result<> check_admin_access(const NodeConfig& config, const HttpRequest& request);

}  // namespace vrlog::node
