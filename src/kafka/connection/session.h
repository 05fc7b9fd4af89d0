#pragma once

#include <map>

#include "format/envelope.h"
#include "format/features.h"
#include "kafka/connection/refusal_tracker.h"
#include "kafka/connection/retry_proofs.h"
#include "kafka/coordinator/version.h"
#include "kafka/security/scram.h"
#include "vsr/request.h"

namespace vrlog::kafka {

enum class SaslStage : std::uint8_t { kHandshake, kFirstToken, kFinalToken, kAuthenticated };
BOOST_DESCRIBE_ENUM(SaslStage, kHandshake, kFirstToken, kFinalToken, kAuthenticated)

struct SaslState {
  SaslStage stage = SaslStage::kHandshake;
  std::string mechanism;
  // After SaslHandshake version 0, frames are bare tokens until authentication ends.
  bool expects_bare_token = false;
  // Verified only in kAuthenticated.
  std::string user_name;
  // The checksum of the stored key that the password was checked against.
  Checksum verifier_checksum;
  ScramExchange exchange;

  static void visit_fields(auto& self, auto& field) {
    field("stage", self.stage);
    field("mechanism", self.mechanism);
    field("expects_bare_token", self.expects_bare_token);
    field("user_name", self.user_name);
    field("verifier_checksum", self.verifier_checksum);
    field("exchange", self.exchange);
  }
};

// kUnknown: the connection has sent no ApiVersions request, or was imported below format 5.
// kLegacyJava: it has not negotiated kRebootstrapMetadataVersion.
BOOST_DEFINE_FIXED_ENUM_CLASS(ClientSoftware, std::uint8_t, kUnknown, kUnnamed, kJava, kLegacyJava,
                              kOther)

// All that a connection remembers between requests. It moves with the socket in a takeover.
struct Session {
  static constexpr format::FrameType kFrameType{0x0601};

  // Random and not 0. It names the connection's fetch waits and derives its group member IDs.
  std::uint64_t nonce = 0;
  SaslState sasl;
  RefusalTracker refusals;
  // By the index of the coordinator partition.
  std::map<std::uint32_t, FencingToken> fencing_tokens;
  // Only in an export: a request frame that the importer must answer first.
  Buffer unanswered_request;
  ClientSoftware software = ClientSoftware::kUnknown;
  // See vsr::Origin.
  std::optional<std::int64_t> connect_time_ms;
  std::map<GroupId, Offset> previous_offsets;
  // Not exported: without a proof, the client only has to retry once more.
  RetryProofs retry_proofs;

  static void visit_fields(auto& self, auto& field) {
    field("nonce", self.nonce);
    field("sasl", self.sasl);
    field("refusals", self.refusals);
    field("fencing_tokens", self.fencing_tokens);
    field("unanswered_request", self.unanswered_request);
    field("software", self.software, Feature::kClientSoftware);
    field("connect_time_ms", self.connect_time_ms, {.min = vsr::Origin::kFirstVersion});
    field("previous_offsets", self.previous_offsets, {.min = vsr::Origin::kFirstVersion});
  }
};

}  // namespace vrlog::kafka
