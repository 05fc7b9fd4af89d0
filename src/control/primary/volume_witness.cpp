#include "control/primary/volume_witness.h"

#include <algorithm>

#include "net/process_id.h"

namespace vrlog::control {
namespace {

// Each replacement of a disk leaves one entry behind.
constexpr std::size_t kMaxAbsentVolumeCount = 16;

std::string compare_positions(const std::vector<std::uint64_t>& positions,
                              const VolumeWitness& known) {
  for (std::size_t shard = 0; shard < std::min(positions.size(), known.positions.size()); ++shard) {
    if (positions[shard] >= known.positions[shard]) continue;
    return fmt::format("WAL position {} on shard {}, but the control group has heard position {}",
                       positions[shard], shard, known.positions[shard]);
  }
  return {};
}

std::string compare_volume(const VolumeReport& volume, net::ProcessId process_id,
                           const VolumeWitness& known) {
  // The same process goes backwards if its machine resumes a snapshot that includes memory.
  if (process_id == known.process_id) return compare_positions(volume.positions, known);
  // Its replicas already act as restored ones.
  if (volume.is_restored || volume.restore_count > known.restore_count) return {};
  if (volume.restore_count < known.restore_count) {
    return fmt::format("restore_count={}, but the control group has heard restore_count={}",
                       volume.restore_count, known.restore_count);
  }
  const DiskGeneration generation = net::get_disk_generation(process_id);
  const DiskGeneration known_generation = net::get_disk_generation(known.process_id);
  if (is_superseded(generation, known_generation)) {
    return fmt::format("generation={:#x}, but the control group has heard generation={:#x}",
                       generation, known_generation);
  }
  return compare_positions(volume.boot_positions, known);
}

}  // namespace

std::string describe_volume_rollback(const WalWitness& witness, net::ProcessId process_id,
                                     const std::vector<VolumeReport>& volumes) {
  for (const VolumeReport& volume : volumes) {
    const auto known =
        std::ranges::find(witness.volumes, volume.directory_id, &VolumeWitness::directory_id);
    if (known == witness.volumes.end()) continue;
    if (const std::string difference = compare_volume(volume, process_id, *known);
        !difference.empty())
      return fmt::format("directory_id={:#x} has {}", volume.directory_id, difference);
  }
  return {};
}

void record_volumes(WalWitness& witness, net::ProcessId process_id,
                    const std::vector<VolumeReport>& volumes) {
  if (volumes.empty()) return;
  std::vector<VolumeWitness> previous = std::exchange(witness.volumes, {});
  for (const VolumeReport& volume : volumes) {
    witness.volumes.push_back(
        {volume.directory_id, process_id, volume.restore_count, volume.positions});
  }
  for (VolumeWitness& known : previous) {
    if (witness.volumes.size() < volumes.size() + kMaxAbsentVolumeCount &&
        std::ranges::count(volumes, known.directory_id, &VolumeReport::directory_id) == 0)
      witness.volumes.push_back(std::move(known));
  }
}

}  // namespace vrlog::control
