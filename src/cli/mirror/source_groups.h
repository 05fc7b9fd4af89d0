#pragma once

#include <memory>
#include <span>

#include "cli/mirror/options.h"
#include "cli/mirror/partition_id.h"

namespace vrlog::cli {

using SourceCommits = std::map<std::string, GroupCommits>;

struct GroupListing {
  std::set<std::string> groups;
  // Why the offsets of other listed groups cannot be copied.
  std::vector<std::string> omissions;
  // Why the source may have groups that it has not listed. Empty if nothing indicates that.
  std::string incompleteness_reason;
  // A coordinator was missing or has moved, so a later listing can have more groups.
  bool has_unavailable_coordinator = false;
};

// Reads the source's consumer groups. Its errors are those of SourceClient.
class SourceGroups {
 public:
  virtual ~SourceGroups() = default;

  // ids are the partitions that the mirror copies.
  virtual Result<GroupListing> list_groups(const std::vector<PartitionId>& ids) = 0;
  // The result has each of groups. ids are sorted.
  virtual Result<SourceCommits> fetch_commits(std::span<const std::string> groups,
                                              const std::vector<PartitionId>& ids) = 0;
};

// Uses vrlog's own client unless properties, which must outlive the result, need librdkafka.
Result<std::unique_ptr<SourceGroups>> create_source_groups(const Properties& properties);

}  // namespace vrlog::cli
