#pragma once

#include "control/metadata.h"
#include "control/reports.h"
#include "format/envelope.h"
#include "format/failure_codes.h"
#include "format/features.h"

// The frames that Agents exchange. A session is a Register, a SessionStart, and then Heartbeats one
// way and Updates the other. Everything else is a Call and its CallReply.
namespace vrlog::control {

// Where the sender believes the control group to be.
struct Contacts {
  // The sender's metadata version; MetadataVersion{} if it has none.
  MetadataVersion version;
  NodeId primary;
  std::map<NodeId, io::Address> control_nodes;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("primary", self.primary);
    field("control_nodes", self.control_nodes);
  }
};

struct Register {
  static constexpr format::FrameType kFrameType{0x0501};

  static std::uint64_t make_session_id(BranchId branch, std::uint32_t random_value) {
    return (std::uint64_t{branch.value} << 32U) | random_value;
  }
  // Returns the branch of metadata_version.
  BranchId get_branch() const { return BranchId{static_cast<std::uint32_t>(session_id >> 32U)}; }

  std::uint64_t session_id = 0;
  NodeRegistration node;
  std::vector<std::uint64_t> boot_wal_positions;
  MetadataVersion metadata_version;
  std::vector<std::uint64_t> leader_digests;
  ReportSet reports;

  static void visit_fields(auto& self, auto& field) {
    field("session_id", self.session_id);
    field("node", self.node);
    field("boot_wal_positions", self.boot_wal_positions);
    field("metadata_version", self.metadata_version);
    field("leader_digests", self.leader_digests);
    field("reports", self.reports);
  }
};

struct Heartbeat {
  static constexpr format::FrameType kFrameType{0x0502};

  std::uint64_t session_id = 0;
  ReportSet changes;

  static void visit_fields(auto& self, auto& field) {
    field("session_id", self.session_id);
    field("changes", self.changes);
  }
};

// Equal for all sessions, so it is encoded once. The receiver skips the deltas that it has.
struct Update {
  static constexpr format::FrameType kFrameType{0x0503};

  std::vector<MetadataDelta> deltas;
  std::vector<LeaderInfo> leaders;
  std::optional<std::set<NodeId>> down_nodes;
  // The nodes that report NodeProblem::kSlow. It accompanies down_nodes.
  std::set<NodeId> slow_nodes;

  static void visit_fields(auto& self, auto& field) {
    field("deltas", self.deltas);
    field("leaders", self.leaders);
    field("down_nodes", self.down_nodes);
    field("slow_nodes", self.slow_nodes, Feature::kHealthReports);
  }
};

struct SessionStart {
  static constexpr format::FrameType kFrameType{0x0504};

  std::uint64_t session_id = 0;
  Update update;

  static void visit_fields(auto& self, auto& field) {
    field("session_id", self.session_id);
    field("update", self.update);
  }
};

BOOST_DEFINE_FIXED_ENUM_CLASS(SessionEndCause, std::uint8_t, kRetry, kRefused, kUnsupportedVersion,
                              kDiskRollback)

struct SessionEnd {
  static constexpr format::FrameType kFrameType{0x0505};

  std::uint64_t session_id = 0;
  SessionEndCause cause = SessionEndCause::kRetry;
  std::string reason;
  Contacts contacts;

  static void visit_fields(auto& self, auto& field) {
    field("session_id", self.session_id);
    field("cause", self.cause);
    field("reason", self.reason);
    field("contacts", self.contacts);
  }
};

// Returns the reason for refusing a process while another one answers as node at address.
std::string describe_duplicate_node(NodeId node, const io::Address& address);

struct DiscoverRequest {
  NodeRegistration node;
  bool includes_candidates = false;

  static void visit_fields(auto& self, auto& field) {
    field("node", self.node);
    field("includes_candidates", self.includes_candidates);
  }
};

