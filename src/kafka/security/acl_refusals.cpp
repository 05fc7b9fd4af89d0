#include "kafka/security/acl_refusals.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Format 8 stores ALL as its parts, so some of them may be separate ACLs or the remainder of ALL.
// Removing them could withdraw other rights, and keeping them must not look like a success.
void refuse_incomplete_sets(const AclTable& table, AclFilterResult& result) {
  for (DeletedAcl& deleted : result.acls) {
    if (table.is_separate(deleted.acl) || has_all_parts(deleted.acl, table.acls)) continue;
    deleted.error = kInvalidRequest;
    deleted.error_message = fmt::format(
        "ALL may be stored as its operations, of which only {} exist; remove those by name",
        describe_acls(list_existing_parts(deleted.acl, table.acls)));
  }
}

// Returns whether a grant that provides acl is unaffected by the deletion of deleted_acls.
bool has_unaffected_grant(const AclTable& table, const std::set<Acl>& deleted_acls,
                          const Acl& acl) {
  const auto [first, last] = table.grants.equal_range(acl);
  return std::any_of(first, last, [&](const auto& entry) {
    return std::ranges::none_of(list_equivalent_acls(get_user_name(acl.principal), entry.second),
                                [&](const Acl& other) { return deleted_acls.contains(other); });
  });
}

// Refuses the deletion if revoking a grant that provides result.acl ends an ACL that is to remain.
void refuse_wider_revocation(const AclTable& table, const std::set<Acl>& deleted_acls,
                             DeletedAcl& result) {
  const auto [first, last] = table.grants.equal_range(result.acl);
  for (auto entry = first; entry != last && result.error == kNoError; ++entry) {
    std::vector<Acl> lost_acls =
        list_equivalent_acls(get_user_name(result.acl.principal), entry->second);
    std::erase_if(lost_acls, [&](const Acl& acl) {
      return deleted_acls.contains(acl) || has_unaffected_grant(table, deleted_acls, acl);
    });
    if (lost_acls.empty()) continue;
    result.error = kInvalidRequest;
    result.error_message = fmt::format(
        "vrlog revokes {} only together with {}; remove the ACLs of the cluster first, or use "
        "`vrlog user revoke`",
        describe_acls({result.acl}), describe_acls(lost_acls));
  }
}

// The parts of ALL on one resource are removed together, so that a refused removal can be repeated.
void refuse_other_parts(AclFilterResult& result) {
  std::map<Acl, Outcome> refusals;
  for (const DeletedAcl& deleted : result.acls) {
    if (deleted.error != kNoError) refusals.emplace(get_enclosing_acl(deleted.acl), deleted);
  }
  for (DeletedAcl& deleted : result.acls) {
    if (const auto refusal = refusals.find(get_enclosing_acl(deleted.acl));
        refusal != refusals.end() && deleted.acl.operation != kAclAll)
      static_cast<Outcome&>(deleted) = refusal->second;
  }
}

std::set<Acl> collect_deleted_acls(const std::vector<AclFilterResult>& results) {
  std::set<Acl> acls;
  for (const AclFilterResult& result : results) {
    for (const DeletedAcl& deleted : result.acls) {
      if (deleted.error == kNoError) acls.insert(deleted.acl);
    }
  }
  return acls;
}

}  // namespace

bool AclTable::is_separate(const Acl& acl) const {
  return acl.operation == kAclAll || exact_principals.contains(acl.principal);
}

bool AclTable::has_match(const AclFilter& filter, const Acl& acl) const {
  return matches_filter(filter, acl) &&
         (filter.operation != kAclAll || acl.operation == kAclAll || !is_separate(acl));
}

void refuse_deletions(const AclTable& table, const std::vector<AclFilter>& filters,
                      std::vector<AclFilterResult>& results) {
  for (std::size_t index = 0; index < filters.size(); ++index) {
    if (filters[index].operation == kAclAll) refuse_incomplete_sets(table, results[index]);
  }
  std::set<Acl> deleted_acls = collect_deleted_acls(results);
  // One refusal can cause another.
  for (std::size_t previous_count = SIZE_MAX; deleted_acls.size() < previous_count;) {
    for (std::size_t index = 0; index < filters.size(); ++index) {
      for (DeletedAcl& deleted : results[index].acls)
        refuse_wider_revocation(table, deleted_acls, deleted);
      if (filters[index].operation == kAclAll) refuse_other_parts(results[index]);
    }
    previous_count = std::exchange(deleted_acls, collect_deleted_acls(results)).size();
  }
}

Result<> check_denial_overlap(const Acl& acl, const AclTable& stored,
                              const std::set<Acl>& requested_acls, bool has_right_all) {
  if (acl.permission != kAclDeny || (has_right_all && stored.is_separate(acl))) return {};
  const std::set<Acl>& stored_acls = stored.acls;
  const bool has_all = has_all_parts(acl, stored_acls);
  if (const std::vector<Acl> parts = list_existing_parts(acl, stored_acls);
      acl.operation == kAclAll && !has_all && !parts.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "removing DENY ALL would also lift {}; deny the other operations by name",
                      describe_acls(parts));
  }
  if (has_all && !has_all_parts(acl, requested_acls)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is in force as a part of DENY ALL, whose removal would lift it",
                      describe_acls({acl}));
  }
  return {};
}

}  // namespace vrlog::kafka
