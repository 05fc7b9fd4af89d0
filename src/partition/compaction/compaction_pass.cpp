#include "partition/compaction/compaction_pass.h"

#include "base/checksum.h"

namespace vrlog::partition {
namespace {

constexpr std::size_t kReadSize = std::size_t{1} << 20U;
constexpr std::size_t kMaxQueuedJobCount = 2;
// A file exists beside those that it replaces until the next checkpoint, so it is a small share of
// the partition. Each costs several syncs on every replica.
constexpr std::uint64_t kMinRangeFileCount = 16;
constexpr std::uint64_t kMinRangeFileSize = std::uint64_t{2} << 20U;

}  // namespace

template <typename Value, typename Step>
Function<void(Result<Value>)> CompactionPass::make_step(Step step) {
  return lifetime_->guard_callback([this, step = std::move(step)](Result<Value> result) mutable {
    if (!result) {
      finish_pass(tl::make_unexpected(result.error()));
    } else if constexpr (std::is_void_v<Value>) {
      step();
    } else {
      step(*std::move(result));
    }
  });
}

template <typename Job, typename Step>
void CompactionPass::run_job(Job job, Step step) {
  using Value = typename std::invoke_result_t<Job, PassWorker&, io::Disk&>::value_type;
  queue_->submit_job(
      [worker = worker_, job = std::move(job)](io::Disk& disk) { return job(*worker, disk); },
      make_step<Value>(std::move(step)));
}

CompactionPass::CompactionPass(Context& context, Offset scan_end, LogTime time,
                               std::uint32_t slice_count, Committer commit, Callback on_done)
    : context_(context),
      scan_end_(scan_end),
      time_(time),
      slice_count_(slice_count),
      commit_(std::move(commit)),
      on_done_(std::move(on_done)),
      queue_(context.loop.create_disk_queue(io::DiskPriority::kCompaction)) {
  context.loop.post_task(lifetime_->guard_callback([this] { find_rewrite_end(); }));
}

CompactionPass::~CompactionPass() {
  if (uncommitted_file_) context_.ranges.discard_file(*uncommitted_file_);
  // Closing a large scratch file takes long.
  if (worker_) context_.host.release_in_background(std::move(worker_));
}

void CompactionPass::finish_pass(Result<> result) {
  lifetime_.emplace();
  context_.loop.defer_task(lifetime_->guard_callback(
      [this, result = std::move(result)] { std::exchange(on_done_, nullptr)(result); }));
}

// The last batch that a consumer can read stays as it is. Most clients reach the end of a log only
// by receiving the batch that ends there.
void CompactionPass::find_rewrite_end() {
  if (scan_end_ <= log_.get_segment_start()) return create_worker(log_.get_segment_start());
  if (scan_end_ < log_.get_decided_end()) return create_worker(scan_end_);
  context_.records.read_batch(scan_end_ - 1, make_step<Buffer>([this](const Buffer& batch) {
                                create_worker(BatchView(batch).get_base_offset());
                              }));
}

PassPlan CompactionPass::make_plan(Offset rewrite_end) const {
  const CompactionPolicy& policy = context_.config.compaction.value();
  PassPlan plan{
      .group = context_.group,
      .ranges = log_.compaction.ranges,
      .segment_start = log_.get_segment_start(),
      .rewrite_end = rewrite_end,
      .scan_end = std::max(scan_end_, rewrite_end),
      .tombstone_end = log_.compaction.find_end_at_time(time_ - policy.delete_retention_ms),
      .is_invisible =
          [aborted_ranges = log_.transactions.list_aborted_ranges(log_.start_offset, scan_end_)](
              BatchView batch) { return batch.is_marker() || is_aborted(batch, aborted_ranges); },
      .range_file_size = std::min<std::size_t>(
          context_.cache.get_options().range_file_size,
          std::max(log_.get_retained_size() / kMinRangeFileCount, kMinRangeFileSize))};
  for (const RetentionSpan& span : log_.spans) plan.span_ends.push_back(span.end_offset);
  return plan;
}

void CompactionPass::create_worker(Offset rewrite_end) {
  using File = std::unique_ptr<io::File>;
  auto on_opened = [this, rewrite_end](File key_file, File offset_file) {
    const storage::SegmentOptions& options = context_.cache.get_options();
    // The map takes three quarters of the memory, and each of the two stores an eighth.
    const std::size_t eighth = options.compaction_memory_size / 8;
    const SpillStore::SpaceCheck check_space = context_.ranges.make_space_check();
    // With a random seed, no producer can choose keys that collide.
    auto hash_key = [seed = Checksum{context_.loop.generate_random()}](Bytes key) {
      return compute_checksum(key, seed).value;
    };
    worker_ = std::make_shared<PassWorker>(
        make_plan(rewrite_end),
        SurvivorFinder(SpillStore(std::move(key_file), check_space, eighth), 6 * eighth, hash_key),
        SpillStore(std::move(offset_file), check_space, eighth));
    scan_slice();
  };
  context_.ranges.open_scratch_file(make_step<File>([this, on_opened](File key_file) {
    context_.ranges.open_scratch_file(
        make_step<File>([on_opened, key_file = std::move(key_file)](File offset_file) mutable {
          on_opened(std::move(key_file), std::move(offset_file));
        }));
  }));
}

void CompactionPass::process_batches(Offset start, Offset end, std::uint64_t size, BatchJob job,
                                     Task on_done) {
  stream_ = {.position = start,
             .end = end,
             .read_size = std::min<std::uint64_t>(size, kReadSize),
             .job = job,
             .on_done = std::move(on_done)};
  read_batches();
}

void CompactionPass::read_batches() {
  if (stream_.is_reading || stream_.job_count == kMaxQueuedJobCount) return;
  stream_.position = std::max(stream_.position, log_.start_offset);
  if (stream_.position >= stream_.end) {
    if (stream_.job_count == 0) std::exchange(stream_.on_done, nullptr)();
    return;
  }
  stream_.is_reading = true;
  context_.records.read_batches(
      stream_.position, stream_.read_size,
      lifetime_->guard_callback([this, start = stream_.position](const Result<Buffer>& batches) {
        stream_.is_reading = false;
        handle_batches(batches, start);
      }));
}

void CompactionPass::handle_batches(const Result<Buffer>& batches, Offset start) {
  if (start < log_.start_offset) return read_batches();
  if (!batches) return finish_pass(tl::make_unexpected(batches.error()));
  stream_.position = storage::find_end_offset(*batches);
  ++stream_.job_count;
  run_job(
      [job = stream_.job, retained_start = log_.start_offset,
       bytes = batches->slice(0, storage::measure_batches_before(*batches, stream_.end))](
          PassWorker& worker, io::Disk& disk) { return job(worker, disk, bytes, retained_start); },
      [this] {
        --stream_.job_count;
        read_batches();
      });
  read_batches();
}

void CompactionPass::scan_slice() {
  worker_->select_slice(slice_index_, slice_count_);
  process_batches(
      {}, worker_->get_plan().scan_end, kReadSize,
      [](PassWorker& worker, io::Disk& disk, Bytes batches, Offset /*retained_start*/) {
        return worker.scan_batches(disk, batches);
      },
      [this] { take_survivors(); });
}

void CompactionPass::take_survivors() {
  run_job([](PassWorker& worker, io::Disk& disk) { return worker.take_survivors(disk); },
          [this](bool is_last) {
            if (!is_last) return take_survivors();
            if (++slice_index_ < slice_count_) return scan_slice();
            for (const PassWorker::Unit& unit : worker_->get_units())
              context_.cache.get_statistics().compaction_input_bytes += unit.size;
            select_unit();
          });
}

// A range that loses no record is rewritten only to merge it with a neighbour, and only if it is
// small.
void CompactionPass::select_unit() {
  const std::vector<PassWorker::Unit>& units = worker_->get_units();
  const std::size_t max_size = worker_->get_plan().range_file_size;
  const auto is_final = [&](std::size_t index) {
    return index == units.size() ||
           (units[index].is_unchanged() && units[index].size > max_size / 4);
  };
  if (worker_->has_open_range()) {
    const bool is_full = is_final(unit_index_) || worker_->is_range_full(units[unit_index_]);
    return is_full ? store_range() : rewrite_unit();
  }
  for (; unit_index_ < units.size(); ++unit_index_) {
    const PassWorker::Unit& unit = units[unit_index_];
    if (!unit.is_unchanged() || (!is_final(unit_index_) && !is_final(unit_index_ + 1) &&
                                 unit.size + units[unit_index_ + 1].size <= max_size))
      return rewrite_unit();
  }
  finish_pass({});
}

void CompactionPass::rewrite_unit() {
  const std::size_t index = unit_index_++;
  const auto finish_unit = [this] {
    run_job([start = log_.start_offset](PassWorker& worker,
                                        io::Disk& /*disk*/) { return worker.finish_unit(start); },
            [this] { select_unit(); });
  };
  const auto rewrite_batches = [](PassWorker& worker, io::Disk& /*disk*/, Bytes batches,
                                  Offset retained_start) {
    return worker.rewrite_batches(batches, retained_start);
  };
  run_job([index](PassWorker& worker, io::Disk& /*disk*/) { return worker.start_unit(index); },
          [=, this] {
            const PassWorker::Unit& unit = worker_->get_units()[index];
            process_batches(unit.start, unit.end, unit.size, rewrite_batches, finish_unit);
          });
}

void CompactionPass::store_range() {
  const auto build_range = [revision = ++revision_, epoch = log_.get_leader_epoch()](
                               PassWorker& worker, io::Disk& /*disk*/) -> Result<BuiltRange> {
    return worker.finish_range(revision, epoch);
  };
  run_job(build_range, [this](BuiltRange range) {
    if (!range.command.result) return commit_range(std::move(range.command));
    uncommitted_file_ = range.command.result->file;
    auto on_stored = [this, command = std::move(range.command)] {
      context_.host.replicate_range_file(
          command.result->file, make_step<void>([this, command] { commit_range(command); }));
    };
    context_.ranges.import_blocks(*uncommitted_file_, 0, std::move(range.blocks),
                                  make_step<void>(std::move(on_stored)));
  });
}

void CompactionPass::commit_range(CompactCommand command) {
  uncommitted_file_.reset();
  if (unit_index_ == worker_->get_units().size())
    command.examined_end = worker_->get_plan().scan_end;
  std::int64_t removed_size = 0;
  for (const SpanReduction& reduction : command.reductions) removed_size += reduction.size;
  commit_(std::move(command), make_step<void>([this, removed_size] {
            context_.cache.get_statistics().compaction_removed_bytes +=
                std::max<std::int64_t>(removed_size, 0);
            select_unit();
          }));
}

}  // namespace vrlog::partition
