#include "io/linux/openssl.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <system_error>

namespace vrlog::io {

void OpenSslDeleter::operator()(SSL* connection) const { SSL_free(connection); }
void OpenSslDeleter::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
void OpenSslDeleter::operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::system_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

Buffer copy_secret(Bytes secret) {
  const std::size_t size = secret.size();
  auto* copy = static_cast<std::uint8_t*>(OPENSSL_memdup(secret.data(), size));
  CHECK(copy != nullptr, "size={}", size);
  return {{copy, [size](std::uint8_t* data) { OPENSSL_clear_free(data, size); }}, size};
}

std::string get_common_name(const X509& certificate) {
  std::array<char, 256> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName,
                                             name.data(), name.size());
  return size > 0 ? std::string(name.data(), size) : std::string();
}

}  // namespace vrlog::io
