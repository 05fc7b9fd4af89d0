#include "node/volumes/heartbeat_exchange.h"

#include "base/probe.h"

namespace vrlog::node {

HeartbeatExchange::HeartbeatExchange(std::uint32_t shard_index, const ShardReplicas& replicas,
                                     const net::PeerSender& peers)
    : shard_index_(shard_index),
      replicas_(replicas),
      peers_(peers),
      boot_position_(replicas.get_wal_position()) {}

void HeartbeatExchange::send_heartbeats(replica::ReplicaSet::HeartbeatsByNode heartbeats_by_node,
                                        std::uint32_t shard_count) {
  for (auto& [node, heartbeats] : heartbeats_by_node) {
    if (!has_feature(peers_.format_level, Feature::kPairings)) send_pairings(node, heartbeats);
    for (vsr::Heartbeat& heartbeat : heartbeats) heartbeat.clear_newer_fields(peers_.format_level);
    peers_.send_message(node, net::Lane::kReplication,
                        replica::HeartbeatBundle{.shard_index = shard_index_,
                                                 .shard_count = shard_count,
                                                 .boot_wal_position = boot_position_,
                                                 .wal_position = replicas_.get_wal_position(),
                                                 .heartbeats = std::move(heartbeats)});
  }
}

// A group can be at a higher format than the node, and a partner needs the whole heartbeat.
void HeartbeatExchange::send_pairings(NodeId node, std::vector<vsr::Heartbeat>& heartbeats) const {
  std::erase_if(heartbeats, [&](const vsr::Heartbeat& heartbeat) {
    if (heartbeat.pairing == format::Pairing{}) return false;
    peers_.network.send_frame(
        node, net::Lane::kReplication,
        format::encode_frame(heartbeat, get_first_version(Feature::kPairings)));
    return true;
  });
}

bool HeartbeatExchange::check_wal_position(const net::PeerIdentity& sender,
                                           const replica::HeartbeatBundle& bundle,
                                           bool is_disk_replaced) {
  WitnessedPosition& witnessed = positions_[{sender.node_id, bundle.shard_index}];
  // The bundles of one process arrive in order. Their position decreases only if its machine has
  // resumed from a snapshot that includes memory.
  const storage::WalPosition position =
      witnessed.process_id == sender.process_id ? bundle.wal_position : bundle.boot_wal_position;
  if (is_disk_replaced || (witnessed.disk_id == sender.disk_id && position < witnessed.position)) {
    hit_probe<"node.rollback_witnessed">();
    peers_.send_message(sender.node_id, net::Lane::kReplication,
                        replica::RollbackNotice{.process_id = sender.process_id,
                                                .shard_index = bundle.shard_index,
                                                .witnessed_position = witnessed.position});
    return false;
  }
  witnessed = {sender.disk_id, sender.process_id, bundle.wal_position};
  return true;
}

}  // namespace vrlog::node
