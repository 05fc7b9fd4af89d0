#pragma once

#include <map>
#include <string>

#include "control/metadata.h"

namespace vrlog::control {

// Remembers when each topic or user was last changed, so that the control primary can refuse a
// request that was sent before that change.
class ChangeFence {
 public:
  // Anything may have changed up to min_version.
  explicit ChangeFence(MetadataVersion min_version) : min_version_(min_version) {}

  bool has_changed_since(const std::string& name, MetadataVersion base_version) const {
    const auto found = versions_.find(name);
    return base_version < (found == versions_.end() ? min_version_ : found->second);
  }

  void record_change(const std::string& name, MetadataVersion version) {
    versions_[name] = version;
    if (versions_.size() > kMaxNameCount) *this = ChangeFence(version);
  }

 private:
  static constexpr std::size_t kMaxNameCount = 50'000;

  MetadataVersion min_version_;
  std::map<std::string, MetadataVersion> versions_;
};

}  // namespace vrlog::control
