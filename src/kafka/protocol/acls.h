#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

// As a resource type, pattern type, operation or permission of a filter, it matches every value.
inline constexpr std::int8_t kAclAny = 1;

inline constexpr std::int8_t kAclTopic = 2;
inline constexpr std::int8_t kAclGroup = 3;
inline constexpr std::int8_t kAclCluster = 4;
inline constexpr std::int8_t kAclTransactionalId = 5;

// Only in a filter: every pattern that applies to the filter's resource name.
inline constexpr std::int8_t kAclMatch = 2;
inline constexpr std::int8_t kAclLiteral = 3;
inline constexpr std::int8_t kAclPrefixed = 4;

inline constexpr std::int8_t kAclAll = 2;
inline constexpr std::int8_t kAclRead = 3;
inline constexpr std::int8_t kAclWrite = 4;
inline constexpr std::int8_t kAclCreate = 5;
inline constexpr std::int8_t kAclDelete = 6;
inline constexpr std::int8_t kAclAlter = 7;
inline constexpr std::int8_t kAclDescribe = 8;
inline constexpr std::int8_t kAclDescribeConfigs = 10;
inline constexpr std::int8_t kAclAlterConfigs = 11;
inline constexpr std::int8_t kAclIdempotentWrite = 12;

inline constexpr std::int8_t kAclDeny = 2;
inline constexpr std::int8_t kAclAllow = 3;

template <typename Text>
struct AclFields {
  std::int8_t resource_type = kAclAny;
  Text resource_name;
  std::int8_t pattern_type = kAclLiteral;
  Text principal;
  Text host;
  std::int8_t operation = kAclAny;
  std::int8_t permission = kAclAllow;

  auto operator<=>(const AclFields&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("resource_type", self.resource_type);
    field("resource_name", self.resource_name);
    field("pattern_type", self.pattern_type);
    field("principal", self.principal);
    field("host", self.host);
    field("operation", self.operation);
    field("permission", self.permission);
  }
};

using Acl = AclFields<std::string>;
// A null string matches every value.
using AclFilter = AclFields<std::optional<std::string>>;

struct AclEntry {
  std::string principal;
  std::string host;
  std::int8_t operation = 0;
  std::int8_t permission = 0;

  static void visit_fields(auto& self, auto& field) {
    field("principal", self.principal);
    field("host", self.host);
    field("operation", self.operation);
    field("permission", self.permission);
  }
};

struct AclResource {
  std::int8_t resource_type = 0;
  std::string resource_name;
  std::int8_t pattern_type = kAclLiteral;
  std::vector<AclEntry> entries;

  static void visit_fields(auto& self, auto& field) {
    field("resource_type", self.resource_type);
    field("resource_name", self.resource_name);
    field("pattern_type", self.pattern_type);
    field("entries", self.entries);
  }
};

struct DescribeAclsRequest : AclFilter {
  // Version 0 cannot describe a prefix.
  static constexpr Api kApi{.name = "DescribeAcls",
                            .key = 29,
                            .min_version = 1,
                            .max_version = 3,
                            .first_flexible_version = 2};
  using Response = DescriptionResponse<AclResource>;
};

struct CreateAclsRequest {
  static constexpr Api kApi{.name = "CreateAcls",
                            .key = 30,
                            .min_version = 1,
                            .max_version = 3,
                            .first_flexible_version = 2};
  using Response = ChangeResponse<Outcome, 0>;

  std::vector<Acl> acls;

  static void visit_fields(auto& self, auto& field) { field("acls", self.acls); }
};

struct DeletedAcl : Outcome {
  Acl acl;

  static void visit_fields(auto& self, auto& field) {
    Outcome::visit_fields(self, field);
    Acl::visit_fields(self.acl, field);
  }
};

struct AclFilterResult : Outcome {
  std::vector<DeletedAcl> acls;

  static void visit_fields(auto& self, auto& field) {
    Outcome::visit_fields(self, field);
    field("acls", self.acls);
  }
};

struct DeleteAclsRequest {
  static constexpr Api kApi{.name = "DeleteAcls",
                            .key = 31,
                            .min_version = 1,
                            .max_version = 3,
                            .first_flexible_version = 2};
  using Response = ChangeResponse<AclFilterResult, 0>;

  std::vector<AclFilter> filters;

  static void visit_fields(auto& self, auto& field) { field("filters", self.filters); }
};

}  // namespace vrlog::kafka::protocol
