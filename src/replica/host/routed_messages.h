#pragma once

#include <vector>

#include "format/envelope.h"
#include "format/features.h"
#include "vsr/request.h"

namespace vrlog::replica {

// Names one period in which a primary admits requests. A token that was refused once is never
// accepted again, so a primary executes a prefix of the requests that are sent with one token,
// apart from those that their sender withdraws.
using AdmissionToken = StrongInteger<struct AdmissionTokenTag, std::uint64_t>;

// Distinguishes the shards that send requests to a primary, whose request IDs can be equal.
struct RequestSender {
  // The sender's RequestExchange, or that which has received the request from another node.
  const void* exchange = nullptr;
  std::uint64_t connection_id = 0;

  bool operator==(const RequestSender&) const = default;
};

// The body of a probe can name earlier requests of its sender. The primary refuses those that it
// has not admitted. Releases up to 1.6.0 ignore the body, and execute them.
struct Withdrawal {
  std::vector<std::uint64_t> request_ids;

  static void visit_fields(auto& self, auto& field) { field("request_ids", self.request_ids); }
};

struct RoutedRequest {
  std::uint64_t id = 0;
  GroupId group;
  // AdmissionToken{} makes this a probe, which asks only for a PrimaryLocation.
  AdmissionToken token;
  vsr::Request request;
  // Unless it is 0, the time on the receiver's monotonic clock after which the request is refused.
  std::int64_t deadline_ms = 0;
  // Set by the receiver.
  bool has_expired = false;
  RequestSender sender;

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("group", self.group);
    field("token", self.token);
    field("request", self.request);
    field("deadline_ms", self.deadline_ms, Feature::kRequestDeadlines);
  }
};

struct PrimaryLocation {
  // The primary as far as the answering replica knows, or NodeId{}.
  NodeId node;
  // These are set only by the primary itself.
  LeaderEpoch leader_epoch;
  AdmissionToken token;

  static void visit_fields(auto& self, auto& field) {
    field("node", self.node);
    field("leader_epoch", self.leader_epoch);
    field("token", self.token);
  }
};

struct RoutedReply {
  std::uint64_t id = 0;
  vsr::Reply reply;
  // The answer to a probe.
  PrimaryLocation location;
  // Only in ForwardedReplies: reply.data is omitted, because it equals that of the previous reply.
  bool repeats_data = false;
  // The receiver sets these two from a ForwardedReplies.
  NodeId sender;
  std::optional<std::int64_t> send_time_ms;

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("reply", self.reply);
    field("location", self.location);
    field("repeats_data", self.repeats_data, Feature::kSharedReplyData);
  }
};

struct ForwardedRequests {
  static constexpr format::FrameType kFrameType{0x0701};

  std::vector<RoutedRequest> requests;

  static void visit_fields(auto& self, auto& field) { field("requests", self.requests); }
};

struct ForwardedReplies {
  static constexpr format::FrameType kFrameType{0x0702};

  std::vector<RoutedReply> replies;
  // On the sender's monotonic clock.
  std::optional<std::int64_t> send_time_ms;

  static void visit_fields(auto& self, auto& field) {
    field("replies", self.replies);
    field("send_time_ms", self.send_time_ms, Feature::kRequestDeadlines);
  }
};

}  // namespace vrlog::replica
