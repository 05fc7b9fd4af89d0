#pragma once

#include <nlohmann/json_fwd.hpp>

#include "node/admin/http.h"

// The HTTP encoding of admin operations, for both the server and its clients.
namespace vrlog::node {

inline constexpr std::string_view kOperationPathPrefix = "/v1/";
inline constexpr std::string_view kJsonContentType = "application/json";

// Whether an operation changes nothing and is cheap, so that a monitor may call and repeat it.
bool is_read_only_operation(std::string_view operation);

HttpRequest encode_admin_request(std::string_view operation, const nlohmann::json& arguments);
// An empty body means no arguments.
Result<nlohmann::json> decode_admin_arguments(std::string_view body);

HttpResponse encode_admin_result(const Result<nlohmann::json>& result);
Result<nlohmann::json> decode_admin_result(const HttpResponse& response);

}  // namespace vrlog::node
