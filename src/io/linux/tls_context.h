#pragma once

#include <atomic>
#include <ctime>
#include <mutex>

#include "io/linux/revocations.h"
#include "io/linux/tls_session.h"

namespace vrlog::io {

// Paths of PEM files.
struct TlsFiles {
  // The authorities that the other side's certificate must chain to. Empty means the system's.
  std::string ca_file;
  // Both are empty for a client without a certificate.
  std::string certificate_file;
  std::string key_file;
};

enum class TlsVerification : std::uint8_t {
  // A client verifies the server's chain and host name. A server asks for no certificate.
  kServerHost,
  // Each side verifies the other's chain. The caller checks Stream::get_certificate_name.
  kMutual,
};

// When the local certificate expires, and when the first authority of its chain does.
struct CertificateExpiry {
  std::time_t certificate_time = 0;
  std::time_t authority_time = 0;
};

// The certificates and settings for TLS 1.3 connections. Thread-safe.
class TlsContext : public std::enable_shared_from_this<TlsContext> {
 public:
  static Result<std::shared_ptr<TlsContext>> load_context(const TlsFiles& files,
                                                          TlsVerification verification);

  // Later connections use the certificates of source, which no other thread may use. A
  // connection whose chain has a newly revoked key or a removed authority ends with its next input.
  void adopt_certificates(TlsContext& source);
  // The same for ca_file alone, while the local certificate stays. It only adds revocations. It
  // keeps the authorities, and returns an error, unless one of the file's has issued that
  // certificate: the file may be another cluster's.
  Result<> adopt_ca_file(const std::string& ca_file);
  // The authorities and revocations in force. Nothing changes it.
  TrustStore get_trust_store() const;

  // These require a local certificate.
  // Its common name.
  std::string get_certificate_name() const;
  // host is a DNS name or an IP address.
  bool is_valid_for_host(const std::string& host) const;
  // Verifies it against ca_file at the current time, as a server's and as a client's. Returns
  // kUnavailable if a certificate is not valid yet.
  Result<CertificateExpiry> verify_chain() const;

  std::unique_ptr<TlsSession> create_server_session() const;
  std::unique_ptr<TlsSession> create_client_session(const std::string& host) const;

 private:
  OpenSslPointer<SSL> create_connection() const;
  // Requires mutex_.
  void replace_trust(TrustStore store, std::vector<Revocation> revocations);
  // The result tells whether a key has been withdrawn since this call.
  TlsSession::RevocationCheck make_revocation_check() const;

  TlsVerification verification_ = TlsVerification::kMutual;
  mutable std::mutex mutex_;
  OpenSslPointer<SSL_CTX> context_;
  TrustStore store_;
  // Those of store_.
  std::vector<Revocation> revocations_;
  // The keys that replace_trust has revoked or has removed as authorities, in that order.
  std::vector<std::string> withdrawn_keys_;
  std::atomic<std::size_t> withdrawn_key_count_ = 0;
};

}  // namespace vrlog::io
