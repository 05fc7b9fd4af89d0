#include "node/admin/admin_server.h"

#include <nlohmann/json.hpp>

#include <atomic>
#include <mutex>

#include "base/log.h"
#include "base/log_limiter.h"
#include "control/agent.h"
#include "node/admin/access.h"
#include "node/admin/api.h"
#include "node/admin/metrics.h"
#include "node/admin/status_page.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;
using Responder = HttpServer::Responder;

// The response omits the reason, which names a topic, because the client is not authenticated.
void report_readiness(Node& node, Responder respond) {
  node.check_readiness([respond = std::move(respond)](bool is_ready) mutable {
    respond(is_ready ? encode_admin_result(Json{{"is_ready", true}})
                     : encode_admin_result(
                           make_error(ErrorCode::kUnavailable,
                                      "the node is not ready; `vrlog node status` says why")));
  });
}

void report_serving(Node& node, Responder respond) {
  respond(node.is_serving_clients()
              ? encode_admin_result(Json{{"is_serving", true}})
              : encode_admin_result(
                    make_error(ErrorCode::kUnavailable,
                               "the node serves no clients; `vrlog node status` says why")));
}

std::string describe_origin(const HttpRequest& request, const std::string& operation) {
  constexpr std::size_t kMaxOperationSize = 64;
  return fmt::format("operation={:?} client={:?} address={}",
                     operation.substr(0, kMaxOperationSize), request.certificate_name,
                     request.client_address);
}

// Shortens each argument by itself, so that a long one does not displace the subject.
std::string describe_arguments(Json arguments) {
  constexpr std::size_t kMaxValueSize = 512;
  constexpr std::size_t kMaxLoggedSize = 4096;
  const auto dump_json = [](const Json& json) {
    return json.dump(-1, ' ', true, Json::error_handler_t::replace);
  };
  arguments.erase("verifiers");
  for (Json& value : arguments) {
    if (const std::string text = dump_json(value); text.size() > kMaxValueSize)
      value = text.substr(0, kMaxValueSize) + "...";
  }
  return dump_json(arguments).substr(0, kMaxLoggedSize);
}

// Logs who asked for what and from where. The returned Responder also logs the outcome.
Responder audit_request(const HttpRequest& request, const std::string& operation,
                        const Json& arguments, Responder respond) {
  const std::string origin = describe_origin(request, operation);
  log_info("event=admin_request {} arguments={:?}", origin, describe_arguments(arguments));
  return [origin, respond = std::move(respond)](HttpResponse response) mutable {
    log_info("event=admin_response {} status={}", origin, response.status);
    respond(std::move(response));
  };
}

class HttpAdminServer final : public AdminServer {
 public:
  explicit HttpAdminServer(NodeConfig config) : config_(std::move(config)) {}

  Result<> start_listening(int listening_descriptor) {
    std::optional<TlsFiles> tls;
    if (config_.has_tls()) {
      tls = {config_.tls_ca_file, config_.tls_certificate_file, config_.tls_key_file};
    }
    server_ =
        TRY(HttpServer::start_server(config_.admin_listen_address, listening_descriptor, tls,
                                     std::bind_front(&HttpAdminServer::handle_request, this)));
    return {};
  }

  void attach_node(Node& node, io::EventLoop& first_loop) override {
    first_loop_ = &first_loop;
    node_ = &node;
  }

  void reload_certificates(const io::CertificateExpiry& expiry) override {
    server_->reload_certificates();
    const std::lock_guard lock(expiry_mutex_);
    expiry_ = expiry;
  }

  void set_trust_store(io::TrustStore store) override {
    server_->set_trust_store(std::move(store));
  }

  int get_listening_descriptor() const override { return server_->get_listening_descriptor(); }
  void stop_accepting() override { server_->stop_accepting(); }

 private:
  void handle_request(const HttpRequest& request, Responder respond) {
    if (const Result<> result = route_request(request, respond); !result) {
      respond(encode_admin_result(tl::unexpected(result.error())));
    }
  }

