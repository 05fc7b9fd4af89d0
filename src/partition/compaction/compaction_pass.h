#pragma once

#include <memory>

#include "base/lifetime.h"
#include "partition/compaction/pass_worker.h"
#include "partition/context.h"

namespace vrlog::partition {

// One compaction of a partition, on its primary. It commits its ranges by increasing offset, which
// keeps the invariant of CompactionState wherever it stops. Destroying it cancels it.
class CompactionPass {
 public:
  using Callback = Function<void(Result<>)>;
  // Must report whether command has taken effect.
  using Committer = Function<void(CompactCommand, Callback)>;

  // The pass compacts the records below scan_end, as of time. It reads them once for each of
  // slice_count sets of keys. on_done never runs inside this call, and may destroy the pass.
  CompactionPass(Context& context, Offset scan_end, LogTime time, std::uint32_t slice_count,
                 Committer commit, Callback on_done);
  ~CompactionPass();

 private:
  using BatchJob = Result<> (*)(PassWorker&, io::Disk&, Bytes, Offset retained_start);

  void find_rewrite_end();
  void create_worker(Offset rewrite_end);
  PassPlan make_plan(Offset rewrite_end) const;
  void scan_slice();
  void take_survivors();
  void select_unit();
  void rewrite_unit();
  void store_range();
  void commit_range(CompactCommand command);
  // Runs job for the retained batches of [start, end), and then on_done. It reads the next batches
  // while the job runs. size bounds each read, which can otherwise go far beyond end.
  void process_batches(Offset start, Offset end, std::uint64_t size, BatchJob job, Task on_done);
  void read_batches();
  void handle_batches(const Result<Buffer>& batches, Offset start);
  // Returns a callback that passes a value on to step, and ends the pass after an error.
  template <typename Value, typename Step>
  Function<void(Result<Value>)> make_step(Step step);
  // Runs job(worker, disk) on the queue.
  template <typename Job, typename Step>
  void run_job(Job job, Step step);
  void finish_pass(Result<> result);

  struct BatchStream {
    Offset position;
    Offset end;
    std::size_t read_size = 0;
    BatchJob job = nullptr;
    Task on_done;
    bool is_reading = false;
    std::size_t job_count = 0;
  };

  Context& context_;
  const LogState& log_ = context_.state.log;
  Offset scan_end_;
  LogTime time_;
  std::uint32_t slice_count_;
  // That of the ranges which the pass has read or committed. Any other makes its next command fail.
  std::uint64_t revision_ = log_.compaction.revision;
  Committer commit_;
  Callback on_done_;
  std::unique_ptr<io::DiskQueue> queue_;
  // The event loop touches it only while no job is queued.
  std::shared_ptr<PassWorker> worker_;
  BatchStream stream_;
  std::uint32_t slice_index_ = 0;
  // The next unit to rewrite.
  std::size_t unit_index_ = 0;
  // Stored here, and not offered to Committer yet.
  std::optional<format::RangeFile> uncommitted_file_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace vrlog::partition
