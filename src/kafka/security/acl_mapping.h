#pragma once

#include <set>

#include "base/result.h"
#include "kafka/protocol/acls.h"
#include "kafka/security/account.h"

// Each Grant is equivalent to a set of Kafka's ACLs. It is created or deleted only by a request
// that names the whole set (journal/design/kafka-admin-requests.md).
namespace vrlog::kafka {

std::string make_principal(const std::string& user_name);
// principal is a result of make_principal.
std::string get_user_name(const std::string& principal);

// Is empty for a grant that allows nothing, such as kWrite on a group.
std::vector<protocol::Acl> list_equivalent_acls(const std::string& user_name, const Grant& grant);

// Returns the ACLs that an ACL with the operation ALL stands for, or else acl itself.
std::vector<protocol::Acl> expand_acl(const protocol::Acl& acl);

// Returns the user of acl, or kInvalidArgument if no operation would make it part of a grant.
Result<std::string> parse_acl_user(const protocol::Acl& acl);

// Returns the grants that provide acl and nothing outside allowed_acls, or kInvalidArgument.
// Without has_right_all, those of ALL are the grants of its parts.
Result<std::vector<Grant>> select_grants(const protocol::Acl& acl,
                                         const std::set<protocol::Acl>& allowed_acls,
                                         bool has_right_all);

// Returns the ACL with the operation ALL whose expansion can have acl.
protocol::Acl get_enclosing_acl(const protocol::Acl& acl);
// Returns the ACLs among all_acls that are parts of get_enclosing_acl(acl).
std::vector<protocol::Acl> list_existing_parts(const protocol::Acl& acl,
                                               const std::set<protocol::Acl>& all_acls);
// Returns whether all_acls has every part of get_enclosing_acl(acl).
bool has_all_parts(const protocol::Acl& acl, const std::set<protocol::Acl>& all_acls);

// The operation ALL also matches each ACL of its expansion.
bool matches_filter(const protocol::AclFilter& filter, const protocol::Acl& acl);

// Returns text such as `READ on topic "events"`.
std::string describe_acls(const std::vector<protocol::Acl>& acls);

}  // namespace vrlog::kafka
