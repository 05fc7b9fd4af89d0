#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct SaslHandshakeResponse {
  KafkaError error;
  std::vector<std::string> mechanisms;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("mechanisms", self.mechanisms);
  }
};

// After version 0, the SASL tokens follow as frames without a header.
struct SaslHandshakeRequest {
  static constexpr Api kApi{.name = "SaslHandshake", .key = 17, .min_version = 0, .max_version = 1};
  using Response = SaslHandshakeResponse;

  std::string mechanism;

  static void visit_fields(auto& self, auto& field) { field("mechanism", self.mechanism); }
};

struct SaslAuthenticateResponse {
  KafkaError error;
  std::optional<std::string> error_message;
  Buffer token;
  std::int64_t session_lifetime_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("error_message", self.error_message);
    field("token", self.token);
    field("session_lifetime_ms", self.session_lifetime_ms, since(1));
  }
};

struct SaslAuthenticateRequest {
  static constexpr Api kApi{.name = "SaslAuthenticate",
                            .key = 36,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 2};
  using Response = SaslAuthenticateResponse;

  Buffer token;

  static void visit_fields(auto& self, auto& field) { field("token", self.token); }
};

}  // namespace vrlog::kafka::protocol
