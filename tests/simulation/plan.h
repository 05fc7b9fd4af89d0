#pragma once

#include "environment/world.h"
#include "node/options.h"

namespace vrlog::simulation {

inline constexpr std::string_view kTopicName = "events";

// Each profile includes the faults of kCrash. The others apply to one node's disk at a time, so
// that every group keeps an intact majority and must recover by itself.
enum class Profile : std::uint8_t {
  // Kills, power loss, network faults, pauses, I/O errors, full disks, clock jumps, administration.
  kCrash,
  // Damaged and missing files, wiped disks, and directories restored from files.
  kDamage,
  // Rollbacks that leave no evidence on the disk, and lost and misdirected writes.
  kRollback,
};

// All that a seed chooses before the simulation starts.
struct Plan {
  Profile profile = Profile::kCrash;
  std::uint32_t node_count = 0;
  std::uint32_t partition_count = 0;
  std::uint32_t replica_count = 0;
  std::uint32_t producer_count = 0;
  std::uint32_t group_member_count = 0;
  std::uint32_t transactional_producer_count = 0;
  std::uint64_t segment_size = 0;
  // 0 retains everything.
  std::uint64_t retention_size = 0;
  // The records have keys, and the topic is compacted. It needs the newest format.
  bool is_compacted = false;
  Duration append_interval{};
  // Each producer slows down after this many batches, which bounds the cost of a seed.
  std::uint32_t fast_batch_count = 0;
  // If positive, records have up to this many bytes that do not compress.
  std::size_t random_padding_size = 0;
  std::uint32_t fault_count = 0;
  Duration max_fault_interval{};
  environment::NetworkOptions network;
  bool changes_shard_counts = false;
  // The clients send only at random moments, between which the groups become idle.
  bool has_idle_phases = false;
  // What all nodes have in common.
  node::NodeOptions node;

  bool has_several_volumes() const { return node.data_directories.size() > 1; }
};

Plan generate_plan(std::uint64_t seed, environment::Random& random);
environment::MachineOptions generate_machine_options(const Plan& plan, environment::Random& random);
std::string describe_plan(const Plan& plan);

template <typename Value>
Value choose_value(environment::Random& random, std::initializer_list<Value> values) {
  return random.choose_element(values);
}

}  // namespace vrlog::simulation
