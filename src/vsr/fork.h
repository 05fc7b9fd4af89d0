#pragma once

#include "base/ids.h"

namespace vrlog::vsr {

// Evidence that this replica and a peer have committed different entries.
struct Fork {
  NodeId peer;
  // The two logs differ at this op, and possibly before it.
  Op op;

  bool operator==(const Fork&) const = default;
};

}  // namespace vrlog::vsr
