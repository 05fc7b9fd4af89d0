#include "io/linux/revocations.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>

#include "io/linux/openssl.h"

namespace vrlog::io {
namespace {

using Revocations = std::vector<Revocation>;

// A certificate store owns its Revocations at this index.
int get_store_index() {
  const auto free_revocations = [](void*, void* revocations, CRYPTO_EX_DATA*, int, long, void*) {
    delete static_cast<Revocations*>(revocations);
  };
  static const int index =
      X509_STORE_get_ex_new_index(0, nullptr, nullptr, nullptr, free_revocations);
  return index;
}

// OpenSSL calls this for each certificate of a chain.
int check_certificate(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 0) return 0;
  const auto& revocations = *static_cast<const Revocations*>(
      X509_STORE_get_ex_data(X509_STORE_CTX_get0_store(verifier), get_store_index()));
  const std::string key = encode_public_key(*X509_STORE_CTX_get_current_cert(verifier));
  if (std::ranges::count(revocations, key, &Revocation::public_key) == 0) return 1;
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_CERT_REVOKED);
  return 0;
}

}  // namespace

std::string encode_public_key(const X509& certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(&certificate);
  return {key->data, key->data + key->length};
}

Result<Revocations> read_revocations(const std::string& ca_file) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(ca_file.c_str(), "r"),
                                                        BIO_free);
  const auto decode_certificate = [](void** /*target*/, const unsigned char** bytes,
                                     long size) -> void* { return d2i_X509(nullptr, bytes, size); };
  Revocations revocations;
  while (input) {
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(
        static_cast<X509*>(PEM_ASN1_read_bio(decode_certificate, kRevocationPemLabel, input.get(),
                                             nullptr, nullptr, nullptr)),
        X509_free);
    if (!certificate) break;
    revocations.push_back({encode_public_key(*certificate), get_common_name(*certificate)});
  }
  if (!input || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_error(ErrorCode::kInvalidArgument, "read the revocations of TLS CA file {}: {}",
                      ca_file, take_openssl_error());
  }
  ERR_clear_error();
  return revocations;
}

void enforce_revocations(X509_STORE& store, Revocations revocations) {
  if (revocations.empty()) return;
  CHECK(X509_STORE_set_ex_data(&store, get_store_index(), new Revocations(std::move(revocations))));
  X509_STORE_set_verify_cb(&store, check_certificate);
}

}  // namespace vrlog::io
