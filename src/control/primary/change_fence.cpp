#include "control/primary/change_fence.h"

namespace vrlog::control {
namespace {

constexpr std::size_t kMaxSubjectCount = 50'000;

// A rack stands for its nodes.
std::vector<ChangeSubject> list_subjects(const ClusterMetadata& metadata,
                                         const AdminRequest& request) {
  std::vector subjects = list_change_subjects(request.operation, request.arguments_json);
  const auto* rack = subjects.empty() ? nullptr : std::get_if<RackName>(&subjects.front());
  if (rack == nullptr) return subjects;
  std::vector<ChangeSubject> nodes;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->rack == rack->value) nodes.emplace_back(id);
  }
  return nodes;
}

Checksum compute_request_checksum(const AdminRequest& request) {
  return compute_checksum(to_bytes(request.operation + request.arguments_json),
                          Checksum(request.base_version.value));
}

}  // namespace

bool ChangeFence::is_outdated(const ClusterMetadata& metadata, const AdminRequest& request) const {
  return std::ranges::any_of(list_subjects(metadata, request), [&](const ChangeSubject& subject) {
    // A request about a node does not apply to a process that registered later.
    const auto* node_id = std::get_if<NodeId>(&subject);
    const NodeInfo* node = node_id != nullptr ? metadata.find_node(*node_id) : nullptr;
    if (node != nullptr && request.base_version < node->registration_version) return true;
    const auto change = changes_.find(subject);
    if (change == changes_.end()) return request.base_version < min_version_;
    return request.base_version < change->second.version &&
           compute_request_checksum(request) != change->second.request_checksum;
  });
}

void ChangeFence::record_change(const ClusterMetadata& metadata, const AdminRequest& request) {
  const Change change{metadata.version, compute_request_checksum(request)};
  for (const ChangeSubject& subject : list_subjects(metadata, request)) changes_[subject] = change;
  if (changes_.size() > kMaxSubjectCount) *this = ChangeFence(metadata.version);
}

}  // namespace vrlog::control
