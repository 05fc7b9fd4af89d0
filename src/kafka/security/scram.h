#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "kafka/security/account.h"

// The server side of SCRAM (RFC 5802, RFC 7677), without channel binding. As in Kafka, user names
// and passwords are compared as bytes, without SASLprep.
namespace vrlog::kafka {

enum class ScramHash : std::uint8_t { kSha256, kSha512 };

inline constexpr const char* kPlain = "PLAIN";
inline constexpr const char* kScramSha256 = "SCRAM-SHA-256";
inline constexpr const char* kScramSha512 = "SCRAM-SHA-512";

inline ScramHash get_scram_hash(std::string_view mechanism) {
  return mechanism == kScramSha256 ? ScramHash::kSha256 : ScramHash::kSha512;
}

// The same for an unknown user and for a wrong password.
inline constexpr std::string_view kInvalidCredentials = "invalid user name or password";

std::string compute_hmac(ScramHash hash, std::string_view key, std::string_view message);

struct ScramKeys : ScramVerifier {
  std::string client_key;
};

// Leaves the salt and the iteration count empty.
ScramKeys expand_salted_password(ScramHash hash, std::string_view salted_password);

// Runs PBKDF2, which takes about a millisecond at 4096 iterations.
ScramKeys derive_keys(ScramHash hash, std::string_view password, const std::string& salt,
                      std::uint32_t iteration_count);

// XORs value with the ClientSignature, which turns the client key into the proof and back.
std::string apply_client_signature(ScramHash hash, const ScramVerifier& verifier,
                                   std::string_view transcript, std::string value);

// Returns the server's final message.
std::string make_server_signature(ScramHash hash, const ScramVerifier& verifier,
                                  std::string_view transcript);

// Compares in a time that does not depend on the content.
bool are_secrets_equal(std::string_view left, std::string_view right);

// One exchange. Call its methods once each, in order.
class ScramExchange {
 public:
  // Returns the user name in the client's first message.
  Result<std::string> read_first_message(std::string_view message);
  // Returns the server's first message. server_nonce is printable and has no comma.
  std::string make_challenge(const ScramVerifier& verifier, std::string_view server_nonce);
  // Checks the proof in the client's final message, and returns the server's final message.
  Result<std::string> verify_final_message(ScramHash hash, const ScramVerifier& verifier,
                                           std::string_view message) const;

  static void visit_fields(auto& self, auto& field) {
    field("header", self.header_);
    field("nonce", self.nonce_);
    field("transcript", self.transcript_);
  }

 private:
  // The GS2 header, which the final message repeats.
  std::string header_;
  std::string nonce_;
  // The part of the AuthMessage that has been exchanged.
  std::string transcript_;
};

}  // namespace vrlog::kafka
