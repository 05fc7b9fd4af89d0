#include "replica/schedule/heartbeat_backlog.h"

#include <algorithm>

#include "base/probe.h"

namespace vrlog::replica {

HeartbeatBacklog::HeartbeatBacklog(io::EventLoop& loop, std::size_t batch_size,
                                   Function<void(const ReceivedHeartbeat&)> deliver)
    : loop_(loop), batch_size_(batch_size), deliver_(std::move(deliver)) {}

bool HeartbeatBacklog::try_bypass_backlog() {
  count_reset_.schedule_call();
  return bypass_count_++ < batch_size_;
}

void HeartbeatBacklog::add_heartbeat(const ReceivedHeartbeat& received) {
  hit_probe<"node.heartbeat_deferred">();
  const vsr::Heartbeat& heartbeat = received.heartbeat;
  std::vector<ReceivedHeartbeat>& held = heartbeats_[heartbeat.group];
  if (held.empty()) delivery_timers_.add_timer(heartbeat.group, loop_.get_monotonic_time());
  const auto previous = std::ranges::find(held, received.sender, &ReceivedHeartbeat::sender);
  if (previous == held.end()) return held.push_back(received);
  previous->is_announcement |= received.is_announcement;
  // A bundle can leave its sender after a later announcement.
  if (heartbeat.boot_id != previous->heartbeat.boot_id ||
      heartbeat.sequence > previous->heartbeat.sequence) {
    previous->heartbeat = heartbeat;
  }
}

void HeartbeatBacklog::deliver_heartbeats(GroupId group) {
  const auto entry = heartbeats_.extract(group);
  if (entry.empty()) return;
  for (const ReceivedHeartbeat& received : entry.mapped()) deliver_(received);
}

}  // namespace vrlog::replica
