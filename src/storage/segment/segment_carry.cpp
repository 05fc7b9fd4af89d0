// The members of SegmentLog for the batches that a checkpoint carries instead of syncing them.

#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/segment_log.h"

namespace vrlog::storage {
namespace {

// A log that adds more between two checkpoints is not slow, and syncs its own file.
constexpr std::size_t kMaxRunSize = 64 << 10;

bool is_run_damaged(const RecordRun& run) {
  return check_batch_sequence(run.batches).value_or(OffsetInterval{}) !=
         OffsetInterval{run.start, run.end};
}

Result<> write_segment(io::Disk& disk, const SegmentName& name, const Buffer& batches) {
  const std::unique_ptr<io::File> file =
      TRY(disk.open_file(name.get_data_path(), {.is_writable = true, .should_create = true}));
  TRY(write_batches(*file, name, {.offset = name.base_offset}, {&batches, 1}));
  TRY(file->sync_data());
  return disk.sync_directory(name.directory);
}

}  // namespace

std::optional<CarriedRecords> SegmentLog::carry_batches(OffsetInterval carried, Offset end) {
  cache_.defer_small_writes();
  const Offset start = writer_.get_synced_end();
  if (start >= end || !tail_.contains(start) || start != writer_.get_written_end() ||
      start < table_.get_start() || start < table_.get_last_base_offset()) {
    return std::nullopt;
  }
  const bool keeps_runs = carried.start == start && carried.end > start && carried.end <= end;
  RecordRun run{keeps_runs ? carried.end : start, end, table_.get_name(start).layout.value};
  if (run.start < end) {
    const Buffer batches = tail_.read_batches(run.start, kMaxRunSize);
    run.batches = batches.slice(0, measure_batches_before(batches, end));
    if (run.batches.size() > kMaxRunSize || is_run_damaged(run)) return std::nullopt;
  }
  return CarriedRecords{keeps_runs, std::move(run)};
}

Result<> SegmentLog::adopt_checkpoint(OffsetInterval range) {
  const std::vector<RecordRun> carried_runs = std::exchange(boot_runs_, {});
  const std::span runs(carried_runs);
  adopt_range({range.start, runs.empty() ? range.end : runs.front().start});
  if (runs.empty()) return {};
  hit_probe<"segment.runs_restored">();
  cache_.defer_small_writes();
  const auto last_damaged = std::find_if(runs.rbegin(), runs.rend(), is_run_damaged);
  const auto file_count = static_cast<std::size_t>(runs.rend() - last_damaged);
  if (file_count > 0) TRY(write_runs_to_files(runs.first(file_count)));
  for (const RecordRun& run : runs.subspan(file_count)) {
    TRY(append_batches(run.batches, SegmentLayout{run.segment_layout}));
  }
  return {};
}

// Only a file can have a hole that a peer repairs, so each run becomes a segment.
Result<> SegmentLog::write_runs_to_files(std::span<const RecordRun> runs) {
  if (runs.back().end <= committed_start_) return {};
  io::Disk& disk = cache_.get_loop().get_disk();
  discard_batches_from(runs.front().start);
  TRY(remove_segments(disk, writer_.take_discarded_names()));
  for (const RecordRun& run : runs) {
    if (run.end <= committed_start_) continue;
    const OffsetInterval range{std::max(run.start, committed_start_), run.end};
    table_.insert_segment(range.start, SegmentLayout{run.segment_layout});
    table_.advance_range({.end = range.end});
    const Buffer batches = is_run_damaged(run) ? Buffer() : run.batches;
    const std::size_t expired_size = measure_batches_before(batches, range.start);
    const Result<> written =
        write_segment(disk, table_.get_name(range.start),
                      batches.slice(expired_size, batches.size() - expired_size));
    if (!written || batches.empty()) damage_.add_range(range);
  }
  writer_.discard_below(runs.back().end);
  return {};
}

}  // namespace vrlog::storage
