#include "kafka/security/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/buffer.h"

namespace vrlog::kafka {
namespace {

const EVP_MD* get_algorithm(ScramHash hash) {
  return hash == ScramHash::kSha256 ? EVP_sha256() : EVP_sha512();
}

// Returns the bytes that write_digest(output) writes. It reports success as OpenSSL does.
std::string make_digest(ScramHash hash, auto write_digest) {
  std::string digest(EVP_MD_get_size(get_algorithm(hash)), '\0');
  CHECK(write_digest(reinterpret_cast<std::uint8_t*>(digest.data())));
  return digest;
}

std::string compute_hash(ScramHash hash, std::string_view message) {
  return make_digest(hash, [&](std::uint8_t* output) {
    return EVP_Digest(message.data(), message.size(), output, nullptr, get_algorithm(hash),
                      nullptr);
  });
}

std::vector<std::string> split_attributes(std::string_view message) {
  return absl::StrSplit(std::string(message), ',');
}

}  // namespace

std::string compute_hmac(ScramHash hash, std::string_view key, std::string_view message) {
  return make_digest(hash, [&](std::uint8_t* output) {
    return HMAC(get_algorithm(hash), key.data(), key.size(), to_bytes(message).data(),
                message.size(), output, nullptr);
  });
}

ScramKeys expand_salted_password(ScramHash hash, std::string_view salted_password) {
  const std::string client_key = compute_hmac(hash, salted_password, "Client Key");
  return {{.stored_key = compute_hash(hash, client_key),
           .server_key = compute_hmac(hash, salted_password, "Server Key")},
          client_key};
}

ScramKeys derive_keys(ScramHash hash, std::string_view password, const std::string& salt,
                      std::uint32_t iteration_count) {
  const std::string salted_password = make_digest(hash, [&](std::uint8_t* output) {
    return PKCS5_PBKDF2_HMAC(password.data(), password.size(), to_bytes(salt).data(), salt.size(),
                             iteration_count, get_algorithm(hash),
                             EVP_MD_get_size(get_algorithm(hash)), output);
  });
  ScramKeys keys = expand_salted_password(hash, salted_password);
  keys.salt = salt;
  keys.iteration_count = iteration_count;
  return keys;
}

std::string apply_client_signature(ScramHash hash, const ScramVerifier& verifier,
                                   std::string_view transcript, std::string value) {
  std::ranges::transform(value, compute_hmac(hash, verifier.stored_key, transcript), value.begin(),
                         std::bit_xor<char>{});
  return value;
}

std::string make_server_signature(ScramHash hash, const ScramVerifier& verifier,
                                  std::string_view transcript) {
  return "v=" + absl::Base64Escape(compute_hmac(hash, verifier.server_key, transcript));
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Result<std::string> ScramExchange::read_first_message(std::string_view message) {
  const std::vector<std::string> attributes = split_attributes(message);
  if (attributes.size() < 4 || (attributes[0] != "n" && attributes[0] != "y") ||
      !attributes[2].starts_with("n=") || !attributes[3].starts_with("r=")) {
    return make_error(ErrorCode::kInvalidArgument, "malformed first SCRAM message");
  }
  const std::string escaped_name = attributes[2].substr(2);
  if (!attributes[1].empty() && attributes[1] != "a=" + escaped_name) {
    return make_error(ErrorCode::kInvalidArgument, "the authorization ID is not the user name");
  }
  header_ = fmt::format("{},{},", attributes[0], attributes[1]);
  nonce_ = attributes[3].substr(2);
  transcript_ = message.substr(header_.size());
  return absl::StrReplaceAll(escaped_name, {{"=2C", ","}, {"=3D", "="}});
}

std::string ScramExchange::make_challenge(const ScramVerifier& verifier,
                                          std::string_view server_nonce) {
  nonce_ += server_nonce;
  std::string challenge = fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier.salt),
                                      verifier.iteration_count);
  transcript_ = fmt::format("{},{}", transcript_, challenge);
  return challenge;
}

Result<std::string> ScramExchange::verify_final_message(ScramHash hash,
                                                        const ScramVerifier& verifier,
                                                        std::string_view message) const {
  const std::vector<std::string> attributes = split_attributes(message);
  std::string proof;
  // librdkafka before 2.6.1 repeats its own nonce in front of the combined one.
  if (attributes.size() < 3 || attributes[0] != "c=" + absl::Base64Escape(header_) ||
      !attributes[1].starts_with("r=") || !attributes[1].ends_with(nonce_) ||
      !attributes.back().starts_with("p=") ||
      !absl::Base64Unescape(attributes.back().substr(2), &proof)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed final SCRAM message");
  }
  const std::string transcript =
      fmt::format("{},{}", transcript_, message.substr(0, message.rfind(',')));
  const std::string client_key = apply_client_signature(hash, verifier, transcript, proof);
  if (!are_secrets_equal(compute_hash(hash, client_key), verifier.stored_key)) {
    return make_error(ErrorCode::kPermissionDenied, "{}", kInvalidCredentials);
  }
  return make_server_signature(hash, verifier, transcript);
}

}  // namespace vrlog::kafka
