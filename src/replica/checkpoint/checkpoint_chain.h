#pragma once

#include "replica/transfer/messages.h"
#include "storage/checkpoint_format.h"

namespace vrlog::replica {

// The last checkpoint that a replica wrote or booted from: one base, and then deltas.
struct CheckpointChain {
  format::CheckpointId id;
  // That of the frozen state that the chain restores.
  vsr::StateGeneration generation;
  std::size_t base_size = 0;
  std::size_t total_delta_size = 0;
  std::size_t delta_count = 0;

  // The first link is the base.
  void add_link(std::size_t size);
  // False if the next checkpoint should be a new base, which would have about snapshot_size bytes.
  bool should_extend(std::size_t snapshot_size) const;
};

// Loads the state of checkpoint, whose newest link is snapshot. Leaves the result's id unset.
Result<CheckpointChain> load_checkpoint(vsr::StateMachine& machine,
                                        const storage::RecoveredCheckpoint& checkpoint,
                                        const ReplicaSnapshot& snapshot);

}  // namespace vrlog::replica
