#include "control/policy/delta_parts.h"

#include "control/metadata_format.h"

namespace vrlog::control {
namespace {

// With this limit a delta fits the largest entry of a small WAL.
constexpr std::size_t kMaxAssignmentCount = 64;
// The renaming of a topic has this many records, and must be atomic.
constexpr std::size_t kMaxAtomicRecordCount = 3;

// Splits the collections of a delta that has no assignments.
std::vector<MetadataDelta> split_records(MetadataDelta delta, std::size_t max_size) {
  MetadataDelta records{.nodes = std::exchange(delta.nodes, {}),
                        .topics = std::exchange(delta.topics, {}),
                        .deleted_topics = std::exchange(delta.deleted_topics, {}),
                        .users = std::exchange(delta.users, {}),
                        .quotas = std::exchange(delta.quotas, {})};
  std::vector<MetadataDelta> parts{std::move(delta)};
  std::size_t part_size = 0;
  const auto add_records = [&](auto member) {
    for (auto& record : records.*member) {
      const std::size_t size = get_max_encoded_size(record);
      if (part_size > 0 && part_size + size > max_size) {
        parts.emplace_back();
        part_size = 0;
      }
      part_size += size;
      auto& collection = parts.back().*member;
      collection.insert(collection.end(), std::move(record));
    }
  };
  add_records(&MetadataDelta::nodes);
  add_records(&MetadataDelta::topics);
  add_records(&MetadataDelta::deleted_topics);
  add_records(&MetadataDelta::users);
  add_records(&MetadataDelta::quotas);
  return parts;
}

}  // namespace

// The rest of an entry is for assignments, the delta's other fields and the witnesses.
std::size_t get_max_delta_size(const ClusterMetadata& metadata) {
  constexpr std::size_t kMaxSize = 1 << 20;
  return std::min(kMaxSize, metadata.get_max_command_size() / 4);
}

std::vector<MetadataDelta> split_delta(const ClusterMetadata& metadata, MetadataDelta delta) {
  std::map<GroupId, Assignment> assignments = std::exchange(delta.assignments, {});
  const std::size_t record_count = delta.nodes.size() + delta.topics.size() +
                                   delta.deleted_topics.size() + delta.users.size() +
                                   delta.quotas.size();
  std::vector<MetadataDelta> parts;
  // Every founder already has the founding snapshot as version 1.
  if (record_count <= kMaxAtomicRecordCount || delta.cluster_id) {
    parts.push_back(std::move(delta));
  } else {
    parts = split_records(std::move(delta), get_max_delta_size(metadata));
  }
  while (!assignments.empty()) {
    if (parts.back().assignments.size() == kMaxAssignmentCount) parts.emplace_back();
    parts.back().assignments.insert(assignments.extract(assignments.begin()));
  }
  return parts;
}

}  // namespace vrlog::control
