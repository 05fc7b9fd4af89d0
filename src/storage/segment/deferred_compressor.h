#pragma once

#include "storage/segment/segment_reader.h"

namespace vrlog::storage {

class SegmentListener;

// Rewrites the segments that have deferred blocks, which an overloaded shard stored uncompressed.
// A shard rewrites one segment at a time, in short steps, and only while it is not overloaded.
class DeferredCompressor {
 public:
  // queue is the one that repairs and deletes the log's files.
  DeferredCompressor(SegmentCache& cache, SegmentTable& table, SegmentWriter& writer,
                     SegmentReader& reader, io::DiskQueue& queue, SegmentListener& listener)
      : cache_(cache),
        table_(table),
        writer_(writer),
        reader_(reader),
        queue_(queue),
        listener_(listener) {}

  // Call it after SegmentTable::mark_deferred.
  void schedule_rewrite();
  // While this is true, no file may be repaired or removed.
  bool is_renaming() const { return is_renaming_; }
  // Unless it is renaming, the running rewrite starts again after the jobs that are queued next.
  void cancel_rewrite();
  void stop_rewriting();

 private:
  struct Rewrite;

  void start_timer(Duration delay);
  void handle_timer();
  void try_start_rewrite(Offset base_offset);
  void finish_step(const Result<>& result);
  void replace_file();
  void end_rewrite();

  SegmentCache& cache_;
  SegmentTable& table_;
  SegmentWriter& writer_;
  SegmentReader& reader_;
  io::DiskQueue& queue_;
  SegmentListener& listener_;
  // Exists while a segment has deferred blocks.
  std::unique_ptr<io::Timer> timer_;
  std::shared_ptr<Rewrite> rewrite_;
  Permit permit_;
  bool is_renaming_ = false;
  bool is_stopped_ = false;
};

}  // namespace vrlog::storage
