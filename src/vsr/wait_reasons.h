#pragma once

namespace vrlog::vsr {

// Every release reports this text for a learner without a primary, and the control group compares
// it.
inline constexpr const char* kLearnerWaitReason = "it needs a primary to follow";

}  // namespace vrlog::vsr
