#include "node/process/certificate_monitor.h"

#include "base/log.h"
#include "base/node_problem.h"
#include "io/linux/handshake_limiter.h"
#include "net/identity.h"

namespace vrlog::node {
namespace {

Result<> check_certificate(const NodeConfig& config, const io::TlsContext& context) {
  const NodeOptions& options = config.options;
  const auto refuse_certificate = [&](const std::string& cause,
                                      ErrorCode code = ErrorCode::kRefused) {
    return make_error(code, "tls_certificate_file={} {}", config.tls_certificate_file, cause);
  };
  const std::string name = context.get_certificate_name();
  const std::string expected_name = net::make_certificate_name(options.node_id);
  if (name != expected_name) {
    return refuse_certificate(fmt::format(
        "names {:?}, not {:?}; issue one for this node_id with `vrlog cert`", name, expected_name));
  }
  if (const auto chain = context.verify_chain(); !chain) {
    // A supervisor must repeat a boot whose clock is early.
    return refuse_certificate(fmt::format("does not verify against tls_ca_file={}: {}",
                                          config.tls_ca_file, chain.error().message),
                              chain.error().code == ErrorCode::kUnavailable
                                  ? ErrorCode::kUnavailable
                                  : ErrorCode::kRefused);
  }
  std::map<std::string_view, std::string> hosts{{"admin", options.admin_advertised_address.host}};
  if (config.has_kafka_tls()) hosts["kafka"] = options.kafka_advertised_address.host;
  for (const auto& [listener, host] : hosts) {
    if (context.is_valid_for_host(host)) continue;
    return refuse_certificate(
        fmt::format("lacks the host of {0}_advertised_address; issue it with `vrlog cert node {1} "
                    "--host {2}`",
                    listener, options.node_id, host));
  }
  return {};
}

}  // namespace

Result<io::LoopOptions> make_loop_options(const NodeConfig& config) {
  io::LoopOptions options{.write_method = config.wal_write_method, .prioritizes_peers = true};
  if (!config.has_tls()) return options;
  constexpr std::size_t kMinHandshakeCount = 128;
  options.max_client_handshake_count = std::max<std::size_t>(
      kMinHandshakeCount, config.options.kafka.input_budget / io::HandshakeLimiter::kHandshakeSize);
  const auto load_context = [&](io::TlsVerification verification) {
    const io::TlsFiles files{config.tls_ca_file, config.tls_certificate_file, config.tls_key_file};
    return io::TlsContext::load_context(files, verification).map_error([](const Error& error) {
      return Error{ErrorCode::kRefused, error.message};
    });
  };
  options.peer_tls = TRY(load_context(io::TlsVerification::kMutual));
  if (config.has_kafka_tls())
    options.client_tls = TRY(load_context(io::TlsVerification::kServerHost));
  TRY(check_certificate(config, *options.peer_tls));
  return options;
}

std::vector<std::filesystem::file_time_type> CertificateMonitor::read_modification_times() const {
  std::error_code error;
  return {std::filesystem::last_write_time(config_.tls_ca_file, error),
          std::filesystem::last_write_time(config_.tls_certificate_file, error),
          std::filesystem::last_write_time(config_.tls_key_file, error)};
}

bool CertificateMonitor::reload_certificates(const io::LoopOptions& served, bool is_forced) {
  const auto previous_times = std::exchange(modification_times_, read_modification_times());
  // A change of permissions, or the start of a validity period, changes no modification time.
  if (modification_times_ == previous_times && !is_forced && refusal_reason_.empty()) return false;
  const Result<io::LoopOptions> result = make_loop_options(config_);
  if (result) {
    if (served.client_tls) served.client_tls->adopt_certificates(*result->client_tls);
    served.peer_tls->adopt_certificates(*result->peer_tls);
    refusal_reason_.clear();
    log_info("event=certificates_reloaded");
    return true;
  }
  std::string reason = result.error().message;
  if (const Result<> adopted = served.peer_tls->adopt_ca_file(config_.tls_ca_file); !adopted)
    reason += "; the previous authorities stay trusted: " + adopted.error().message;
  if (std::exchange(refusal_reason_, reason) != reason)
    log_warning("event=certificates_not_reloaded reason={:?}", reason);
  return true;
}

void CertificateMonitor::record_problems(const io::LoopOptions& served) const {
  if (const auto chain = served.peer_tls->verify_chain(); !chain) {
    record_process_problem(NodeProblem::kCertificate,
                           "the served certificate is invalid: " + chain.error().message);
  }
  if (refusal_reason_.empty()) return;
  record_process_problem(
      NodeProblem::kCertificateFile,
      "the TLS files were not reloaded, and a boot would fail: " + refusal_reason_);
}

}  // namespace vrlog::node
