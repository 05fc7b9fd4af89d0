#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <cmath>

#include "base/client_quota.h"
#include "cli/admin_command.h"
#include "cli/commands.h"

namespace vrlog::cli {
namespace {

// Returns null for "none".
Result<Json> parse_limit(const Arguments& arguments, const std::string& key) {
  const std::string option = "--" + absl::StrReplaceAll(key, {{"_", "-"}});
  const std::string text = arguments.get_text(option);
  if (text == "none") return Json();
  if (double number = 0; absl::SimpleAtod(text, &number) && std::isfinite(number))
    return Json(number);
  const bool is_size = key.ends_with("byte_rate");
  if (is_size && validate_value(ValueType::kSize, text)) return Json(arguments.get_size(option));
  return make_error(ErrorCode::kInvalidArgument, "{}={:?} is neither {} nor none", option, text,
                    is_size ? "a size" : "a number");
}

Result<Json> set_limits(AdminCall& call) {
  for (const std::string_view name : kQuotaKeys) {
    const std::string key(name);
    if (call.request.erase(key) != 0)
      call.request["limits"][key] = TRY(parse_limit(call.arguments, key));
  }
  if (call.request.contains("limits")) return call_once(call);
  return make_error(ErrorCode::kInvalidArgument, "pass a limit, such as --producer-byte-rate");
}

std::string format_selector(const Json& quota, const std::string& key) {
  if (quota.contains(key)) return format_value(quota.at(key));
  return quota.value("default_" + key, false) ? "(default)" : "(all)";
}

void print_quotas(const Json& quotas) {
  std::vector<Row> rows{{"USER", "CLIENT ID", "KEY", "LIMIT"}};
  for (const Json& quota : quotas) {
    for (const auto& [key, limit] : quota.at("limits").items()) {
      rows.push_back({format_selector(quota, "user"), format_selector(quota, "client_id"), key,
                      fmt::format("{}", limit.get<double>())});
    }
  }
  print_table(rows);
}

void print_quota(const Json& quota) { print_quotas(Json::array({quota})); }

void print_deleted_quota(const Json& quota) {
  fmt::print("Deleted these limits:\n");
  print_quota(quota);
}

Option make_limit_option(std::string name, const std::string& description,
                         std::string placeholder) {
  return {.name = std::move(name),
          .description = description + ", or none.",
          .placeholder = std::move(placeholder)};
}

}  // namespace

Command make_quota_command() {
  const std::vector<Parameter> entity{
      {"user", {"--user", "The quota applies to this user."}},
      {"default_user", {"--default-user", "It applies to each user.", ValueType::kFlag}},
      {"client_id", {"--client-id", "It applies to this client ID."}},
      {"default_client_id",
       {"--default-client-id", "It applies to each client ID.", ValueType::kFlag}}};
  std::vector<Parameter> change{
      {"producer_byte_rate",
       make_limit_option("--producer-byte-rate", "Produced bytes a second", "SIZE")},
      {"consumer_byte_rate",
       make_limit_option("--consumer-byte-rate", "Fetched bytes a second", "SIZE")},
      {"request_rate", make_limit_option("--request-rate", "Requests a second", "NUMBER")},
      {"request_percentage",
       make_limit_option("--request-percentage", "Percent of one thread's time", "NUMBER")}};
  change.insert(change.begin(), entity.begin(), entity.end());
  return make_admin_group("quota", "Limit what Kafka clients may use of each node.",
                          {{"quota.set", "Create a quota, or change some of its limits.", change,
                            print_quota, set_limits},
                           {"quota.list",
                            "List the quotas.",
                            {},
                            [](const Json& result) { print_quotas(result.at("quotas")); }},
                           {"quota.delete", "Delete a quota.", entity, print_deleted_quota}});
}

}  // namespace vrlog::cli
