#pragma once

#include <map>

#include "kafka/security/acl_mapping.h"

// Refuses the changes of ACLs after which the grants would allow more than the ACLs do in Kafka.
namespace vrlog::kafka {

struct AclTable {
  std::set<protocol::Acl> acls;
  // The grants that provide each of acls.
  std::multimap<protocol::Acl, Grant> grants;
  // The principals whose accounts have has_only_acls.
  std::set<std::string> exact_principals;

  // Returns whether acl is certain not to stand for a part of ALL, as it can from format 8.
  bool is_separate(const protocol::Acl& acl) const;
  // The operation ALL matches no separate ACL of another operation.
  bool has_match(const protocol::AclFilter& filter, const protocol::Acl& acl) const;
};

// Sets the error of each match that cannot be deleted. results has the matches of each of filters.
void refuse_deletions(const AclTable& table, const std::vector<protocol::AclFilter>& filters,
                      std::vector<protocol::AclFilterResult>& results);

// Removing DENY ALL lifts each of its parts, so it must not overlap a separate denial. Returns
// kInvalidArgument if creating acl causes that. requested_acls has the expansions of its request.
// With has_right_all, a new DENY ALL is stored whole.
Result<> check_denial_overlap(const protocol::Acl& acl, const AclTable& stored,
                              const std::set<protocol::Acl>& requested_acls, bool has_right_all);

}  // namespace vrlog::kafka
