#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace vrlog::kafka {

// Of the verifiers that `vrlog user set` creates, and of those that unknown users are shown. The
// iteration count is Kafka's default; clients repeat the iterations for every connection.
inline constexpr std::size_t kSaltSize = 24;
inline constexpr std::uint32_t kIterationCount = 4096;

// What a server stores of a password (RFC 5802). The strings hold raw bytes.
struct ScramVerifier {
  std::string salt;
  std::uint32_t iteration_count = 0;
  std::string stored_key;
  std::string server_key;
};

enum class ResourceKind : std::uint8_t { kTopic, kGroup, kCluster, kTransactionalId };

enum class Right : std::uint8_t { kDescribe, kRead, kWrite, kAdminister, kCreate, kAll };

// One right on every resource of a kind whose name starts with pattern, or equals it.
struct Grant {
  ResourceKind kind = ResourceKind::kTopic;
  std::string pattern;
  Right right = Right::kDescribe;
  bool is_exact = false;
  // Denies right instead, whatever other grants allow.
  bool is_denied = false;

  // A right on the cluster, other than kDescribe and kAll, also applies to every other resource.
  bool applies_to(ResourceKind other_kind) const {
    return kind == other_kind ||
           (kind == ResourceKind::kCluster && right != Right::kDescribe && right != Right::kAll);
  }

  // Returns whether it allows, or denies, other_right on the matching resources of other_kind.
  bool covers_right(Right other_right, ResourceKind other_kind) const {
    // As in Kafka, ALL on the cluster includes CREATE, which applies to every topic.
    if (kind == ResourceKind::kCluster && right == Right::kAll && other_right == Right::kCreate)
      return true;
    if (!applies_to(other_kind)) return false;
    return right == other_right || right == Right::kAll ||
           (other_right == Right::kDescribe && right != Right::kCreate && !is_denied) ||
           (other_right == Right::kCreate && right == Right::kAdminister);
  }

  auto operator<=>(const Grant&) const = default;
};

struct Account {
  ScramVerifier sha256;
  ScramVerifier sha512;
  std::vector<Grant> grants;
  // Otherwise, some of grants can be the parts as which format 8 stores an ACL for ALL.
  bool has_only_acls = false;
};

inline bool is_granted(const std::vector<Grant>& grants, Right right, ResourceKind kind,
                       std::string_view resource_name) {
  bool is_allowed = false;
  for (const Grant& grant : grants) {
    if ((is_allowed && !grant.is_denied) || !grant.covers_right(right, kind)) continue;
    if (grant.is_exact ? resource_name != grant.pattern : !resource_name.starts_with(grant.pattern))
      continue;
    if (grant.is_denied) return false;
    is_allowed = true;
  }
  return is_allowed;
}

}  // namespace vrlog::kafka