  void log_denial(const HttpRequest& request, const Error& error) {
    if (!request.path.starts_with(kOperationPathPrefix)) return;
    const std::string operation = request.path.substr(kOperationPathPrefix.size());
    // A client without a certificate cannot displace the lines about one that has a certificate.
    LogLimiter& limiter =
        request.certificate_name.empty() ? anonymous_limiter_ : certified_limiter_;
    if (is_read_only_operation(operation) || !limiter.admit_line(std::chrono::steady_clock::now()))
      return;
    log_info("event=admin_request_denied {} arguments={:?} status={}",
             describe_origin(request, operation),
             describe_arguments(decode_admin_arguments(request.body).value_or(Json::object())),
             encode_admin_result(tl::unexpected(error)).status);
  }

  // Uses respond only if it succeeds.
  Result<> route_request(const HttpRequest& request, Responder& respond) {
    if (Result<> access = check_admin_access(config_, request); !access) {
      log_denial(request, access.error());
      return access;
    }
    if (request.path.starts_with(kOperationPathPrefix)) return serve_operation(request, respond);
    const std::string path = request.method == "GET" ? request.path : "";
    if (path == "/metrics") return serve_metrics(respond);
    if (auto file = find_page_file(path)) {
      respond(std::move(*file));
      return {};
    }
    if (path == "/health/ready") return post_to_node(respond, report_readiness);
    if (path == "/health/serving") return post_to_node(respond, report_serving);
    if (path == "/health/live") {
      respond(encode_admin_result(Json{{"state", node_ == nullptr ? "booting" : "running"}}));
      return {};
    }
    return make_error(ErrorCode::kNotFound, "there is no resource {} {:?}", request.method,
                      request.path);
  }

  Result<> serve_operation(const HttpRequest& request, Responder& respond) {
    const std::string operation = request.path.substr(kOperationPathPrefix.size());
    const bool is_read_only = is_read_only_operation(operation);
    if (!is_read_only && request.method != "POST")
      return make_error(ErrorCode::kPermissionDenied, "{:?} needs the method POST", operation);
    const Json arguments = TRY(decode_admin_arguments(request.body));
    if (is_read_only) return call_operation(operation, arguments, [] { return true; }, respond);
    respond = audit_request(request, operation, arguments, std::move(respond));
    return call_operation(operation, arguments, request.is_client_connected, respond);
  }

  Result<> serve_metrics(Responder& respond) {
    const std::lock_guard lock(expiry_mutex_);
    return post_to_node(respond, [node_id = config_.options.node_id,
                                  text = format_process_metrics(config_, expiry_)](
                                     Node& node, Responder responder) {
      collect_metrics(
          node, node_id,
          [text, responder = std::move(responder)](const std::string& node_text) mutable {
            responder({.content_type = "text/plain; version=0.0.4", .body = text + node_text});
          });
    });
  }

  // Runs task(node, responder) on the node's first event loop.
  Result<> post_to_node(Responder& respond, auto task) {
    Node* node = node_;
    if (node == nullptr) return make_error(ErrorCode::kUnavailable, "the node is booting");
    first_loop_->post_task([node, task = std::move(task), respond = std::move(respond)]() mutable {
      task(*node, std::move(respond));
    });
    return {};
  }

  Result<> call_operation(const std::string& operation, const Json& arguments,
                          const control::ClientCheck& is_client_connected, Responder& respond) {
    return post_to_node(respond, [=](Node& node, Responder responder) {
      if (!is_client_connected())
        return responder(encode_admin_result(control::make_closed_client_error()));
      node.call_admin_for_client(
          operation, arguments, is_client_connected,
          [=, responder = std::move(responder)](const Result<Json>& result) mutable {
            responder(encode_admin_result(result));
          });
    });
  }

  const NodeConfig config_;
  LogLimiter anonymous_limiter_;
  LogLimiter certified_limiter_;
  std::mutex expiry_mutex_;
  std::optional<io::CertificateExpiry> expiry_;
  // Written before node_.
  io::EventLoop* first_loop_ = nullptr;
  std::atomic<Node*> node_ = nullptr;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::start_server(const NodeConfig& config,
                                                               int listening_descriptor) {
  auto server = std::make_unique<HttpAdminServer>(config);
  TRY(server->start_listening(listening_descriptor));
  return server;
}

}  // namespace vrlog::node
