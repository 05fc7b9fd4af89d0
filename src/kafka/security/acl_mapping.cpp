#include "kafka/security/acl_mapping.h"

#include "base/user_names.h"
#include "kafka/protocol/utf8.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::string_view kUserPrefix = "User:";
constexpr const char* kWildcard = "*";
constexpr const char* kClusterName = "kafka-cluster";

std::int8_t to_resource_type(ResourceKind kind) {
  return static_cast<std::int8_t>(kAclTopic + static_cast<int>(kind));
}

std::optional<ResourceKind> find_resource_kind(std::int8_t resource_type) {
  if (resource_type < kAclTopic || resource_type > kAclTransactionalId) return std::nullopt;
  return static_cast<ResourceKind>(resource_type - kAclTopic);
}

std::vector<std::int8_t> list_operations(ResourceKind kind, Right right) {
  using Operations = std::vector<std::int8_t>;
  if (right == Right::kAll) return {kAclAll};
  if (kind == ResourceKind::kTransactionalId) {
    if (right == Right::kWrite) return {kAclWrite};
    return right == Right::kDescribe ? Operations{kAclDescribe} : Operations{};
  }
  const auto select_for_kind = [kind](Operations topic, Operations group, Operations cluster) {
    if (kind == ResourceKind::kTopic) return topic;
    return kind == ResourceKind::kGroup ? std::move(group) : std::move(cluster);
  };
  switch (right) {
    case Right::kRead:
      return select_for_kind({kAclRead}, {kAclRead}, {kAclDescribe});
    case Right::kWrite:
      return select_for_kind({kAclWrite}, {}, {kAclDescribe});
    case Right::kAdminister:
      return select_for_kind({kAclCreate, kAclDelete, kAclAlter, kAclAlterConfigs}, {kAclDelete},
                             {kAclCreate, kAclAlter, kAclAlterConfigs});
    case Right::kCreate:
      return select_for_kind({kAclCreate}, {}, {kAclCreate});
    default:
      return {kAclDescribe};
  }
}

Acl replace_operation(Acl acl, std::int8_t operation) {
  acl.operation = operation;
  return acl;
}

bool contains_all(const std::set<Acl>& acls, const std::vector<Acl>& subset) {
  return std::ranges::all_of(subset, [&](const Acl& acl) { return acls.contains(acl); });
}

// acl has passed parse_acl_user.
Grant make_grant(const Acl& acl, Right right) {
  Grant grant{.kind = *find_resource_kind(acl.resource_type),
              .right = right,
              .is_denied = acl.permission == kAclDeny};
  const bool is_literal = acl.pattern_type == kAclLiteral;
  if (acl.resource_type == kAclCluster || (is_literal && acl.resource_name == kWildcard))
    return grant;
  grant.pattern = acl.resource_name;
  grant.is_exact = is_literal;
  return grant;
}

// Returns whether a user with allowed_acls may do what acl allows, although no grant lists it.
bool is_implied(const Acl& acl, const std::set<Acl>& allowed_acls) {
  if (acl.permission == kAclDeny) return false;
  if (acl.resource_type == kAclCluster)
    return acl.operation == kAclIdempotentWrite || acl.operation == kAclDescribeConfigs;
  return acl.operation == kAclDescribeConfigs && acl.resource_type == kAclTopic &&
         std::ranges::any_of(std::array{kAclDescribe, kAclRead, kAclWrite, kAclAll},
                             [&](auto operation) {
                               return allowed_acls.contains(replace_operation(acl, operation));
                             });
}

