#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "vsr/status.h"

namespace vrlog::replica {

// Implements the settings barrier of vsr::StateMachineHost for the replicas of one shard. They
// share one request at a time, and a replica that waits costs no state here.
class SettingsBarrier {
 public:
  // See control::Agent::confirm_topic_settings. on_done runs on the shard.
  using Callback = Function<void(std::optional<std::set<NodeId>> checked_nodes)>;
  using Requester = std::function<void(std::set<NodeId> peers, Callback on_done)>;

  explicit SettingsBarrier(io::EventLoop& loop) : loop_(loop) {}

  void set_requester(Requester requester) { requester_ = std::move(requester); }
  // Returns the ID of the first request that starts after this call.
  std::uint64_t get_next_id() const { return started_id_ + 1; }
  // Returns whether the request id or a later one has succeeded, and has checked the nodes of a
  // majority and of every reachable member. Otherwise it causes another request. progress is that
  // of the group's primary.
  bool poll_request(std::uint64_t id, const std::vector<vsr::ReplicaProgress>& progress,
                    std::size_t majority_size);

 private:
  void schedule_request();
  void start_request();

  io::EventLoop& loop_;
  Requester requester_;
  std::uint64_t started_id_ = 0;
  std::uint64_t confirmed_id_ = 0;
  // The result of confirmed_id_.
  std::set<NodeId> checked_nodes_;
  // Present while a further request is needed, with the nodes that it must check.
  std::optional<std::set<NodeId>> next_peers_;
  bool is_running_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
