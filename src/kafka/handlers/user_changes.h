#pragma once

#include "kafka/connection/call.h"

// What the requests that change grants and credentials share.
namespace vrlog::kafka {

// Refuses a client without SASL, unless allows_anonymous_user_access.
protocol::Outcome check_anonymous_user_access(const Call& call);

// Returns the error for the whole request, if there is one, and logs a denied attempt.
protocol::Outcome check_user_changes(const Call& call, std::string_view operation,
                                     std::size_t element_count);

// Makes and logs each user's changes one at a time, because the control group would make concurrent
// changes of a user start again. It stops, without calling on_done, once call is inactive.
void apply_user_changes(const CallPointer& call, std::string_view operation,
                        std::vector<UserChange> changes,
                        Function<void(std::vector<protocol::Outcome>)> on_done);

}  // namespace vrlog::kafka
