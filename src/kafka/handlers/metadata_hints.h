#pragma once

#include "kafka/connection/client_hints.h"
#include "kafka/protocol/metadata.h"

namespace vrlog::kafka {

// Edits a response in which MigrationPolicy::choose_leader has already named the leaders.
void apply_metadata_hint(const ServerContext& context, MetadataHint hint,
                         protocol::MetadataResponse& response);

}  // namespace vrlog::kafka
