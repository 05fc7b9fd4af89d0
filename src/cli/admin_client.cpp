#include "cli/admin_client.h"

#include "cli/files.h"
#include "node/admin/api.h"

namespace vrlog::cli {

std::vector<Option> make_admin_options(const std::string& default_timeout) {
  return {{.name = "--admin",
           .description = "Admin addresses of some nodes. Any that answers is used.",
           .type = ValueType::kAddresses,
           .default_value = "127.0.0.1:9094",
           .environment_variable = "VRLOG_ADMIN"},
          make_json_option(),
          make_timeout_option(default_timeout),
          make_ca_option(),
          {.name = "--tls-certificate-file",
           .description = "A certificate from `vrlog cert admin` or `vrlog cert monitor`.",
           .placeholder = "PATH",
           .environment_variable = "VRLOG_TLS_CERTIFICATE_FILE"},
          {.name = "--tls-key-file",
           .description = "Its private key. Default: the certificate's path with extension .key.",
           .placeholder = "PATH",
           .environment_variable = "VRLOG_TLS_KEY_FILE"}};
}

Result<std::string> describe_transient_error(const Error& error) {
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
      error.code == ErrorCode::kIo) {
    return error.message;
  }
  return tl::unexpected(error);
}

AdminClient::AdminClient(const Arguments& arguments)
    : addresses_(arguments.get_addresses("--admin")),
      timeout_(arguments.get_duration("--timeout")) {
  if (!arguments.has_value("--tls-ca-file")) return;
  tls_ = {arguments.get_text("--tls-ca-file"), arguments.get_text("--tls-certificate-file"),
          arguments.get_text("--tls-key-file")};
  if (tls_->key_file.empty())
    tls_->key_file = Path(tls_->certificate_file).replace_extension("key");
}

Result<> AdminClient::probe_node(const io::Address& address) const {
  constexpr Duration kProbeTimeout = 2s;
  const Json liveness = TRY(node::decode_admin_result(
      TRY(node::send_http_request(address, tls_, {"GET", "/health/live"}, kProbeTimeout))));
  if (liveness.at("state") != "booting") return {};
  return make_error(ErrorCode::kUnavailable, "{}: the node is booting", address);
}

Result<Json> AdminClient::call_operation(std::string_view operation, const Json& arguments) {
  constexpr std::size_t kMaxListedFailureCount = 5;
  const node::HttpRequest request = node::encode_admin_request(operation, arguments);
  std::vector<std::string> failures;
  std::optional<Result<Json>> answer;
  for (; failures.size() < addresses_.size();
       std::ranges::rotate(addresses_, addresses_.begin() + 1)) {
    const bool is_last = failures.size() + 1 == addresses_.size();
    if (const Result<> probe = is_last ? Result<>() : probe_node(addresses_[0]); !probe) {
      failures.push_back(probe.error().message);
      continue;
    }
    const auto response = node::send_http_request(addresses_[0], tls_, request, timeout_);
    if (response) {
      answer = node::decode_admin_result(*response);
      // kUnavailable changed nothing, and another node may have a control primary.
      if (*answer || answer->error().code != ErrorCode::kUnavailable) break;
      failures.push_back(answer->error().message);
      continue;
    }
    const Error& error = response.error();
    if (error.code == ErrorCode::kRefused) return tl::unexpected(error);
    const bool may_need_tls = error.code == ErrorCode::kIo && !tls_;
    failures.push_back(error.message +
                       (may_need_tls ? " (a node that uses TLS needs --tls-ca-file)" : ""));
    if (error.code != ErrorCode::kUnavailable && !node::is_read_only_operation(operation)) {
      return make_error(error.code, "{}; the outcome of {} is unknown", failures.back(), operation);
    }
  }
  if (answer) return *answer;
  failures.resize(std::min(failures.size(), kMaxListedFailureCount));
  return make_error(ErrorCode::kIo, "no admin address answered: {}",
                    fmt::to_string(fmt::join(failures, "; ")));
}

}  // namespace vrlog::cli
