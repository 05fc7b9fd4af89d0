#pragma once

#include "storage/checkpoint_format.h"
#include "storage/segment/damage_markers.h"
#include "storage/segment/salvage_reader.h"
#include "storage/segment/segment_retention.h"

namespace vrlog::storage {

class SegmentLog;

// Returns whether the batches of run differ from the offsets that it declares.
bool is_run_damaged(const RecordRun& run);

// Reconciles the files of one SegmentLog with a checkpoint, at boot or after a state transfer.
class SegmentRecovery {
 public:
  SegmentRecovery(SegmentLog& log, const SegmentParts& parts, SegmentRetention& retention,
                  DamageMarkers& damage_markers)
      : log_(log), parts_(parts), retention_(retention), damage_markers_(damage_markers) {}

  // Lists the directory, blocking. The log then ends where its last file starts, because only a
  // checkpoint can tell how much of that file is durable.
  Result<> open_segments();
  // Takes the runs of the checkpoint that remove_unlisted_segments and adopt_checkpoint receive.
  void set_carried_runs(std::vector<RecordRun> runs) { boot_runs_ = std::move(runs); }
  // Precedes adopt_range. Removes the other segments between the first of base_offsets and end.
  void remove_unlisted_segments(const std::vector<Offset>& base_offsets, Offset end);
  // Declares that the files should hold range, as a checkpoint says. What they lack is damage.
  void adopt_range(OffsetInterval range);
  // The same, but at boot the carried runs replace whatever the files hold from their start on. It
  // blocks if a run is damaged.
  Result<> adopt_checkpoint(OffsetInterval range);
  // Follows adopt_checkpoint. If the checkpoint lists a segment at base_offset whose files are
  // gone, its records are repaired into a file of layout, and not into a predecessor with another
  // layout.
  void restore_lost_segment(Offset base_offset, SegmentLayout layout);
  // Follows restore_lost_segment. Reads the other segments whose files are gone and the ranges that
  // have a damage marker, and so records their damage, unless an earlier repair has ended it.
  void verify_suspected_ranges();
  // Reads the batches at start that the last file of an earlier process holds beyond the log's end.
  // Returns no bytes once the log has been appended to or truncated.
  void read_unadopted_batches(Offset start, Function<void(Result<Buffer>)> on_done);
  // range is that of the current applied state. If only an expiry marker has raised the start above
  // it, the marker belongs to another history, and the offsets between them become damage.
  void drop_unconfirmed_start(OffsetInterval range);

  // Returns the segments that open_segments has found, once.
  std::vector<Offset> take_found_base_offsets() { return std::exchange(found_base_offsets_, {}); }
  void handle_append() { unadopted_reader_.reset(); }
  // The log has discarded the segments from end on, so their missing files are no damage.
  void handle_truncation(Offset end) {
    unadopted_reader_.reset();
    std::erase_if(missing_base_offsets_, [end](Offset base_offset) { return base_offset >= end; });
  }

 private:
  // Covers the offsets below the first file with damaged segments. Those that the checkpoint lists
  // below end keep their base offsets.
  void restore_leading_segments(Offset end);
  Result<> write_runs_to_files(std::span<const RecordRun> runs);

  SegmentLog& log_;
  const SegmentParts& parts_;
  SegmentRetention& retention_;
  DamageMarkers& damage_markers_;
  // Null unless the files may extend beyond the log's end. Only disk jobs use the reader.
  std::shared_ptr<SalvageReader> unadopted_reader_;
  std::vector<Offset> found_base_offsets_;
  // The segments that boot found with no data file. adopt_range learns where the last one ends.
  std::vector<Offset> missing_base_offsets_;
  // The segments that the checkpoint lists, and of which boot found no file at all.
  std::vector<Offset> lost_base_offsets_;
  // From set_carried_runs until adopt_checkpoint.
  std::vector<RecordRun> boot_runs_;
};

}  // namespace vrlog::storage
