#include "control/metadata_format.h"

#include "base/user_names.h"
#include "control/mirror_state.h"
#include "format/encoder.h"
#include "format/entry_limits.h"

namespace vrlog::control {

void clear_newer_fields(MetadataDelta& snapshot, FormatVersion version) {
  if (version < kFirstPreviousLevelVersion && snapshot.formats)
    snapshot.formats->previous_level.reset();
  if (version < kFirstFoundingBranchVersion) {
    for (auto& [group, assignment] : snapshot.assignments) assignment.founding_branch.reset();
  }
  if (version < kFirstMinRecordEpochVersion) {
    for (TopicDefinition& topic : snapshot.topics) topic.min_record_epoch = {};
  }
  if (!kMinLeaderEpochVersions.contains(version)) {
    snapshot.min_leader_epoch.reset();
    for (TopicDefinition& topic : snapshot.topics) topic.min_leader_epoch = {};
  }
}

std::string find_topic_revert_blocker(const Topic& topic, FormatVersion version) {
  if (version < kFirstMirrorVersion && topic.config.is_mirror_target)
    return fmt::format("the mirror target {:?}; promote or delete it", topic.name);
  if (version < format::kFirstLargeEntryVersion &&
      topic.config.max_message_bytes > kLargeBatchThreshold)
    return fmt::format("max.message.bytes of topic {:?}; lower it to 8MiB", topic.name);
  return {};
}

std::string find_metadata_revert_blocker(const ClusterMetadata& metadata, FormatVersion version) {
  if (metadata.quotas && !kQuotaVersions.contains(version))
    return "client quotas; delete those that `vrlog quota list` shows";
  for (const auto& [name, user] : metadata.users) {
    if (!kDenialVersions.contains(version)) {
      if (std::ranges::any_of(user->grants, &Grant::is_denied))
        return fmt::format("a denial of user {:?}; revoke it", name);
      if (name == kWildcardUser) return fmt::format("the rights of {:?}; revoke them", name);
    }
    if (!kExactGrantVersions.contains(version) &&
        std::ranges::any_of(user->grants, &Grant::is_exact))
      return fmt::format("a right of user {:?} on an exact name; revoke it", name);
    for (const Grant& grant : user->grants) {
      if (version < get_first_version(grant.right))
        return fmt::format("the right describe or create of user {:?}; revoke it", name);
    }
  }
  for (const auto& [id, topic] : metadata.topics) {
    if (topic->config.deletion) continue;
    if (std::string blocker = find_topic_revert_blocker(*topic, version); !blocker.empty())
      return blocker;
  }
  MetadataDelta snapshot = metadata.make_snapshot();
  clear_newer_fields(snapshot, version);
  BufferBuilder output;
  const Result<> encoded = format::append_value(output, snapshot, version);
  return encoded ? "" : "a newer field: " + encoded.error().message;
}

}  // namespace vrlog::control
