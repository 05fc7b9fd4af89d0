#pragma once

#include <memory>
#include <optional>

#include "partition/compaction/compaction_pass.h"

namespace vrlog::partition {

// Starts the compaction passes of a primary, and proposes their commands. It has its own timer, so
// an idle partition needs no ticks.
class Compactor {
 public:
  explicit Compactor(Context& context) : context_(context) {}

  void start_leading();
  void stop_leading();
  void handle_config_change(const TopicConfig& previous);
  // Follows each applied command.
  void handle_log_change() {
    if (context_.config.compaction && !is_review_near_) schedule_review(kReviewInterval);
  }
  // Proposes a command that has waited for space in the log.
  void handle_tick();
  bool has_proposals() const { return proposal_count_ > 0; }

 private:
  static constexpr Duration kReviewInterval = 200ms;

  // The records of the next pass. A settings barrier follows their selection.
  struct Selection {
    Offset scan_end;
    LogTime time;
    std::uint64_t barrier_id = 0;
  };

  bool is_enabled() const;
  void cancel_pass();
  void schedule_review(Duration delay);
  void review_log();
  void start_barrier();
  void poll_barrier();
  void start_pass(const Selection& selection, Permit permit);
  void finish_pass(Offset scan_end, MonotonicTime start_time, const Result<>& result);

  Context& context_;
  const LogState& log_ = context_.state.log;
  std::unique_ptr<io::Timer> timer_;
  // Exists until its barrier has passed.
  std::optional<Selection> selection_;
  // Exists from the request for a permit until the end of the pass.
  std::optional<Lifetime> pass_lifetime_;
  Permit permit_;
  std::unique_ptr<CompactionPass> pass_;
  std::optional<std::pair<CompactCommand, CompactionPass::Callback>> waiting_command_;
  // Like CompactionState::examined_end, but it includes the passes that changed nothing.
  Offset examined_end_;
  MonotonicTime next_pass_time_ = MonotonicTime::min();
  MonotonicTime next_tombstone_pass_time_ = MonotonicTime::min();
  Duration last_pass_duration_{};
  // Those since the last pass that succeeded.
  std::uint32_t failure_count_ = 0;
  // It doubles after each pass that lacked space.
  std::uint32_t slice_count_ = 1;
  std::uint32_t proposal_count_ = 0;
  bool is_leading_ = false;
  bool is_review_near_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
