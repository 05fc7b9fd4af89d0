#pragma once

#include "simulated_node.h"

namespace vrlog::simulation {

// Changes or loses durable bytes of one node.
class UnreliableDisk {
 public:
  UnreliableDisk(SimulatedNode& node, environment::Random& random) : node_(node), random_(random) {}

  SimulatedNode& get_node() const { return node_; }

  // These leave a running node running.
  void damage_file();
  // In a compressed segment, it flips any bit of the record's block.
  void damage_record(std::string_view text);
  void misplace_write();
  void capture_image();
  // Cuts the power, or only kills the process, so that the witness remains.
  void stop_node();
  // These call stop_node first.
  void remove_file();
  void zero_last_wal_writes();
  void wipe_directory();
  // Captures an image instead if there is none.
  void restore_image(environment::RestoreLevel level);
  // The same for all copies of the durable records alone, so that the WAL is newer.
  void restore_records();
  // Replaces one of several volumes with a new disk that the node may format.
  void replace_volume();
  // Leaves an empty directory in place of one of several volumes. Returns what undoes that.
  Task unmount_volume();

  std::string choose_volume();

 private:
  environment::FileSystem& begin_damage(std::string_view kind, std::string_view path);
  // Returns a nonempty file, or an empty string.
  std::string choose_file();
  std::uint64_t choose_position(const std::string& path);

  SimulatedNode& node_;
  environment::Random& random_;
  environment::DiskImage image_;
  std::map<std::string, Buffer> record_files_;
};

}  // namespace vrlog::simulation
