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

enum class ResourceKind : std::uint8_t { kTopic, kGroup, kCluster };

// Every other right implies kDescribe, and no right implies any other.
enum class Right : std::uint8_t { kDescribe, kRead, kWrite, kAdminister };

// One right on every resource of a kind whose name starts with pattern, or equals it.
struct Grant {
  ResourceKind kind = ResourceKind::kTopic;
  std::string pattern;
  Right right = Right::kDescribe;
  bool is_exact = false;
};

struct Account {
  ScramVerifier sha256;
  ScramVerifier sha512;
  std::vector<Grant> grants;
};

inline bool is_granted(const std::vector<Grant>& grants, Right right, ResourceKind kind,
                       std::string_view resource_name) {
  return std::ranges::any_of(grants, [&](const Grant& grant) {
    return grant.kind == kind && (grant.right == right || right == Right::kDescribe) &&
           (grant.is_exact ? resource_name == grant.pattern
                           : resource_name.starts_with(grant.pattern));
  });
}

}  // namespace vrlog::kafka
