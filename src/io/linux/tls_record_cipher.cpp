#include "io/linux/tls_record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <boost/endian/conversion.hpp>

namespace vrlog::io {
namespace {

constexpr int kTagSize = 16;

// For calls that fail only if OpenSSL is misconfigured or out of memory.
void check_success(int status) { CHECK(status == 1, "{}", take_openssl_error()); }

OSSL_PARAM make_bytes_parameter(const char* name, Bytes bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::uint8_t*>(bytes.data()),
                                           bytes.size());
}

}  // namespace

Result<RecordCipher> RecordCipher::create_cipher(std::uint16_t cipher_suite,
                                                 const TrafficState& state) {
  RecordCipher result;
  result.digest_ = EVP_sha256();
  switch (cipher_suite) {
    case 0x1301:
      result.cipher_ = EVP_aes_128_gcm();
      break;
    case 0x1302:
      result.cipher_ = EVP_aes_256_gcm();
      result.digest_ = EVP_sha384();
      break;
    case 0x1303:
      result.cipher_ = EVP_chacha20_poly1305();
      break;
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown TLS cipher_suite={:#x}",
                        cipher_suite);
  }
  if (std::cmp_not_equal(state.secret.size(), EVP_MD_get_size(result.digest_))) {
    return make_error(ErrorCode::kInvalidArgument, "secret size={} does not fit cipher_suite={:#x}",
                      state.secret.size(), cipher_suite);
  }
  result.state_ = {.secret = copy_secret(state.secret), .sequence = state.sequence};
  result.context_.reset(EVP_CIPHER_CTX_new());
  result.derive_keys();
  return result;
}

void RecordCipher::seal_record(ContentType type, BufferBuilder& output, std::size_t start) {
  *output.extend(1 + kTagSize) = static_cast<std::uint8_t>(type);
  const MutableBytes record = MutableBytes(output).subspan(start);
  record[0] = static_cast<std::uint8_t>(ContentType::kApplicationData);
  boost::endian::store_big_u16(&record[1], 0x0303);
  boost::endian::store_big_u16(&record[3], record.size() - kRecordHeaderSize);
  start_record(record.first(kRecordHeaderSize), true);

  std::uint8_t* body = &record[kRecordHeaderSize];
  std::uint8_t* tag = record.last(kTagSize).data();
  int size = 0;
  check_success(EVP_CipherUpdate(context_.get(), body, &size, body, static_cast<int>(tag - body)));
  check_success(EVP_CipherFinal_ex(context_.get(), tag, &size));
  check_success(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag));
}

tl::expected<ContentType, Alert> RecordCipher::open_record(Bytes record, BufferBuilder& output) {
  const int body_size = static_cast<int>(record.size() - kRecordHeaderSize) - kTagSize;
  if (record[0] != static_cast<std::uint8_t>(ContentType::kApplicationData)) {
    return tl::unexpected(Alert::kUnexpectedMessage);
  }
  if (body_size < 1) return tl::unexpected(Alert::kBadRecordMac);
  if (std::cmp_greater(body_size, kMaxRecordContentSize + 1)) {
    return tl::unexpected(Alert::kRecordOverflow);
  }
  start_record(record.first(kRecordHeaderSize), false);
  const std::size_t start = output.size();
  std::uint8_t* body = output.extend(body_size);
  int size = 0;
  check_success(
      EVP_CipherUpdate(context_.get(), body, &size, &record[kRecordHeaderSize], body_size));
  check_success(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                    const_cast<std::uint8_t*>(record.last(kTagSize).data())));
  if (EVP_CipherFinal_ex(context_.get(), output.end(), &size) != 1) {
    output.truncate(start);
    return tl::unexpected(Alert::kBadRecordMac);
  }
  // The content is followed by its type and then by zero padding.
  std::size_t content_size = body_size - 1;
  while (content_size > 0 && body[content_size] == 0) --content_size;
  output.truncate(start + content_size);
  return static_cast<ContentType>(body[content_size]);
}

void RecordCipher::update_secret() {
  state_ = {.secret = expand_secret("traffic upd", state_.secret.size())};
  derive_keys();
}

void RecordCipher::derive_keys() {
  const Buffer key = expand_secret("key", EVP_CIPHER_get_key_length(cipher_));
  std::ranges::copy(expand_secret("iv", initial_nonce_.size()), initial_nonce_.begin());
  check_success(EVP_CipherInit_ex2(context_.get(), cipher_, key.data(), nullptr, 1, nullptr));
}

void RecordCipher::start_record(Bytes header, bool is_sealing) {
  Nonce nonce = initial_nonce_;
  std::uint8_t* counter = &nonce[nonce.size() - sizeof(state_.sequence)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ state_.sequence++);
  check_success(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(),
                                   is_sealing ? 1 : 0, nullptr));
  int size = 0;
  check_success(EVP_CipherUpdate(context_.get(), nullptr, &size, header.data(),
                                 static_cast<int>(header.size())));
}

Buffer RecordCipher::expand_secret(std::string_view label, std::size_t size) const {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST,
                                       const_cast<char*>(EVP_MD_get0_name(digest_)), 0),
      make_bytes_parameter(OSSL_KDF_PARAM_KEY, state_.secret),
      make_bytes_parameter(OSSL_KDF_PARAM_PREFIX, to_bytes("tls13 ")),
      make_bytes_parameter(OSSL_KDF_PARAM_LABEL, to_bytes(label)),
      OSSL_PARAM_construct_end()};
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> output{};
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(algorithm);
  check_success(EVP_KDF_derive(context, output.data(), size, parameters.data()));
  EVP_KDF_CTX_free(context);
  Buffer secret = copy_secret(Bytes(output).first(size));
  OPENSSL_cleanse(output.data(), output.size());
  return secret;
}

}  // namespace vrlog::io
