#pragma once

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "storage/file_queue.h"
#include "storage/record_table.h"
#include "storage/space_waiter.h"
#include "storage/statistics.h"

namespace vrlog::storage {

// Group commit for a RecordTable: one batch is in flight while the next collects changes.
class RecordWriter {
 public:
  // on_error receives every error. After kNoSpace, the batch is written again.
  RecordWriter(io::EventLoop& loop, std::shared_ptr<RecordTable> table,
               StorageStatistics& statistics, Function<void(const Error&)> on_error);

  // Completions run in call order, once all four copies hold this content or a later one.
  void write_slot(std::uint32_t index, SlotContent content, FormatVersion version, Task on_durable);
  // Announces a write_slot that follows soon. No batch starts until end_delay or a short timeout.
  void delay_next_batch();
  void end_delay();
  // Verifies and repairs the first slot_count slots of each copy, before the next batch.
  void scrub_slots(std::uint32_t slot_count);
  // Starts no further batch and runs no further completion.
  void stop_writing() { is_stopped_ = true; }
  // Runs task once the job in flight has ended.
  void wait_for_job(Task task) { run_after_jobs(*queue_, std::move(task)); }

  RecordTable& get_table() { return *table_; }
  // The sequence of the last batch that is durable.
  std::uint64_t get_durable_sequence() const { return durable_sequence_; }
  bool has_write_older_than(MonotonicTime time) const {
    return batch_start_time_ && *batch_start_time_ < time;
  }

 private:
  void schedule_batch();
  void start_batch();
  void start_scrub();
  void write_batch(std::shared_ptr<RecordBatch> batch, Task on_durable);

  io::EventLoop& loop_;
  std::shared_ptr<RecordTable> table_;
  StorageStatistics& statistics_;
  Function<void(const Error&)> on_error_;
  std::vector<Task> completions_;
  std::uint64_t durable_sequence_;
  // Nonzero while a scrub waits for the batch in flight.
  std::uint32_t scrub_slot_count_ = 0;
  bool is_busy_ = false;
  bool is_stopped_ = false;
  bool is_delayed_ = false;
  // start_batch was called during the delay.
  bool is_start_pending_ = false;
  std::unique_ptr<io::Timer> delay_timer_;
  std::unique_ptr<io::DiskQueue> queue_;
  // Set while a batch is in flight.
  std::optional<MonotonicTime> batch_start_time_;
  SpaceWaiter space_waiter_{loop_};
  Lifetime lifetime_;
};

}  // namespace vrlog::storage
