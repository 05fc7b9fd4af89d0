#pragma once

#include "storage/data_directory.h"

// While a data directory is absent, its node refills the replicas in other directories. If it
// returns, the node has two replicas of some groups, and can run only one. A crash during a
// move between directories also leaves two.
namespace vrlog::storage {

struct SupersededReplica {
  GroupId group;
  // It is a learner without a checkpoint or an entry.
  bool is_empty = false;
  // The kept replica is its current copy, or has replaced it as a member.
  bool is_replaced = false;
  // It is a learner that its group may have promoted, so the boot does not remove it. The other
  // replica is then a member. See replica::StandbyReplicas.
  bool is_standby = false;
};

// By the path of the data directory.
using SupersededReplicas = std::map<std::string, std::vector<SupersededReplica>>;

// Keeps the replica that the newest membership in any of them names, and of equal ones that in the
// earliest directory. It changes no file.
SupersededReplicas find_superseded_replicas(std::span<DataDirectory> directories);

// Takes the replicas out of an inspected directory, each after
// DirectoryOptions::release_superseded. start_shard then frees their slots. Blocks.
Result<> remove_superseded_replicas(io::Disk& disk, DataDirectory& directory,
                                    const std::vector<SupersededReplica>& replicas);

}  // namespace vrlog::storage
