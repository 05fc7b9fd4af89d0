#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/function.h"
#include "io/linux/tls_record_cipher.h"

namespace vrlog::io {

// An established server session, as a process passes it to its successor. It holds secrets.
struct TlsState {
  std::uint16_t cipher_suite = 0;
  // A client may lower it with the max_fragment_length extension (RFC 6066).
  std::uint16_t max_content_size = kMaxRecordContentSize;
  TrafficState receiving;
  TrafficState sending;
  Buffer partial_record;
  Buffer partial_message;
  std::optional<std::string> certificate_name;
  // The keys of the other side's verified chain. No session that has any passes to a successor.
  std::vector<std::string> chain_keys;

  static void visit_fields(auto& self, auto& field) {
    field("cipher_suite", self.cipher_suite);
    field("max_content_size", self.max_content_size);
    field("receiving", self.receiving);
    field("sending", self.sending);
    field("partial_record", self.partial_record);
    field("partial_message", self.partial_message);
    field("certificate_name", self.certificate_name);
  }
};

// One TLS 1.3 handshake in libssl, without I/O. Thread-safe, so that a worker can do its public-key
// operations, which take about a millisecond.
class TlsHandshake {
 public:
  using ConnectionFactory = Function<OpenSslPointer<SSL>()>;

  // Applies the settings that handshakes and sessions depend on.
  static void configure_context(SSL_CTX& context);

  // A server calls create_connection at its first input, so that it takes no memory until then.
  TlsHandshake(ConnectionFactory create_connection, bool is_server);

  void add_input(Bytes input);
  // Does nothing if all input is processed.
  void process_input();
  // Processes any remaining input, and moves the messages for the other side to output. Returns the
  // state once the handshake is complete; its partial_record is all input that followed. It must
  // not be called again after it has returned a state or an error.
  Result<std::optional<TlsState>> take_progress(BufferBuilder& output);

 private:
  static void record_secret(const SSL* connection, const char* line);

  // Requires mutex_.
  SSL* get_connection();

  std::mutex mutex_;
  ConnectionFactory create_connection_;
  OpenSslPointer<SSL> connection_;
  // A client has work to do before any input.
  bool has_work_;
  Result<bool> is_complete_ = false;
  TlsState state_;
};

}  // namespace vrlog::io
