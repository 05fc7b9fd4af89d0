#include "io/linux/tls_handshake.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "io/linux/revocations.h"

namespace vrlog::io {
namespace {

void move_bio_content(BIO* source, BufferBuilder& output) {
  if (const int size = BIO_pending(source); size > 0) BIO_read(source, output.extend(size), size);
}

}  // namespace

void TlsHandshake::configure_context(SSL_CTX& context) {
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_max_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(&context, RecordCipher::kCipherSuites);
  SSL_CTX_set_options(&context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  // Without tickets libssl seals no record with the application keys, so both sequences start at 0.
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(&context, record_secret);
}

// line is "<label> <client random> <secret>", in hexadecimal.
void TlsHandshake::record_secret(const SSL* connection, const char* line) {
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  TlsState& state = static_cast<TlsHandshake*>(SSL_get_app_data(connection))->state_;
  const bool is_sending = is_server_secret == (SSL_is_server(connection) == 1);
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> secret{};
  std::size_t size = 0;
  CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1,
                              '\0') == 1);
  (is_sending ? state.sending : state.receiving).secret = copy_secret(Bytes(secret).first(size));
  OPENSSL_cleanse(secret.data(), secret.size());
}

TlsHandshake::TlsHandshake(ConnectionFactory create_connection, bool is_server)
    : create_connection_(std::move(create_connection)), has_work_(!is_server) {}

SSL* TlsHandshake::get_connection() {
  if (connection_) return connection_.get();
  connection_ = create_connection_();
  SSL_set_app_data(connection_.get(), this);
  SSL_set_bio(connection_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  return connection_.get();
}

void TlsHandshake::add_input(Bytes input) {
  if (input.empty()) return;
  const std::lock_guard lock(mutex_);
  BIO_write(SSL_get_rbio(get_connection()), input.data(), static_cast<int>(input.size()));
  has_work_ = true;
}

void TlsHandshake::process_input() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_work_, false)) return;
  SSL* connection = get_connection();
  ERR_clear_error();
  const int status = SSL_do_handshake(connection);
  is_complete_ = status == 1;
  if (status == 1 || SSL_get_error(connection, status) == SSL_ERROR_WANT_READ) return;
  const bool is_old_version = ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNSUPPORTED_PROTOCOL;
  std::string reason = take_openssl_error();
  if (is_old_version) reason += " (vrlog requires TLS 1.3)";
  if (const long result = SSL_get_verify_result(connection); result != X509_V_OK) {
    reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  is_complete_ = make_error(ErrorCode::kPermissionDenied, "TLS handshake failed: {}", reason);
}

Result<std::optional<TlsState>> TlsHandshake::take_progress(BufferBuilder& output) {
  process_input();
  const std::lock_guard lock(mutex_);
  SSL* connection = connection_.get();
  if (connection == nullptr) return std::nullopt;
  move_bio_content(SSL_get_wbio(connection), output);
  if (!is_complete_) return tl::make_unexpected(is_complete_.error());
  if (!*is_complete_) return std::nullopt;
  state_.cipher_suite = SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(connection));
  if (const X509* certificate = SSL_get0_peer_certificate(connection)) {
    state_.certificate_name = get_common_name(*certificate);
  }
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(connection);
  for (int index = 0; index < sk_X509_num(chain); ++index)
    state_.chain_keys.push_back(encode_public_key(*sk_X509_value(chain, index)));
  if (const unsigned mode = SSL_SESSION_get_max_fragment_length(SSL_get_session(connection));
      mode >= TLSEXT_max_fragment_length_512 && mode <= TLSEXT_max_fragment_length_4096) {
    state_.max_content_size = 256U << mode;
  }
  // libssl does not read ahead, so its input holds exactly what followed the handshake.
  BufferBuilder remainder;
  move_bio_content(SSL_get_rbio(connection), remainder);
  state_.partial_record = remainder.finish();
  return std::move(state_);
}

}  // namespace vrlog::io
