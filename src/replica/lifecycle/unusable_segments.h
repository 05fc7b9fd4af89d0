#pragma once

#include <deque>
#include <map>

#include "replica/history/history_verifier.h"
#include "replica/lifecycle/lifecycle_facts.h"
#include "replica/lifecycle/unusable_ranges.h"
#include "replica/lifecycle/unusable_replica_reader.h"
#include "replica/replica_context.h"
#include "storage/segment/segment_log.h"

namespace vrlog::replica {

// The segments of a replica whose checkpoint or durable record is lost. Each intact batch is
// compared with the primary's before the files may be deleted, and so is the rest of its log. While
// the primary cannot read some of them, and no other differs, these segments are a donor for its
// repair. UnusableRanges does the same for the offsets that the primary has compacted.
class UnusableSegments final : storage::SegmentListener {
 public:
  using Verdict = UnusableVerdict;

  UnusableSegments(ReplicaContext& context, const GroupType& type, GroupId group,
                   Function<void(Verdict)> on_verdict);

  // Call it whenever a primary serves. Returns the time since the first call.
  Duration measure_serving_duration() {
    const MonotonicTime now = context_.loop.get_monotonic_time();
    if (!first_served_time_) first_served_time_ = now;
    last_served_time_ = now;
    return now - *first_served_time_;
  }
  // Whether the directory has no durable record, no primary serves, and salvage would lose nothing
  // by an archive. A restore over existing files leaves such a directory for each replica that is
  // newer than the backup. So does damage.
  bool needs_loss_confirmation() const { return is_orphaned() && !has_unique_records(); }
  // Whether such a directory has readable records beyond those of every running member.
  bool needs_salvage() const { return is_orphaned() && readable_end_ && has_unique_records(); }
  // Updates what those two know. membership is null if the group has no assignment.
  void survey_members(const format::Membership* membership);
  // Starts a pass over the unverified offsets, unless one is running.
  void compare_records(NodeId primary);
  void allow_salvage(const storage::RecoveredReplica& replica);
  const SurvivingLog& get_log() const { return log_; }
  // Answers the calls of a RecordRepair and of salvage.
  void serve_call(const CallArguments& arguments, CallCallback on_done);
  // The object can then only be destroyed.
  void close_segments(Task on_closed);

 private:
  // storage::SegmentListener. Nothing is appended.
  void handle_segment_error(const Error& error) override {
    context_.owner.handle_replica_error({error.code, error.message, ErrorCause::kStoredFile});
  }
  void handle_backlog_change() override {}
  Offset get_applied_end() const override { return {}; }

  bool is_orphaned() const;
  bool has_unique_records() const;
  void open_segments(const Result<storage::OffsetInterval>& range);
  void continue_pass();
  void read_chunk(vsr::OffsetRange primary_range);
  void compare_chunk(Bytes batches, Offset primary_end);
  void compare_log();
  void compare_commit();
  // Reports verdict if the primary can read the compacted offsets of which this directory has some.
  void check_compacted_records(Verdict verdict);
  void compare_later_records(Offset start);
  void wait_for_primary(Verdict verdict);
  void handle_read_error(const Error& error);
  void stop_pass();
  void report_verdict(Verdict verdict);

  ReplicaContext& context_;
  const GroupType& type_;
  GroupId group_;
  std::optional<MonotonicTime> first_served_time_;
  std::optional<MonotonicTime> last_served_time_;
  Function<void(Verdict)> on_verdict_;
  std::unique_ptr<io::DiskQueue> queue_;
  std::unique_ptr<storage::SegmentLog> segments_;
  // Only the jobs of queue_ use it.
  std::shared_ptr<UnusableReplicaReader> salvage_reader_;
  SurvivingLog log_;
  // Absent after close_segments.
  std::optional<HistoryVerifier> verifier_{std::in_place, context_.caller, group_};
  UnusableRanges ranges_{context_, group_, *queue_};
  // Absent until survey_members has read it.
  std::optional<Offset> readable_end_;
  bool is_reading_end_ = false;
  // The end offset in each member's last reply, or 0 if it has no running replica.
  std::map<NodeId, Offset> member_ends_;
  NodeId primary_;
  // The offsets that remain in this pass, and those that the primary failed to read in it.
  std::deque<vsr::OffsetRange> pending_ranges_;
  std::deque<vsr::OffsetRange> unreadable_ranges_;
  // Below this offset, batches are compared one at a time.
  Offset single_batch_end_;
  // When records beyond the primary's applied ones count as different.
  std::optional<MonotonicTime> apply_deadline_;
  TransferLimiter::Permit permit_;
  bool is_comparing_ = false;
  bool is_donor_ = false;
  std::unique_ptr<Lifetime> lifetime_ = std::make_unique<Lifetime>();
};

}  // namespace vrlog::replica
