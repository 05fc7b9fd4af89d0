#include <fcntl.h>
#include <poll.h>

#include <array>
#include <list>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "io/linux/descriptor_budget.h"
#include "io/linux/openssl.h"
#include "node/admin/http_transport.h"

namespace vrlog::node {
namespace {

using asio::ip::tcp;

constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::size_t kMaxBodySize = 1U << 20U;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kResponseTimeout = 60s;
constexpr Duration kShutdownTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr auto kAwaitErrorCode = asio::as_tuple(asio::use_awaitable);

std::string get_certificate_name(TlsStream& stream) {
  const X509* certificate = SSL_get0_peer_certificate(stream.native_handle());
  return certificate != nullptr ? io::get_common_name(*certificate) : "";
}

HttpRequest convert_request(http::request<http::string_body> message, std::string certificate_name,
                            const tcp::endpoint& client) {
  return {.method = message.method_string(),
          .path = message.target().substr(0, message.target().find('?')),
          .content_type = message[http::field::content_type],
          .body = std::move(message.body()),
          .host = message[http::field::host],
          .has_origin = message.count(http::field::origin) > 0,
          .certificate_name = std::move(certificate_name),
          .client_address = {client.address().to_string(), client.port()}};
}

http::response<http::string_body> convert_response(HttpResponse response) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.keep_alive(false);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  message.body() = std::move(response.body);
  message.prepare_payload();
  return message;
}

HttpResponse describe_read_error(beast::error_code error) {
  if (error == http::error::body_limit) {
    return {413, "text/plain", fmt::format("the request body exceeds {} bytes\n", kMaxBodySize)};
  }
  if (error == http::error::buffer_overflow) {
    return {400, "text/plain",
            fmt::format("a chunk extension or trailer exceeds {} bytes\n", kMaxHttpBufferSize)};
  }
  return {400, "text/plain", fmt::format("invalid HTTP request: {}\n", error.message())};
}

// Lets other threads poll a socket for as long as this object exists.
class ClientMonitor {
 public:
  explicit ClientMonitor(int descriptor) { state_->descriptor = descriptor; }
  ClientMonitor(const ClientMonitor&) = delete;
  ~ClientMonitor() {
    const std::lock_guard lock(state_->mutex);
    state_->descriptor = -1;
  }

  std::function<bool()> make_client_check() const {
    return [state = state_] {
      const std::lock_guard lock(state->mutex);
      pollfd request{.fd = state->descriptor, .events = POLLRDHUP};
      return state->descriptor >= 0 && ::poll(&request, 1, 0) <= 0;
    };
  }

 private:
  struct State {
    std::mutex mutex;
    int descriptor = -1;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

class BeastServer final : public HttpServer {
 public:
  BeastServer(std::optional<TlsFiles> tls, Handler handler)
      : tls_files_(std::move(tls)), handler_(std::move(handler)) {}

  ~BeastServer() override {
    stop_accepting();
    context_->stop();
    if (thread_.joinable()) thread_.join();
    context_->restart();
    context_->run_for(kShutdownTimeout);
  }

  Result<> start_thread(const io::Address& address, int listening_descriptor) {
    if (tls_files_) tls_context_ = TRY(load_http_tls_context(*tls_files_));
    try {
      if (listening_descriptor >= 0) {
        int family = AF_INET;
        socklen_t size = sizeof(family);
        getsockopt(listening_descriptor, SOL_SOCKET, SO_DOMAIN, &family, &size);
        acceptor_.assign(family == AF_INET ? tcp::v4() : tcp::v6(), dup(listening_descriptor));
      } else {
        acceptor_ =
            tcp::acceptor(*context_, tcp::resolver(*context_)
                                         .resolve(address.host, std::to_string(address.port))
                                         .begin()
                                         ->endpoint());
      }
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kIo, "cannot listen on {}: {}", address, error.code().message());
    }
    descriptor_ = acceptor_.native_handle();
    fcntl(descriptor_, F_SETFD, FD_CLOEXEC);
    asio::co_spawn(*context_, accept_connections(), asio::detached);
    thread_ = std::thread([this] { context_->run(); });
    return {};
  }

  int get_listening_descriptor() const override { return descriptor_; }

  void reload_certificates() override {
    if (const auto context = load_http_tls_context(*tls_files_)) {
      asio::post(*context_, [this, context] { tls_context_ = *context; });
    } else {
      log_warning("event=admin_tls_reload_failed cause={:?}", context.error().message);
    }
  }

  void set_trust_store(io::TrustStore store) override {
    asio::post(*context_, [this, store = std::move(store)] {
      SSL_CTX_set1_cert_store(tls_context_->native_handle(), store.get());
    });
  }

  void stop_accepting() override {
    // release() removes the descriptor from epoll, which close() leaves to the kernel; the kernel
    // would keep it there while a successor holds a duplicate.
    asio::post(*context_, [this] {
      if (acceptor_.is_open()) close(acceptor_.release());
    });
  }

 private:
  struct Connection {
    explicit Connection(tcp::socket socket) : stream(std::move(socket)) {}

