#pragma once

#include <array>
#include <set>
#include <string>
#include <string_view>

#include "kafka/security/account.h"

namespace vrlog::kafka {

// The resources that some user's grant names. As in Kafka, a client without SASL needs a grant of
// its own for those.
class RestrictedResources {
 public:
  void add_grant(const Grant& grant);
  bool contains(ResourceKind kind, std::string_view resource_name) const;

 private:
  struct Patterns {
    std::set<std::string, std::less<>> names;
    std::set<std::string, std::less<>> prefixes;
    std::set<std::size_t> prefix_lengths;
  };

  // By ResourceKind.
  std::array<Patterns, 4> patterns_;
};

}  // namespace vrlog::kafka
