#pragma once

#include <map>

#include "node/volumes/shard_replicas.h"

namespace vrlog::node {

// Sends the heartbeats of one shard's replicas, in one frame for each node, and remembers the WAL
// positions that other nodes send with theirs.
class HeartbeatExchange {
 public:
  HeartbeatExchange(std::uint32_t shard_index, const ShardReplicas& replicas,
                    const net::PeerSender& peers);

  // The boot has raised the position from this one.
  void set_boot_position(storage::WalPosition position) { boot_position_ = position; }
  void send_heartbeats(replica::ReplicaSet::HeartbeatsByNode heartbeats_by_node,
                       std::uint32_t shard_count);

  // Returns false, and tells the sender, if its disk has lost writes that it reported earlier, or
  // if another disk has replaced it.
  bool check_wal_position(const net::PeerIdentity& sender, const replica::HeartbeatBundle& bundle,
                          bool is_disk_replaced);

 private:
  struct WitnessedPosition {
    DiskId disk_id;
    net::ProcessId process_id;
    storage::WalPosition position = 0;
  };

  // Sends the heartbeats that have a pairing as frames of their own, and removes them.
  void send_pairings(NodeId node, std::vector<vsr::Heartbeat>& heartbeats) const;

  std::uint32_t shard_index_;
  const ShardReplicas& replicas_;
  const net::PeerSender& peers_;
  storage::WalPosition boot_position_;
  // Keyed by the sender's node and shard index.
  std::map<std::pair<NodeId, std::uint32_t>, WitnessedPosition> positions_;
};

}  // namespace vrlog::node
