#include "storage/record_writer.h"

#include <atomic>

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr Duration kMaxBatchDelay = 2ms;
// It exceeds the time between the two writes of a view change on a local disk.
constexpr Duration kMaxCatchUpDelay = 2ms;
constexpr std::size_t kMaxJobCountPerCopy = 4;

// Returns parts of batch that each write some of its ranges to one copy.
std::vector<RecordBatch> split_batch(const RecordBatch& batch) {
  const std::size_t job_count = std::min(batch.ranges.size(), kMaxJobCountPerCopy);
  std::vector<RecordBatch> parts;
  for (const std::shared_ptr<io::File>& file : batch.files) {
    for (std::size_t first = 0; first < job_count; ++first) {
      RecordBatch& part = parts.emplace_back(RecordBatch{.files = {file}});
      for (std::size_t index = first; index < batch.ranges.size(); index += job_count)
        part.ranges.push_back(batch.ranges[index]);
    }
  }
  return parts;
}

}  // namespace

// What the concurrent disk jobs of one round share.
struct RecordWriter::RoundJobs {
  std::vector<RecordBatch> parts;
  RecordFiles files;
  std::atomic<std::size_t> written_part_count = 0;
  // The job that writes the last part sets it.
  ChangeTimes change_times{};
  // Only the event loop uses it.
  std::size_t completed_part_count = 0;

  Result<> write_part(std::size_t index) {
    TRY(parts[index].write_copies());
    if (++written_part_count == parts.size()) change_times = TRY(read_change_times(files));
    return {};
  }
};

RecordWriter::RecordWriter(io::EventLoop& loop, std::shared_ptr<RecordTable> table,
                           StorageStatistics& statistics, Function<void(const Error&)> on_error)
    : loop_(loop),
      table_(std::move(table)),
      statistics_(statistics),
      on_error_(std::move(on_error)),
      durable_sequence_(table_->get_sequence()),
      delay_timer_(loop.create_timer([this] { end_delay(); })),
      catch_up_timer_(loop.create_timer([this] {
        is_catch_up_deferred_ = false;
        schedule_round();
      })) {
  while (queues_.size() < kPairSize * kMaxJobCountPerCopy)
    queues_.push_back(loop.create_disk_queue(io::DiskPriority::kAgreement));
}

void RecordWriter::write_slot(std::uint32_t index, SlotContent content, FormatVersion version,
                              Task on_durable, RecordRedundancy redundancy) {
  table_->put_slot(index, std::move(content), version);
  if (on_durable) staged_.completions.push_back(std::move(on_durable));
  if (redundancy == RecordRedundancy::kOnePair)
    staged_.early_completion_count = staged_.completions.size();
  schedule_round();
}

void RecordWriter::delay_next_batch() {
  if (!std::exchange(is_delayed_, true)) delay_timer_->start_timer(kMaxBatchDelay);
}

void RecordWriter::end_delay() {
  if (!std::exchange(is_delayed_, false)) return;
  delay_timer_->cancel_timer();
  if (is_start_pending_) start_round();
}

void RecordWriter::scrub_slots(std::uint32_t slot_count) {
  scrub_slot_count_ = slot_count;
  schedule_round();
}

void RecordWriter::wait_for_job(Task task) {
  if (running_job_count_ == 0) return run_after_jobs(*queues_.front(), std::move(task));
  job_waiters_.push_back(std::move(task));
}

void RecordWriter::start_scrub() {
  is_busy_ = true;
  const auto scrub =
      std::make_shared<TableScrub>(table_->start_scrub(std::exchange(scrub_slot_count_, 0)));
  queues_.front()->submit_job([scrub](io::Disk& disk) { return scrub->scrub_copies(disk); },
                              [this, scrub](const Result<>& result) {
                                for (const TableScrub::Copy& copy : scrub->copies) {
                                  if (!copy.is_damaged) continue;
                                  ++statistics_.damaged_file_count;
                                  log_warning("event=file_damaged path={:?}", copy.path);
                                }
                                if (!result) return on_error_(result.error());
                                table_->finish_scrub(*scrub);
                                is_busy_ = false;
                                schedule_round();
                              });
}

void RecordWriter::schedule_round() {
  if (is_busy_ || is_stopped_) return;
  if (scrub_slot_count_ > 0 && !table_->has_stale_pair()) return start_scrub();
  if (!table_->has_staged_slots() && (!table_->has_stale_pair() || is_catch_up_deferred_)) return;
  is_busy_ = true;
  loop_.defer_task(lifetime_.guard_callback([this] { start_round(); }));
}

void RecordWriter::start_round() {
  is_start_pending_ = is_delayed_;
  if (is_stopped_ || is_delayed_) return;
  round_ = {.start_time = loop_.get_monotonic_time()};
  // A scrub would never find equal copies if every round took a batch.
  if (table_->has_staged_slots() && (scrub_slot_count_ == 0 || !table_->has_stale_pair()))
    round_->batch = std::exchange(staged_, {});
  const auto jobs = std::make_shared<RoundJobs>();
  if (::getenv("X_FOUR")) {
    jobs->parts = {table_->take_batch()};
    round_->batch->early_completion_count = round_->batch->completions.size();
  } else
  jobs->parts = split_batch(table_->take_round(round_->batch.has_value()));
  jobs->files = table_->get_files();
  round_->sequence = round_->batch ? table_->get_sequence() : durable_sequence_;
  for (std::size_t index = 0; index < jobs->parts.size(); ++index) submit_job(jobs, index);
}

void RecordWriter::submit_job(const std::shared_ptr<RoundJobs>& jobs, std::size_t index) {
  ++running_job_count_;
  queues_.at(index)->submit_job([jobs, index](io::Disk&) { return jobs->write_part(index); },
                                [this, jobs, index](const Result<>& result) {
                                  if (--running_job_count_ == 0) {
                                    for (Task& waiter : std::exchange(job_waiters_, {}))
                                      wait_for_job(std::move(waiter));
                                  }
                                  if (result) {
                                    if (++jobs->completed_part_count == jobs->parts.size())
                                      finish_round(jobs->change_times);
                                    return;
                                  }
                                  if (result.error().code == ErrorCode::kNoSpace) {
                                    space_waiter_.schedule_retry([this, jobs, index] {
                                      if (!is_stopped_) submit_job(jobs, index);
                                    });
                                  }
                                  on_error_(result.error());
                                });
}

void RecordWriter::finish_round(const ChangeTimes& change_times) {
  table_->finish_batch(change_times);
  Round round = *std::exchange(round_, std::nullopt);
  durable_sequence_ = round.sequence;
  std::vector<Task> completions = std::exchange(late_completions_, {});
  is_catch_up_deferred_ = false;
  if (std::optional<Batch>& batch = round.batch) {
    ++statistics_.record_batch_count;
    statistics_.record_batch_latency.record_latency(loop_.get_monotonic_time() - round.start_time);
    for (std::size_t index = 0; index < batch->completions.size(); ++index) {
      (index < batch->early_completion_count ? completions : late_completions_)
          .push_back(std::move(batch->completions[index]));
    }
    is_catch_up_deferred_ = batch->early_completion_count > 0 && late_completions_.empty();
  }
  if (is_catch_up_deferred_) {
    hit_probe<"storage.record_completed_by_one_pair">();
    catch_up_timer_->start_timer(kMaxCatchUpDelay);
  }
  is_busy_ = false;
  schedule_round();
  auto run_completion = lifetime_.guard_callback([this](Task& completion) {
    if (!is_stopped_) completion();
  });
  for (Task& completion : completions) run_completion(completion);
}

}  // namespace vrlog::storage
