#pragma once

#include <map>

#include "kafka/security/acl_mapping.h"

// Refuses the changes of ACLs after which the grants would allow more than the ACLs do in Kafka.
namespace vrlog::kafka {

struct AclTable {
  std::set<protocol::Acl> acls;
  // The grants that provide each of acls.
  std::multimap<protocol::Acl, Grant> grants;
};

// Sets the error of each match that cannot be deleted. results has the matches of each of filters.
void refuse_deletions(const AclTable& table, const std::vector<protocol::AclFilter>& filters,
                      std::vector<protocol::AclFilterResult>& results);

// Removing DENY ALL lifts each of its parts, so it must not overlap a separate denial. Returns
// kInvalidArgument if creating acl causes that. requested_acls has the expansions of its request.
Result<> check_denial_overlap(const protocol::Acl& acl, const std::set<protocol::Acl>& stored_acls,
                              const std::set<protocol::Acl>& requested_acls);

}  // namespace vrlog::kafka
