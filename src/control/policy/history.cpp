#include "control/policy/history.h"

#include "base/log.h"
#include "control/metadata_format.h"
#include "control/policy/formats.h"
#include "control/policy/merge_report.h"
#include "control/policy/topic_merge.h"
#include "format/encoder.h"

namespace vrlog::control {
namespace {

// A branch skips at most this fraction of the unused topic IDs, and at least a sixteenth of that.
constexpr std::uint32_t kTopicIdGapDivisor = 4096;

void change_lineage(ClusterView& view, const Lineage& lineage, MetadataDelta delta = {}) {
  delta.topics.emplace_back(*view.get_metadata().find_topic(kControlTopic))
      .settings[kLineageSetting] = encode_lineage(lineage);
  view.change_metadata(std::move(delta));
}

void delete_records(ClusterView& view, const ClusterMetadata& copy) {
  MetadataDelta delta;
  for (const auto& [name, user] : view.get_metadata().users) {
    if (!copy.users.contains(name)) delta.users.try_emplace(name);
  }
  if (const auto& quotas = view.get_metadata().quotas) {
    for (const auto& [entity, limits] : *quotas) {
      if (!copy.quotas || !copy.quotas->contains(entity)) delta.quotas.try_emplace(entity);
    }
  }
  view.change_metadata(std::move(delta));
}

// A revert that only one history has made skipped the checks for the other's groups, so it is
// undone. It stays if a node has been rolled back since, which could otherwise not register.
void merge_formats(const ClusterMetadata& metadata, MetadataVersion merge_version,
                   MetadataDelta& records) {
  FormatState& formats = *records.formats;
  formats.pending_finalize.reset();
  formats.pending_revert.reset();
  formats.change_version = merge_version;
  const bool has_older_node = std::ranges::any_of(records.nodes, [&](const NodeInfo& node) {
    return node.state != NodeState::kDecommissioned &&
           node.format_versions.max < metadata.formats.floor;
  });
  if (!has_older_node) {
    formats.level = std::max(formats.level, metadata.formats.level);
    formats.floor = std::max(formats.floor, metadata.formats.floor);
  }
  for (TopicDefinition& topic : records.topics)
    topic.format_version = std::min(topic.format_version, formats.floor);
}

// Lets the control group convert to the format version of copy, which its entries need for all of
// copy's fields. The merge would raise it anyway.
void raise_control_format(ClusterView& view, const ClusterMetadata& copy) {
  const ClusterMetadata& metadata = view.get_metadata();
  MetadataDelta delta{.formats = metadata.formats};
  delta.formats->level = std::max(metadata.formats.level, copy.formats.level);
  delta.formats->floor = std::max(metadata.formats.floor, copy.formats.floor);
  delta.formats->pending_finalize.reset();
  delta.formats->pending_revert.reset();
  delta.formats->change_version = metadata.version + 1;
  delta.topics.emplace_back(*metadata.find_topic(kControlTopic)).format_version =
      copy.get_format_version();
  view.change_metadata(std::move(delta));
}

// Returns the records that replace those of view's metadata.
MetadataDelta select_records(const ClusterView& view, const ClusterMetadata& copy) {
  const ClusterMetadata& metadata = view.get_metadata();
  // The removed topics take one version first.
  const MetadataVersion merge_version = std::max(metadata.version + 1, copy.version) + 1;
  MetadataDelta snapshot = copy.make_snapshot();
  snapshot.cluster_id.reset();
  snapshot.next_topic_id.reset();
  if (copy.min_leader_epoch < metadata.min_leader_epoch) snapshot.min_leader_epoch.reset();
  snapshot.topics = merge_topics(view, copy, merge_version);
  const auto is_removed = [&](TopicId id) {
    return !std::ranges::binary_search(snapshot.topics, id, {}, &TopicDefinition::id);
  };
  for (const auto& [id, topic] : metadata.topics) {
    if (is_removed(id)) snapshot.deleted_topics.push_back(id);
  }
  std::erase_if(snapshot.nodes, [&](const NodeInfo& node) {
    return node.state == NodeState::kActive && has_registered_since_fork(metadata, copy, node.id);
  });
  merge_formats(metadata, merge_version, snapshot);
  std::erase_if(snapshot.assignments, [&](const auto& entry) {
    const Assignment* known = metadata.find_assignment(entry.first);
    return entry.first == kControlGroup || is_removed(entry.first.topic) ||
           find_displaced_assignment(view, copy, entry.first) ==
               copy.find_assignment(entry.first) ||
           (known != nullptr && (known->membership.epoch > entry.second.membership.epoch ||
                                 format::have_equal_encoding(*known, entry.second)));
  });
  for (auto& [group, assignment] : snapshot.assignments) {
    const Assignment* known = metadata.find_assignment(group);
    assignment.is_sealed |= known != nullptr && known->is_sealed;
  }
  return snapshot;
}

tl::unexpected<Error> make_conversion_error(const ClusterMetadata& copy) {
  return make_error(ErrorCode::kUnavailable,
                    "{} to format version {}, which needs a majority of its members on the release "
                    "of its primary",
                    kConversionMessagePrefix, copy.get_format_version());
}

Lineage merge_lineages(const ClusterMetadata& metadata, const ClusterMetadata& copy) {
  Lineage lineage = *metadata.lineage;
  for (const EndedBranch& ended : copy.lineage->ended_branches) lineage.add_ended_branch(ended);
  lineage.add_ended_branch({copy.lineage->branch, copy.version});
  for (const auto& [first, end] : copy.lineage->earlier_topic_ids)
    lineage.add_topic_ids(first, end);
  lineage.add_topic_ids(copy.lineage->first_topic_id, copy.next_topic_id);
  // The gap of the current branch now follows the IDs of both histories.
  if (copy.next_topic_id > metadata.next_topic_id)
    lineage.first_topic_id = lineage.first_topic_id + (copy.next_topic_id - metadata.next_topic_id);
  for (const DiskId disk : copy.lineage->retired_disks) lineage.add_retired_disk(disk);
  lineage.merge_version = metadata.version + 1;
  return lineage;
}

}  // namespace

void start_branch(ClusterView& view, std::uint64_t random_value) {
  const ClusterMetadata& metadata = view.get_metadata();
  Lineage lineage = *metadata.lineage;
  lineage.add_ended_branch({lineage.branch, metadata.version});
  lineage.add_topic_ids(lineage.first_topic_id, metadata.next_topic_id);
  lineage.branch = BranchId{static_cast<std::uint32_t>(random_value >> 32U) | 1U};
  const std::uint32_t max_gap = (UINT32_MAX - metadata.next_topic_id.value) / kTopicIdGapDivisor;
  const std::uint32_t gap =
      max_gap - (static_cast<std::uint32_t>(random_value) % (1 + max_gap - (max_gap / 16)));
  lineage.first_topic_id = metadata.next_topic_id + gap;
  log_info("event=metadata_branch_started branch={:08x} metadata_version={}", lineage.branch,
           metadata.version + 1);
  change_lineage(view, lineage);
}

void retire_disk(ClusterView& view, DiskId disk) {
  Lineage lineage = *view.get_metadata().lineage;
  lineage.add_retired_disk(disk);
  change_lineage(view, lineage);
}

Result<std::vector<std::string>> merge_metadata(ClusterView& view, const MetadataDelta& snapshot,
                                                std::uint64_t random_value) {
  const ClusterMetadata& metadata = view.get_metadata();
  if (snapshot.cluster_id != metadata.cluster_id)
    return make_error(ErrorCode::kInvalidArgument, "the metadata belongs to another cluster");
  ClusterMetadata copy;
  TRY(copy.apply_delta(snapshot));
  if (metadata.includes_version(copy.lineage->branch, copy.version)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the control group already has metadata version {} of this node; use the "
                      "node that `vrlog cluster status` names",
                      copy.version);
  }
  if (const std::string blocker = find_metadata_revert_blocker(copy, metadata.get_format_version());
      !blocker.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the control group is at format version {} and the node's metadata uses {}; "
                      "restore the control nodes from a copy made after `upgrade finalize`",
                      metadata.get_format_version(), blocker);
  }
  if (metadata.get_format_version() < copy.get_format_version()) {
    start_branch(view, random_value);
    raise_control_format(view, copy);
    return make_conversion_error(copy);
  }
  if (view.entry_format_version < copy.get_format_version()) return make_conversion_error(copy);
  const FormatVersion version = std::min(metadata.get_format_version(), view.entry_format_version);
  const ClusterMetadata previous = metadata;
  // The copy's branch is added last, so an interrupted merge leaves the control group behind.
  start_branch(view, random_value);
  delete_records(view, copy);
  MetadataDelta records = select_records(view, copy);
  clear_newer_fields(records, version);
  // A removal frees the name, even if another topic of its delta has taken that.
  deselect_topics(view, records.deleted_topics);
  view.change_metadata({.deleted_topics = std::exchange(records.deleted_topics, {})});
  view.change_metadata(std::move(records));
  // The next tick starts the timers of the merged topics, as after a failover.
  view.topic_timers = {};
  // A node ignores the versions up to its own.
  while (metadata.version < copy.version) view.change_metadata({});
  change_lineage(view, merge_lineages(metadata, copy),
                 {.next_topic_id = std::max(metadata.next_topic_id, copy.next_topic_id)});
  log_warning("event=metadata_recovered copy_version={} metadata_version={}", copy.version,
              metadata.version);
  std::vector<std::string> changes = describe_merge(view, previous, copy);
  for (const std::string& change : changes)
    log_warning("event=metadata_merged change={:?}", change);
  return changes;
}

}  // namespace vrlog::control
