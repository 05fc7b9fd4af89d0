#pragma once

#include <array>

#include "base/buffer.h"
#include "base/result.h"
#include "io/linux/openssl.h"

// TLS 1.3 record protection (RFC 8446, sections 5.2 to 5.5, 7.2 and 7.3), with OpenSSL's AEAD
// ciphers and key derivation. It is the part of TLS that kernel TLS takes over too.
namespace vrlog::io {

inline constexpr std::size_t kRecordHeaderSize = 5;
inline constexpr std::size_t kMaxRecordContentSize = 16384;
inline constexpr std::size_t kMaxRecordSize = kRecordHeaderSize + kMaxRecordContentSize + 256;

enum class ContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

enum class Alert : std::uint8_t {
  kCloseNotify = 0,
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kIllegalParameter = 47,
  kDecodeError = 50,
};

// All that one direction of a connection needs to continue.
struct TrafficState {
  Buffer secret;
  std::uint64_t sequence = 0;

  static void visit_fields(auto& self, auto& field) {
    field("secret", self.secret);
    field("sequence", self.sequence);
  }
};

// Seals or opens the records of one direction.
class RecordCipher {
 public:
  // The supported suites in order of preference, in OpenSSL's notation.
  static constexpr const char* kCipherSuites =
      "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";

  // cipher_suite is the IANA number.
  static Result<RecordCipher> create_cipher(std::uint16_t cipher_suite, const TrafficState& state);

  // Turns the end of output into a record. From start, it holds kRecordHeaderSize reserved bytes
  // and then the content.
  void seal_record(ContentType type, BufferBuilder& output, std::size_t start);
  // Appends the content of one whole record to output, and nothing if it is not authentic.
  tl::expected<ContentType, Alert> open_record(Bytes record, BufferBuilder& output);
  // Moves to the next secret, after a KeyUpdate message.
  void update_secret();

  const TrafficState& get_state() const { return state_; }

 private:
  using Nonce = std::array<std::uint8_t, 12>;

  void derive_keys();
  void start_record(Bytes header, bool is_sealing);
  Buffer expand_secret(std::string_view label, std::size_t size) const;

  const EVP_CIPHER* cipher_ = nullptr;
  const EVP_MD* digest_ = nullptr;
  TrafficState state_;
  Nonce initial_nonce_{};
  OpenSslPointer<EVP_CIPHER_CTX> context_;
};

}  // namespace vrlog::io
