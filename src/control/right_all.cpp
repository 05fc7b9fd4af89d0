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
    return grant.resource != ResourceKind::kCluster || grant.right != Right::kAll ||
           has_right(ResourceKind::kCluster, Right::kAdminister) ||
           (administers_all(ResourceKind::kTopic) && administers_all(ResourceKind::kGroup));
  });
}

}  // namespace vrlog::control
