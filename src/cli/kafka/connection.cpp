#include "cli/kafka/connection.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "kafka/protocol/sasl.h"
#include "kafka/security/sasl_client.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxResponseSize = std::size_t{256} << 20U;

std::string describe_socket_error() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::strerror(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "the broker closed the connection";
}

}  // namespace

Result<> check_kafka_error(protocol::KafkaError error, std::string_view subject,
                           const std::optional<std::string>& broker_message) {
  if (error == protocol::kNoError) return {};
  return make_error(is_retriable(error) ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                    "{}: Kafka error {} ({}){}", subject, error, get_error_name(error),
                    broker_message ? ": " + *broker_message : "");
}

Result<KafkaConnection> KafkaConnection::open_connection(const io::Address& address,
                                                         const KafkaCredentials& credentials,
                                                         Duration timeout) {
  KafkaConnection connection;
  connection.address_ = address;
  connection.timeout_ = timeout;
  TRY(connection.connect_socket(credentials.ca_file));
  if (!credentials.user.empty()) TRY(connection.authenticate_user(credentials));
  return connection;
}

Result<> KafkaConnection::connect_socket(const std::string& ca_file) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!ca_file.empty() && SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) != 1) {
    return make_error(ErrorCode::kIo, "cannot load {}: {}", ca_file, describe_socket_error());
  }
  socket_.reset(ca_file.empty() ? BIO_new(BIO_s_connect()) : BIO_new_ssl_connect(context.get()),
                BIO_free_all);
  SSL* session = nullptr;
  if (!ca_file.empty()) {
    BIO_get_ssl(socket_.get(), &session);
    SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
    CHECK(SSL_set1_host(session, address_.host.c_str()) == 1);
  }
  BIO_set_conn_hostname(socket_.get(), fmt::format("{}", address_).c_str());
  BIO_set_conn_mode(socket_.get(), BIO_SOCK_NONBLOCK | BIO_SOCK_NODELAY);
  while (BIO_do_connect(socket_.get()) <= 0) {
    if (session != nullptr && SSL_get_verify_result(session) != X509_V_OK) {
      return make_error(ErrorCode::kPermissionDenied, "{}: invalid certificate: {}", address_,
                        X509_verify_cert_error_string(SSL_get_verify_result(session)));
    }
    TRY(wait_for_socket());
  }
  return {};
}

Result<> KafkaConnection::authenticate_user(const KafkaCredentials& credentials) {
  const std::string subject = fmt::format("{}: user {:?}", address_, credentials.user);
  const auto handshake = TRY(send_request(protocol::SaslHandshakeRequest{credentials.mechanism}));
  TRY(check_kafka_error(handshake.error, subject));
  std::array<std::uint8_t, 16> nonce{};
  CHECK(RAND_bytes(nonce.data(), nonce.size()) == 1);
  kafka::SaslClient exchange(credentials.mechanism, credentials.user, credentials.password,
                             fmt::format("{:02x}", fmt::join(nonce, "")));
  for (std::optional token = exchange.make_first_token(); token;) {
    const auto response =
        TRY(send_request(protocol::SaslAuthenticateRequest{Buffer::copy_from(to_bytes(*token))}));
    TRY(check_kafka_error(response.error, subject));
    token = TRY(exchange.make_next_token(to_string_view(response.token)));
  }
  return {};
}

Result<> KafkaConnection::write_bytes(Bytes request) {
  while (!request.empty()) {
    std::size_t size = 0;
    if (BIO_write_ex(socket_.get(), request.data(), request.size(), &size) != 1) {
      TRY(wait_for_socket());
    }
    request = request.subspan(size);
  }
  return {};
}

Result<Buffer> KafkaConnection::read_frame() {
  BufferBuilder frame;
  TRY(read_bytes({frame.extend(protocol::kSizePrefixLength), protocol::kSizePrefixLength}));
  const std::size_t size = *protocol::peek_frame_size(frame) - protocol::kSizePrefixLength;
  if (size > kMaxResponseSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a Kafka listener, or needs --tls-ca-file", address_);
  }
  TRY(read_bytes({frame.extend(size), size}));
  return frame.finish();
}

Result<> KafkaConnection::read_bytes(MutableBytes output) {
  while (!output.empty()) {
    std::size_t size = 0;
    if (BIO_read_ex(socket_.get(), output.data(), output.size(), &size) != 1) {
      TRY(wait_for_socket());
    }
    output = output.subspan(size);
  }
  return {};
}

Result<> KafkaConnection::wait_for_socket() {
  if (!BIO_should_retry(socket_.get())) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", address_, describe_socket_error());
  }
  pollfd request{};
  request.fd = BIO_get_fd(socket_.get(), nullptr);
  request.events = BIO_should_read(socket_.get()) ? POLLIN : POLLOUT;
  if (poll(&request, 1, timeout_ / 1ms) != 0) return {};
  return make_error(ErrorCode::kUnavailable, "{}: no response within {}", address_,
                    node::format_duration(timeout_));
}

}  // namespace vrlog::cli
