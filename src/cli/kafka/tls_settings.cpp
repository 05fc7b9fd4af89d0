#include "cli/kafka/tls_settings.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <cstring>
#include <filesystem>

namespace vrlog::cli {
namespace {

std::shared_ptr<BIO> open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// Passes each certificate of pem to add_certificate. Returns false if there is none, or it fails.
bool add_certificates(const std::string& pem, auto add_certificate) {
  const std::shared_ptr<BIO> input = open_text(pem);
  for (std::size_t index = 0;; ++index) {
    const std::shared_ptr<X509> certificate(
        PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free);
    if (!certificate && index > 0) ERR_clear_error();
    if (!certificate) return index > 0;
    if (add_certificate(certificate.get(), index) != 1) return false;
  }
}

bool load_authorities(SSL_CTX* context, const TlsSettings& settings) {
  if (!settings.ca_pem.empty()) {
    return add_certificates(settings.ca_pem, [&](X509* certificate, std::size_t /*index*/) {
      return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate);
    });
  }
  if (settings.ca_location.empty()) return SSL_CTX_set_default_verify_paths(context) == 1;
  if (std::error_code error; std::filesystem::is_directory(settings.ca_location, error))
    return SSL_CTX_load_verify_dir(context, settings.ca_location.c_str()) == 1;
  return SSL_CTX_load_verify_file(context, settings.ca_location.c_str()) == 1;
}

bool load_certificate(SSL_CTX* context, const TlsSettings& settings) {
  if (!settings.certificate_pem.empty()) {
    return add_certificates(settings.certificate_pem, [&](X509* certificate, std::size_t index) {
      return index == 0 ? SSL_CTX_use_certificate(context, certificate)
                        : SSL_CTX_add1_chain_cert(context, certificate);
    });
  }
  return settings.certificate_file.empty() ||
         SSL_CTX_use_certificate_chain_file(context, settings.certificate_file.c_str()) == 1;
}

bool load_key(SSL_CTX* context, const TlsSettings& settings) {
  if (settings.key_pem.empty() && settings.key_file.empty()) return true;
  const std::shared_ptr<BIO> input =
      settings.key_pem.empty()
          ? std::shared_ptr<BIO>(BIO_new_file(settings.key_file.c_str(), "r"), BIO_free)
          : open_text(settings.key_pem);
  if (!input) return false;
  std::string password = settings.key_password;
  const std::shared_ptr<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, password.data()), EVP_PKEY_free);
  return key && SSL_CTX_use_PrivateKey(context, key.get()) == 1;
}

}  // namespace

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const TlsSettings& settings) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const auto make_load_error = [](const std::string& path, std::string_view content) {
    return make_error(ErrorCode::kIo, "cannot load {}: {}", path.empty() ? content : path,
                      describe_openssl_error());
  };
  if (!load_authorities(context.get(), settings))
    return make_load_error(settings.ca_location, "the TLS authorities");
  if (!load_certificate(context.get(), settings))
    return make_load_error(settings.certificate_file, "the client certificate");
  if (!load_key(context.get(), settings))
    return make_load_error(settings.key_file, "the client's private key");
  if (settings.should_verify_certificate)
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  return context;
}

std::string describe_openssl_error() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::strerror(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "the broker closed the connection";
}

}  // namespace vrlog::cli
