#include "replica/checkpoint/checkpoint_chain.h"

#include "base/probe.h"

namespace vrlog::replica {

void CheckpointChain::add_link(std::size_t size) {
  if (base_size == 0) {
    base_size = size;
    return;
  }
  total_delta_size += size;
  ++delta_count;
}

bool CheckpointChain::should_extend(std::size_t snapshot_size) const {
  constexpr std::size_t kMaxDeltaCount = 64;
  return total_delta_size < std::max(base_size, snapshot_size) && delta_count < kMaxDeltaCount;
}

Result<CheckpointChain> load_checkpoint(vsr::StateMachine& machine,
                                        const storage::RecoveredCheckpoint& checkpoint,
                                        const ReplicaSnapshot& snapshot) {
  CheckpointChain chain;
  std::vector<Buffer> states;
  for (const Buffer& link : checkpoint.predecessors) {
    states.push_back(
        TRY(format::decode_value<ReplicaSnapshot>(link, checkpoint.version)).machine_state);
    chain.add_link(link.size());
  }
  states.push_back(snapshot.machine_state);
  chain.add_link(checkpoint.content.size());
  const FormatVersion version = snapshot.protocol_state.format_version;
  vsr::StateMachine::LoadJob job = machine.make_load_job(states, version);
  if (!job) {
    TRY(machine.load_snapshot(snapshot.machine_state, version));
    return chain;
  }
  if (chain.delta_count > 0) hit_probe<"node.checkpoint_delta_loaded">();
  Task adopt_state = TRY(job());
  adopt_state();
  chain.generation = machine.freeze_state()->get_generation();
  return chain;
}

}  // namespace vrlog::replica
