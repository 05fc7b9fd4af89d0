#include "io/linux/tls_session.h"

#include <openssl/ssl.h>

#include <boost/endian/conversion.hpp>

namespace vrlog::io {
namespace {

// RFC 8446, section 5.5, allows AES-GCM 2^24.5 records under one key.
constexpr std::uint64_t kMaxRecordsPerKey = std::uint64_t{1} << 23U;
constexpr std::size_t kMessageHeaderSize = 4;
constexpr std::size_t kMaxMessageSize = std::size_t{128} << 10U;
constexpr std::uint8_t kNewSessionTicket = 4;
constexpr std::array<std::uint8_t, 5> kKeyUpdate{24, 0, 0, 1, 0};
// Each takes three key derivations, and one read can hold thousands.
constexpr std::uint16_t kMaxKeyUpdatesPerInput = 32;

// Returns the size of the first handshake message, or 0 if it is incomplete.
std::size_t get_message_size(Bytes messages) {
  if (messages.size() < kMessageHeaderSize) return 0;
  const std::size_t size = kMessageHeaderSize + boost::endian::load_big_u24(&messages[1]);
  return size <= messages.size() ? size : 0;
}

}  // namespace

Result<std::unique_ptr<TlsSession>> TlsSession::import_session(const TlsState& state) {
  auto session = std::make_unique<TlsSession>();
  TRY(session->establish_session(state));
  return session;
}

TlsState TlsSession::export_session(std::unique_ptr<TlsSession> session) {
  CHECK(session->can_export());
  return TlsState{.cipher_suite = session->cipher_suite_,
                  .max_content_size = session->max_content_size_,
                  .receiving = session->receiving_->get_state(),
                  .sending = session->sending_->get_state(),
                  .partial_record = session->partial_record_.finish(),
                  .partial_message = session->partial_message_.finish(),
                  .certificate_name = session->certificate_name_};
}

TlsSession::TlsSession(TlsHandshake::ConnectionFactory create_connection, bool is_server,
                       RevocationCheck is_revoked)
    : is_server_(is_server), is_revoked_(std::move(is_revoked)) {
  handshake_ = std::make_shared<TlsHandshake>(std::move(create_connection), is_server);
  BufferBuilder plaintext;
  status_ = continue_handshake({}, plaintext);
}

Result<> TlsSession::decrypt_input(Bytes input, BufferBuilder& plaintext) {
  key_update_count_ = 0;
  if (status_ && certificate_name_ && is_revoked_ && is_revoked_(chain_keys_)) {
    status_ =
        make_error(ErrorCode::kPermissionDenied,
                   "a certificate of {:?} was revoked, or its CA was removed", *certificate_name_);
  }
  if (status_) {
    status_ =
        handshake_ ? continue_handshake(input, plaintext) : reassemble_records(input, plaintext);
  }
  return status_;
}

Result<> TlsSession::reassemble_records(Bytes input, BufferBuilder& plaintext) {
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
  handshake_->add_input(input);
  std::optional<TlsState> state = TRY(handshake_->take_progress(handshake_output_));
  if (!state) return {};
  const Buffer remainder = std::exchange(state->partial_record, {});
  TRY(establish_session(*state));
  handshake_.reset();
  return open_records(remainder, plaintext);
}

Result<> TlsSession::establish_session(const TlsState& state) {
  if (state.max_content_size == 0 || state.max_content_size > kMaxRecordContentSize) {
    return make_error(ErrorCode::kInvalidArgument, "TLS max_content_size={} is outside [1, {}]",
                      state.max_content_size, kMaxRecordContentSize);
  }
  cipher_suite_ = state.cipher_suite;
  max_content_size_ = state.max_content_size;
  receiving_ = TRY(RecordCipher::create_cipher(cipher_suite_, state.receiving));
  sending_ = TRY(RecordCipher::create_cipher(cipher_suite_, state.sending));
  partial_record_.append(state.partial_record);
  partial_message_.append(state.partial_message);
  certificate_name_ = state.certificate_name;
  if (is_revoked_) chain_keys_ = state.chain_keys;
  return {};
}

Result<> TlsSession::open_records(Bytes input, BufferBuilder& plaintext) {
  while (input.size() >= kRecordHeaderSize) {
    const std::size_t size = kRecordHeaderSize + boost::endian::load_big_u16(&input[3]);
    if (size > kMaxRecordSize) {
      return reject_input(Alert::kRecordOverflow, fmt::format("record size={}", size));
    }
    if (size > input.size()) break;
    const std::size_t start = plaintext.size();
    const auto type = receiving_->open_record(input.first(size), plaintext);
    if (!type) {
      return reject_input(type.error(), fmt::format("record type={} size={}", input[0], size));
    }
    input = input.subspan(size);
    if (*type == ContentType::kApplicationData && partial_message_.empty()) continue;
    const Buffer content = Buffer::copy_from(Bytes(plaintext).subspan(start));
    plaintext.truncate(start);
    TRY(handle_control_record(*type, content));
  }
  partial_record_.append(input);
  return {};
}

Result<> TlsSession::handle_control_record(ContentType type, Bytes content) {
  if (type == ContentType::kHandshake && !content.empty()) {
    partial_message_.append(content);
    if (partial_message_.size() > kMaxMessageSize) {
      return reject_input(Alert::kDecodeError, "a handshake message is too large");
    }
    const std::uint8_t message_type = *partial_message_.data();
    if (message_type == kNewSessionTicket && !is_server_ && get_message_size(partial_message_) == 0)
      return {};
    return handle_handshake_messages(partial_message_.finish());
  }
  // No other record may interrupt a handshake message.
  if (type != ContentType::kAlert || !partial_message_.empty()) {
    return reject_input(
        Alert::kUnexpectedMessage,
        fmt::format("content type={} size={}", static_cast<int>(type), content.size()));
  }
  if (content.size() != 2) {
    return reject_input(Alert::kDecodeError, fmt::format("alert size={}", content.size()));
  }
  const bool is_orderly = Alert{content[1]} == Alert::kCloseNotify;
  // Nothing may be sent after an error alert.
  if (!is_orderly) sending_.reset();
  return make_error(is_orderly ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                    "the other side sent the TLS alert: {}",
                    SSL_alert_desc_string_long(content[1]));
}

Result<> TlsSession::handle_handshake_messages(Bytes messages) {
  const auto starts_with_ticket = [&] {
    return !is_server_ && !messages.empty() && messages[0] == kNewSessionTicket;
  };
  while (starts_with_ticket() && get_message_size(messages) != 0) {
    messages = messages.subspan(get_message_size(messages));
  }
  // The only other valid message is a KeyUpdate that ends its record.
  const std::size_t header_size = std::min(messages.size(), kMessageHeaderSize);
  if (!starts_with_ticket() &&
      (messages.size() > kKeyUpdate.size() ||
       !std::ranges::equal(messages.first(header_size), Bytes(kKeyUpdate).first(header_size)))) {
    return reject_input(Alert::kUnexpectedMessage,
                        fmt::format("handshake message type={}", messages[0]));
  }
  if (get_message_size(messages) == 0) {
    partial_message_.append(messages);
    return {};
  }
  if (messages.back() > 1) {
    return reject_input(Alert::kIllegalParameter,
                        fmt::format("KeyUpdate request_update={}", messages.back()));
  }
  if (++key_update_count_ > kMaxKeyUpdatesPerInput) {
    return reject_input(
        Alert::kUnexpectedMessage,
        fmt::format("more than {} KeyUpdate messages at once", kMaxKeyUpdatesPerInput));
  }
  should_update_key_ |= messages.back() == 1;
  receiving_->update_secret();
  return {};
}

tl::unexpected<Error> TlsSession::reject_input(Alert alert, std::string_view cause) {
  closing_alert_ = alert;
  return make_error(ErrorCode::kCorruption, "invalid TLS input ({}): {}",
                    SSL_alert_desc_string_long(static_cast<int>(alert)), cause);
}

bool TlsSession::has_output() const {
  return !handshake_output_.empty() || !early_plaintext_.empty() || should_update_key_;
}

void TlsSession::encrypt_output(std::span<const Bytes> pieces, BufferBuilder& records) {
  if (!handshake_output_.empty()) records.append(handshake_output_.finish());
  if (handshake_) {
    for (const Bytes piece : pieces) early_plaintext_.append(piece);
  }
  if (!sending_) return;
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
  if (should_close_) {
    const std::uint8_t level =
        closing_alert_ == Alert::kCloseNotify ? SSL3_AL_WARNING : SSL3_AL_FATAL;
    seal_control_record(ContentType::kAlert,
                        std::array{level, static_cast<std::uint8_t>(closing_alert_)}, records);
    sending_.reset();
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
      const std::size_t size = std::min(piece.size(), max_content_size_ - content_size);
      records.append(piece.first(size));
      piece = piece.subspan(size);
      content_size += size;
      if (content_size == max_content_size_) seal_content();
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
