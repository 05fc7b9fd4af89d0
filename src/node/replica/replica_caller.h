#pragma once

#include <map>

#include "io/event_loop.h"
#include "node/peer_sender.h"
#include "node/replica/messages.h"

namespace vrlog::node {

// Calls one named replica of a group, which need not be the primary.
class ReplicaCaller {
 public:
  // Runs a call on this node's replica, and its callback on the calling shard.
  using LocalCall = Function<void(GroupId, CallArguments, CallCallback)>;

  ReplicaCaller(NodeId node_id, io::EventLoop& loop, const PeerSender& peers, LocalCall call_local)
      : node_id_(node_id), loop_(loop), peers_(peers), call_local_(std::move(call_local)) {}

  // Calls on_done exactly once, and never inside this call.
  template <typename Arguments>
  void call_replica(NodeId node, GroupId group, const Arguments& arguments,
                    Function<void(Result<typename Arguments::Reply>)> on_done) {
    start_call(node, group, arguments,
               [node, on_done = std::move(on_done)](CallResult result) mutable {
                 if (auto* reply = std::get_if<typename Arguments::Reply>(&result)) {
                   on_done(std::move(*reply));
                 } else {
                   on_done(make_call_error(node, result));
                 }
               });
  }

  void handle_reply(ReplicaCallReply reply);
  void handle_disconnection(NodeId node);

 private:
  struct PendingCall {
    NodeId node;
    CallCallback on_done;
    std::unique_ptr<io::Timer> timer;
  };

  static tl::unexpected<Error> make_call_error(NodeId node, const CallResult& result);
  void start_call(NodeId node, GroupId group, const CallArguments& arguments, CallCallback on_done);

  NodeId node_id_;
  io::EventLoop& loop_;
  const PeerSender& peers_;
  LocalCall call_local_;
  std::uint64_t next_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
};

}  // namespace vrlog::node
