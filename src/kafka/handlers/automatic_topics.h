#pragma once

#include "kafka/connection/call.h"
#include "kafka/protocol/metadata.h"

// The cluster setting auto.create.topics.enable. It is off by default, because a misspelled name
// then creates a topic, and running producers recreate a deleted one. Turn it on for applications
// that never create their topics (journal/design/kafka-admin-requests.md).
namespace vrlog::kafka {

bool should_create_topics(const Call& call, const protocol::MetadataRequest& request);

// Creates the missing topics that request names and its user may create. Then runs on_done, unless
// call has become inactive. Sets call->has_stale_metadata if one of them may still appear.
void create_missing_topics(const CallPointer& call, const protocol::MetadataRequest& request,
                           Task on_done);

}  // namespace vrlog::kafka
