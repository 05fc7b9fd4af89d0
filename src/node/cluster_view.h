#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>

#include "base/time.h"
#include "control/metadata.h"
#include "control/reports.h"

namespace vrlog::node {

// One shard's copy of what the control plane has published. All of it may be stale.
struct ClusterView {
  std::shared_ptr<const control::ClusterMetadata> metadata =
      std::make_shared<const control::ClusterMetadata>();
  absl::flat_hash_map<GroupId, control::LeaderInfo> leaders;
  std::set<NodeId> down_nodes;
  // When the process of each node last reset a replication connection or a liveness probe. A new
  // replication connection removes the entry.
  std::map<NodeId, MonotonicTime> reset_times;
  // When each node last refused a replication connection.
  std::map<NodeId, MonotonicTime> refusal_times;
  // The process of each node that has last opened a replication connection with this shard.
  std::map<NodeId, net::ProcessId> peer_processes;
  // Present while metadata lacks a revert that a peer has reported.
  std::optional<control::MissedRevert> missed_revert;
  // Increases with each change.
  std::uint64_t generation = 0;

  FormatVersion limit_message_version(FormatVersion version) const {
    return missed_revert ? std::min(version, missed_revert->format_floor) : version;
  }

  const control::LeaderInfo* find_leader(GroupId group) const {
    const auto found = leaders.find(group);
    return found == leaders.end() ? nullptr : &found->second;
  }
};

}  // namespace vrlog::node
