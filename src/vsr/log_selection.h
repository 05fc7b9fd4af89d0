#pragma once

#include <vector>

#include "format/membership.h"
#include "vsr/messages.h"

namespace vrlog::vsr {

struct Vote {
  NodeId node;
  VoteScope scope = VoteScope::kAllMembers;
  DoViewChange message;
};

inline std::size_t get_strict_quorum_size(const format::Membership& membership) {
  return std::min(membership.members.size(), membership.get_majority_size() + 1);
}

// Returns the votes whose logs may start the view, in order of preference, or none if there is no
// quorum. votes has at most one element for each member.
//
// Logs are ranked by (log_view, head op). A log contains every committed entry if a majority of
// logs that are not recovering ranks no higher. If one of those may be an old copy, one more log
// must rank no higher. Without such a quorum, the highest log qualifies once every member has
// voted.
std::vector<Vote> select_logs(std::vector<Vote> votes, const format::Membership& membership);

}  // namespace vrlog::vsr
