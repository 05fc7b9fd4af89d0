#pragma once

#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

// Which log of the source a partition's copy is of. Unlike CopyProgress, it is stored before the
// appends that it describes, so it also holds for those of a mirror that was killed.
struct SourceHistory {
  std::string cluster_id;
  std::optional<std::string> topic_id;
  // The leader of this epoch had the whole copy as a prefix of its log. Absent if the source
  // reports no epochs.
  std::optional<std::int32_t> leader_epoch;
  // A mirror has seen the source differ from the copy. Compaction can remove that evidence.
  bool has_diverged = false;
  // All of that evidence came from topics with other IDs than the copied one.
  bool is_divergence_foreign = false;
};

using SourceHistories = std::map<PartitionId, SourceHistory>;

// Returns the histories that name cluster_id.
Result<SourceHistories> fetch_histories(TargetCluster& target, const std::string& cluster_id);
Result<> store_histories(TargetCluster& target, const SourceHistories& histories);
// Does nothing if the partition is the copy of another cluster than cluster_id. topic_id is that of
// the source's current topic, if it is known.
Result<> store_divergence(TargetCluster& target, const PartitionId& id,
                          const std::string& cluster_id,
                          const std::optional<std::string>& topic_id);

}  // namespace vrlog::cli
