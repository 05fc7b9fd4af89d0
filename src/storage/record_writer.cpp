#include "storage/record_writer.h"

#include "base/log.h"

namespace vrlog::storage {
namespace {

constexpr Duration kMaxBatchDelay = 2ms;

}  // namespace

RecordWriter::RecordWriter(io::EventLoop& loop, std::shared_ptr<RecordTable> table,
                           StorageStatistics& statistics, Function<void(const Error&)> on_error)
    : loop_(loop),
      table_(std::move(table)),
      statistics_(statistics),
      on_error_(std::move(on_error)),
      durable_sequence_(table_->get_sequence()),
      delay_timer_(loop.create_timer([this] { end_delay(); })),
      queue_(loop.create_disk_queue(io::DiskPriority::kAgreement)) {}

void RecordWriter::write_slot(std::uint32_t index, SlotContent content, FormatVersion version,
                              Task on_durable) {
  table_->put_slot(index, std::move(content), version);
  if (on_durable) completions_.push_back(std::move(on_durable));
  schedule_batch();
}

void RecordWriter::delay_next_batch() {
  if (!std::exchange(is_delayed_, true)) delay_timer_->start_timer(kMaxBatchDelay);
}

void RecordWriter::end_delay() {
  if (!std::exchange(is_delayed_, false)) return;
  delay_timer_->cancel_timer();
  if (is_start_pending_) start_batch();
}

void RecordWriter::scrub_slots(std::uint32_t slot_count) {
  scrub_slot_count_ = slot_count;
  schedule_batch();
}

void RecordWriter::start_scrub() {
  is_busy_ = true;
  const auto scrub =
      std::make_shared<TableScrub>(table_->start_scrub(std::exchange(scrub_slot_count_, 0)));
  queue_->submit_job([scrub](io::Disk& disk) { return scrub->scrub_copies(disk); },
                     [this, scrub](const Result<>& result) {
                       for (const TableScrub::Copy& copy : scrub->copies) {
                         if (!copy.is_damaged) continue;
                         ++statistics_.damaged_file_count;
                         log_warning("event=file_damaged path={:?}", copy.path);
                       }
                       if (!result) return on_error_(result.error());
                       table_->finish_scrub(*scrub);
                       is_busy_ = false;
                       schedule_batch();
                     });
}

void RecordWriter::schedule_batch() {
  if (!is_busy_ && !is_stopped_ && scrub_slot_count_ > 0) start_scrub();
  if (is_busy_ || !table_->has_staged_slots()) return;
  is_busy_ = true;
  loop_.defer_task(lifetime_.guard_callback([this] { start_batch(); }));
}

void RecordWriter::start_batch() {
  is_start_pending_ = is_delayed_;
  if (is_stopped_ || is_delayed_) return;
  const auto batch = std::make_shared<RecordBatch>(table_->take_batch());
  batch_start_time_ = loop_.get_monotonic_time();
  write_batch(
      batch, [this, completions = std::exchange(completions_, {}),
              sequence = table_->get_sequence(), start_time = *batch_start_time_]() mutable {
        batch_start_time_.reset();
        durable_sequence_ = sequence;
        ++statistics_.record_batch_count;
        statistics_.record_batch_latency.record_latency(loop_.get_monotonic_time() - start_time);
        is_busy_ = false;
        schedule_batch();
        auto run_completion = lifetime_.guard_callback([this](Task& completion) {
          if (!is_stopped_) completion();
        });
        for (Task& completion : completions) run_completion(completion);
      });
}

void RecordWriter::write_batch(std::shared_ptr<RecordBatch> batch, Task on_durable) {
  // A retry continues with the failed copy, so that a crash never finds two torn ones.
  const auto write_remaining_copies = [batch](io::Disk&) -> Result<ChangeTimes> {
    for (std::size_t& copy = batch->written_copy_count; copy < batch->files.size(); ++copy) {
      TRY(RecordBatch{.files = {batch->files[copy]}, .ranges = batch->ranges}.write_copies());
    }
    return batch->read_change_times();
  };
  queue_->submit_job(
      write_remaining_copies, [this, batch = std::move(batch), on_durable = std::move(on_durable)](
                                  const Result<ChangeTimes>& result) mutable {
        if (result) {
          table_->finish_batch(*result);
          return on_durable();
        }
        if (result.error().code == ErrorCode::kNoSpace) {
          space_waiter_.schedule_retry([this, batch, on_durable = std::move(on_durable)]() mutable {
            if (!is_stopped_) write_batch(batch, std::move(on_durable));
          });
        }
        on_error_(result.error());
      });
}

}  // namespace vrlog::storage
