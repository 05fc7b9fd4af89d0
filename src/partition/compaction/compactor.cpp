#include "partition/compaction/compactor.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "partition/compaction/schedule.h"

namespace vrlog::partition {
namespace {

constexpr Duration kMinPassInterval = 500ms;
// The interval doubles with each failure, up to this many times.
constexpr std::uint32_t kMaxBackoffCount = 7;
// Passes that only remove tombstones take at most a tenth of the time.
constexpr int kTombstonePassIntervalFactor = 9;
constexpr Duration kMinBarrierPollInterval = 5ms;
constexpr Duration kFullDiskPollInterval = 10s;
constexpr std::uint32_t kMaxSliceCount = 64;
// Log time can stand still while a timer runs, so a longer wait gains nothing.
constexpr std::int64_t kMaxReviewDelayMs = 600'000;

}  // namespace

void Compactor::start_leading() {
  is_leading_ = true;
  examined_end_ = {};
  // The clients of a new primary go first.
  next_pass_time_ = context_.loop.get_monotonic_time() + kMinPassInterval;
  handle_log_change();
}

void Compactor::stop_leading() {
  is_leading_ = false;
  cancel_pass();
}

void Compactor::handle_config_change(const TopicConfig& previous) {
  if (previous == context_.config) return;
  if (previous.compaction != context_.config.compaction || context_.config.is_deleted)
    cancel_pass();
  handle_log_change();
}

bool Compactor::is_enabled() const {
  return is_leading_ && context_.config.compaction && !context_.config.is_deleted &&
         !context_.host.is_sealed() &&
         context_.host.get_format_version() >= CompactCommand::kFirstVersion;
}

void Compactor::cancel_pass() {
  selection_.reset();
  pass_lifetime_.reset();
  waiting_command_.reset();
  pass_.reset();
  permit_.reset();
  timer_.reset();
  is_review_near_ = false;
}

void Compactor::schedule_review(Duration delay) {
  if (!is_leading_) return;
  if (!timer_) timer_ = context_.loop.create_timer([this] { review_log(); });
  is_review_near_ = delay <= kReviewInterval;
  timer_->start_timer(delay);
}

void Compactor::review_log() {
  is_review_near_ = false;
  if (pass_lifetime_) return handle_tick();
  if (!context_.config.compaction) return;
  // The command of a cancelled pass would change the ranges that the next pass starts from.
  if (has_proposals()) return schedule_review(kReviewInterval);
  // No event reports the end of these states.
  if (!is_enabled() || !context_.host.has_current_settings() || context_.ranges.has_missing_file())
    return schedule_review(5 * kReviewInterval);
  if (selection_) return poll_barrier();
  const LogTime now = context_.get_log_time();
  TopicConfig config = context_.config;
  // A full disk admits no append that could reach the dirty ratio, and a full list of aborted
  // ranges no transaction.
  if (context_.is_disk_full() ||
      log_.transactions.aborted_ranges.size() >= kMaxAbortedRangeCount / 2)
    config.compaction.value().max_lag_ms = 0;
  PassSchedule schedule =
      schedule_pass(log_, config, std::max(examined_end_, log_.compaction.examined_end), now);
  // The tombstones of one pass expire over its duration. A pass for the first of them would make
  // the others wait for its pause.
  if (schedule.tombstone_time) *schedule.tombstone_time += last_pass_duration_ / 1ms;
  const auto get_delay = [&](std::optional<LogTime> time, MonotonicTime min_time) -> Duration {
    const Duration delay =
        std::clamp<std::int64_t>(time ? *time - now : INT64_MAX, 0, kMaxReviewDelayMs) * 1ms;
    const MonotonicTime current_time = context_.loop.get_monotonic_time();
    return std::max(current_time + delay, min_time) - current_time;
  };
  const Duration delay = std::min(
      get_delay(schedule.dirty_time, next_pass_time_),
      get_delay(schedule.tombstone_time, std::max(next_pass_time_, next_tombstone_pass_time_)));
  if (delay > Duration::zero()) {
    return schedule_review(std::min({delay, get_delay(schedule.review_time, {}) + 1ms,
                                     schedule.dirty_time ? kFullDiskPollInterval : delay}));
  }
  start_barrier();
}

// The records may have been appended after a change of the policy that this node does not have yet.
void Compactor::start_barrier() {
  // The pass then frees all but the last batches of the present segment.
  context_.should_start_segment = true;
  const LogTime now = context_.get_log_time();
  selection_ = {.scan_end = find_compactable_end(log_, context_.config.compaction.value(), now),
                .time = now,
                .barrier_id = context_.host.start_settings_barrier()};
  poll_barrier();
}

// A change of the policy cancels the pass.
void Compactor::poll_barrier() {
  if (!context_.host.poll_settings_barrier(selection_->barrier_id)) {
    const Duration age = (context_.get_log_time() - selection_->time) * 1ms;
    return schedule_review(std::clamp(age, kMinBarrierPollInterval, 5 * kReviewInterval));
  }
  pass_lifetime_.emplace();
  context_.cache.get_compaction_queue().acquire_permit(pass_lifetime_->guard_callback(
      std::bind_front(&Compactor::start_pass, this, *std::exchange(selection_, std::nullopt))));
}

void Compactor::start_pass(const Selection& selection, Permit permit) {
  permit_ = std::move(permit);
  const Offset scan_end = selection.scan_end;
  const auto commit = [this](CompactCommand command, CompactionPass::Callback on_done) {
    waiting_command_.emplace(std::move(command), std::move(on_done));
    handle_tick();
  };
  pass_ = std::make_unique<CompactionPass>(
      context_, scan_end, selection.time, slice_count_, commit,
      std::bind_front(&Compactor::finish_pass, this, scan_end, context_.loop.get_monotonic_time()));
}

void Compactor::handle_tick() {
  if (!waiting_command_) return;
  // An operator may have changed the policy, and a compaction cannot be undone.
  const bool is_allowed = is_enabled() && context_.host.has_current_settings();
  if (is_allowed && !context_.host.can_propose()) return schedule_review(kReviewInterval);
  auto [command, on_done] = *std::exchange(waiting_command_, std::nullopt);
  const Result<> checked =
      is_allowed ? log_.compaction.check_command(command)
                 : make_error(ErrorCode::kUnavailable, "the topic's settings are not confirmed");
  if (!checked) {
    if (command.result) context_.ranges.discard_file(command.result->file);
    return on_done(checked);
  }
  command.log_time = context_.get_log_time();
  ++proposal_count_;
  auto on_outcome = [this, revision = command.revision,
                     on_done = std::move(on_done)](vsr::Outcome outcome) mutable {
    --proposal_count_;
    if (outcome == vsr::Outcome::kCompleted) return on_done({});
    on_done(make_error(ErrorCode::kUnavailable, "revision={} was not committed", revision));
  };
  context_.host.propose_command(
      format::encode_value(Command(std::move(command)), context_.host.get_format_version()), 0,
      lifetime_.guard_callback(std::move(on_outcome)));
}

void Compactor::finish_pass(Offset scan_end, MonotonicTime start_time, const Result<>& result) {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  storage::SegmentStatistics& statistics = context_.cache.get_statistics();
  if (result) {
    hit_probe<"partition.compacted">();
    log_debug("event=partition_compacted group={} end_offset={} duration_ms={}", context_.group,
              log_.compaction.end_offset, (now - start_time) / 1ms);
    ++statistics.compaction_pass_count;
    if (std::exchange(examined_end_, std::max(examined_end_, scan_end)) >= scan_end)
      next_tombstone_pass_time_ = now + (kTombstonePassIntervalFactor * (now - start_time));
    last_pass_duration_ = now - start_time;
    failure_count_ = 0;
    slice_count_ = std::max(slice_count_ / 2, 1U);
  } else {
    log_warning("event=compaction_postponed group={} cause={:?}", context_.group,
                result.error().message);
    ++statistics.compaction_failure_count;
    failure_count_ = std::min(failure_count_ + 1, kMaxBackoffCount);
    if (result.error().code == ErrorCode::kNoSpace)
      slice_count_ = std::min(2 * slice_count_, kMaxSliceCount);
  }
  next_pass_time_ = now + (kMinPassInterval * (1U << failure_count_));
  cancel_pass();
  schedule_review(Duration::zero());
}

}  // namespace vrlog::partition
