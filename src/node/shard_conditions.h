#pragma once

#include <string>

#include "base/function.h"
#include "base/ids.h"

// The conditions that a restart waits for. Each reports what the shard still lacks, or
// an empty string.
namespace vrlog::node {

class Shard;

inline constexpr const char* kReleasedProblem = "the node has released its data directory";

// Every group that has a connected peer has started a view with another primary.
void check_drained(Shard& shard, Function<void(std::string)> on_done);

// No checkpoint is in progress, and every proposal has its outcome.
void check_checkpointed(Shard& shard, Function<void(std::string)> on_done);

// The node has joined a cluster, and each of its members holds the log of a started view.
void check_caught_up(Shard& shard, Function<void(std::string)> on_done);

// control::is_in_service, by what the shard's own replica knows.
bool is_in_service(Shard& shard, GroupId group);

std::string describe_problem(const Shard& shard, GroupId group, std::string_view problem);

}  // namespace vrlog::node
