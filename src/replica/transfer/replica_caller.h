#pragma once

#include <map>

#include "base/completion.h"
#include "io/event_loop.h"
#include "net/peer_sender.h"
#include "replica/transfer/messages.h"

namespace vrlog::replica {

// Calls one named replica of a group, which need not be the primary.
class ReplicaCaller {
 public:
  // Runs a call on this node's replica, and its callback on the calling shard.
  using LocalCall = Function<void(GroupId, CallArguments, CallCallback)>;

  ReplicaCaller(const net::PeerIdentity& identity, io::EventLoop& loop,
                const net::PeerSender& peers, LocalCall call_local)
      : node_id_(identity.node_id),
        max_version_(identity.format_support.versions.max),
        loop_(loop),
        peers_(peers),
        call_local_(std::move(call_local)) {}

  NodeId get_node_id() const { return node_id_; }

  // Calls on_done exactly once, and never inside this call. A call that is newer than the format
  // level is sent if both builds read it, and otherwise fails with kUnsupportedVersion.
  template <typename Arguments>
  void call_replica(NodeId node, GroupId group, const Arguments& arguments,
                    Function<void(Result<typename Arguments::Reply>)> on_done) {
    start_call(node, group, arguments,
               [node, on_done = std::move(on_done)](Result<CallResult> result) mutable {
                 if (!result) {
                   on_done(tl::make_unexpected(result.error()));
                 } else if (auto* reply = std::get_if<typename Arguments::Reply>(&*result)) {
                   on_done(std::move(*reply));
                 } else {
                   on_done(make_call_error(node, *result));
                 }
               });
  }

  // Reports the replies in the order of nodes, or the last error.
  template <typename Arguments>
  void call_replicas(const std::vector<NodeId>& nodes, GroupId group, const Arguments& arguments,
                     Function<void(Result<std::vector<typename Arguments::Reply>>)> on_done) {
    using Reply = typename Arguments::Reply;
    const auto replies = std::make_shared<Result<std::vector<Reply>>>(tl::in_place, nodes.size());
    const Completion completion(
        [replies, on_done = std::move(on_done)]() mutable { on_done(std::move(*replies)); });
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      auto on_reply = [=, finish_part = completion.add_part()](const Result<Reply>& reply) mutable {
        if (!reply) *replies = tl::make_unexpected(reply.error());
        if (*replies) (**replies)[index] = *reply;
        finish_part();
      };
      call_replica(nodes[index], group, arguments, std::move(on_reply));
    }
    completion.seal_parts();
  }

  // Reports true only if node answers that it runs no replica of group.
  void check_absence(NodeId node, GroupId group, Function<void(bool)> on_done);

  void handle_reply(ReplicaCallReply reply);
  // Both are for the bulk lane.
  void handle_connection(const net::PeerIdentity& peer);
  void handle_disconnection(NodeId node);

 private:
  using Callback = Function<void(Result<CallResult>)>;

  struct PendingCall {
    NodeId node;
    // Present until the peer's versions are known.
    std::optional<ReplicaCall> unsent_call;
    Callback on_done;
    std::unique_ptr<io::Timer> timer;
  };

  static tl::unexpected<Error> make_call_error(NodeId node, const CallResult& result);
  void start_call(NodeId node, GroupId group, const CallArguments& arguments, Callback on_done);
  void send_call(std::uint64_t id);
  void finish_call(std::uint64_t id, Result<CallResult> result);

  NodeId node_id_;
  FormatVersion max_version_;
  // The highest version that each connected peer reads.
  std::map<NodeId, FormatVersion> peer_versions_;
  io::EventLoop& loop_;
  const net::PeerSender& peers_;
  LocalCall call_local_;
  std::uint64_t next_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
};

}  // namespace vrlog::replica
