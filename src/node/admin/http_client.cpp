#include <boost/asio/use_future.hpp>

#include <cstring>

#include "io/linux/host_resolver.h"
#include "node/admin/http_transport.h"

namespace vrlog::node {
namespace {

constexpr Duration kConnectTimeout = 3s;

class HttpExchange {
 public:
  HttpExchange(const io::Address& address, const HttpRequest& request, Duration timeout)
      : address_(address), timeout_(timeout) {
    message_.method_string(request.method);
    message_.target(request.path);
    message_.set(http::field::host, fmt::format("{}", address));
    message_.set(http::field::content_type, request.content_type);
    message_.body() = request.body;
    message_.prepare_payload();
  }

  Result<HttpResponse> run_exchange(asio::ssl::context* tls_context) {
    // The requests of one command share a lookup.
    const auto candidates = io::get_host_resolver().resolve_now(address_);
    if (!candidates)
      return make_error(ErrorCode::kUnavailable, "{}: {}", address_, candidates.error().message);
    for (const io::SocketAddress& candidate : *candidates) {
      std::memcpy(endpoints_.emplace_back().data(), &candidate.storage, candidate.size);
    }
    auto response = asio::co_spawn(context_, connect_and_send(tls_context), asio::use_future);
    context_.run();
    try {
      return response.get();
    } catch (const boost::system::system_error& error) {
      const ErrorCode code =
          error.code() == beast::error::timeout ? ErrorCode::kTimeout : ErrorCode::kIo;
      return make_error(is_connected_ ? code : ErrorCode::kUnavailable, "{}: {}", address_,
                        certificate_error_.value_or(error.code().message()));
    }
  }

 private:
  asio::awaitable<HttpResponse> connect_and_send(asio::ssl::context* tls_context) {
    stream_.expires_after(std::min(timeout_, kConnectTimeout));
    co_await stream_.async_connect(endpoints_, asio::use_awaitable);
    // Otherwise, the request waits 40 ms for the delayed ACK of the last handshake message.
    stream_.socket().set_option(asio::ip::tcp::no_delay(true));
    if (tls_context == nullptr) co_return co_await send_request(stream_);
    TlsStream stream(stream_, *tls_context);
    stream.set_verify_callback([this](bool is_valid, asio::ssl::verify_context& verifier) {
      if (!is_valid) {
        certificate_error_ = fmt::format(
            "certificate verify failed: {}",
            X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.native_handle())));
      }
      return asio::ssl::host_name_verification(address_.host)(is_valid, verifier);
    });
    co_await stream.async_handshake(TlsStream::client, asio::use_awaitable);
    co_return co_await send_request(stream);
  }

  asio::awaitable<HttpResponse> send_request(auto& stream) {
    is_connected_ = true;
    stream_.expires_after(timeout_);
    co_await http::async_write(stream, message_, asio::use_awaitable);
    beast::flat_buffer buffer(kMaxHttpBufferSize);
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT32_MAX);
    co_await http::async_read(stream, buffer, parser, asio::use_awaitable);
    auto& response = parser.get();
    co_return HttpResponse{.status = response.result_int(),
                           .content_type = response[http::field::content_type],
                           .body = std::move(response.body())};
  }

  const io::Address& address_;
  Duration timeout_;
  std::vector<asio::ip::tcp::endpoint> endpoints_;
  http::request<http::string_body> message_;
  asio::io_context context_;
  beast::tcp_stream stream_{context_};
  bool is_connected_ = false;
  std::optional<std::string> certificate_error_;
};

}  // namespace

Result<HttpResponse> send_http_request(const io::Address& address,
                                       const std::optional<TlsFiles>& tls,
                                       const HttpRequest& request, Duration timeout) {
  std::shared_ptr<asio::ssl::context> tls_context;
  if (tls) tls_context = TRY(load_http_tls_context(*tls, /*can_prompt_for_passphrase=*/true));
  return HttpExchange(address, request, timeout).run_exchange(tls_context.get());
}

}  // namespace vrlog::node