struct DiscoverReply {
  ClusterId cluster_id;
  Contacts contacts;
  // Before `cluster init`: the sender, and the nodes that have contacted it recently.
  std::vector<NodeRegistration> candidates;
  // Version 1, for as long as the sender has no later one.
  std::optional<MetadataDelta> founding_snapshot;

  static void visit_fields(auto& self, auto& field) {
    field("cluster_id", self.cluster_id);
    field("contacts", self.contacts);
    field("candidates", self.candidates);
    field("founding_snapshot", self.founding_snapshot);
  }
};

// The first phase of `cluster init`. The receiver takes part in no other one for a short time.
struct ReserveRequest {
  net::ProcessId process_id;

  static void visit_fields(auto& self, auto& field) { field("process_id", self.process_id); }
};

// With version 1, the second phase of `cluster init`. With a later one, `cluster recover-metadata`.
struct FoundRequest {
  MetadataDelta snapshot;

  static void visit_fields(auto& self, auto& field) { field("snapshot", self.snapshot); }
};

struct AdminRequest {
  std::string operation;
  std::string arguments_json;
  // The operation does not run if its topic, user or node may have changed after this.
  MetadataVersion base_version;

  static void visit_fields(auto& self, auto& field) {
    field("operation", self.operation);
    field("arguments_json", self.arguments_json);
    field("base_version", self.base_version);
  }
};

struct AdminReply {
  // Includes the operation's changes.
  MetadataVersion version;
  std::string result_json;
  // The operation did not run because of its base_version, and result_json is empty.
  bool is_outdated = false;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("result_json", self.result_json);
    field("is_outdated", self.is_outdated);
  }
};

// Asks for the receiver's whole ReportSet.
struct ReportRequest {
  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

struct Acknowledgement {
  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// The values of ErrorCode that cross the network.
BOOST_DEFINE_FIXED_ENUM_CLASS(FailureCode, std::uint8_t, kInvalidArgument, kNotFound,
                              kAlreadyExists, kPermissionDenied, kFailedPrecondition, kUnavailable,
                              kTimeout)
static_assert(static_cast<ErrorCode>(FailureCode::kTimeout) == ErrorCode::kTimeout);

struct Failure {
  FailureCode code = FailureCode::kInvalidArgument;
  std::string message;
  ErrorCause cause = ErrorCause::kNone;

  static void visit_fields(auto& self, auto& field) {
    field("code", self.code);
    field("message", self.message);
    field("cause", self.cause, Feature::kFailureCodes);
  }
};

inline Failure make_failure(const Error& error) {
  return {.code = error.code <= ErrorCode::kTimeout ? static_cast<FailureCode>(error.code)
                                                    : FailureCode::kFailedPrecondition,
          .message = error.message,
          .cause = error.cause};
}

using RequestBody =
    std::variant<DiscoverRequest, ReserveRequest, FoundRequest, AdminRequest, ReportRequest>;
using ReplyBody = std::variant<Failure, Acknowledgement, DiscoverReply, AdminReply, ReportSet>;

struct Call {
  static constexpr format::FrameType kFrameType{0x0506};

  std::uint64_t call_id = 0;
  RequestBody body;

  static void visit_fields(auto& self, auto& field) {
    field("call_id", self.call_id);
    field("body", self.body);
  }
};

struct CallReply {
  static constexpr format::FrameType kFrameType{0x0507};

  std::uint64_t call_id = 0;
  ReplyBody body;

  static void visit_fields(auto& self, auto& field) {
    field("call_id", self.call_id);
    field("body", self.body);
  }
};

using Message =
    std::variant<Register, Heartbeat, Update, SessionStart, SessionEnd, Call, CallReply>;

// Returns the lowest version that holds the digest_state of each report in message.
FormatVersion get_digest_state_version(const Message& message);
// These instantiate the codec once for the whole library.
Buffer encode_message(const Message& message, FormatVersion version);
Result<Message> decode_message(const format::Frame& frame);

}  // namespace vrlog::control
