#include "node/admin/api.h"

#include <nlohmann/json.hpp>

#include <array>

#include "format/failure_codes.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

constexpr int kMaxArgumentDepth = 16;

struct ErrorEncoding {
  ErrorCode code;
  std::string_view name;
  unsigned status;
};

constexpr auto kErrorEncodings = std::to_array<ErrorEncoding>({
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kAlreadyExists, "already_exists", 409},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kFailedPrecondition, "failed_precondition", 409},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kTimeout, "timeout", 504},
    {ErrorCode::kNoSpace, "no_space", 507},
    {ErrorCode::kCorruption, "corruption", 500},
    {ErrorCode::kUnsupportedVersion, "unsupported_version", 409},
    {ErrorCode::kRefused, "refused", 409},
    {ErrorCode::kIo, "io", 500},
});

// In the order of ErrorCause.
constexpr auto kCauseNames = std::to_array<std::string_view>(
    {"none", "stored_file", "damaged_records", "no_replica", "topic_id", "topic_name",
     "partition_count", "assignments", "ended_process"});
static_assert(kCauseNames.size() == static_cast<std::size_t>(ErrorCause::kEndedProcess) + 1);

ErrorCause decode_cause(const Json& error) {
  if (!error.contains("cause")) return format::decode_legacy_cause(error.value("message", ""));
  const auto* const name = std::ranges::find(kCauseNames, error.value("cause", ""));
  return name == kCauseNames.end() ? ErrorCause::kNone
                                   : static_cast<ErrorCause>(name - kCauseNames.begin());
}

// Returns the last encoding if none matches.
const ErrorEncoding& find_error_encoding(const auto& value, auto member) {
  return *std::ranges::find(kErrorEncodings.begin(), kErrorEncodings.end() - 1, value, member);
}

std::string encode_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

bool is_within_depth(const Json& value, int max_depth) {
  return max_depth >= 0 &&
         (!value.is_structured() || std::ranges::all_of(value, [&](const Json& element) {
           return is_within_depth(element, max_depth - 1);
         }));
}

}  // namespace

bool is_read_only_operation(std::string_view operation) {
  return operation.ends_with(".status") || operation.ends_with(".describe") ||
         operation == "topic.list" || operation == "rebalance.plan" || operation == "cluster.top";
}

HttpRequest encode_admin_request(std::string_view operation, const Json& arguments) {
  return {.method = "POST",
          .path = fmt::format("{}{}", kOperationPathPrefix, operation),
          .content_type = std::string(kJsonContentType),
          .body = encode_json(arguments)};
}

Result<Json> decode_admin_arguments(std::string_view body) {
  if (body.empty()) return Json::object();
  // A parser callback would take quadratic time. The parser and the destructor do not recurse.
  Json arguments = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (arguments.is_object() && is_within_depth(arguments, kMaxArgumentDepth)) return arguments;
  return make_error(ErrorCode::kInvalidArgument,
                    "the request body must be a JSON object with a depth of at most {}",
                    kMaxArgumentDepth);
}

HttpResponse encode_admin_result(const Result<Json>& result) {
  if (result) return {.body = encode_json(*result)};
  const ErrorEncoding& encoding = find_error_encoding(result.error().code, &ErrorEncoding::code);
  const Json error{{"code", encoding.name},
                   {"cause", kCauseNames.at(static_cast<std::size_t>(result.error().cause))},
                   {"message", result.error().message}};
  return {.status = encoding.status, .body = encode_json({{"error", error}})};
}

Result<Json> decode_admin_result(const HttpResponse& response) {
  Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status == 200 && !body.is_discarded()) return body;
  if (!body.contains("/error/message"_json_pointer)) {
    return make_error(find_error_encoding(response.status, &ErrorEncoding::status).code,
                      "HTTP status {}: {:?}", response.status, response.body.substr(0, 200));
  }
  const Json& error = body.at("error");
  return make_error(find_error_encoding(error.value("code", ""), &ErrorEncoding::name).code,
                    decode_cause(error), "{}", error.value("message", ""));
}

}  // namespace vrlog::node
