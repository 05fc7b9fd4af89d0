#pragma once

#include "cli/mirror/mirror_error.h"
#include "cli/mirror/source_client.h"
#include "cli/mirror/source_log.h"

namespace vrlog::cli {

// Decides when a reader has every record that a partition had at the reader's start, or the record
// that has replaced it. Compaction removes a record in favor of a later one, which can lie beyond
// the initial end. So a reader continues in rounds, each to the end that the source had after the
// round before, until a round has passed no offset whose record compaction may have removed.
class CompletionCheck {
 public:
  explicit CompletionCheck(const MirrorOptions& options) : options_(options) {}

  // source_end was read after every gap that earlier readers have passed.
  void add_partition(const PartitionId& id, std::int64_t source_end, bool can_compact);
  // The reader has the offsets below position, and its last gap has ended at gap_end. Fails if the
  // rounds have not become shorter for --timeout.
  MirrorResult<bool> is_finished(const PartitionId& id, std::int64_t position,
                                 std::int64_t gap_end);

 private:
  struct Round {
    // The first round starts at 0.
    PartitionRange range;
    bool can_compact = false;
    bool is_finished = false;
    std::int64_t min_length = INT64_MAX;
    // When a round with min_length began.
    MonotonicTime progress_time;
  };

  Result<std::int64_t> fetch_stable_end(const PartitionId& id);

  const MirrorOptions& options_;
  std::map<PartitionId, Round> rounds_;
  std::unique_ptr<SourceClient> client_;
  SourceLog log_;
};

}  // namespace vrlog::cli
