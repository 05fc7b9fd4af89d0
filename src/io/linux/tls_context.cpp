#include "io/linux/tls_context.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

namespace vrlog::io {
namespace {

Result<> check_loaded(int status, std::string_view role, const std::string& path) {
  if (status == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "load TLS {} {}: {}", role, path,
                    take_openssl_error());
}

// OpenSSL parses a certificate's extensions at first use, and publishes them with atomics that
// ThreadSanitizer cannot see. Parsing them now leaves concurrent handshakes nothing to write.
void parse_extensions(SSL_CTX& context) {
  const auto parse_certificate = [](X509* certificate) {
    if (certificate != nullptr) X509_check_purpose(certificate, /*id=*/-1, /*ca=*/0);
  };
  parse_certificate(SSL_CTX_get0_certificate(&context));
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(&context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    parse_certificate(X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)));
  }
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load_context(TlsFiles files,
                                                             TlsVerification verification) {
  if (verification == TlsVerification::kMutual && files.ca_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "mutual TLS needs a CA file");
  }
  auto context = std::make_shared<TlsContext>();
  context->files_ = std::move(files);
  context->verification_ = verification;
  TRY(context->reload_files());
  return context;
}

Result<> TlsContext::reload_files() {
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  CHECK(context != nullptr, "{}", take_openssl_error());
  TlsHandshake::configure_context(*context);
  if (files_.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    TRY(check_loaded(SSL_CTX_load_verify_file(context, files_.ca_file.c_str()), "CA file",
                     files_.ca_file));
  }
  if (!files_.certificate_file.empty()) {
    TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, files_.certificate_file.c_str()),
                     "certificate", files_.certificate_file));
    TRY(check_loaded(
        SSL_CTX_use_PrivateKey_file(context, files_.key_file.c_str(), SSL_FILETYPE_PEM), "key",
        files_.key_file));
    TRY(check_loaded(SSL_CTX_check_private_key(context), "key", files_.key_file));
  }
  parse_extensions(*context);
  const std::lock_guard lock(mutex_);
  context_ = std::move(owner);
  return {};
}

std::string TlsContext::get_certificate_name() const {
  const std::lock_guard lock(mutex_);
  return get_common_name(*SSL_CTX_get0_certificate(context_.get()));
}

OpenSslPointer<SSL> TlsContext::create_connection() const {
  const std::lock_guard lock(mutex_);
  OpenSslPointer<SSL> connection(SSL_new(context_.get()));
  CHECK(connection, "{}", take_openssl_error());
  return connection;
}

std::unique_ptr<TlsSession> TlsContext::create_server_session() const {
  OpenSslPointer<SSL> connection = create_connection();
  SSL_set_accept_state(connection.get());
  if (verification_ == TlsVerification::kMutual) {
    SSL_set_verify(connection.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return std::make_unique<TlsSession>(std::move(connection));
}

std::unique_ptr<TlsSession> TlsContext::create_client_session(const std::string& host) const {
  OpenSslPointer<SSL> connection = create_connection();
  SSL_set_connect_state(connection.get());
  SSL_set_verify(connection.get(), SSL_VERIFY_PEER, nullptr);
  if (verification_ == TlsVerification::kServerHost &&
      X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection.get()), host.c_str()) != 1) {
    SSL_set_tlsext_host_name(connection.get(), host.c_str());
    const int status = SSL_set1_host(connection.get(), host.c_str());
    CHECK(status == 1, "{}", take_openssl_error());
  }
  return std::make_unique<TlsSession>(std::move(connection));
}

}  // namespace vrlog::io
