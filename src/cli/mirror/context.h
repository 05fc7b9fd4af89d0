#pragma once

#include "cli/admin_client.h"
#include "cli/mirror/source_client.h"
#include "cli/mirror/status.h"
#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

inline constexpr std::string_view kRenumberAdvice =
    "--renumber copies the remaining records with new offsets, and translates committed offsets";

// What the parts of a mirror share. Only the main thread uses source, target and admin.
struct MirrorContext {
  MirrorOptions options;
  std::unique_ptr<SourceClient> source;
  TargetCluster target;
  AdminClient admin;
  MirrorStatus status{options.should_follow ? std::optional(options.sync_interval) : std::nullopt};
  // By topic, as of the last listing. A target before release 1.5.0 reports none.
  std::map<std::string, std::optional<std::uint64_t>> promotion_counts;
  // The topics whose source has no lower retention limit than the target, as of the last listing.
  std::set<std::string> topics_within_source_retention;
};

}  // namespace vrlog::cli
