#pragma once

#include "cli/admin_client.h"
#include "cli/mirror/retention_guard.h"
#include "cli/mirror/source_client.h"
#include "cli/mirror/source_groups.h"
#include "cli/mirror/status.h"
#include "cli/mirror/target_cluster.h"
#include "cli/mirror/topic_codecs.h"

namespace vrlog::cli {

inline constexpr std::string_view kRenumberAdvice =
    "--renumber copies the remaining records with new offsets, and translates committed offsets";

using RetentionKeysByTopic = std::map<std::string, std::set<std::string>>;
// By topic and removal key, the reason why a stricter value of the source is not copied.
using ProtectedLimits = std::map<std::string, Properties>;

// What the parts of a mirror share. Only the main thread uses the clients.
struct MirrorContext {
  MirrorOptions options;
  std::unique_ptr<SourceClient> source;
  std::unique_ptr<SourceGroups> source_groups;
  TargetCluster target;
  AdminClient admin;
  MirrorStatus status{options.should_follow ? std::optional(options.sync_interval) : std::nullopt};
  RetentionGuard retention_guard{options, status, target, admin};
  // By topic, as of the last listing. A target before release 1.5.0 reports none.
  std::map<std::string, std::optional<std::uint64_t>> promotion_counts;
  // The source's partition counts, as of the last listing.
  TopicSizes source_topic_sizes;
  // The IDs of the target's topics, as of the last listing.
  std::map<std::string, std::uint64_t> target_topic_ids;
  // By topic, as of the last listing.
  std::map<std::string, CodecRequirement> codec_requirements;
  // The removal keys that are no stricter in the source than the target enforces, as of the last
  // listing.
  RetentionKeysByTopic keys_within_source_retention;
  // The topics whose copy can have offsets without records, as of the last listing.
  std::set<std::string> sparse_topics;
  // The topics that this process has seen with cleanup.policy=compact on either side.
  std::set<std::string> compacted_topics;
  // The delete.retention.ms of each source topic that can compact, as of the last listing.
  std::map<std::string, std::int64_t> tombstone_retentions_ms;
  // The source's values of kRemovalKeys by topic, as of the last listing.
  std::map<std::string, Properties> removal_settings;
  // The explicit ones of them, for each topic whose copy can remove a new record by them.
  std::map<std::string, Properties> guarded_settings;
};

}  // namespace vrlog::cli
