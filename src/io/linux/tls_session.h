#pragma once

#include <optional>

#include "io/linux/tls_handshake.h"

namespace vrlog::io {

// One TLS 1.3 connection, without I/O. libssl performs the handshake and is then freed: it cannot
// export a live connection, and a RecordCipher can (journal/design/tls-takeover.md).
class TlsSession {
 public:
  using RevocationCheck = Function<bool(const std::vector<std::string>& chain_keys)>;

  static Result<std::unique_ptr<TlsSession>> import_session(const TlsState& state);
  // Consumes the session, so that no nonce is used twice. Requires can_export.
  static TlsState export_session(std::unique_ptr<TlsSession> session);

  TlsSession() = default;
  TlsSession(TlsHandshake::ConnectionFactory create_connection, bool is_server,
             RevocationCheck is_revoked = {});

  bool is_server() const { return is_server_; }
  // Null once the session is established. The next decrypt_input takes over the progress that
  // another thread has made.
  const std::shared_ptr<TlsHandshake>& get_handshake() const { return handshake_; }
  // Consumes all of input and appends its application data to plaintext. An error ends the session,
  // and later calls repeat it. kUnavailable is an orderly close.
  Result<> decrypt_input(Bytes input, BufferBuilder& plaintext);
  // Appends the session's own messages and the encrypted pieces to records. It holds pieces back
  // until the handshake has verified the other side.
  void encrypt_output(std::span<const Bytes> pieces, BufferBuilder& records);
  // Whether encrypt_output may produce records without any pieces.
  bool has_output() const;
  // The exported state does not record an orderly close.
  bool can_export() const { return sending_ && !has_output() && !has_failed(); }
  bool has_ended() const { return !status_; }
  // Whether the session has ended in another way than by an orderly close.
  bool has_failed() const { return has_ended() && status_.error().code != ErrorCode::kUnavailable; }
  // Makes the next encrypt_output the last one. It ends with close_notify, or with the alert for
  // the error of decrypt_input.
  void request_close() { should_close_ = true; }

  const std::optional<std::string>& get_certificate_name() const { return certificate_name_; }

 private:
  Result<> continue_handshake(Bytes input, BufferBuilder& plaintext);
  Result<> establish_session(const TlsState& state);
  Result<> reassemble_records(Bytes input, BufferBuilder& plaintext);
  Result<> open_records(Bytes input, BufferBuilder& plaintext);
  Result<> handle_control_record(ContentType type, Bytes content);
  Result<> handle_handshake_messages(Bytes messages);
  tl::unexpected<Error> reject_input(Alert alert, std::string_view cause);
  void seal_application_data(std::span<const Bytes> pieces, BufferBuilder& records);
  void seal_control_record(ContentType type, Bytes content, BufferBuilder& records);

  // Until the handshake ends.
  std::shared_ptr<TlsHandshake> handshake_;
  BufferBuilder handshake_output_;
  BufferBuilder early_plaintext_;

  Result<> status_;
  Alert closing_alert_ = Alert::kCloseNotify;
  bool is_server_ = true;
  // In the current call of decrypt_input.
  std::uint16_t key_update_count_ = 0;
  std::uint16_t cipher_suite_ = 0;
  std::uint16_t max_content_size_ = 0;
  std::optional<RecordCipher> receiving_;
  std::optional<RecordCipher> sending_;
  BufferBuilder partial_record_;
  BufferBuilder partial_message_;
  std::optional<std::string> certificate_name_;
  std::vector<std::string> chain_keys_;
  RevocationCheck is_revoked_;
  bool should_update_key_ = false;
  bool should_close_ = false;
};

}  // namespace vrlog::io
