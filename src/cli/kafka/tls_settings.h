#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/result.h"

namespace vrlog::cli {

// How a client verifies brokers and identifies itself. An empty string is an absent value.
struct TlsSettings {
  // A PEM file or a hashed directory. Without it and ca_pem, the system's authorities are trusted.
  std::string ca_location;
  std::string ca_pem;
  std::string certificate_file;
  std::string certificate_pem;
  std::string key_file;
  std::string key_pem;
  std::string key_password;
  bool should_verify_certificate = true;
  bool should_verify_host = true;
};

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsSettings& settings);

// Returns the cause of the OpenSSL call that just failed, and clears the thread's error queue.
std::string describe_openssl_error();

}  // namespace vrlog::cli
