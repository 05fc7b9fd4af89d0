#pragma once

#include "format/features.h"

namespace vrlog::control {

// Returns the highest version to which GroupReport::revert_blocker of a group at group_version
// applies. Nothing in a group blocks format 8, so one at format 9 reports what blocks format 7.
constexpr FormatVersion get_blocker_version(FormatVersion group_version) {
  return group_version == FormatVersion{9} ? FormatVersion{7} : group_version - 1;
}

}  // namespace vrlog::control
