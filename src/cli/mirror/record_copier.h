#pragma once

#include <future>

#include "cli/mirror/copy_completion.h"
#include "cli/mirror/resumption.h"
#include "cli/mirror/source_verifier.h"

namespace vrlog::cli {

// The last record that was read and verified in each partition. Any thread may use it.
class AnchorTable {
 public:
  void set_anchor(const PartitionId& id, RecordIdentity anchor);
  // Returns the anchor of each partition of chunks or, if it has none, another one of its topic.
  std::map<PartitionId, RecordIdentity> select_anchors(const SourceChunks& chunks) const;

 private:
  mutable std::mutex mutex_;
  std::map<PartitionId, RecordIdentity> anchors_;
};

// Copies the records of a fixed set of partitions. Discard it after an error.
class RecordCopier {
 public:
  // target is a client of its own, so that copy_records can run on another thread.
  RecordCopier(const MirrorOptions& options, MirrorStatus& status, RetentionGuard& retention_guard,
               AnchorTable& anchors, TargetCluster target, CopyPositions positions,
               std::size_t max_request_size)
      : options_(options),
        status_(status),
        retention_guard_(retention_guard),
        anchors_(anchors),
        target_(std::move(target)),
        positions_(std::move(positions)),
        max_request_size_(max_request_size) {}

  Result<> start_reading();
  // Follows start_reading, if the proof of the positions has held until then.
  void adopt_proof();
  // Returns when stop is requested or, unless the mirror follows, once each partition is finished.
  MirrorResult<> copy_records(const std::stop_token& stop);

 private:
  MirrorResult<bool> is_complete();
  Result<> check_gaps(const PartitionId& id, const SourceChunk& chunk) const;
  // Verifies that chunks were read from the log that was copied so far. It removes those beyond the
  // stored leader epoch, stores the current one, and has them read again.
  MirrorResult<> verify_chunks(SourceChunks& chunks);
  // Returns the doubts about tails. An absent anchor is one if the source has reconnected since it
  // last had that partition's anchor, because a restored leader can reuse its epoch.
  MirrorResult<std::map<PartitionId, HistoryDoubt>> find_doubts(
      const std::map<PartitionId, CopyTail>& tails, const std::set<PartitionId>& absent_ids);
  // Returns the partitions whose chunk the log of their stored leader epoch may lack.
  Result<std::vector<PartitionId>> find_outdated_epochs(const SourceChunks& chunks);
  // Returns the partitions whose own anchor is absent.
  MirrorResult<std::set<PartitionId>> verify_anchors(const SourceChunks& chunks);
  // The partitions of ids that epochs lacks no longer have one.
  MirrorResult<> adopt_epochs(const std::vector<PartitionId>& ids, const EpochMap& epochs);
  // Repeats the stored histories, which would otherwise expire.
  Result<> refresh_histories();
  // Ends the session if the source has changed a setting by which the target could remove records
  // of chunks. The next one applies it before it appends.
  MirrorResult<> check_settings(const SourceChunks& chunks);
  // Sends the records of chunk in overlapping requests, up to the first error. A request can then
  // succeed after its predecessor was refused, which is safe only if offsets are kept.
  void pipeline_records(const PartitionId& id, const SourceChunk& chunk);
  void advance_position(const PartitionId& id, std::size_t record_count, std::int64_t source_end,
                        Offset target_end);
  // Sends some records of chunks, and removes the chunks that are wholly copied.
  MirrorResult<> append_next_records(SourceChunks& chunks);
  // Continues after the records that another mirror, or a request without a response, has stored.
  MirrorResult<> adopt_target_ends(const std::vector<PartitionId>& ids);

  const MirrorOptions& options_;
  MirrorStatus& status_;
  RetentionGuard& retention_guard_;
  AnchorTable& anchors_;
  TargetCluster target_;
  CopyPositions positions_;
  std::unique_ptr<SourceReader> reader_;
  // The result of the read that overlaps an append, if there is one.
  std::future<MirrorResult<SourceChunks>> next_chunks_;
  SourceVerifier verifier_;
  // The connection count of verifier_'s SourceLog before the last proof of each partition.
  std::map<PartitionId, std::uint64_t> proof_connection_counts_;
  CompletionCheck completion_{options_};
  MonotonicTime settings_time_;
  MonotonicTime history_time_ = std::chrono::steady_clock::now();
  // The target closes the connection of a larger request.
  std::size_t max_request_size_;
  // For one partition. It shrinks if the target's WAL is too small for it.
  std::size_t max_append_size_ = std::min(std::size_t{4} << 20U, max_request_size_ / 2);
};

}  // namespace vrlog::cli
