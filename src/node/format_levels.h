#pragma once

#include "node/shard_set.h"
#include "storage/mirrored_node_store.h"

namespace vrlog::node {

// Keeps the node's durable format level and floor at the cluster's, and collects the node's report
// for the control group.
class FormatLevels {
 public:
  FormatLevels(const ShardSet& shards, const ShardSet& all_shards,
               storage::MirroredNodeStore& store, control::NodeReport report);

  const control::NodeReport& get_report() const { return report_; }

  // Refreshes the report, and starts the next step toward metadata.formats unless one is running.
  void poll_shards(std::shared_ptr<const control::ClusterMetadata> metadata);

 private:
  void set_levels(FormatVersion level, FormatVersion floor);
  // Clears the WAL of every shard, and then lowers the floor to floor.
  void purge_shards(FormatVersion floor);

  const ShardSet& shards_;
  // Includes the frontends.
  const ShardSet& all_shards_;
  storage::MirroredNodeStore& store_;
  control::NodeReport report_;
  std::shared_ptr<const control::ClusterMetadata> latest_metadata_;
  // That of report_.converted_version.
  std::shared_ptr<const control::ClusterMetadata> converted_metadata_;
  bool is_busy_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
