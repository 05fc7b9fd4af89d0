#pragma once

#include "format/envelope.h"
#include "io/linux/tls_session.h"
#include "io/network.h"
#include "node/process/build_info.h"

// The messages between `node upgrade`, the node's process (the predecessor) and its successor.
// docs/internals/networking.md gives their order.
namespace vrlog::node {

// The first message in each direction, always at format 1. All later ones use the highest version
// that both sides support.
struct ChannelHello {
  static constexpr format::FrameType kFrameType{0x0780};

  format::VersionRange versions = format::kSupportedVersions;
  BuildInfo build;

  static void visit_fields(auto& self, auto& field) {
    field("versions", self.versions);
    field("build", self.build);
  }
};

// Replaces any expected message.
struct ChannelFailure {
  static constexpr format::FrameType kFrameType{0x0781};

  bool is_refusal = false;
  std::string message;

  static void visit_fields(auto& self, auto& field) {
    field("is_refusal", self.is_refusal);
    field("message", self.message);
  }
};

struct UpgradeRequest {
  static constexpr format::FrameType kFrameType{0x0782};

  std::string binary;
  std::uint32_t permit_timeout_ms = 0;
  std::uint32_t catch_up_timeout_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("binary", self.binary);
    field("permit_timeout_ms", self.permit_timeout_ms);
    field("catch_up_timeout_ms", self.catch_up_timeout_ms);
  }
};

struct UpgradeProgress {
  static constexpr format::FrameType kFrameType{0x0783};

  std::string text;
  // Set in the last message of a successful upgrade.
  std::optional<BuildInfo> serving_build;

  static void visit_fields(auto& self, auto& field) {
    field("text", self.text);
    field("serving_build", self.serving_build);
  }
};

struct PreflightRequest {
  static constexpr format::FrameType kFrameType{0x0784};

  std::vector<io::Address> peer_addresses;
  // The name of the predecessor's upgrade socket, which identifies its data directory.
  std::string socket_name;

  static void visit_fields(auto& self, auto& field) {
    field("peer_addresses", self.peer_addresses);
    field("socket_name", self.socket_name);
  }
};

struct FailedBuild {
  BuildInfo build;
  std::string reason;

  static void visit_fields(auto& self, auto& field) {
    field("build", self.build);
    field("reason", self.reason);
  }
};

// The data directory is unlocked. Carries the upgrade socket, then one descriptor for each address.
struct BootRequest {
  static constexpr format::FrameType kFrameType{0x0785};

  std::vector<io::Address> listen_addresses;
  // False if the predecessor was not caught up either, or if this is the return to the old binary.
  bool must_catch_up = false;
  // The build that this takeover replaces. The successor reports it to the control group.
  std::optional<FailedBuild> failed_build;

  static void visit_fields(auto& self, auto& field) {
    field("listen_addresses", self.listen_addresses);
    field("must_catch_up", self.must_catch_up);
    field("failed_build", self.failed_build);
  }
};

enum class TakeoverStep : std::uint8_t { kPreflightPassed, kAcceptingClients, kCaughtUp };
BOOST_DESCRIBE_ENUM(TakeoverStep, kPreflightPassed, kAcceptingClients, kCaughtUp)

struct StepReport {
  static constexpr format::FrameType kFrameType{0x0786};

  TakeoverStep step = TakeoverStep::kPreflightPassed;

  static void visit_fields(auto& self, auto& field) { field("step", self.step); }
};

struct ConnectionState {
  Buffer unconsumed_input;
  Buffer unsent_output;
  std::optional<io::TlsState> tls;
  Buffer session;

  static void visit_fields(auto& self, auto& field) {
    field("unconsumed_input", self.unconsumed_input);
    field("unsent_output", self.unsent_output);
    field("tls", self.tls);
    field("session", self.session);
  }
};

// Carries a client's socket. A message without a connection follows the last one.
struct ConnectionTransfer {
  static constexpr format::FrameType kFrameType{0x0787};

  std::optional<ConnectionState> connection;

  static void visit_fields(auto& self, auto& field) { field("connection", self.connection); }
};

}  // namespace vrlog::node
