#include <cmath>

#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/protocol/utf8.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxAlterationCount = 1000;
constexpr std::size_t kMaxLoggedSize = 1024;

using SelectorMember = QuotaSelector QuotaEntity::*;

// Adds type to seen_types.
Result<SelectorMember> parse_entity_type(const std::string& type,
                                         std::set<std::string>& seen_types) {
  if (!seen_types.insert(type).second)
    return make_error(ErrorCode::kInvalidArgument, "entity type {:?} is repeated", type);
  if (type == kUserEntityType) return &QuotaEntity::user;
  if (type == kClientIdEntityType) return &QuotaEntity::client_id;
  return make_error(ErrorCode::kInvalidArgument, "entity type {:?} is neither user nor client-id",
                    type);
}

DescribedQuota describe_quota(const QuotaEntity& entity, const QuotaLimits& limits) {
  DescribedQuota quota;
  for (const auto& [type, selector] : {std::pair(kUserEntityType, entity.user),
                                       std::pair(kClientIdEntityType, entity.client_id)}) {
    if (selector.scope == QuotaScope::kNamed) quota.entity.push_back({type, selector.name});
    if (selector.scope == QuotaScope::kDefault) quota.entity.push_back({type});
  }
  for (const auto& [kind, limit] : limits) {
    quota.values.push_back({std::string(kQuotaKeys.at(static_cast<std::size_t>(kind))),
                            static_cast<double>(limit) / kQuotaScale});
  }
  return quota;
}

bool matches_filter(const QuotaSelector& selector, const QuotaFilter& filter) {
  if (filter.match_type == kMatchAny) return selector.scope != QuotaScope::kShared;
  if (filter.match_type == kMatchDefault) return selector.scope == QuotaScope::kDefault;
  return selector.scope == QuotaScope::kNamed && selector.name == filter.name;
}

Result<std::vector<DescribedQuota>> list_quotas(QuotaTable quotas,
                                                const DescribeClientQuotasRequest& request) {
  for (std::set<std::string> seen_types; const QuotaFilter& filter : request.filters) {
    const SelectorMember member = TRY(parse_entity_type(filter.type, seen_types));
    if (filter.match_type < kMatchName || filter.match_type > kMatchAny ||
        filter.name.has_value() != (filter.match_type == kMatchName)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "match_type={} must be 0 with a name, or 1 or 2 without one",
                        filter.match_type);
    }
    std::erase_if(quotas,
                  [&](const auto& quota) { return !matches_filter(quota.first.*member, filter); });
  }
  std::vector<DescribedQuota> entries;
  for (const auto& [entity, limits] : quotas) {
    DescribedQuota quota = describe_quota(entity, limits);
    if (!request.is_strict || quota.entity.size() == request.filters.size())
      entries.push_back(std::move(quota));
  }
  return entries;
}

Result<QuotaChange> parse_alteration(const QuotaAlteration& alteration) {
  QuotaChange change;
  for (std::set<std::string> seen_types; const auto& [type, name] : alteration.entity) {
    const SelectorMember member = TRY(parse_entity_type(type, seen_types));
    if (!is_valid_utf8(name))
      return make_error(ErrorCode::kInvalidArgument, "the name of the {} is not UTF-8", type);
    change.entity.*member = {name ? QuotaScope::kNamed : QuotaScope::kDefault, name.value_or("")};
  }
  for (const auto& [key, value, is_removal] : alteration.operations) {
    if (std::ranges::count(kQuotaKeys, key) == 0 || change.limits.contains(key))
      return make_error(ErrorCode::kInvalidArgument, "quota key {:?} is unknown or repeated", key);
    if (!is_removal && !std::isfinite(value))
      return make_error(ErrorCode::kInvalidArgument, "{}={} is not finite", key, value);
    change.limits[key] = is_removal ? std::nullopt : std::optional(value);
  }
  return change;
}

std::string describe_alteration(const QuotaAlteration& alteration) {
  std::string text;
  for (const auto& [type, name] : alteration.entity)
    text += fmt::format("{}={} ", type, name.value_or("(default)"));
  for (const auto& [key, value, is_removal] : alteration.operations)
    text += fmt::format("{}={} ", key, is_removal ? "none" : fmt::to_string(value));
  return fmt::format("quota={:?}", text.substr(0, std::min(text.size() - 1, kMaxLoggedSize)));
}

void set_error(AlteredQuota& result, const Error& error) {
  const bool is_transient =
      error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
  result.error = is_transient ? kRequestTimedOut : kInvalidRequest;
  result.error_message = error.message;
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeClientQuotasRequest& request) {
  if (!call->check_cluster_right(Right::kDescribe))
    return call->send_response<DescribeClientQuotasRequest>({.error = kClusterAuthorizationFailed});
  wait_for_current_metadata(call, kMetadataSyncTimeout, [call, request] {
    const auto& quotas = call->context.backend.get_quotas();
    auto entries = list_quotas(quotas ? *quotas : QuotaTable{}, request);
    if (entries)
      return call->send_response<DescribeClientQuotasRequest>({.entries = *std::move(entries)});
    call->send_response<DescribeClientQuotasRequest>(
        {.error = kInvalidRequest, .error_message = entries.error().message});
  });
}

void handle_request(const CallPointer& call, const AlterClientQuotasRequest& request) {
  const bool has_right = call->check_cluster_right(Right::kAdminister);
  const ChangeLog log(*call, "AlterClientQuotas");
  const auto response = std::make_shared<PartialResponse<AlterClientQuotasRequest>>(call);
  response->message.entries.reserve(request.entries.size());
  std::map<QuotaEntity, std::size_t> entity_counts;
  for (const QuotaAlteration& alteration : request.entries) {
    if (const auto change = parse_alteration(alteration)) ++entity_counts[change->entity];
  }
  for (const QuotaAlteration& alteration : request.entries) {
    AlteredQuota& result = response->message.entries.emplace_back();
    result.entity = alteration.entity;
    Result<QuotaChange> change = parse_alteration(alteration);
    if (!has_right) {
      result.error = kClusterAuthorizationFailed;
      if (call->context.admit_refusal_line())
        log.log_change(describe_alteration(alteration), result.error);
    } else if (call->is_right_unconfirmed(Right::kAdminister)) {
      result.error = kRequestTimedOut;
    } else if (!change) {
      set_error(result, change.error());
    } else if (entity_counts[change->entity] > 1 || entity_counts.size() > kMaxAlterationCount) {
      set_error(result, {.message = fmt::format("a request may name {} entities, each once",
                                                kMaxAlterationCount)});
    } else {
      change->is_dry_run = request.is_dry_run;
      response->start_part();
      call->context.backend.change_quota(
          *change, [call] { return call->is_client_connected(); },
          [response, &result, log, subject = describe_alteration(alteration),
           is_dry_run = request.is_dry_run](const Result<>& outcome) {
            if (!outcome) set_error(result, outcome.error());
            if (!is_dry_run) log.log_change(subject, result.error);
            response->finish_part();
          });
    }
  }
  response->finish_part();
}

}  // namespace vrlog::kafka
