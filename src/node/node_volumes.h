#pragma once

#include <deque>

#include "node/node.h"
#include "node/shard_set.h"
#include "storage/mirrored_node_store.h"

namespace vrlog::node {

// A node's data directories: their state, their disk schedulers, and the node files on them. It
// lives on shard 0, and outlives the storage of every shard.
class NodeVolumes {
 public:
  NodeVolumes(const ShardSet& shards, NodeEnvironment& environment)
      : shards_(shards), environment_(environment) {}

  // shard_loops has the loop of each shard that hosts replicas. It blocks.
  Result<> open_volumes(const std::vector<std::string>& paths, const storage::VolumeSet& volumes,
                        std::span<io::EventLoop* const> shard_loops);
  std::vector<ShardVolume> list_shard_volumes(storage::VolumeSet& volumes, std::size_t shard_index);

  // Null after release_store.
  storage::MirroredNodeStore* get_store() { return store_.get(); }
  // A successor process may write the node record and the node files once on_released has run.
  void release_store(Task on_released);

  // In the order of the configuration. Thread-safe.
  std::vector<replica::VolumeStatus> list_statuses() const;

 private:
  replica::Volume& get_volume(const std::string& path);
  void fail_volume(const std::string& path, const Error& error);

  const ShardSet& shards_;
  NodeEnvironment& environment_;
  std::deque<replica::Volume> volumes_;
  std::size_t usable_count_ = 0;
  std::vector<std::unique_ptr<io::EventLoop>> owned_loops_;
  // By the volume's path and the shard's index.
  std::map<std::string, std::vector<io::EventLoop*>> loops_;
  std::unique_ptr<storage::MirroredNodeStore> store_;
};

}  // namespace vrlog::node
