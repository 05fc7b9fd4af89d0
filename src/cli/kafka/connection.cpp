#include "cli/kafka/connection.h"

#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include "kafka/protocol/sasl.h"
#include "kafka/security/sasl_client.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxResponseSize = std::size_t{256} << 20U;

// Later versions of Fetch identify topics by ID instead of by name.
constexpr protocol::ApiVersion kMaxApiVersion = 12;

bool is_ip_address(const std::string& host) {
  const std::shared_ptr<ASN1_OCTET_STRING> address(a2i_IPADDRESS(host.c_str()),
                                                   ASN1_OCTET_STRING_free);
  return address != nullptr;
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
  connection.client_id_ = credentials.client_id;
  TRY(connection.connect_socket(credentials.tls));
  TRY(connection.fetch_api_versions());
  if (!credentials.user.empty()) TRY(connection.authenticate_user(credentials));
  return connection;
}

Result<protocol::ApiVersion> KafkaConnection::select_version(const protocol::Api& api) const {
  if (const auto found = apis_.find(api.key); found != apis_.end()) {
    const protocol::ApiVersion version =
        std::min({api.max_version, found->second.max_version, kMaxApiVersion});
    if (version >= std::max(api.min_version, found->second.min_version)) return version;
  }
  return make_error(ErrorCode::kUnsupportedVersion, "{} lacks {}", address_, api.name);
}

Result<> KafkaConnection::fetch_api_versions() {
  const auto response = TRY(send_request(protocol::ApiVersionsRequest{}));
  TRY(check_kafka_error(response.error, fmt::format("{}: ApiVersions", address_)));
  for (const protocol::SupportedApi& api : response.apis) apis_[api.api_key] = api;
  return {};
}

Result<> KafkaConnection::connect_socket(const std::optional<TlsSettings>& tls) {
  SSL* session = nullptr;
  if (tls) {
    const std::shared_ptr<SSL_CTX> context = TRY(create_tls_context(*tls));
    socket_.reset(BIO_new_ssl_connect(context.get()), BIO_free_all);
    BIO_get_ssl(socket_.get(), &session);
    if (tls->should_verify_host) CHECK(SSL_set1_host(session, address_.host.c_str()) == 1);
    // A proxy can route by the server name, which must not be an IP address (RFC 6066).
    if (!is_ip_address(address_.host)) SSL_set_tlsext_host_name(session, address_.host.c_str());
  } else {
    socket_.reset(BIO_new(BIO_s_connect()), BIO_free_all);
  }
  BIO_set_conn_hostname(socket_.get(), fmt::format("{}", address_).c_str());
  BIO_set_conn_mode(socket_.get(), BIO_SOCK_NONBLOCK | BIO_SOCK_NODELAY);
  while (BIO_do_connect(socket_.get()) <= 0) {
    if (tls && tls->should_verify_certificate && SSL_get_verify_result(session) != X509_V_OK) {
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

void KafkaConnection::relay_bytes(int local_socket) {
  std::vector<std::uint8_t> buffer(std::size_t{256} << 10U);
  while (true) {
    const ssize_t request_size = recv(local_socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (request_size == 0 || (request_size < 0 && errno != EAGAIN)) return;
    if (request_size > 0 && !write_bytes(Bytes(buffer).first(request_size))) return;
    if (std::size_t size = 0;
        BIO_read_ex(socket_.get(), buffer.data(), buffer.size(), &size) == 1) {
      for (Bytes rest = Bytes(buffer).first(size); !rest.empty();) {
        const ssize_t sent_size = send(local_socket, rest.data(), rest.size(), MSG_NOSIGNAL);
        if (sent_size < 0) return;
        rest = rest.subspan(sent_size);
      }
      continue;
    }
    if (!BIO_should_retry(socket_.get())) return;
    std::array<pollfd, 2> requests{{{.fd = local_socket, .events = POLLIN}, make_poll_request()}};
    poll(requests.data(), requests.size(), -1);
  }
}

pollfd KafkaConnection::make_poll_request() const {
  pollfd request{};
  request.fd = BIO_get_fd(socket_.get(), nullptr);
  request.events = BIO_should_read(socket_.get()) ? POLLIN : POLLOUT;
  return request;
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
    return make_error(ErrorCode::kUnavailable, "{}: {}", address_, describe_openssl_error());
  }
  pollfd request = make_poll_request();
  if (poll(&request, 1, timeout_ / 1ms) != 0) return {};
  return make_error(ErrorCode::kUnavailable, "{}: no response within {}", address_,
                    node::format_duration(timeout_));
}

}  // namespace vrlog::cli