Result<Grant> select_grant(const std::string& user_name, const Acl& acl,
                           const std::set<Acl>& allowed_acls) {
  std::vector<Acl> missing_acls;
  // kAdminister includes the ACL of kCreate, and kRead on the cluster that of kDescribe.
  for (const Right right : {Right::kAdminister, Right::kCreate, Right::kDescribe, Right::kRead,
                            Right::kWrite, Right::kAll}) {
    Grant grant = make_grant(acl, right);
    std::vector<Acl> acls = list_equivalent_acls(user_name, grant);
    if (std::ranges::count(acls, acl) == 0) continue;
    std::erase_if(acls, [&](const Acl& other) { return allowed_acls.contains(other); });
    if (acls.empty()) return grant;
    missing_acls = std::move(acls);
  }
  if (missing_acls.empty())
    return make_error(ErrorCode::kInvalidArgument, "vrlog has no right for {}",
                      describe_acls({acl}));
  return make_error(ErrorCode::kInvalidArgument, "vrlog grants {} only together with {}",
                    describe_acls({acl}), describe_acls(missing_acls));
}

bool matches_pattern(const AclFilter& filter, const Acl& acl) {
  if (filter.pattern_type > kAclMatch && filter.pattern_type != acl.pattern_type) return false;
  if (!filter.resource_name || filter.resource_name == acl.resource_name) return true;
  if (filter.pattern_type != kAclMatch) return false;
  return acl.pattern_type == kAclLiteral ? acl.resource_name == kWildcard
                                         : filter.resource_name->starts_with(acl.resource_name);
}

std::string_view get_operation_name(std::int8_t operation) {
  constexpr std::array kNames{"UNKNOWN",
                              "ANY",
                              "ALL",
                              "READ",
                              "WRITE",
                              "CREATE",
                              "DELETE",
                              "ALTER",
                              "DESCRIBE",
                              "CLUSTER_ACTION",
                              "DESCRIBE_CONFIGS",
                              "ALTER_CONFIGS",
                              "IDEMPOTENT_WRITE"};
  const auto index = static_cast<std::uint8_t>(operation);
  return kNames.at(index < kNames.size() ? index : 0);
}

}  // namespace

std::string make_principal(const std::string& user_name) {
  if (user_name == kWildcardUser) return user_name;
  return fmt::format("{}{}", kUserPrefix, user_name);
}

std::string get_user_name(const std::string& principal) {
  return principal == kWildcardUser ? principal : principal.substr(kUserPrefix.size());
}

std::vector<Acl> list_equivalent_acls(const std::string& user_name, const Grant& grant) {
  std::vector<Acl> acls;
  for (const auto kind : {ResourceKind::kTopic, ResourceKind::kGroup, ResourceKind::kCluster,
                          ResourceKind::kTransactionalId}) {
    // In Kafka too, CREATE on the cluster applies to every topic.
    if (!grant.applies_to(kind) || (grant.right == Right::kCreate && grant.kind != kind)) continue;
    Acl acl{.resource_type = to_resource_type(kind),
            .resource_name = kind == ResourceKind::kCluster ? kClusterName : kWildcard,
            .principal = make_principal(user_name),
            .host = kWildcard,
            .permission = grant.is_denied ? kAclDeny : kAclAllow};
    if (!grant.pattern.empty()) {
      acl.resource_name = grant.pattern;
      acl.pattern_type = grant.is_exact ? kAclLiteral : kAclPrefixed;
    }
    // Groups have no WRITE, so all that such a grant allows is the DESCRIBE that it implies.
    const bool is_group_write =
        grant.kind == ResourceKind::kGroup && grant.right == Right::kWrite && !grant.is_denied;
    for (const std::int8_t operation :
         list_operations(kind, is_group_write ? Right::kDescribe : grant.right))
      acls.push_back(replace_operation(acl, operation));
  }
  return acls;
}

std::vector<Acl> expand_acl(const Acl& acl) {
  const std::optional<ResourceKind> kind = find_resource_kind(acl.resource_type);
  if (acl.operation != kAclAll || !kind) return {acl};
  std::vector<Acl> acls;
  for (const Right right : {Right::kRead, Right::kWrite, Right::kAdminister}) {
    for (const std::int8_t operation : list_operations(*kind, right))
      acls.push_back(replace_operation(acl, operation));
  }
  // No other denial implies that of DESCRIBE.
  if (acl.permission == kAclDeny) acls.push_back(replace_operation(acl, kAclDescribe));
  return acls;
}

