#include "control/right_all.h"

namespace vrlog::control {
namespace {

std::vector<Right> list_parts(const Grant& grant) {
  using enum Right;
  if (grant.resource == ResourceKind::kCluster) return {kAdminister, kDescribe};
  std::vector<Right> rights;
  if (grant.resource != ResourceKind::kTransactionalId) rights = {kRead, kAdminister};
  if (grant.resource != ResourceKind::kGroup) rights.push_back(kWrite);
  // No other denial implies that of kDescribe.
  if (grant.is_denied) rights.push_back(kDescribe);
  return rights;
}

}  // namespace

std::set<Grant> expand_grants(const std::set<Grant>& grants) {
  std::set<Grant> expanded;
  for (Grant grant : grants) {
    for (const Right right :
         grant.right == Right::kAll ? list_parts(grant) : std::vector{grant.right}) {
      grant.right = right;
      expanded.insert(grant);
    }
  }
  return expanded;
}

bool is_expansion_exact(const std::set<Grant>& grants) {
  return std::ranges::all_of(grants, [&](const Grant& grant) {
    const auto has_right = [&](ResourceKind resource, Right right) {
      return grants.contains({.resource = resource, .right = right, .is_denied = grant.is_denied});
    };
    const auto administers_all = [&](ResourceKind resource) {
      return has_right(resource, Right::kAll) || has_right(resource, Right::kAdminister);
    };
    // Each of these implies kDescribe, which is all that kAdminister allows on an ID.
    const auto describes_ids = [&](Right right) {
      return has_right(ResourceKind::kTransactionalId, right) ||
             (right <= Right::kWrite && has_right(ResourceKind::kCluster, right));
    };
    constexpr std::array kRights{Right::kRead, Right::kWrite, Right::kDescribe, Right::kAll};
    return grant.resource != ResourceKind::kCluster || grant.right != Right::kAll ||
           has_right(ResourceKind::kCluster, Right::kAdminister) ||
           (administers_all(ResourceKind::kTopic) && administers_all(ResourceKind::kGroup) &&
            (grant.is_denied || std::ranges::any_of(kRights, describes_ids)));
  });
}

std::optional<Grant> find_merged_denial(const User& user) {
  for (const Grant& grant : user.grants) {
    if (!grant.is_denied || grant.right == Right::kAll) continue;
    Grant enclosing = grant;
    enclosing.right = Right::kAll;
    if (user.grants.contains(enclosing) &&
        (user.has_only_acls || !std::ranges::includes(user.grants, expand_grants({enclosing}))))
      return grant;
  }
  return std::nullopt;
}

}  // namespace vrlog::control
