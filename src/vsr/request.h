#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/function.h"
#include "base/ids.h"
#include "base/time.h"
#include "format/features.h"
#include "format/schema.h"

// A request to a group's state machine, and its reply. The node routes them between shards and
// nodes without interpreting operation, body or data.
namespace vrlog::vsr {

enum class Outcome : std::uint8_t {
  // The state machine answered. Its own errors are in the reply's body.
  kCompleted,
  // The request had no effect and never will, so it may be submitted again.
  kNotExecuted,
  // The request may have taken effect, or may still do so.
  kUnknown,
};
BOOST_DESCRIBE_ENUM(Outcome, kCompleted, kNotExecuted, kUnknown)

// The connection of an append that has no sequence number. See partition::UnsequencedOrder.
struct Origin {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kOrigins);

  // The base offset of a refused batch. It precedes every batch, so its successors are refused too.
  static constexpr Offset kRefusedOffset{-1};

  // Of the user and the client ID, so all connections of one producer have the same.
  std::uint64_t client_hash = 0;
  // The node that holds the connection, and whether it has passed the request to another one.
  NodeId node;
  bool is_forwarded = false;
  std::uint64_t connection_nonce = 0;
  // The connection was not opened earlier. The router converts it to the receiver's monotonic
  // clock, or removes it if it cannot.
  std::optional<std::int64_t> connect_time_ms;
  // That of the connection's last such append that the group has answered.
  std::optional<Offset> previous_offset;

  static void visit_fields(auto& self, auto& field) {
    field("client_hash", self.client_hash);
    field("node", self.node);
    field("is_forwarded", self.is_forwarded);
    field("connection_nonce", self.connection_nonce);
    field("connect_time_ms", self.connect_time_ms);
    field("previous_offset", self.previous_offset);
  }
};

// The connection of a client that waits for a response.
class RequesterConnection {
 public:
  virtual ~RequesterConnection() = default;

  // Whether the client can no longer get the response. It can cost a system call.
  virtual bool has_client_left() = 0;
};

// Who waits for the reply to an ordered request.
struct Requester {
  // That of a request without a response, which is executed however long it has waited.
  static constexpr Duration kNoTimeout = Duration::max();

  // 0 stands for all requesters other than the connections of producers.
  std::uint64_t connection_nonce = 0;
  // How long it waits for a primary that is serving, if that exceeds request_hold_timeout.
  Duration timeout{};
  // Unless it is null, it is valid on the submitting shard until the request is answered.
  RequesterConnection* connection = nullptr;
};

struct Request {
  // Defined by the state machine.
  std::uint8_t operation = 0;
  // The format version of body, and of the reply's body.
  FormatVersion version = format::kFormat1;
  // The number of offsets that the request may assign.
  std::uint32_t offset_count = 0;
  // An ordered request executes at most once, and after the ordered requests that the same shard
  // submitted to the group before it. Any other request must be safe to repeat and to reorder.
  bool is_ordered = false;
  Buffer body;
  std::optional<Origin> origin;
  // Only the router reads it, so it is not encoded.
  Requester requester;

  static void visit_fields(auto& self, auto& field) {
    field("operation", self.operation);
    field("version", self.version);
    field("offset_count", self.offset_count);
    field("is_ordered", self.is_ordered);
    field("body", self.body);
    field("origin", self.origin, {.min = Origin::kFirstVersion});
  }
};

// Where a request's records were stored.
struct AppendResult {
  Offset base_offset;
  std::int64_t append_time = 0;
  Offset start_offset;
};

struct Reply {
  Outcome outcome = Outcome::kCompleted;
  Buffer body;
  // Bulk bytes that are passed on without a copy, such as fetched record batches.
  Buffer data;
  // Replaces body inside a node. It is not encoded, so a forwarded reply must get its body first.
  std::optional<AppendResult> append_result;
  // A long poll was not answered before this time on this node's clock. It is not encoded, so the
  // router estimates it for a forwarded reply.
  MonotonicTime answer_time = MonotonicTime::max();

  static void visit_fields(auto& self, auto& field) {
    field("outcome", self.outcome);
    field("body", self.body);
    field("data", self.data);
  }
};

using ReplyCallback = Function<void(Reply)>;

struct TimePeriod {
  MonotonicTime start;
  MonotonicTime end;

  Duration get_duration() const { return start < end ? end - start : Duration{}; }
  Duration measure_overlap(TimePeriod other) const {
    return TimePeriod{std::max(start, other.start), std::min(end, other.end)}.get_duration();
  }
};

// When a client's request reached this node.
struct Arrival {
  // That of the client's connection.
  MonotonicTime accept_time;
  MonotonicTime receive_time;
  // The request may have waited before receive_time while its connection had unread input, and
  // while nothing arrived on it.
  TimePeriod backlog;
  TimePeriod silence;
};

// Delivers requests to the primary of a group, on whichever shard or node it is.
class RequestRouter {
 public:
  virtual ~RequestRouter() = default;

  // Calls on_reply exactly once, on the calling shard, and never inside this call. The router holds
  // the request through a view change and resubmits it while that is safe, so kNotExecuted means
  // that no primary was reachable in time. When an ordered request fails, the later ones of its
  // Requester for the group fail too, in order and in the same event-loop iteration.
  virtual void submit_request(GroupId group, Request request, ReplyCallback on_reply) = 0;
  // The same for an ordered request whose order the state machine cannot check. If it is delayed
  // until its client may have sent later ones to another node, it gets kUnknown, as do the
  // pending unsequenced requests that follow it on its connection.
  virtual void submit_unsequenced_request(GroupId group, Request request,
                                          const Arrival& /*arrival*/, ReplyCallback on_reply) {
    submit_request(group, std::move(request), std::move(on_reply));
  }
  // The same for an unordered request that blocks the later requests of its connection. Its wait
  // for a primary counts from queue_time, or from the start of an earlier wait that has failed.
  virtual void submit_blocking_request(GroupId group, Request request, MonotonicTime /*queue_time*/,
                                       ReplyCallback on_reply) {
    submit_request(group, std::move(request), std::move(on_reply));
  }

  // The ordered requests that are pending for the group fail if they would have to be sent again.
  // Call it from on_reply after a state machine's refusal that they must not overtake.
  virtual void cancel_resubmissions(GroupId /*group*/) {}
};

}  // namespace vrlog::vsr