Result<std::string> parse_acl_user(const Acl& acl) {
  const auto refuse_acl = [](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "{}", cause);
  };
  if (!is_valid_utf8(acl)) return refuse_acl("a name is not UTF-8");
  if (acl.permission != kAclAllow && acl.permission != kAclDeny)
    return refuse_acl("the permission type must be ALLOW or DENY");
  if (acl.host != kWildcard) return refuse_acl("vrlog cannot limit a right to a host; use \"*\"");
  if (!acl.principal.starts_with(kUserPrefix))
    return refuse_acl("the principal must be \"User:\" and a user name or \"*\"");
  if (!find_resource_kind(acl.resource_type))
    return refuse_acl("the resource type must be TOPIC, GROUP, CLUSTER or TRANSACTIONAL_ID");
  if (acl.pattern_type != kAclLiteral && acl.pattern_type != kAclPrefixed)
    return refuse_acl("the pattern type must be LITERAL or PREFIXED");
  if (acl.resource_name.empty()) return refuse_acl("the resource name is empty");
  if (acl.resource_type == kAclCluster &&
      (acl.resource_name != kClusterName || acl.pattern_type != kAclLiteral))
    return refuse_acl("the only CLUSTER resource is the literal name kafka-cluster");
  return get_user_name(acl.principal);
}

Result<std::vector<Grant>> select_grants(const Acl& acl, const std::set<Acl>& allowed_acls,
                                         bool has_right_all) {
  const std::string user_name = TRY(parse_acl_user(acl));
  std::vector<Grant> grants;
  if (is_implied(acl, allowed_acls)) return grants;
  for (const Acl& part : has_right_all ? std::vector{acl} : expand_acl(acl))
    grants.push_back(TRY(select_grant(user_name, part, allowed_acls)));
  return grants;
}

Acl get_enclosing_acl(const Acl& acl) { return replace_operation(acl, kAclAll); }

std::vector<Acl> list_existing_parts(const Acl& acl, const std::set<Acl>& all_acls) {
  std::set<Acl> parts;
  std::ranges::copy_if(expand_acl(get_enclosing_acl(acl)), std::inserter(parts, parts.end()),
                       [&](const Acl& part) { return all_acls.contains(part); });
  return {parts.begin(), parts.end()};
}

bool has_all_parts(const Acl& acl, const std::set<Acl>& all_acls) {
  return contains_all(all_acls, expand_acl(get_enclosing_acl(acl)));
}

bool matches_filter(const AclFilter& filter, const Acl& acl) {
  const auto matches_code = [](std::int8_t expected, std::int8_t actual) {
    return expected == kAclAny || expected == actual;
  };
  if (!matches_code(filter.resource_type, acl.resource_type) ||
      !matches_code(filter.permission, acl.permission) ||
      (filter.principal && filter.principal != acl.principal) ||
      (filter.host && filter.host != acl.host) || !matches_pattern(filter, acl)) {
    return false;
  }
  if (filter.operation != kAclAll || acl.operation == kAclAll)
    return matches_code(filter.operation, acl.operation);
  return std::ranges::count(expand_acl(get_enclosing_acl(acl)), acl) > 0;
}

std::string describe_acls(const std::vector<Acl>& acls) {
  constexpr std::array kKindNames{"topic", "group", "cluster", "transactional ID"};
  std::string text;
  for (const Acl& acl : acls) {
    text += fmt::format(
        "{}{}{} on {} {}{:?}", text.empty() ? "" : ", ", acl.permission == kAclDeny ? "DENY " : "",
        get_operation_name(acl.operation), kKindNames.at(acl.resource_type - kAclTopic),
        acl.pattern_type == kAclPrefixed ? "prefix " : "", acl.resource_name);
  }
  return text;
}

}  // namespace vrlog::kafka
