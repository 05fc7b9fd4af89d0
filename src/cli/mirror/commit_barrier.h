#pragma once

#include "cli/mirror/source_groups.h"
#include "cli/mirror/status.h"

namespace vrlog::cli {

// Returns the topics for which a commit was added, changed or deleted.
std::set<std::string> find_changed_topics(const SourceCommits& old_commits,
                                          const SourceCommits& new_commits);

// A transaction commits offsets together with records in any partitions. So commits wait here until
// each partition's copy has reached the end that the source had after they were read.
class CommitBarrier {
 public:
  explicit CommitBarrier(const MirrorStatus& status) : status_(status) {}

  // source_ends were read after commits. Returns the newest commits that may be copied, if any do
  // within timeout.
  std::optional<SourceCommits> admit_commits(SourceCommits commits, OffsetMap source_ends,
                                             Duration timeout);
  bool has_admissible_commits() const { return waiting_ && is_reached(waiting_->source_ends); }
  void clear_commits() { waiting_.reset(); }

 private:
  struct Snapshot {
    SourceCommits commits;
    OffsetMap source_ends;
  };

  bool is_reached(const OffsetMap& source_ends) const;

  const MirrorStatus& status_;
  // It is not replaced by a newer one, which a copy that always lags would never reach.
  std::optional<Snapshot> waiting_;
};

}  // namespace vrlog::cli
