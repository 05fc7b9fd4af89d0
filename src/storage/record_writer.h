#pragma once

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "storage/file_queue.h"
#include "storage/record_table.h"
#include "storage/space_waiter.h"
#include "storage/statistics.h"

namespace vrlog::storage {

// The copies that hold a content before the completion of its write runs.
enum class RecordRedundancy : std::uint8_t {
  kAllCopies,
  // It takes one round instead of two. The other pair follows within a few milliseconds.
  kOnePair
};

// Group commit for a RecordTable: one round is in flight while the next collects changes.
class RecordWriter {
 public:
  // on_error receives every error. After kNoSpace, the write is repeated.
  RecordWriter(io::EventLoop& loop, std::shared_ptr<RecordTable> table,
               StorageStatistics& statistics, Function<void(const Error&)> on_error);

  // Completions run in call order, once the copies hold this content or a later one. kOnePair
  // therefore also applies to the earlier calls of its round.
  void write_slot(std::uint32_t index, SlotContent content, FormatVersion version, Task on_durable,
                  RecordRedundancy redundancy = RecordRedundancy::kAllCopies);
  // Announces a write_slot that follows soon. No round starts until end_delay or a short timeout.
  void delay_next_batch();
  void end_delay();
  // Verifies and repairs the first slot_count slots of each copy, before the next batch.
  void scrub_slots(std::uint32_t slot_count);
  // Starts no further round and runs no further completion.
  void stop_writing() { is_stopped_ = true; }
  // Runs task once the jobs in flight have ended.
  void wait_for_job(Task task);

  RecordTable& get_table() { return *table_; }
  // The sequence of the last batch that a pair of copies holds.
  std::uint64_t get_durable_sequence() const { return durable_sequence_; }
  bool has_write_older_than(MonotonicTime time) const {
    return round_ && round_->start_time < time;
  }

 private:
  struct Batch {
    std::vector<Task> completions;
    // The first so many completions need only one pair.
    std::size_t early_completion_count = 0;
  };

  struct Round {
    // Absent if the round only brings its pair up to date.
    std::optional<Batch> batch;
    std::uint64_t sequence = 0;
    MonotonicTime start_time;
  };

  struct RoundJobs;

  void schedule_round();
  void start_round();
  void start_scrub();
  void submit_job(const std::shared_ptr<RoundJobs>& jobs, std::size_t index);
  void finish_round(const ChangeTimes& change_times);

  io::EventLoop& loop_;
  std::shared_ptr<RecordTable> table_;
  StorageStatistics& statistics_;
  Function<void(const Error&)> on_error_;
  Batch staged_;
  std::optional<Round> round_;
  // Those of the previous round that wait for the other pair.
  std::vector<Task> late_completions_;
  std::uint64_t durable_sequence_;
  // Nonzero while a scrub waits for the copies to become equal.
  std::uint32_t scrub_slot_count_ = 0;
  std::size_t running_job_count_ = 0;
  std::vector<Task> job_waiters_;
  bool is_busy_ = false;
  bool is_stopped_ = false;
  bool is_delayed_ = false;
  // start_round was called during the delay.
  bool is_start_pending_ = false;
  // The stale pair waits for the next batch, so that it does not delay one that follows soon.
  bool is_catch_up_deferred_ = false;
  std::unique_ptr<io::Timer> delay_timer_;
  std::unique_ptr<io::Timer> catch_up_timer_;
  std::vector<std::unique_ptr<io::DiskQueue>> queues_;
  SpaceWaiter space_waiter_{loop_};
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
