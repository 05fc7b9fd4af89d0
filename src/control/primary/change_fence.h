#pragma once

#include <map>

#include "control/admin/operations.h"

namespace vrlog::control {

// Remembers when each topic, user, node or rack was last changed, so that the control primary can
// refuse a request that was sent before that change.
class ChangeFence {
 public:
  // Anything may have changed up to min_version.
  explicit ChangeFence(MetadataVersion min_version) : min_version_(min_version) {}

  bool has_changed_since(const ClusterMetadata& metadata, const ChangeSubject& subject,
                         MetadataVersion base_version) const {
    // A request about a node does not apply to a process that registered later.
    const auto* node_id = std::get_if<NodeId>(&subject);
    const NodeInfo* node = node_id != nullptr ? metadata.find_node(*node_id) : nullptr;
    if (node != nullptr && base_version < node->registration_version) return true;
    if (const auto* rack = std::get_if<RackName>(&subject)) {
      for (const auto& [id, member] : metadata.nodes) {
        if (member->rack == rack->value && base_version < member->registration_version) return true;
      }
    }
    const auto found = versions_.find(subject);
    return base_version < (found == versions_.end() ? min_version_ : found->second);
  }

  void record_change(const ChangeSubject& subject, MetadataVersion version) {
    versions_[subject] = version;
    if (versions_.size() > kMaxSubjectCount) *this = ChangeFence(version);
  }

 private:
  static constexpr std::size_t kMaxSubjectCount = 50'000;

  MetadataVersion min_version_;
  std::map<ChangeSubject, MetadataVersion> versions_;
};

}  // namespace vrlog::control
