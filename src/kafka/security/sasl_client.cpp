#include "kafka/security/sasl_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "kafka/security/scram.h"

namespace vrlog::kafka {
namespace {

// No channel binding and no authorization ID.
constexpr std::string_view kHeader = "n,,";
constexpr std::uint32_t kMinIterationCount = 4096;
constexpr std::uint32_t kMaxIterationCount = 1U << 20U;

}  // namespace

std::string SaslClient::make_first_token() const {
  if (mechanism_ == kPlain) return fmt::format("{0}{1}{0}{2}", '\0', user_name_, password_);
  return fmt::format("{}n={},r={}", kHeader,
                     absl::StrReplaceAll(user_name_, {{",", "=2C"}, {"=", "=3D"}}), nonce_);
}

Result<std::optional<std::string>> SaslClient::make_next_token(std::string_view server_token) {
  if (mechanism_ == kPlain || expected_signature_ == server_token) return std::nullopt;
  const std::vector<std::string> attributes = absl::StrSplit(std::string(server_token), ',');
  std::string salt;
  std::uint32_t iteration_count = 0;
  if (expected_signature_ || attributes.size() < 3 || !attributes[0].starts_with("r=" + nonce_) ||
      !attributes[1].starts_with("s=") || !absl::Base64Unescape(attributes[1].substr(2), &salt) ||
      !attributes[2].starts_with("i=") ||
      !absl::SimpleAtoi(attributes[2].substr(2), &iteration_count) ||
      iteration_count < kMinIterationCount || iteration_count > kMaxIterationCount) {
    return make_error(ErrorCode::kPermissionDenied, "the broker's {} message is invalid",
                      mechanism_);
  }
  const ScramHash hash = get_scram_hash(mechanism_);
  ScramKeys& keys = (*key_cache_)[{hash, password_, salt, iteration_count}];
  if (keys.client_key.empty()) keys = derive_keys(hash, password_, salt, iteration_count);
  const std::string message =
      fmt::format("c={},{}", absl::Base64Escape(std::string(kHeader)), attributes[0]);
  const std::string transcript =
      fmt::format("{},{},{}", make_first_token().substr(kHeader.size()), server_token, message);
  expected_signature_ = make_server_signature(hash, keys, transcript);
  const std::string proof = apply_client_signature(hash, keys, transcript, keys.client_key);
  return fmt::format("{},p={}", message, absl::Base64Escape(proof));
}

}  // namespace vrlog::kafka
