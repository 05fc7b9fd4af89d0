#include "replica/lifecycle/unusable_segments.h"

#include <ranges>

#include "base/log.h"
#include "replica/transfer/committed_batches.h"

namespace vrlog::replica {
namespace {

constexpr std::size_t kChunkSize = 1 << 20;
// In failure timeouts.
constexpr int kApplyTimeoutFactor = 6;

// Without a checkpoint, the log ends where its last file stops being valid.
Result<storage::OffsetInterval> scan_range(io::Disk& disk, const std::string& directory,
                                           GroupId group) {
  const auto segments = TRY(storage::list_segments(disk, directory));
  if (segments.empty()) return storage::OffsetInterval{};
  const storage::SegmentName last{directory, group, segments.back().base_offset,
                                  segments.back().layout};
  const storage::Cursor end =
      TRY(storage::scan_batches(disk, last, {.offset = last.base_offset}, Offset{INT64_MAX}));
  return storage::OffsetInterval{segments.front().base_offset, end.offset};
}

}  // namespace

UnusableSegments::UnusableSegments(ReplicaContext& context, const GroupType& type, GroupId group,
                                   Function<void(Verdict)> on_verdict)
    : context_(context),
      type_(type),
      group_(group),
      on_verdict_(std::move(on_verdict)),
      queue_(context.loop.create_disk_queue(io::DiskPriority::kBackground)) {}

bool UnusableSegments::is_orphaned() const {
  const Duration timeout = kApplyTimeoutFactor * context_.options.replica.failure_timeout;
  return !log_.has_state() &&
         (!last_served_time_ || context_.loop.get_monotonic_time() - *last_served_time_ > timeout);
}

bool UnusableSegments::has_unique_records() const {
  if (!salvage_reader_ || member_ends_.empty()) return false;
  return !readable_end_ || *readable_end_ > std::ranges::max(std::views::values(member_ends_));
}

void UnusableSegments::survey_members(const format::Membership* membership) {
  std::vector<NodeId> members;
  if (membership != nullptr)
    std::ranges::transform(membership->members, std::back_inserter(members), &format::Member::node);
  std::erase_if(member_ends_,
                [&](const auto& entry) { return std::ranges::count(members, entry.first) == 0; });
  for (const NodeId node : members) member_ends_.try_emplace(node);
  if (!salvage_reader_ || members.empty() || !is_orphaned()) return;
  if (!readable_end_ && !std::exchange(is_reading_end_, true)) {
    queue_->submit_job(
        [reader = salvage_reader_](io::Disk& disk) { return reader->find_readable_end(disk); },
        lifetime_->guard_callback([this](const Result<Offset>& end) {
          is_reading_end_ = false;
          if (end) readable_end_ = *end;
        }));
  }
  for (const NodeId node : members) {
    if (node == context_.options.node_id || readable_end_ == Offset{0}) continue;
    auto on_reply = [this, node](const Result<vsr::OffsetRange>& stored) {
      if (member_ends_.contains(node)) member_ends_[node] = stored ? stored->end : Offset{0};
    };
    verifier_->read_stored_range(node, on_reply);
  }
}

void UnusableSegments::compare_records(NodeId primary) {
  primary_ = primary;
  if (std::exchange(is_comparing_, true)) return;
  if (segments_) return continue_pass();
  queue_->submit_job(
      [directory = context_.store.get_segment_directory(group_), group = group_](io::Disk& disk) {
        return scan_range(disk, directory, group);
      },
      lifetime_->guard_callback(
          [this](const Result<storage::OffsetInterval>& range) { open_segments(range); }));
}

void UnusableSegments::open_segments(const Result<storage::OffsetInterval>& range) {
  if (!range) return handle_read_error(range.error());
  if (range->start >= range->end) return compare_log();
  auto segments = std::make_unique<storage::SegmentLog>(
      group_, context_.store.get_segment_directory(group_), context_.segment_cache,
      static_cast<storage::SegmentListener&>(*this));
  if (const Result<> opened = segments->get_recovery().open_segments(); !opened)
    return handle_read_error(opened.error());
  segments->get_recovery().adopt_range(*range);
  segments_ = std::move(segments);
  pending_ranges_ = {{range->start, range->end}};
  continue_pass();
}

void UnusableSegments::continue_pass() {
  permit_.reset();
  if (!pending_ranges_.empty() && pending_ranges_.front().start >= pending_ranges_.front().end)
    pending_ranges_.pop_front();
  if (pending_ranges_.empty()) {
    if (unreadable_ranges_.empty()) return compare_log();
    pending_ranges_.swap(unreadable_ranges_);
    single_batch_end_ = {};
    if (!std::exchange(is_donor_, true)) {
      log_warning("event=segments_kept_for_repair group={} primary={} offset={}", group_, primary_,
                  pending_ranges_.front().start);
    }
    return stop_pass();
  }
  context_.limiter.acquire_permit(lifetime_->guard_callback([this](TransferLimiter::Permit permit) {
    permit_ = std::move(permit);
    verifier_->read_stored_range(primary_, [this](const Result<vsr::OffsetRange>& stored) {
      if (!stored) return stop_pass();
      read_chunk(*stored);
    });
  }));
}

void UnusableSegments::read_chunk(vsr::OffsetRange primary_range) {
  vsr::OffsetRange& range = pending_ranges_.front();
  range.start = std::max(range.start, primary_range.start);
  if (range.start >= range.end) return continue_pass();
  segments_->read_batches(
      range.start, range.start < single_batch_end_ ? 1 : kChunkSize,
      lifetime_->guard_callback([this, &range, primary_range](const Result<Buffer>& batches) {
        if (batches) return compare_chunk(*batches, primary_range.end);
        if (batches.error().code != ErrorCode::kCorruption)
          return handle_read_error(batches.error());
        const auto damage = segments_->find_damaged_range(range.start);
        range.start = damage && damage->start <= range.start ? damage->end : range.start + 1;
        continue_pass();
      }));
}

void UnusableSegments::compare_chunk(Bytes batches, Offset primary_end) {
  batches = batches.first(storage::measure_batches_before(batches, primary_end));
  if (batches.empty()) return wait_for_primary(Verdict::kDifferent);
  const vsr::OffsetRange range{pending_ranges_.front().start,
                               storage::check_batch_sequence(batches).value().end};
  auto on_compared = [this, range](const Result<Ancestry>& ancestry) {
    if (ancestry == Ancestry::kForked) return report_verdict(Verdict::kDifferent);
    const bool is_shared = ancestry == Ancestry::kShared;
    if (!is_shared && range.start >= single_batch_end_) {
      single_batch_end_ = range.end;
      return continue_pass();
    }
    if (!is_shared) {
      if (unreadable_ranges_.empty() || unreadable_ranges_.back().end < range.start)
        unreadable_ranges_.push_back(range);
      unreadable_ranges_.back().end = std::max(unreadable_ranges_.back().end, range.end);
    }
    pending_ranges_.front().start = range.end;
    continue_pass();
  };
  verifier_->compare_digest(primary_, {range, storage::checksum_batches(batches, {})}, on_compared);
}

// The primary may not have applied the replica's last entries yet.
void UnusableSegments::wait_for_primary(Verdict verdict) {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const MonotonicTime deadline = apply_deadline_.value_or(
      now + (kApplyTimeoutFactor * context_.options.replica.failure_timeout));
  apply_deadline_ = deadline;
  return now < deadline ? stop_pass() : report_verdict(verdict);
}

void UnusableSegments::compare_log() {
  auto on_range = [this](const Result<vsr::OffsetRange>& stored) {
    if (!stored) return stop_pass();
    const Offset start = segments_ ? segments_->get_range().end : Offset{};
    compare_later_records(std::max(start, stored->start));
  };
  auto on_compared = [this, on_range](const Result<HistoryVerifier::LineageComparison>& lineages) {
    if (!lineages) return stop_pass();
    // An empty log is a prefix of every other, also of one without a lineage.
    const Ancestry ancestry = lineages->peer_head ? lineages->ancestry : log_.compare_lineage({});
    if (ancestry == Ancestry::kForked) return report_verdict(Verdict::kDifferent);
    // A shared lineage does not prove that the primary can read the records.
    if (salvage_reader_) return verifier_->read_stored_range(primary_, on_range);
    if (ancestry == Ancestry::kShared) return report_verdict(Verdict::kRedundant);
    if (!lineages->peer_head) return report_verdict(Verdict::kUnverified);
    compare_commit();
  };
  verifier_->compare_lineage(log_, primary_, on_compared);
}

// The durable record names the last entry of a lost checkpoint, which had the lineage.
void UnusableSegments::compare_commit() {
  const format::EntryId commit = log_.get_commit();
  auto on_lineage = [this, commit](const Result<std::optional<Lineage>>& reply) {
    const std::optional<Lineage> lineage = reply.value_or(std::nullopt);
    if (!lineage) return stop_pass();
    if (lineage->head.op < commit.op) return wait_for_primary(Verdict::kDifferent);
    const Ancestry ancestry = log_.compare_lineage(*lineage);
    if (ancestry == Ancestry::kUnknown) return report_verdict(Verdict::kUnverified);
    report_verdict(ancestry == Ancestry::kShared ? Verdict::kRedundant : Verdict::kDifferent);
  };
  verifier_->read_lineage(primary_, {.base = commit.op, .head = commit}, on_lineage);
}

// Compares the batches behind damage in the last segment, in the checkpoint log and in the WAL.
void UnusableSegments::compare_later_records(Offset start) {
  auto on_read = [this, start](const Result<SalvageRecords::Reply>& local) {
    if (!local) return handle_read_error(local.error());
    if (local->damage_end) return compare_later_records(*local->damage_end);
    if (local->batches.empty() && start < local->compacted_end)
      return compare_later_records(local->compacted_end);
    if (local->batches.empty()) return check_compacted_records(Verdict::kRedundant);
    const Result<storage::OffsetInterval> sequence = storage::check_batch_sequence(local->batches);
    // The batches of a range file have gaps, so no digest of the primary's records matches them.
    if (!sequence) return check_compacted_records(Verdict::kUnverified);
    const storage::OffsetInterval range = *sequence;
    const vsr::RecordDigest digest{{range.start, range.end},
                                   storage::checksum_batches(local->batches, {})};
    verifier_->compare_digest(primary_, digest, [this, range](const Result<Ancestry>& ancestry) {
      if (!ancestry) return wait_for_primary(Verdict::kUnverified);
      if (*ancestry != Ancestry::kShared) return report_verdict(Verdict::kUnverified);
      compare_later_records(range.end);
    });
  };
  queue_->submit_job([reader = salvage_reader_,
                      start](io::Disk& disk) { return reader->read_records(disk, start); },
                     lifetime_->guard_callback(on_read));
}

void UnusableSegments::check_compacted_records(Verdict verdict) {
  ranges_.check_primary(primary_, [this, verdict](const Result<bool>& is_redundant) {
    if (!is_redundant) return handle_read_error(is_redundant.error());
    *is_redundant ? report_verdict(verdict) : wait_for_primary(Verdict::kUnverified);
  });
}

// Records that this build cannot read are kept. Any other error may be temporary.
void UnusableSegments::handle_read_error(const Error& error) {
  if (error.code == ErrorCode::kUnsupportedVersion) return report_verdict(Verdict::kDifferent);
  log_debug("event=segment_comparison_failed group={} reason={:?}", group_, error.message);
  stop_pass();
}

void UnusableSegments::stop_pass() {
  permit_.reset();
  is_comparing_ = false;
}

void UnusableSegments::report_verdict(Verdict verdict) {
  permit_.reset();
  context_.loop.defer_task(lifetime_->guard_callback([this, verdict] { on_verdict_(verdict); }));
}

void UnusableSegments::allow_salvage(const storage::RecoveredReplica& replica) {
  log_ = SurvivingLog(replica);
  if (!type_.has_records()) return;
  salvage_reader_ = std::make_shared<UnusableReplicaReader>(
      type_, context_.store.get_segment_directory(group_), group_, log_);
}

void UnusableSegments::serve_call(const CallArguments& arguments, CallCallback on_done) {
  if (const auto* salvage = std::get_if<SalvageRecords>(&arguments);
      salvage != nullptr && salvage_reader_) {
    return queue_->submit_job(
        [reader = salvage_reader_, start = salvage->start, group = group_,
         directory = context_.store.get_segment_directory(group_)](
            io::Disk& disk) -> Result<SalvageRecords::Reply> {
          SalvageRecords::Reply reply = TRY(reader->read_records(disk, start));
          TRY(mark_committed_batches(disk, directory, group, reply));
          return reply;
        },
        [on_done = std::move(on_done)](Result<SalvageRecords::Reply> reply) mutable {
          if (!reply) return on_done(make_call_failure(reply.error()));
          on_done(*std::move(reply));
        });
  }
  if (const auto* read = std::get_if<ReadRangeFile>(&arguments); read != nullptr && salvage_reader_)
    return ranges_.serve_read(*read, std::move(on_done));
  // The lineage is lost, and the comparison of all records takes its place.
  if (const auto* exchange = std::get_if<ExchangeLineages>(&arguments);
      exchange != nullptr && is_donor_)
    return on_done(ExchangeLineages::Reply{exchange->lineage});
  const auto* read = std::get_if<ReadRecords>(&arguments);
  if (read == nullptr || !is_donor_) return on_done(make_no_replica_failure());
  const vsr::OffsetRange stored{segments_->get_range().start, segments_->get_range().end};
  segments_->read_batches(
      read->start, std::min<std::size_t>(read->max_size, kChunkSize),
      [stored, on_done = std::move(on_done)](const Result<Buffer>& batches) mutable {
        if (!batches) return on_done(make_call_failure(batches.error()));
        const storage::OffsetInterval range = storage::check_batch_sequence(*batches).value();
        on_done(ReadRecords::Reply{{.range = {range.start, range.end}, .bytes = *batches}, stored});
      });
}

void UnusableSegments::close_segments(Task on_closed) {
  lifetime_.reset();
  verifier_.reset();
  ranges_.stop_checking();
  permit_.reset();
  is_donor_ = false;
  salvage_reader_.reset();
  if (!segments_) return on_closed();
  segments_->close_segments(std::move(on_closed));
}

}  // namespace vrlog::replica
