#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/function.h"
#include "base/result.h"
#include "base/time.h"
#include "io/linux/tls_context.h"
#include "io/network.h"

// HTTP/1.1 with one request for each connection, optionally over TLS.
namespace vrlog::node {

using io::TlsFiles;

struct HttpRequest {
  std::string method;
  // Without the query string.
  std::string path;
  std::string content_type;
  std::string body;

  // The server fills these fields; the client ignores them.
  std::string host;
  bool has_origin = false;
  // The common name of the client's verified certificate, or empty.
  std::string certificate_name;
  io::Address client_address;
  // False once the client's close has reached this machine. Any thread may call it, at any time.
  std::function<bool()> is_client_connected;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
};

// Runs on its own thread. The destructor waits up to one second for requests in progress.
class HttpServer {
 public:
  // Any thread may call or drop a Responder, also after the server is destroyed.
  using Responder = Function<void(HttpResponse)>;
  using Handler = Function<void(const HttpRequest&, Responder)>;

  // Accepts on a duplicate of listening_descriptor, or binds address if that is -1.
  static Result<std::unique_ptr<HttpServer>> start_server(const io::Address& address,
                                                          int listening_descriptor,
                                                          std::optional<TlsFiles> tls,
                                                          Handler handler);

  virtual ~HttpServer() = default;

  virtual int get_listening_descriptor() const = 0;
  virtual void stop_accepting() = 0;
  // Reads the TLS files again, for later connections. A failure keeps the previous certificates.
  virtual void reload_certificates() = 0;
  // Replaces only the authorities and revocations.
  virtual void set_trust_store(io::TrustStore store) = 0;
};

// Blocks until the response arrives. kUnavailable means that the request was not sent; after kIo or
// kTimeout the server may have handled it.
Result<HttpResponse> send_http_request(const io::Address& address,
                                       const std::optional<TlsFiles>& tls,
                                       const HttpRequest& request, Duration timeout);

}  // namespace vrlog::node
