#pragma once

#include "control/metadata.h"

namespace vrlog::control {

// Tracks the nodes whose metadata has changes that the control group lacks. While there is one, the
// control primary changes nothing and holds no session.
class HistoryGuard {
 public:
  struct NodeCopy {
    // Unknown until the node has tried to register.
    std::optional<BranchId> branch;
    MetadataVersion version;
    MonotonicTime report_time;
  };

  bool is_behind() const { return !newer_copies_.empty(); }

  void record_copy(const ClusterMetadata& metadata, NodeId node, const NodeCopy& copy) {
    if (includes_copy(metadata, copy)) {
      newer_copies_.erase(node);
    } else {
      newer_copies_[node] = copy;
    }
  }

  // Forgets the copies that metadata now includes, and those not reported since min_report_time.
  void remove_copies(const ClusterMetadata& metadata, MonotonicTime min_report_time) {
    std::erase_if(newer_copies_, [&](const auto& entry) {
      return includes_copy(metadata, entry.second) || entry.second.report_time < min_report_time;
    });
  }

  // Returns an empty string unless is_behind().
  std::string describe_problem() const {
    if (!is_behind()) return {};
    const auto newest = std::ranges::max_element(
        newer_copies_, {}, [](const auto& entry) { return entry.second.version; });
    return fmt::format(
        "the control group was restored from an old copy and changes nothing, because it lacks "
        "metadata version {} of node {}; run `vrlog cluster recover-metadata` with the --admin "
        "address of that node",
        newest->second.version, newest->first);
  }

 private:
  static bool includes_copy(const ClusterMetadata& metadata, const NodeCopy& copy) {
    return metadata.includes_version(copy.branch.value_or(metadata.lineage->branch), copy.version);
  }

  std::map<NodeId, NodeCopy> newer_copies_;
};

}  // namespace vrlog::control
