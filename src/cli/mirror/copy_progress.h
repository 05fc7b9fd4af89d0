#pragma once

#include <set>

#include "cli/mirror/partition_id.h"
#include "cli/mirror/record_identity.h"
#include "cli/output.h"
#include "node/mirror_lag.h"

// What a mirror stores in the target. It is the metadata of commits in groups of its own, so it is
// replicated, and it ends with its topic.
namespace vrlog::cli {

// Holds the CopyProgress of each partition. It is also the prefix of the mirror's other groups.
inline constexpr const char* kPositionGroup = node::kMirrorProgressGroup;

// Holds the SourceHistory of each partition. Its prefix keeps releases 1.5.0 and 1.6.0 from copying
// it.
inline constexpr const char* kHistoryGroup = "vrlog-mirror.commits.history";

inline WallTime get_system_time() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

// See TombstoneGuard. The defaults are those of a copy that nothing has checked.
struct TombstoneCheck {
  // The source's offsets from source_offset on were appended after this wall time.
  std::int64_t time_ms = 0;
  // The copy has missed no tombstone below it, but see CopyProgress::unverified_end.
  std::int64_t source_offset = 0;
  // The lowest delete.retention.ms that was seen since then in a source that compacts.
  std::int64_t retention_ms = INT64_MAX;
  // Before the first check, the source's offsets below this one were not read by such a mirror: the
  // target has appended them itself, or release 1.6.0 or earlier has copied them.
  std::optional<std::int64_t> inherited_end;

  std::int64_t get_unchecked_start() const { return inherited_end.value_or(source_offset); }
};

// How far a partition was a verified copy of its source.
struct CopyProgress {
  // Absent in the progress of release 1.4.0.
  std::optional<std::string> source_cluster_id;
  // Absent if the source reports none.
  std::optional<std::string> source_topic_id;
  // How often the topic had been promoted. Absent if the target does not report it.
  std::optional<std::uint64_t> promotion_count;
  // The source's records below this offset were never copied.
  std::int64_t first_source_offset = 0;
  std::int64_t target_end = 0;
  // The source's offset that corresponds to target_end.
  std::int64_t source_offset = 0;
  // The target's records from this offset on end with the mirror's own kSourceOffsetHeader.
  std::optional<std::int64_t> first_renumbered_offset;
  // The source could not be identified here, so the target's earlier records may be of another log.
  std::optional<std::int64_t> last_gap_offset;
  // Has a key if, since the topic's last promotion, it was new or enforced no more lenient value
  // than the source. Until then, a stricter one of the source is no change: it may be a standby's.
  std::optional<std::set<std::string>> followed_retention_keys;
  // The last record that was compared. It stands for that record once the target has deleted it.
  std::optional<RecordIdentity> anchor;
  // The mirror that stored this also kept the SourceHistory, unlike those up to release 1.6.0.
  bool has_history = false;
  // A mirror has seen cleanup.policy=compact on either side.
  bool was_compacted = false;
  TombstoneCheck tombstone_check;
  // tombstone_check does not cover the keys of the target's records below this offset.
  std::optional<std::int64_t> unverified_end;
  // Only the target reads it.
  node::MirrorLag lag;

  bool is_renumbered(std::int64_t offset) const {
    return offset >= first_renumbered_offset.value_or(INT64_MAX);
  }
};

using ProgressMap = std::map<PartitionId, CopyProgress>;

// For a group of the mirror's own.
Commit make_mirror_commit(const Json& metadata);
GroupCommits encode_progress(const ProgressMap& progress);
// Omits the commits that are no CopyProgress.
ProgressMap decode_progress(const GroupCommits& commits);
// Returns the commits whose lag has no expiry_time, with that lag removed.
GroupCommits remove_final_lags(const GroupCommits& commits);

// Returns the group that holds the offsets that a mirror has committed for group.
std::string make_copied_offsets_group(std::string_view group);
// Among the copied offsets of a partition, it means that their first commit may have failed.
inline constexpr std::int64_t kNoCommitOffset = -1;
Commit encode_copied_offsets(const std::vector<std::int64_t>& offsets,
                             const std::optional<std::string>& source_topic_id);
bool has_copied_offset(const GroupCommits& copied_offsets, const PartitionId& id,
                       std::int64_t offset);
// Returns the ID of the source's topic from which the offsets were copied, if it reported one.
std::optional<std::string> find_copied_topic_id(const GroupCommits& copied_offsets,
                                                const PartitionId& id);

bool is_mirror_group(std::string_view group);

}  // namespace vrlog::cli
