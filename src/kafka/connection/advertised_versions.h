#pragma once

#include "base/ids.h"
#include "kafka/protocol/types.h"

// A rollback passes each connection to an older release, and its client does not negotiate again.
// A node therefore advertises only the request versions of every release that can run at the
// cluster's format floor.
namespace vrlog::kafka {

protocol::ApiVersion get_max_advertised_version(const protocol::Api& api, FormatVersion floor);
// Whether a version that was advertised at previous_floor is not at floor.
bool has_withdrawn_version(FormatVersion previous_floor, FormatVersion floor);

}  // namespace vrlog::kafka
