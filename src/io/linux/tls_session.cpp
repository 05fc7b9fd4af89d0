#include "io/linux/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <absl/strings/escaping.h>
#include <boost/endian/conversion.hpp>

namespace vrlog::io {
namespace {

// RFC 8446, section 5.5, allows AES-GCM 2^24.5 records under one key.
constexpr std::uint64_t kMaxRecordsPerKey = std::uint64_t{1} << 23U;
constexpr std::size_t kMessageHeaderSize = 4;
constexpr std::size_t kMaxMessageSize = std::size_t{128} << 10U;
constexpr std::uint8_t kNewSessionTicket = 4;
constexpr std::array<std::uint8_t, 5> kKeyUpdate{24, 0, 0, 1, 0};
constexpr std::array<std::uint8_t, 5> kKeyUpdateWithRequest{24, 0, 0, 1, 1};
constexpr std::array<std::uint8_t, 2> kCloseNotify{1, 0};

void move_bio_content(BIO* source, BufferBuilder& output) {
  if (const int size = BIO_pending(source); size > 0) BIO_read(source, output.extend(size), size);
}

}  // namespace

void TlsSession::configure_context(SSL_CTX& context) {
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
void TlsSession::record_secret(const SSL* connection, const char* line) {
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(connection));
  const bool is_sending = is_server_secret == (SSL_is_server(connection) == 1);
  (is_sending ? session.sending_secret_ : session.receiving_secret_) =
      Buffer::copy_from(to_bytes(absl::HexStringToBytes(line + text.rfind(' ') + 1)));
}

Result<std::unique_ptr<TlsSession>> TlsSession::import_session(const TlsState& state) {
  auto session = std::make_unique<TlsSession>();
  TRY(session->create_ciphers(state.cipher_suite, state.receiving, state.sending));
  session->partial_record_.append(state.partial_record);
  session->partial_message_.append(state.partial_message);
  session->certificate_name_ = state.certificate_name;
  return session;
}

TlsState TlsSession::export_session(std::unique_ptr<TlsSession> session) {
  CHECK(session->can_export());
  return TlsState{.cipher_suite = session->cipher_suite_,
                  .receiving = session->receiving_->get_state(),
                  .sending = session->sending_->get_state(),
                  .partial_record = session->partial_record_.finish(),
                  .partial_message = session->partial_message_.finish(),
                  .certificate_name = session->certificate_name_};
}

TlsSession::TlsSession(OpenSslPointer<SSL> handshake) : handshake_(std::move(handshake)) {
  SSL_set_app_data(handshake_.get(), this);
  SSL_set_bio(handshake_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (SSL_is_server(handshake_.get()) == 1) return;
  SSL_do_handshake(handshake_.get());
  move_bio_content(SSL_get_wbio(handshake_.get()), handshake_output_);
}

Result<> TlsSession::decrypt_input(Bytes input, BufferBuilder& plaintext) {
  if (handshake_) return continue_handshake(input, plaintext);
  // Only the one record that spans two reads is copied.
  while (!partial_record_.empty() && !input.empty()) {
    std::size_t expected_size = kRecordHeaderSize;
    if (partial_record_.size() >= kRecordHeaderSize) {
      expected_size += boost::endian::load_big_u16(partial_record_.data() + 3);
    }
    const std::size_t size = std::min(input.size(), expected_size - partial_record_.size());
    partial_record_.append(input.first(size));
    input = input.subspan(size);
    if (partial_record_.size() == expected_size)
      TRY(open_records(partial_record_.finish(), plaintext));
  }
  return open_records(input, plaintext);
}

Result<> TlsSession::continue_handshake(Bytes input, BufferBuilder& plaintext) {
  SSL* connection = handshake_.get();
  BIO_write(SSL_get_rbio(connection), input.data(), static_cast<int>(input.size()));
  ERR_clear_error();
  const int status = SSL_do_handshake(connection);
  const int error = SSL_get_error(connection, status);
  move_bio_content(SSL_get_wbio(connection), handshake_output_);
  if (error == SSL_ERROR_WANT_READ) return {};
  if (status != 1) {
    std::string reason = take_openssl_error();
    if (const long result = SSL_get_verify_result(connection); result != X509_V_OK) {
      reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
    }
    return make_error(ErrorCode::kPermissionDenied, "TLS handshake failed: {}", reason);
  }
  if (const X509* certificate = SSL_get0_peer_certificate(connection)) {
    certificate_name_ = get_common_name(*certificate);
  }
  TRY(create_ciphers(SSL_CIPHER_get_protocol_id(SSL_get_current_cipher(connection)),
                     {.secret = std::move(receiving_secret_)},
                     {.secret = std::move(sending_secret_)}));
  // libssl does not read ahead, so its input holds exactly what followed the handshake.
  BufferBuilder remainder;
  move_bio_content(SSL_get_rbio(connection), remainder);
  handshake_.reset();
  return open_records(remainder, plaintext);
}

Result<> TlsSession::create_ciphers(std::uint16_t cipher_suite, TrafficState receiving,
                                    TrafficState sending) {
  cipher_suite_ = cipher_suite;
  receiving_ = TRY(RecordCipher::create_cipher(cipher_suite, std::move(receiving)));
  sending_ = TRY(RecordCipher::create_cipher(cipher_suite, std::move(sending)));
  return {};
}

Result<> TlsSession::open_records(Bytes input, BufferBuilder& plaintext) {
  while (input.size() >= kRecordHeaderSize) {
    const std::size_t size = kRecordHeaderSize + boost::endian::load_big_u16(&input[3]);
    if (size > kMaxRecordSize) {
      return make_error(ErrorCode::kCorruption, "TLS record size={} exceeds {}", size,
                        kMaxRecordSize);
    }
    if (size > input.size()) break;
    const std::size_t start = plaintext.size();
    const ContentType type = TRY(receiving_->open_record(input.first(size), plaintext));
    input = input.subspan(size);
    if (type == ContentType::kApplicationData) continue;
    const Buffer content = Buffer::copy_from(Bytes(plaintext).subspan(start));
    plaintext.truncate(start);
    TRY(handle_control_record(type, content));
  }
  partial_record_.append(input);
  return {};
}

Result<> TlsSession::handle_control_record(ContentType type, Bytes content) {
  if (type == ContentType::kAlert && content.size() == kCloseNotify.size()) {
    return make_error(
        content[1] == kCloseNotify[1] ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
        "the other side sent the TLS alert: {}", SSL_alert_desc_string_long(content[1]));
  }
  if (type != ContentType::kHandshake || partial_message_.size() > kMaxMessageSize) {
    return make_error(ErrorCode::kCorruption, "unexpected TLS content type={} size={}",
                      static_cast<int>(type), content.size());
  }
  partial_message_.append(content);
  while (partial_message_.size() >= kMessageHeaderSize) {
    const std::size_t size =
        kMessageHeaderSize + boost::endian::load_big_u24(partial_message_.data() + 1);
    if (size > partial_message_.size()) break;
    const Buffer messages = partial_message_.finish();
    partial_message_.append(Bytes(messages).subspan(size));
    if (*messages.data() == kNewSessionTicket) continue;
    // A KeyUpdate must end its record.
    const bool has_request = std::ranges::equal(messages, kKeyUpdateWithRequest);
    if (!has_request && !std::ranges::equal(messages, kKeyUpdate)) {
      return make_error(ErrorCode::kCorruption, "unexpected TLS handshake message type={}",
                        *messages.data());
    }
    should_update_key_ |= has_request;
    receiving_->update_secret();
  }
  return {};
}

bool TlsSession::has_output() const {
  return !handshake_output_.empty() || !early_plaintext_.empty() || should_update_key_;
}

void TlsSession::encrypt_output(std::span<const Bytes> pieces, BufferBuilder& records) {
  if (!handshake_output_.empty()) records.append(handshake_output_.finish());
  if (!sending_) {
    for (const Bytes piece : pieces) early_plaintext_.append(piece);
    return;
  }
  if (std::exchange(should_update_key_, false) ||
      sending_->get_state().sequence >= kMaxRecordsPerKey) {
    seal_control_record(ContentType::kHandshake, kKeyUpdate, records);
    sending_->update_secret();
  }
  if (!early_plaintext_.empty()) {
    const Buffer plaintext = early_plaintext_.finish();
    seal_application_data(std::array{Bytes(plaintext)}, records);
  }
  seal_application_data(pieces, records);
  if (std::exchange(should_close_, false)) {
    seal_control_record(ContentType::kAlert, kCloseNotify, records);
  }
}

// Packs pieces into as few records as possible.
void TlsSession::seal_application_data(std::span<const Bytes> pieces, BufferBuilder& records) {
  std::size_t content_size = 0;
  const auto seal_content = [&] {
    sending_->seal_record(ContentType::kApplicationData, records,
                          records.size() - std::exchange(content_size, 0) - kRecordHeaderSize);
  };
  for (Bytes piece : pieces) {
    while (!piece.empty()) {
      if (content_size == 0) records.extend(kRecordHeaderSize);
      const std::size_t size = std::min(piece.size(), kMaxRecordContentSize - content_size);
      records.append(piece.first(size));
      piece = piece.subspan(size);
      content_size += size;
      if (content_size == kMaxRecordContentSize) seal_content();
    }
  }
  if (content_size > 0) seal_content();
}

void TlsSession::seal_control_record(ContentType type, Bytes content, BufferBuilder& records) {
  const std::size_t start = records.size();
  records.extend(kRecordHeaderSize);
  records.append(content);
  sending_->seal_record(type, records, start);
}

}  // namespace vrlog::io
