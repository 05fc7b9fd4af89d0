#include "io/linux/tls_context.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <span>

namespace vrlog::io {
namespace {

Result<> check_loaded(int status, std::string_view role, const std::string& path) {
  if (status == 1) return {};
  return make_error(ErrorCode::kInvalidArgument, "load TLS {} {}: {}", role, path,
                    take_openssl_error());
}

std::vector<X509*> list_authorities(const X509_STORE& store) {
  std::vector<X509*> authorities;
  const auto* objects = X509_STORE_get0_objects(&store);
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      authorities.push_back(certificate);
  }
  return authorities;
}

// OpenSSL parses a certificate's extensions at first use, and publishes them with atomics that
// ThreadSanitizer cannot see. Parsing them now leaves concurrent handshakes nothing to write.
void parse_extensions(X509* certificate) {
  if (certificate != nullptr) X509_check_purpose(certificate, /*id=*/-1, /*ca=*/0);
}

// It precedes any use of store by a handshake. list_authorities takes no lock, so no later lookup
// may sort the store.
void complete_store(X509_STORE& store, const std::vector<Revocation>& revocations) {
  sk_X509_OBJECT_sort(X509_STORE_get0_objects(&store));
  std::ranges::for_each(list_authorities(store), parse_extensions);
  enforce_revocations(store, revocations);
}

// For a certificate without a chain, libssl would build and verify one in every handshake.
void build_missing_chain(SSL_CTX& context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&chain));
  if (chain != nullptr) return;
  SSL_CTX_build_cert_chain(&context,
                           SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR | SSL_BUILD_CHAIN_FLAG_CLEAR_ERROR);
}

std::time_t get_expiry_time(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

Result<CertificateExpiry> verify_for_purpose(SSL_CTX* context, X509_STORE& store, int purpose,
                                             unsigned long flags = 0) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> owner(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  X509_STORE_CTX* verifier = owner.get();
  X509* certificate = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  CHECK(X509_STORE_CTX_init(verifier, &store, certificate, intermediates));
  X509_STORE_CTX_set_purpose(verifier, purpose);
  X509_STORE_CTX_set_flags(verifier, flags);
  if (X509_verify_cert(verifier) != 1) {
    const X509* invalid = X509_STORE_CTX_get_current_cert(verifier);
    const bool is_early = X509_STORE_CTX_get_error(verifier) == X509_V_ERR_CERT_NOT_YET_VALID;
    return make_error(is_early ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "{:?}: {}",
                      get_common_name(*(invalid != nullptr ? invalid : certificate)),
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier)));
  }
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier);
  const int root_index = sk_X509_num(chain) - 1;
  std::time_t authority_time = get_expiry_time(sk_X509_value(chain, root_index));
  for (int index = 1; index < root_index; ++index)
    authority_time = std::min(authority_time, get_expiry_time(sk_X509_value(chain, index)));
  return CertificateExpiry{get_expiry_time(certificate), authority_time};
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load_context(const TlsFiles& files,
                                                             TlsVerification verification) {
  if (verification == TlsVerification::kMutual && files.ca_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "mutual TLS needs a CA file");
  }
  OpenSslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  CHECK(context != nullptr, "{}", take_openssl_error());
  TlsHandshake::configure_context(*context);
  auto result = std::make_shared<TlsContext>();
  if (files.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    TRY(check_loaded(SSL_CTX_load_verify_file(context, files.ca_file.c_str()), "CA file",
                     files.ca_file));
    result->revocations_ = TRY(read_revocations(files.ca_file));
  }
  if (!files.certificate_file.empty()) {
    TRY(check_loaded(SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()),
                     "certificate", files.certificate_file));
    // OpenSSL's default callback waits for a passphrase on the terminal or standard input.
    SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
    TRY(check_loaded(SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM),
                     "unencrypted key", files.key_file));
    TRY(check_loaded(SSL_CTX_check_private_key(context), "key", files.key_file));
    build_missing_chain(*context);
  }
  parse_extensions(SSL_CTX_get0_certificate(context));
  X509_STORE_up_ref(SSL_CTX_get_cert_store(context));
  result->store_.reset(SSL_CTX_get_cert_store(context), X509_STORE_free);
  complete_store(*result->store_, result->revocations_);
  result->verification_ = verification;
  result->context_ = std::move(owner);
  return result;
}

void TlsContext::adopt_certificates(TlsContext& source) {
  const std::lock_guard lock(mutex_);
  context_ = std::move(source.context_);
  replace_trust(std::move(source.store_), std::move(source.revocations_));
}

