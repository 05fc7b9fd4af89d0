#pragma once

#include <memory>

#include "base/result.h"
#include "io/event_loop.h"
#include "io/linux/tls_context.h"
#include "node/config/config.h"
#include "node/node.h"

namespace vrlog::node {

// Serves the admin API, metrics, health checks and the status page over HTTP, on its own thread.
// Its methods are thread-safe. Destroy it before the Node and the event loop.
class AdminServer {
 public:
  // Accepts on a duplicate of listening_descriptor, or binds admin_listen_address if that is -1.
  // Start it before the node boots: until attach_node it reports a live node that is not ready.
  static Result<std::unique_ptr<AdminServer>> start_server(const NodeConfig& config,
                                                           int listening_descriptor = -1);

  // Waits up to one second for requests in progress, and joins the thread.
  virtual ~AdminServer() = default;

  virtual void attach_node(Node& node, io::EventLoop& first_loop) = 0;
  // Serves the current TLS files, which the caller has verified, to later connections.
  virtual void reload_certificates(const io::CertificateExpiry& expiry) = 0;
  // Verifies later clients against store, until the next reload_certificates.
  virtual void set_trust_store(io::TrustStore store) = 0;

  // For a successor process. It stays open until stop_accepting.
  virtual int get_listening_descriptor() const = 0;
  virtual void stop_accepting() = 0;
};

}  // namespace vrlog::node
