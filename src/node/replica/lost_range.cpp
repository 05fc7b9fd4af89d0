#include "node/replica/lost_range.h"

namespace vrlog::node {
namespace {

using Callback = Function<void(Result<ReadRecords::Reply>)>;

// Shortens lost to the records that are damaged on each of nodes.
void confirm_loss(ReplicaCaller& caller, GroupId group, std::vector<NodeId> nodes,
                  ReadRecords::Reply lost, Callback on_done) {
  if (nodes.empty()) return on_done(std::move(lost));
  const NodeId node = nodes.back();
  nodes.pop_back();
  const Offset start = lost.chunk.range.start;
  auto on_reply = [=, &caller, on_done = std::move(on_done)](
                      const Result<ReadDamagedRecords::Reply>& reply) mutable {
    if (!reply || reply->chunk.range.start != start) {
      return on_done(make_error(ErrorCode::kUnavailable,
                                "offset={} is damaged, and node {} may have an intact copy", start,
                                node));
    }
    lost.chunk.range.end = std::min(lost.chunk.range.end, reply->chunk.range.end);
    confirm_loss(caller, group, std::move(nodes), std::move(lost), std::move(on_done));
  };
  caller.call_replica(node, group, ReadDamagedRecords{{.start = start}}, std::move(on_reply));
}

}  // namespace

// A CallFailure has no code, so this matches the message of storage::SegmentReader.
bool is_damage_error(const Error& error) { return error.message.ends_with(" is damaged"); }

void find_lost_range(ReplicaCaller& caller, GroupId group, NodeId node,
                     std::vector<NodeId> other_nodes, Offset start, Callback on_done) {
  std::erase(other_nodes, node);
  auto on_reply = [&caller, group, other_nodes = std::move(other_nodes),
                   on_done =
                       std::move(on_done)](const Result<ReadDamagedRecords::Reply>& reply) mutable {
    if (!reply) return on_done(tl::make_unexpected(reply.error()));
    confirm_loss(caller, group, std::move(other_nodes), *reply, std::move(on_done));
  };
  caller.call_replica(node, group, ReadDamagedRecords{{.start = start}}, std::move(on_reply));
}

}  // namespace vrlog::node