Result<> TlsContext::adopt_ca_file(const std::string& ca_file) {
  std::vector<Revocation> revocations = TRY(read_revocations(ca_file));
  const OpenSslPointer<SSL> connection = create_connection();
  TrustStore store(X509_STORE_new(), X509_STORE_free);
  Result<> result =
      check_loaded(X509_STORE_load_file(store.get(), ca_file.c_str()), "CA file", ca_file);
  if (result && !verify_for_purpose(SSL_get_SSL_CTX(connection.get()), *store,
                                    X509_PURPOSE_SSL_SERVER, X509_V_FLAG_NO_CHECK_TIME)) {
    result = make_error(ErrorCode::kInvalidArgument,
                        "no authority of {} has issued the served certificate", ca_file);
  }
  const std::lock_guard lock(mutex_);
  if (!result) {
    store.reset(X509_STORE_new(), X509_STORE_free);
    for (X509* authority : list_authorities(*store_)) X509_STORE_add_cert(store.get(), authority);
  }
  for (const Revocation& revocation : revocations_) {
    if (std::ranges::count(revocations, revocation) == 0) revocations.push_back(revocation);
  }
  complete_store(*store, revocations);
  replace_trust(std::move(store), std::move(revocations));
  return result;
}

void TlsContext::replace_trust(TrustStore store, std::vector<Revocation> revocations) {
  for (const Revocation& revocation : revocations) {
    if (std::ranges::count(revocations_, revocation) == 0)
      withdrawn_keys_.push_back(revocation.public_key);
  }
  const auto get_key = [](const X509* authority) { return encode_public_key(*authority); };
  const std::vector<X509*> authorities = list_authorities(*store);
  for (const X509* authority : list_authorities(*store_)) {
    if (std::ranges::count(authorities, get_key(authority), get_key) == 0)
      withdrawn_keys_.push_back(get_key(authority));
  }
  store_ = std::move(store);
  revocations_ = std::move(revocations);
  withdrawn_key_count_ = withdrawn_keys_.size();
}

TrustStore TlsContext::get_trust_store() const {
  const std::lock_guard lock(mutex_);
  return store_;
}

TlsSession::RevocationCheck TlsContext::make_revocation_check() const {
  if (verification_ != TlsVerification::kMutual) return {};
  return [context = shared_from_this(), checked_count = withdrawn_key_count_.load()](
             const std::vector<std::string>& chain_keys) mutable {
    if (checked_count == context->withdrawn_key_count_) return false;
    const std::lock_guard lock(context->mutex_);
    const std::vector<std::string>& keys = context->withdrawn_keys_;
    const std::span new_keys = std::span(keys).subspan(std::exchange(checked_count, keys.size()));
    return std::ranges::find_first_of(new_keys, chain_keys) != new_keys.end();
  };
}

std::string TlsContext::get_certificate_name() const {
  const std::lock_guard lock(mutex_);
  return get_common_name(*SSL_CTX_get0_certificate(context_.get()));
}

bool TlsContext::is_valid_for_host(const std::string& host) const {
  const std::lock_guard lock(mutex_);
  X509* certificate = SSL_CTX_get0_certificate(context_.get());
  return X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
         X509_check_host(certificate, host.data(), host.size(), 0, nullptr) == 1;
}

Result<CertificateExpiry> TlsContext::verify_chain() const {
  // The connection keeps the context alive, so no shard waits for mutex_ during the verification.
  const OpenSslPointer<SSL> connection = create_connection();
  const TrustStore store = get_trust_store();
  TRY(verify_for_purpose(SSL_get_SSL_CTX(connection.get()), *store, X509_PURPOSE_SSL_CLIENT));
  return verify_for_purpose(SSL_get_SSL_CTX(connection.get()), *store, X509_PURPOSE_SSL_SERVER);
}

OpenSslPointer<SSL> TlsContext::create_connection() const {
  const std::lock_guard lock(mutex_);
  OpenSslPointer<SSL> connection(SSL_new(context_.get()));
  CHECK(connection, "{}", take_openssl_error());
  SSL_set1_verify_cert_store(connection.get(), store_.get());
  return connection;
}

std::unique_ptr<TlsSession> TlsContext::create_server_session() const {
  const auto create_server_connection = [context = shared_from_this()] {
    OpenSslPointer<SSL> connection = context->create_connection();
    SSL_set_accept_state(connection.get());
    if (context->verification_ == TlsVerification::kMutual) {
      SSL_set_verify(connection.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    }
    return connection;
  };
  return std::make_unique<TlsSession>(create_server_connection, /*is_server=*/true,
                                      make_revocation_check());
}

std::unique_ptr<TlsSession> TlsContext::create_client_session(const std::string& host) const {
  // Before the connection takes its certificates, so that no revocation falls in between.
  TlsSession::RevocationCheck is_revoked = make_revocation_check();
  OpenSslPointer<SSL> connection = create_connection();
  SSL_set_connect_state(connection.get());
  SSL_set_verify(connection.get(), SSL_VERIFY_PEER, nullptr);
  if (verification_ == TlsVerification::kServerHost &&
      X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(connection.get()), host.c_str()) != 1) {
    SSL_set_tlsext_host_name(connection.get(), host.c_str());
    const int status = SSL_set1_host(connection.get(), host.c_str());
    CHECK(status == 1, "{}", take_openssl_error());
  }
  return std::make_unique<TlsSession>(
      [connection = std::move(connection)]() mutable { return std::move(connection); },
      /*is_server=*/false, std::move(is_revoked));
}

}  // namespace vrlog::io