    beast::tcp_stream stream;
    // Cancelled once response is set.
    asio::steady_timer response_signal{stream.get_executor(), MonotonicTime::max()};
    tcp::endpoint client;
    bool has_request = false;
    std::optional<HttpResponse> response;
  };

  // Sends the response when it is destroyed, so a dropped Responder ends its connection too.
  struct ResponseSender {
    ~ResponseSender() {
      const auto live_context = context.lock();
      if (!live_context) return;
      asio::post(*live_context, [target = connection, result = std::move(response)]() mutable {
        if (const auto live_connection = target.lock()) {
          live_connection->response = std::move(result);
          live_connection->response_signal.cancel();
        }
      });
    }

    std::weak_ptr<asio::io_context> context;
    std::weak_ptr<Connection> connection;
    HttpResponse response{504, "text/plain",
                          "the node abandoned the request; its outcome is unknown\n"};
  };

  asio::awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(*context_);
    while (acceptor_.is_open()) {
      auto [error, socket] = co_await acceptor_.async_accept(kAwaitErrorCode);
      if (!error && reserve_connection(socket)) {
        fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
        std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), error);
        const auto connection = std::make_shared<Connection>(std::move(socket));
        connections_.push_back(connection);
        asio::co_spawn(*context_, serve_connection(connection), asio::detached);
      } else if (error && acceptor_.is_open()) {
        retry_timer.expires_after(kAcceptRetryDelay);
        co_await retry_timer.async_wait(asio::use_awaitable);
      }
    }
  }

  // At a limit, an idle connection makes room, so that idle connections cannot exclude an operator.
  bool reserve_connection(tcp::socket& socket) {
    connections_.remove_if([](const auto& connection) { return connection.expired(); });
    if (io::is_within_budget(socket.native_handle(), io::ConnectionClass::kAdmin)) {
      return connections_.size() < kMaxConnectionCount || close_idle_connection();
    }
    io::record_descriptor_shortage();
    if (!close_idle_connection()) return false;
    // The connection moves to the descriptor that became free, unless another thread took it.
    const io::Descriptor accepted(socket.release());
    io::Descriptor lowest(fcntl(accepted.get(), F_DUPFD_CLOEXEC, 0));
    if (!io::is_within_budget(lowest.get(), io::ConnectionClass::kAdmin)) return false;
    beast::error_code error;
    if (!socket.assign(acceptor_.local_endpoint().protocol(), lowest.get(), error))
      lowest.release();
    return !error;
  }

  // Closes the oldest connection that has sent no request.
  bool close_idle_connection() {
    const auto oldest = std::ranges::find_if(
        connections_, [](const auto& connection) { return !connection.lock()->has_request; });
    if (oldest == connections_.end()) return false;
    oldest->lock()->stream.close();
    connections_.erase(oldest);
    return true;
  }

  asio::awaitable<void> serve_connection(std::shared_ptr<Connection> connection) {
    connection->client = connection->stream.socket().remote_endpoint();
    connection->stream.expires_after(kRequestTimeout);
    if (!tls_files_) co_return co_await serve_request(connection->stream, connection, "");
    const auto tls_context = tls_context_;
    TlsStream stream(connection->stream, *tls_context);
    co_await stream.async_handshake(TlsStream::server, asio::use_awaitable);
    co_await serve_request(stream, connection, get_certificate_name(stream));
  }

  asio::awaitable<void> serve_request(auto& stream, std::shared_ptr<Connection> connection,
                                      std::string certificate_name) {
    beast::flat_buffer buffer(kMaxHttpBufferSize);
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxBodySize);
    const auto [error, size] = co_await http::async_read(stream, buffer, parser, kAwaitErrorCode);
    if (error) {
      connection->response = describe_read_error(error);
    } else {
      connection->has_request = true;
      const ClientMonitor monitor(connection->stream.socket().native_handle());
      HttpRequest request =
          convert_request(parser.release(), std::move(certificate_name), connection->client);
      request.is_client_connected = monitor.make_client_check();
      handler_(request, make_responder(connection));
      co_await connection->response_signal.async_wait(kAwaitErrorCode);
    }
    connection->stream.expires_after(kResponseTimeout);
    const auto message = convert_response(std::move(*connection->response));
    co_await http::async_write(stream, message, kAwaitErrorCode);
  }

  Responder make_responder(const std::shared_ptr<Connection>& connection) {
    auto sender = std::make_unique<ResponseSender>();
    sender->context = context_;
    sender->connection = connection;
    return [sender = std::move(sender)](HttpResponse response) mutable {
      sender->response = std::move(response);
      sender.reset();
    };
  }

  std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>();
  tcp::acceptor acceptor_{*context_};
  int descriptor_ = -1;
  std::optional<TlsFiles> tls_files_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  Handler handler_;
  std::list<std::weak_ptr<Connection>> connections_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start_server(const io::Address& address,
                                                             int listening_descriptor,
                                                             std::optional<TlsFiles> tls,
                                                             Handler handler) {
  auto server = std::make_unique<BeastServer>(std::move(tls), std::move(handler));
  TRY(server->start_thread(address, listening_descriptor));
  return server;
}

}  // namespace vrlog::node
