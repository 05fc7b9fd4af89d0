#include "kafka/security/restricted_resources.h"

#include <algorithm>

namespace vrlog::kafka {

void RestrictedResources::add_grant(const Grant& grant) {
  for (const auto kind : {ResourceKind::kTopic, ResourceKind::kGroup, ResourceKind::kCluster,
                          ResourceKind::kTransactionalId}) {
    if (grant.is_denied || !grant.applies_to(kind)) continue;
    Patterns& patterns = patterns_.at(static_cast<std::size_t>(kind));
    (grant.is_exact ? patterns.names : patterns.prefixes).insert(grant.pattern);
    if (!grant.is_exact) patterns.prefix_lengths.insert(grant.pattern.size());
  }
}

bool RestrictedResources::contains(ResourceKind kind, std::string_view resource_name) const {
  const Patterns& patterns = patterns_.at(static_cast<std::size_t>(kind));
  return patterns.names.contains(resource_name) ||
         std::ranges::any_of(patterns.prefix_lengths, [&](std::size_t length) {
           return patterns.prefixes.contains(resource_name.substr(0, length));
         });
}

}  // namespace vrlog::kafka
