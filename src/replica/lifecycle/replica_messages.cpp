#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that passes the messages of peers to the replicas, at once or through the
// backlog. See journal/design/iteration-budget.md.
namespace vrlog::replica {

HostedReplica* ReplicaSet::find_current_replica(GroupId group) {
  HostedReplica* replica = find_replica(group);
  if (replica == nullptr) return nullptr;
  replica->begin_replay();
  backlog_.flush_group(group);
  return replica;
}

Result<> ReplicaSet::handle_frame(NodeId sender, GroupId group, const format::Frame& frame) {
  if (frame.envelope.type == vsr::Heartbeat::kFrameType) {
    if (find_replica(group) != nullptr)
      handle_heartbeat({sender, TRY(format::decode_frame<vsr::Heartbeat>(frame)), true});
    return {};
  }
  Result<> result;
  if (HostedReplica* replica = find_current_replica(group)) {
    replica->send_event([&](vsr::Replica& protocol, MonotonicTime now) {
      result = protocol.handle_frame(sender, frame, now);
    });
  }
  return result;
}

void ReplicaSet::handle_heartbeat(const ReceivedHeartbeat& received) {
  const auto& [sender, heartbeat, is_announcement] = received;
  const HostedReplica* replica = find_replica(heartbeat.group);
  if (!is_announcement && (replica == nullptr || replica->is_suspended()))
    observe_stopped_copy(sender, heartbeat);
  if (replica == nullptr) return;
  if (!backlog_.try_bypass_backlog() && replica->can_delay_heartbeat(sender, heartbeat))
    return backlog_.add_heartbeat(received);
  find_current_replica(heartbeat.group)->handle_heartbeat(sender, heartbeat, is_announcement);
}

void ReplicaSet::deliver_heartbeat(const ReceivedHeartbeat& received) {
  HostedReplica* replica = find_replica(received.heartbeat.group);
  // It would make a process that has ended since appear to be running.
  if (replica == nullptr || reset_nodes_.contains(received.sender)) return;
  replica->begin_replay();
  replica->handle_heartbeat(received.sender, received.heartbeat, received.is_announcement);
}

}  // namespace vrlog::replica
