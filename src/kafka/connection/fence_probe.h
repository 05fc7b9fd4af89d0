#pragma once

#include "kafka/connection/refusal_tracker.h"
#include "partition/requests.h"

namespace vrlog::kafka {

struct FenceStatus {
  // 0 unless the fence refuses the connection.
  std::uint64_t version = 0;
  // A lower bound of the time for which the fence has had that version.
  Duration age{};
};

// Asks a data partition whether its partition::ConnectionFence admits batch from a connection, and
// changes nothing. on_status gets no value if no primary has answered.
void probe_fence(vsr::RequestRouter& router, const std::string& transactional_id,
                 std::uint64_t connection_nonce, const BatchIdentity& batch,
                 Function<void(std::optional<FenceStatus>)> on_status);

}  // namespace vrlog::kafka
