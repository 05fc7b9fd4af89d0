#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "io/deferred_call.h"
#include "replica/schedule/group_timers.h"
#include "vsr/messages.h"

namespace vrlog::replica {

struct ReceivedHeartbeat {
  NodeId sender;
  vsr::Heartbeat heartbeat;
  // It was sent because of a change, and not in a periodic bundle.
  bool is_announcement = false;
};

// Holds the heartbeats for which no client waits, so that the appends behind thousands of them on a
// connection overtake them. A heartbeat carries its sender's whole state, so it replaces an earlier
// one, and the backlog never exceeds one for each group and peer.
class HeartbeatBacklog {
 public:
  // deliver runs in a background job, for the groups in the order of their first heartbeat.
  HeartbeatBacklog(io::EventLoop& loop, std::size_t batch_size,
                   Function<void(const ReceivedHeartbeat&)> deliver);

  // Returns true for the first batch_size calls in an iteration, whose heartbeats need not wait.
  bool try_bypass_backlog();
  void add_heartbeat(const ReceivedHeartbeat& received);
  // Delivers the group's heartbeats inside the call.
  void flush_group(GroupId group) {
    if (!heartbeats_.empty()) deliver_heartbeats(group);
  }
  void remove_group(GroupId group) { heartbeats_.erase(group); }

 private:
  void deliver_heartbeats(GroupId group);

  io::EventLoop& loop_;
  const std::size_t batch_size_;
  Function<void(const ReceivedHeartbeat&)> deliver_;
  absl::flat_hash_map<GroupId, std::vector<ReceivedHeartbeat>> heartbeats_;
  GroupTimers delivery_timers_{loop_, [this](GroupId group) { flush_group(group); }};
  std::size_t bypass_count_ = 0;
  io::DeferredCall count_reset_{loop_, [this] { bypass_count_ = 0; }};
};

}  // namespace vrlog::replica
