#include "node/admin/access.h"

#include <boost/algorithm/string/predicate.hpp>

#include "node/admin/api.h"
#include "node/config/values.h"

namespace vrlog::node {
namespace {

// A browser adds Origin to every POST, and sends JSON to another origin only after a preflight
// request, which this server never approves.
Result<> check_not_from_browser(const HttpRequest& request) {
  if (!request.has_origin && request.content_type.starts_with(kJsonContentType)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "an operation needs Content-Type: application/json and no Origin header");
}

// With DNS rebinding, a foreign page reaches this server under its own host name.
Result<> check_host(const NodeConfig& config, const std::string& host_header) {
  auto address = parse_address(host_header);
  if (!address) address = parse_address(host_header + ":80");
  if (address && (is_ip_address(address->host) || is_loopback_host(address->host) ||
                  boost::iequals(address->host, config.admin_listen_address.host) ||
                  boost::iequals(address->host, config.options.admin_advertised_address.host))) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "Host {:?} is not an IP address, localhost or the host of "
                    "admin_advertised_address",
                    host_header);
}

Result<> check_certificate(const HttpRequest& request) {
  const bool is_read_only =
      !request.path.starts_with(kOperationPathPrefix) ||
      is_read_only_operation(request.path.substr(kOperationPathPrefix.size()));
  if (request.certificate_name.starts_with("admin:") ||
      (is_read_only && request.certificate_name.starts_with("monitor:"))) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "{:?} needs a client certificate from `vrlog cert {}`", request.path,
                    is_read_only ? "monitor` or `vrlog cert admin" : "admin");
}

}  // namespace

Result<> check_admin_access(const NodeConfig& config, const HttpRequest& request) {
  if (request.method != "GET") TRY(check_not_from_browser(request));
  if (request.path.starts_with("/health/")) return {};
  return config.has_tls() ? check_certificate(request) : check_host(config, request.host);
}

}  // namespace vrlog::node
