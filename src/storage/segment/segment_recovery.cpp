#include "storage/segment/segment_recovery.h"

#include <ranges>

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/segment_log.h"

namespace vrlog::storage {
namespace {

Result<> write_segment(io::Disk& disk, const SegmentName& name, const Buffer& batches) {
  const std::unique_ptr<io::File> file =
      TRY(disk.open_file(name.get_data_path(), {.is_writable = true, .should_create = true}));
  TRY(write_batches(*file, name, {.offset = name.base_offset}, {&batches, 1}));
  TRY(file->sync_data());
  return disk.sync_directory(name.directory);
}

}  // namespace

bool is_run_damaged(const RecordRun& run) {
  return check_batch_sequence(run.batches).value_or(OffsetInterval{}) !=
         OffsetInterval{run.start, run.end};
}

Result<> SegmentRecovery::open_segments() {
  const std::vector<ListedSegment> segments =
      TRY(list_segments(parts_.cache.get_loop().get_disk(), parts_.table.get_directory()));
  for (const ListedSegment& segment : segments) {
    parts_.table.insert_segment(segment.base_offset, segment.layout);
    found_base_offsets_.push_back(segment.base_offset);
    if (!segment.has_data) missing_base_offsets_.push_back(segment.base_offset);
  }
  if (!segments.empty()) {
    unadopted_reader_ =
        std::make_shared<SalvageReader>(parts_.table.get_directory(), parts_.table.get_group());
  }
  TRY(retention_.load_expiry_markers());
  TRY(damage_markers_.load_markers());
  parts_.writer.discard_below(parts_.table.get_end());
  parts_.table.set_start(parts_.table.get_first_base_offset());
  return {};
}

void SegmentRecovery::remove_unlisted_segments(const std::vector<Offset>& base_offsets,
                                               Offset end) {
  if (base_offsets.empty()) return;
  std::ranges::set_difference(base_offsets, parts_.table.list_base_offsets(),
                              std::back_inserter(lost_base_offsets_));
  // The writer removes the later files, in order with the writes that replace them.
  if (!boot_runs_.empty()) end = boot_runs_.front().start;
  for (const Offset offset : parts_.table.list_base_offsets()) {
    if (offset < base_offsets.front() || offset >= end ||
        std::ranges::binary_search(base_offsets, offset))
      continue;
    const SegmentName name = parts_.table.remove_segment(offset);
    log_warning("event=leftover_segment_removed group={} path={:?}", name.group,
                name.get_data_path());
    std::erase(missing_base_offsets_, offset);
    retention_.remove_files({name});
  }
}

void SegmentRecovery::adopt_range(OffsetInterval range) {
  if (range.end > parts_.table.get_end()) parts_.writer.discard_below(range.end);
  retention_.adopt_start(range.start);
  parts_.table.advance_range(range);
  if (parts_.table.get_first_base_offset() > parts_.table.get_start()) {
    // A restore can leave a marker behind, so it counts only if records of the checkpoint are gone.
    if (parts_.table.get_start() >= range.end) {
      log_.discard_batches_from(range.end);
    } else {
      retention_.adopt_expiry_marker();
    }
  }
  for (const Offset base_offset : std::exchange(missing_base_offsets_, {})) {
    if (base_offset >= parts_.table.get_first_base_offset() && base_offset < range.end) {
      parts_.damage.add_range(parts_.table.find_segment(base_offset));
    }
  }
  if (parts_.table.get_first_base_offset() > parts_.table.get_start()) {
    hit_probe<"segment.first_segment_missing">();
    restore_leading_segments(range.end);
  }
}

void SegmentRecovery::drop_unconfirmed_start(OffsetInterval range) {
  if (!retention_.take_unconfirmed_start() || range.start >= retention_.get_committed_start())
    return;
  log_warning("event=leftover_expiry_marker_removed group={} marker_offset={} start_offset={}",
              parts_.table.get_group(), retention_.get_committed_start(), range.start);
  retention_.lower_start(range.start);
  log_.discard_batches_from(range.end);
  adopt_range(range);
}

Result<> SegmentRecovery::adopt_checkpoint(OffsetInterval range) {
  const std::vector<RecordRun> carried_runs = std::exchange(boot_runs_, {});
  const std::span runs(carried_runs);
  adopt_range({range.start, runs.empty() ? range.end : runs.front().start});
  if (runs.empty()) return {};
  hit_probe<"segment.runs_restored">();
  parts_.cache.defer_small_writes();
  const auto last_damaged = std::find_if(runs.rbegin(), runs.rend(), is_run_damaged);
  const auto file_count = static_cast<std::size_t>(runs.rend() - last_damaged);
  if (file_count > 0) TRY(write_runs_to_files(runs.first(file_count)));
  for (const RecordRun& run : runs.subspan(file_count)) {
    TRY(log_.append_batches(run.batches, SegmentLayout{run.segment_layout}));
  }
  return {};
}

// Only a file can have a hole that a peer repairs, so each run becomes a segment.
Result<> SegmentRecovery::write_runs_to_files(std::span<const RecordRun> runs) {
  if (runs.back().end <= retention_.get_committed_start()) return {};
  io::Disk& disk = parts_.cache.get_loop().get_disk();
  log_.discard_batches_from(runs.front().start);
  TRY(remove_segments(disk, parts_.writer.take_discarded_names()));
  for (const RecordRun& run : runs) {
    if (run.end <= retention_.get_committed_start()) continue;
    const OffsetInterval range{std::max(run.start, retention_.get_committed_start()), run.end};
    parts_.table.insert_segment(range.start, SegmentLayout{run.segment_layout});
    parts_.table.advance_range({.end = range.end});
    const Buffer batches = is_run_damaged(run) ? Buffer() : run.batches;
    const std::size_t expired_size = measure_batches_before(batches, range.start);
    const Result<> written =
        write_segment(disk, parts_.table.get_name(range.start),
                      batches.slice(expired_size, batches.size() - expired_size));
    if (!written || batches.empty()) parts_.damage.add_range(range);
  }
  parts_.writer.discard_below(runs.back().end);
  return {};
}

void SegmentRecovery::restore_leading_segments(Offset end) {
  for (const Offset base_offset : std::views::reverse(lost_base_offsets_)) {
    const Offset next_base_offset = parts_.table.get_first_base_offset();
    if (base_offset > parts_.table.get_start() && base_offset < std::min(next_base_offset, end))
      log_.get_repairer().insert_damaged_segment({base_offset, next_base_offset});
  }
  log_.get_repairer().replace_first_segment();
}

void SegmentRecovery::restore_lost_segment(Offset base_offset, SegmentLayout layout) {
  if (std::erase(lost_base_offsets_, base_offset) == 0 || base_offset <= parts_.table.get_start() ||
      base_offset >= parts_.table.get_end() || parts_.table.get_name(base_offset).layout == layout)
    return;
  parts_.table.insert_segment(base_offset, layout);
  parts_.damage.add_range(parts_.table.find_segment(base_offset));
}

void SegmentRecovery::verify_suspected_ranges() {
  damage_markers_.verify_marked_ranges();
  Offset limit = parts_.writer.get_written_end();
  for (const Offset base_offset : std::views::reverse(lost_base_offsets_)) {
    if (base_offset <= parts_.table.get_start() || base_offset >= limit) continue;
    // One read finds all that is missing from the end of a file.
    limit = parts_.table.find_segment(base_offset).start;
    if (limit < base_offset) log_.read_batches(base_offset, 1, [](const Result<Buffer>&) {});
  }
}

void SegmentRecovery::read_unadopted_batches(Offset start, Function<void(Result<Buffer>)> on_done) {
  if (!unadopted_reader_ || start == Offset{INT64_MAX}) return on_done(Buffer());
  parts_.maintenance_queue.submit_job(
      [reader = unadopted_reader_, start](io::Disk& disk) {
        return reader->read_range(disk, {start, Offset{INT64_MAX}}).map([&](const Buffer& batches) {
          return !batches.empty() && BatchView(batches).get_base_offset() <= start ? batches
                                                                                   : Buffer();
        });
      },
      std::move(on_done));
}

}  // namespace vrlog::storage
