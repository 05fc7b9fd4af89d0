#include <cmath>

#include "control/admin/handlers.h"
#include "control/text.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

constexpr std::size_t kMaxNameLength = 255;
constexpr std::size_t kMaxQuotaCount = 10'000;
constexpr double kMinLimit = 1 / kQuotaScale;
constexpr double kMaxLimit = 1e15;

Result<QuotaSelector> parse_selector(const Arguments& arguments, const std::string& key) {
  const auto name = TRY(arguments.find_value<std::string>(key));
  const bool is_default = TRY(arguments.get_value("default_" + key, false));
  if (!name) return QuotaSelector{is_default ? QuotaScope::kDefault : QuotaScope::kShared};
  if (is_default)
    return make_error(ErrorCode::kInvalidArgument, "pass {0} or default_{0}, not both", key);
  if (name->size() > kMaxNameLength)
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds {} bytes", key, kMaxNameLength);
  return QuotaSelector{QuotaScope::kNamed, *name};
}

Result<QuotaEntity> parse_entity(const Arguments& arguments) {
  QuotaEntity entity;
  entity.user = TRY(parse_selector(arguments, "user"));
  entity.client_id = TRY(parse_selector(arguments, "client_id"));
  if (entity != QuotaEntity{}) return entity;
  return make_error(ErrorCode::kInvalidArgument,
                    "a quota needs user, default_user, client_id or default_client_id");
}

Result<> change_limit(QuotaLimits& limits, const std::string& key, const Json& value) {
  const auto* const found = std::ranges::find(kQuotaKeys, key);
  if (found == kQuotaKeys.end()) {
    return make_error(ErrorCode::kInvalidArgument, "quota key {:?} is not one of: {}", key,
                      join_values(kQuotaKeys, ", "));
  }
  const auto kind = static_cast<QuotaKind>(found - kQuotaKeys.begin());
  limits.erase(kind);
  if (value.is_null()) return {};
  if (!value.is_number() || value.get<double>() < kMinLimit || value.get<double>() > kMaxLimit) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} is not a number in [{}, {:g}]", key,
                      serialize_json(value), kMinLimit, kMaxLimit);
  }
  limits[kind] = std::llround(value.get<double>() * kQuotaScale);
  return {};
}

QuotaLimits find_limits(const ClusterView& view, const QuotaEntity& entity) {
  const auto& quotas = view.get_metadata().quotas;
  return quotas && quotas->contains(entity) ? quotas->at(entity) : QuotaLimits{};
}

Json make_quota_json(const QuotaEntity& entity, const QuotaLimits& limits) {
  Json json{{"limits", Json::object()}};
  const auto add_selector = [&](const std::string& key, const QuotaSelector& selector) {
    if (selector.scope == QuotaScope::kNamed) json[key] = selector.name;
    if (selector.scope == QuotaScope::kDefault) json["default_" + key] = true;
  };
  add_selector("user", entity.user);
  add_selector("client_id", entity.client_id);
  for (const auto& [kind, limit] : limits) {
    json["limits"][std::string(kQuotaKeys.at(static_cast<std::size_t>(kind)))] =
        static_cast<double>(limit) / kQuotaScale;
  }
  return json;
}

}  // namespace

Result<Json> set_quota(ClusterView& view, const Arguments& arguments) {
  const QuotaEntity entity = TRY(parse_entity(arguments));
  const Json* changes = arguments.find_json("limits");
  if (changes == nullptr || !changes->is_object())
    return make_error(ErrorCode::kInvalidArgument, "argument limits must be an object");
  const QuotaLimits previous_limits = find_limits(view, entity);
  QuotaLimits limits = previous_limits;
  for (const auto& [key, value] : changes->items()) TRY(change_limit(limits, key, value));
  if (limits == previous_limits) return make_quota_json(entity, limits);
  if (!view.can_use_feature(Feature::kQuotas)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "quotas need format version {}; run `vrlog upgrade finalize`",
                      get_first_version(Feature::kQuotas));
  }
  const auto& quotas = view.get_metadata().quotas;
  if (previous_limits.empty() && quotas && quotas->size() >= kMaxQuotaCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has the maximum of {} quotas",
                      kMaxQuotaCount);
  }
  if (!TRY(arguments.get_value("dry_run", false)))
    view.change_metadata({.quotas = {{entity, limits}}});
  return make_quota_json(entity, limits);
}

Result<Json> delete_quota(ClusterView& view, const Arguments& arguments) {
  const QuotaEntity entity = TRY(parse_entity(arguments));
  const QuotaLimits limits = find_limits(view, entity);
  if (limits.empty())
    return make_error(ErrorCode::kNotFound, "that quota does not exist; see `vrlog quota list`");
  view.change_metadata({.quotas = {{entity, QuotaLimits{}}}});
  return make_quota_json(entity, limits);
}

Result<Json> list_quotas(ClusterView& view, const Arguments& /*arguments*/) {
  Json list = Json::array();
  if (const auto& quotas = view.get_metadata().quotas) {
    for (const auto& [entity, limits] : *quotas) list.push_back(make_quota_json(entity, limits));
  }
  return Json{{"has_control_quorum", view.has_control_quorum()}, {"quotas", std::move(list)}};
}

}  // namespace vrlog::control
