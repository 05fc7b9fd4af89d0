#pragma once

#include "simulated_group.h"

namespace vrlog::vsr {

// The disk faults of one round. The group must recover from each profile but kUnlimited.
enum class DiskFaultProfile : std::uint8_t {
  kNone,
  // A minority gets holes, loses its tail, is wiped or is restored.
  kMinority,
  // Every crash leaves an undecidable tail, and a minority loses its tail or is restored.
  kUndecidableTails,
  // Every member gets holes, each in different committed entries.
  kScatteredHoles,
  // One disk is rolled back with no evidence, and others get undecidable tails. It needs
  // ColdStartQuorum::kStrict.
  kUndetectedRollback,
  // Any node gets holes or is wiped. The group may stop, but it must stay safe.
  kUnlimited,
};

GroupOptions draw_group_options(std::uint64_t seed, ColdStartQuorum quorum);

// Applies load and random faults to a group in rounds.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedGroup& group) : group_(group) {}

  DiskFaultProfile draw_recoverable_profile();
  // Requires a converged group. Afterwards the load continues, and a majority is running and fully
  // connected while the other nodes keep random, one-way link failures.
  void run_round(DiskFaultProfile profile);
  // Returns whether that majority is enough to commit entries.
  bool has_intact_majority() const;
  void stop_load() { ++load_generation_; }

 private:
  void plan_round();
  void generate_load(std::uint64_t generation);
  std::vector<NodeId> draw_nodes(std::size_t count);
  NodeId draw_node();
  void inject_fault(NodeId id);
  void inject_network_fault(NodeId id);
  void perform_operation(NodeId id);
  void crash_node(NodeId id);
  void damage_disk(NodeId id, std::optional<DiskImage>& disk);
  void restore_disk(NodeId id, std::optional<DiskImage>& disk);
  void stop_faults();
  void attest_waiting_disks(std::uint64_t generation);
  bool is_strict() const {
    return group_.options.replica.cold_start_quorum == ColdStartQuorum::kStrict;
  }

  SimulatedGroup& group_;
  DiskFaultProfile profile_ = DiskFaultProfile::kNone;
  // The nodes that may lose acknowledged data in this round.
  std::vector<NodeId> faulty_nodes_;
  std::map<NodeId, DiskImage> backups_;
  std::uint64_t load_generation_ = 0;
  // Otherwise every crash of this round keeps the witness.
  bool has_reboots_ = false;
  bool is_injecting_ = false;
};

}  // namespace vrlog::vsr
