#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "base/result.h"
#include "kafka/security/scram.h"

namespace vrlog::kafka {

// The results of derive_keys, by its arguments.
using ScramKeyCache =
    std::map<std::tuple<ScramHash, std::string, std::string, std::uint32_t>, ScramKeys>;

// The client side of one PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512 exchange. After SaslHandshake, send
// each token in a SaslAuthenticate request, and pass the response's token to make_next_token.
class SaslClient {
 public:
  // nonce is random, printable and has no comma. Clients that share key_cache run PBKDF2 once.
  SaslClient(std::string mechanism, std::string user_name, std::string password, std::string nonce,
             std::shared_ptr<ScramKeyCache> key_cache = std::make_shared<ScramKeyCache>())
      : mechanism_(std::move(mechanism)),
        user_name_(std::move(user_name)),
        password_(std::move(password)),
        nonce_(std::move(nonce)),
        key_cache_(std::move(key_cache)) {}

  std::string make_first_token() const;
  // Returns no token once the exchange has succeeded.
  Result<std::optional<std::string>> make_next_token(std::string_view server_token);

 private:
  std::string mechanism_;
  std::string user_name_;
  std::string password_;
  std::string nonce_;
  std::shared_ptr<ScramKeyCache> key_cache_;
  // Set once the proof is sent.
  std::optional<std::string> expected_signature_;
};

}  // namespace vrlog::kafka
