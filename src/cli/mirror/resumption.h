#pragma once

#include <random>

#include "cli/mirror/context.h"
#include "cli/mirror/copy_progress.h"
#include "cli/mirror/history_check.h"
#include "cli/mirror/tombstone_guard.h"

namespace vrlog::cli {

// Where a copier continues a partition.
struct CopyPosition {
  std::int64_t target_end = 0;
  // The offset of the source from which records are missing in the target.
  std::int64_t source_offset = 0;
  // The source's end when the position was found.
  std::int64_t initial_source_end = 0;
  // The offsets from here to source_offset held no record.
  std::int64_t gap_start = 0;
  // A copied record, which the source must still have.
  std::optional<RecordIdentity> anchor;
  // As stored. Its topic_id identifies the source once that has deleted the anchors.
  SourceHistory history;
  // The source's explicit removal settings, if an append must not precede a change of them.
  std::optional<Properties> guarded_settings;
  partition::Compression compression{};
  // The source can remove records by compaction.
  bool can_compact = false;
  // The source may have offsets without records, and the target keeps them.
  bool keeps_gaps = false;
};

using CopyPositions = std::map<PartitionId, CopyPosition>;

// Proves that the source continues every partition of the target, and stores the result there. Only
// what was read from the source before such a proof may change the target.
class ProgressTracker {
 public:
  explicit ProgressTracker(MirrorContext& context) : context_(context) {}

  // For the start of a session. Also moves each new partition of the target to the source's start.
  MirrorResult<CopyPositions> find_copy_positions(const TopicSizes& topics);
  // Returns false if a leader of the source may have been restored since find_copy_positions.
  Result<bool> is_proof_current() { return history_.has_initial_connections(); }
  // Repeats the proof, for all or some topics of the last call. Copiers may be running.
  MirrorResult<> update_progress(const TopicSizes& topics);
  // Follows update_progress. delayed_topics lack commits, so their lag permits no promotion.
  Result<> store_progress(const std::set<std::string>& delayed_topics);
  // Stores the comparison of the last store_progress again, with other delayed_topics.
  Result<> store_delayed_topics(const std::set<std::string>& delayed_topics);
  // Fails if the target retains a record below a CopyProgress::unverified_end, and prints a notice
  // for each further such partition. It follows store_progress, so that offset stays the same.
  MirrorResult<> check_unverified_keys() const;
  const ProgressMap& get_progress() const { return progress_; }
  const OffsetMap& get_source_starts() const { return source_starts_; }
  const OffsetMap& get_source_ends() const { return source_ends_; }
  ProtectedLimits list_protected_limits() const;

 private:
  CopyPosition make_position(const PartitionId& id, const CopyProgress& progress) const;
  bool has_unverified_keys(const PartitionId& id) const;
  MirrorResult<> fetch_ranges(const TopicSizes& topics);
  // With uses_source_progress, a source that was itself copied from the target can be the proof.
  MirrorResult<ProgressMap> resume_partitions(const TopicSizes& topics, bool uses_source_progress);
  // Returns the progress of the partitions that the source copied from the target, up to their
  // current ends, as seen from the target.
  MirrorResult<ProgressMap> fetch_source_progress();
  // Returns whether only mirrors have changed the partition since progress was stored.
  Result<bool> is_current(const PartitionId& id, const CopyProgress& progress);
  // For a partition without a current progress.
  Result<CopyProgress> create_progress(const PartitionId& id) const;
  // Moves progress to each end of the target that is known to follow a copied record, and compares
  // its old and new anchors with the source.
  MirrorResult<ProgressMap> advance_progress(ProgressMap progress);
  // For a progress whose last record cannot be compared. Returns whether a mirror appended it.
  Result<bool> is_copied_end(const PartitionId& id, const CopyProgress& progress, bool is_absent);
  // Follows advance_progress. Requires a compared record or the stored ID of each topic, and
  // updates that ID.
  MirrorResult<> identify_topics(const TopicSizes& topics, ProgressMap& progress);
  // For a partition of a topic of which no record was compared. topic_id is the source's answer.
  Result<> check_topic_id(const PartitionId& id, const Result<std::string>& topic_id,
                          CopyProgress& progress) const;
  Result<> check_source_start(const PartitionId& id, const CopyProgress& progress) const;
  // The target has the records of the source below position.
  node::MirrorLag measure_lag(const PartitionId& id, std::int64_t position,
                              std::int64_t previous_source_end) const;

  MirrorContext& context_;
  HistoryCheck history_{context_};
  TombstoneGuard tombstones_{context_};
  ProgressMap progress_;
  const std::uint32_t session_id_ = std::random_device()();
  // The number of stored comparisons.
  std::uint64_t comparison_count_ = 0;
  std::map<PartitionId, PartitionRange> target_ranges_;
  OffsetMap source_starts_;
  OffsetMap source_ends_;
  // Those of the last advance_progress. A compared one identifies the source of its partition.
  VerifiedAnchors anchors_;
  // What store_progress writes to the CopyProgress of each partition.
  RetentionKeysByTopic followed_retention_keys_;
  // Until then, a topic ID is fetched only if it is needed.
  MonotonicTime topic_id_refresh_time_;
  // Until then, the comparisons of a following mirror span less than --sync-interval, so an
  // unchanged source end does not show that the producers have stopped.
  MonotonicTime first_interval_end_time_;
};

}  // namespace vrlog::cli
