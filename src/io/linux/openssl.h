#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/buffer.h"

namespace vrlog::io {

struct OpenSslDeleter {
  void operator()(SSL* connection) const;
  void operator()(SSL_CTX* context) const;
  void operator()(EVP_CIPHER_CTX* context) const;
};

using TrustStore = std::shared_ptr<X509_STORE>;

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Returns the text of the calling thread's oldest OpenSSL error, and clears its error queue.
std::string take_openssl_error();

// Returns a copy that is erased when its last reference ends.
Buffer copy_secret(Bytes secret);

// Returns an empty string if the certificate has no common name.
std::string get_common_name(const X509& certificate);

}  // namespace vrlog::io
