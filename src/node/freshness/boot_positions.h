#pragma once

#include <set>

#include "control/reports.h"
#include "storage/mirrored_node_store.h"

namespace vrlog::node {

// The WAL positions with which a node registers. A change of shard_count or a new disk raises the
// positions, which would hide a restore. A boot without proof therefore stores the earlier ones in
// a node file first, and the node reports those until the control group has checked them. The
// positions of each volume are kept in the same way by pin_volume_positions.
class BootPositions {
 public:
  using Positions = std::vector<storage::WalPosition>;

  // Precedes every other write of the boot. Blocks.
  void record_positions(io::Disk& disk, std::span<storage::DataDirectory> directories);
  // Follows the start of the directories.
  void finish_boot(std::span<const storage::DataDirectory> directories);
  // Makes the file's frame follow the format level, if directory has one.
  static void adopt_file(const storage::DataDirectory& directory,
                         storage::MirroredNodeStore& store);

  // By shard index, of the shard count before any change.
  const Positions& get_positions() const { return positions_; }
  // The same for the peers of one shard, which may have heard the positions of an earlier process.
  // Nothing if the files had no such shard.
  std::optional<storage::WalPosition> find_initial_position(std::size_t shard_index) const {
    if (shard_index >= initial_positions_.size()) return std::nullopt;
    return initial_positions_[shard_index];
  }
  // Follows finish_boot. Has the directories that were started.
  const std::vector<control::VolumeReport>& get_volumes() const { return volumes_; }
  // Replaces the positions of report that the next boot could register below.
  void apply_pinned_positions(control::NodeReport& report) const;
  bool has_file() const { return has_file_; }
  // The stored metadata has the registration of this process.
  void release_positions(storage::MirroredNodeStore& store);

 private:
  control::VolumeReport& record_volume(const storage::DataDirectory& directory);

  Positions positions_;
  // Those of the files as this process found them.
  Positions initial_positions_;
  // The same for each directory. finish_boot completes them.
  std::vector<control::VolumeReport> volumes_;
  // The volumes whose boot_positions are stored for the next boot.
  std::set<std::uint64_t> pinned_volume_ids_;
  bool is_pinned_ = false;
  bool has_file_ = false;
  bool is_released_ = false;
};

}  // namespace vrlog::node
