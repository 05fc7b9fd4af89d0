#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "io/linux/revocations.h"
#include "node/admin/http.h"

// The Boost types that the HTTP server and client share. This header is slow to compile.
namespace vrlog::node {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = boost::beast::http;

using TlsStream = asio::ssl::stream<beast::tcp_stream&>;

// Bounds the bytes that are read but not parsed. Beast parses a chunk's size line or a trailer only
// when all of it is buffered, applies no limit to either, and throws on a field above 65,535 bytes.
constexpr std::size_t kMaxHttpBufferSize = 32U << 10U;

// Verifies the certificate that the other side presents. A server does not require one.
inline Result<std::shared_ptr<asio::ssl::context>> load_http_tls_context(
    const TlsFiles& files, bool can_prompt_for_passphrase = false) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  // Without session resumption, every connection is verified against the current CA file.
  SSL_CTX_set_session_cache_mode(context->native_handle(), SSL_SESS_CACHE_OFF);
  context->set_options(SSL_OP_NO_TICKET);
  context->set_verify_mode(asio::ssl::verify_peer);
  if (!can_prompt_for_passphrase)
    context->set_password_callback([](std::size_t, auto) { return std::string(); });
  std::string path;
  try {
    context->load_verify_file(path = files.ca_file);
    if (!files.certificate_file.empty()) {
      context->use_certificate_chain_file(path = files.certificate_file);
      context->use_private_key_file(path = files.key_file, asio::ssl::context::pem);
    }
  } catch (const boost::system::system_error& error) {
    return make_error(
        ErrorCode::kRefused, "cannot load the TLS file {:?}: {}", path,
        access(path.c_str(), R_OK) != 0 ? std::strerror(errno) : error.code().message());
  }
  io::enforce_revocations(*SSL_CTX_get_cert_store(context->native_handle()),
                          TRY(io::read_revocations(files.ca_file)));
  return context;
}

}  // namespace vrlog::node
