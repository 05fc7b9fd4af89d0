#pragma once

#include "kafka/connection/call.h"

namespace vrlog::kafka {

inline Result<> check_version(const protocol::Api& api, const protocol::RequestHeader& header) {
  if (api.min_version <= header.version && header.version <= api.max_version) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} version={} of client_id={} is outside the supported range [{}, {}]",
                    api.name, header.version, header.client_id.substr(0, 64), api.min_version,
                    api.max_version);
}

// Decodes the request of call and starts its handler. On an error the request has no response.
Result<> dispatch_call(const CallPointer& call);

}  // namespace vrlog::kafka
