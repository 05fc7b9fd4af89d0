#include "control/metadata_format.h"

#include "base/balance_settings.h"
#include "base/user_names.h"
#include "control/partition_limits.h"
#include "control/right_all.h"
#include "format/encoder.h"
#include "format/entry_limits.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

std::string find_user_revert_blocker(std::string_view name, const User& user,
                                     FormatVersion version) {
  if (!has_feature(version, Feature::kRightAll) && !is_expansion_exact(user.grants)) {
    return fmt::format(
        "the right all of user {:?} on the cluster, but not on every topic, group and "
        "transactional ID; revoke it, "
        "or add administer on the cluster, which includes those",
        name);
  }
  if (const std::optional<Grant> denial = find_merged_denial(user);
      denial && !has_feature(version, Feature::kRightAll)) {
    return fmt::format(
        "a denial of all beside another denial for user {:?} on {:?}; revoke one of them", name,
        denial->is_exact ? denial->pattern : denial->pattern + "*");
  }
  if (!has_feature(version, Feature::kKafkaAcls)) {
    if (std::ranges::any_of(user.grants, &Grant::is_denied))
      return fmt::format("a denial of user {:?}; revoke it", name);
    if (name == kWildcardUser) return fmt::format("the rights of {:?}; revoke them", name);
  }
  if (!has_feature(version, Feature::kExactGrants) &&
      std::ranges::any_of(user.grants, &Grant::is_exact))
    return fmt::format("a right of user {:?} on an exact name; revoke it", name);
  for (const Grant& grant : expand_grants(user.grants)) {
    if (version < get_first_version(grant.resource))
      return fmt::format("a right of user {:?} on transactional IDs; revoke it", name);
    if (version < get_first_version(grant.right))
      return fmt::format("the right describe or create of user {:?}; revoke it", name);
  }
  return {};
}

}  // namespace

void clear_newer_fields(MetadataDelta& snapshot, FormatVersion version) {
  if (!has_feature(version, Feature::kRightAll)) {
    for (auto& [name, user] : snapshot.users) {
      if (user) user = User{std::move(user->verifiers), expand_grants(user->grants)};
    }
  }
  if (!has_feature(version, Feature::kFleetRolls)) {
    if (snapshot.roll) snapshot.roll->fleet_roll.reset();
    for (NodeInfo& node : snapshot.nodes) node.roll_step.reset();
  }
  if (!has_feature(version, Feature::kTransactions) && snapshot.formats)
    snapshot.formats->pending_revert.reset();
  if (!has_feature(version, Feature::kAutoBalance)) {
    for (auto& [group, assignment] : snapshot.assignments) assignment.is_pinned = false;
    for (TopicDefinition& topic : snapshot.topics) {
      std::erase_if(topic.state.cluster_settings,
                    [](const auto& setting) { return is_auto_balance_setting(setting.first); });
    }
    // An older release would continue an automatic rebalance as one that moves every replica.
    if (std::optional<RebalanceState>& state = snapshot.rebalance) {
      state = RebalanceState{.is_running = state->is_running && !state->is_automatic,
                             .bytes_per_second = state->bytes_per_second};
    }
  }
  if (!has_feature(version, Feature::kPreviousLevel) && snapshot.formats)
    snapshot.formats->previous_level.reset();
  if (!has_feature(version, Feature::kFoundingBranch)) {
    for (auto& [group, assignment] : snapshot.assignments) assignment.founding_branch.reset();
  }
  if (!has_feature(version, Feature::kMinRecordEpoch)) {
    for (TopicDefinition& topic : snapshot.topics) topic.min_record_epoch = {};
  }
  if (!has_feature(version, Feature::kMinLeaderEpoch)) {
    snapshot.min_leader_epoch.reset();
    for (TopicDefinition& topic : snapshot.topics) topic.min_leader_epoch = {};
  }
}

std::string find_topic_revert_blocker(const Topic& topic, FormatVersion version) {
  if (!has_feature(version, Feature::kPartitionLimits) &&
      topic.partitions.size() > kLegacyPartitionLimits.max_topic_count) {
    return fmt::format("topic {:?} with more than {} partitions; delete and purge it", topic.name,
                       kLegacyPartitionLimits.max_topic_count);
  }
  if (const std::optional<std::string> name = find_compaction_setting(topic.settings);
      name && !has_feature(version, Feature::kCompaction)) {
    return fmt::format("{} of topic {:?}; {}", *name, topic.name,
                       topic.config.deletion ? "purge the topic" : "restore the default");
  }
  if (!has_feature(version, Feature::kMirrorTargets) && topic.config.is_mirror_target)
    return fmt::format("the mirror target {:?}; promote or delete it", topic.name);
  if (!has_feature(version, Feature::kLargeEntries) &&
      topic.config.max_message_bytes > kLargeBatchThreshold)
    return fmt::format("max.message.bytes of topic {:?}; lower it to 8MiB", topic.name);
  return {};
}

std::vector<std::string> list_metadata_revert_blockers(const ClusterMetadata& metadata,
                                                       FormatVersion version) {
  std::vector<std::string> blockers;
  if (const auto& roll = metadata.roll.fleet_roll;
      roll && roll->is_active() && !has_feature(version, Feature::kFleetRolls))
    blockers.push_back(
        fmt::format("the roll to release {:?}; wait for its end, or abort it", roll->release));
  std::size_t partition_count = 0;
  for (const auto& [id, topic] : metadata.topics)
    partition_count += topic->is_internal() ? 0 : topic->partitions.size();
  if (!has_feature(version, Feature::kPartitionLimits) &&
      partition_count > kLegacyPartitionLimits.max_cluster_count) {
    blockers.push_back(fmt::format("{} partitions; delete and purge topics until at most {} remain",
                                   partition_count, kLegacyPartitionLimits.max_cluster_count));
  }
  if (metadata.quotas && !has_feature(version, Feature::kQuotas))
    blockers.emplace_back("client quotas; delete those that `vrlog quota list` shows");
  for (const auto& [name, user] : metadata.users)
    blockers.push_back(find_user_revert_blocker(name, *user, version));
  for (const auto& [id, topic] : metadata.topics) {
    // Release 1.5.0 would restore a deleted compacted topic, and then apply retention to it.
    if (!topic->config.deletion ||
        (!topic->config.deletion->is_purged() && topic->config.has_compact_policy))
      blockers.push_back(find_topic_revert_blocker(*topic, version));
  }
  std::erase(blockers, "");
  return blockers;
}

std::string find_metadata_revert_blocker(const ClusterMetadata& metadata, FormatVersion version) {
  if (const auto blockers = list_metadata_revert_blockers(metadata, version); !blockers.empty())
    return blockers.front();
  MetadataDelta snapshot = metadata.make_snapshot();
  clear_newer_fields(snapshot, version);
  BufferBuilder output;
  const Result<> encoded = format::append_value(output, snapshot, version);
  return encoded ? "" : "a newer field: " + encoded.error().message;
}

}  // namespace vrlog::control
