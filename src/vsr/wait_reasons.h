#pragma once

namespace vrlog::vsr {

// Every release reports this text for a learner without a primary, and the control group compares
// it.
inline constexpr const char* kLearnerWaitReason = "it needs a primary to follow";
// The same for a replica that cannot run.
inline constexpr const char* kUnusableWaitReason =
    "its durable record or checkpoint is lost, and it waits for a primary";
inline constexpr const char* kForkProblemPrefix = "it has stopped at a fork";

}  // namespace vrlog::vsr
