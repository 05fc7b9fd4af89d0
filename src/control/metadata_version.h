#pragma once

#include "base/ids.h"

namespace vrlog::control {

// The number of deltas that the control group has committed. `cluster init` creates version 1.
using MetadataVersion = StrongInteger<struct MetadataVersionTag, std::uint64_t>;

}  // namespace vrlog::control
