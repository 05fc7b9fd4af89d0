#pragma once

#include "storage/segment/segment_retention.h"

namespace vrlog::storage {

// Frees the expired prefix of a log's first segment: it copies the retained batches to a new
// segment that begins at the start, and deletes the old one. A shard copies one segment at a time.
// On a disk without space for the copy, it punches a hole into the old one instead.
//
// Invariant: a boot removes a segment that the checkpoint does not list, so every checkpoint from
// the one that starts a trim lists the new base offset.
class SegmentTrimmer {
 public:
  SegmentTrimmer(const SegmentParts& parts, SegmentRetention& retention)
      : parts_(parts), retention_(retention) {}

  // Call it when a checkpoint with this start has become durable. It trims if the prefix takes more
  // than min_size bytes, and repeats a failed attempt until the start changes. Without
  // min_size, it also trims a prefix inside the first block, and a hole does not end the trim.
  void schedule_trim(Offset start, std::optional<std::uint64_t> min_size);
  bool is_trimming() const { return trim_ != nullptr; }
  // Repeats a call of schedule_trim that the deletion limit has blocked.
  void resume_trim();
  // Punches a hole below the start without waiting for a checkpoint. Call it after each write that
  // finds no space. Until a boot has applied that start again, it can take the hole for damage.
  void deallocate_expired_prefix();
  // Returns the base offset of the segment that a trim may be creating.
  std::optional<Offset> find_new_base_offset() const;
  void stop_trimming() { is_stopped_ = true; }

 private:
  struct Trim;
  using Request = std::pair<Offset, std::optional<std::uint64_t>>;

  // Whether the log still begins at the trim's start, in the file that it copies.
  bool is_current() const;
  void start_timer(Duration delay);
  void start_attempt();
  void open_copy(std::uint64_t prefix_size);
  void record_hole(const SegmentName& name, Offset start, std::uint64_t prefix_size);
  void copy_batches();
  void replace_segment();
  // Returns a callback that runs on_success, or ends the attempt.
  Function<void(const Result<>&)> make_step(Task on_success);
  void end_attempt(bool should_retry);

  const SegmentParts& parts_;
  SegmentRetention& retention_;
  std::shared_ptr<Trim> trim_;
  std::unique_ptr<io::Timer> timer_;
  // The arguments of the last call of schedule_trim that found no trim running.
  Request last_request_;
  // A checkpoint that became durable during a trim.
  std::optional<Request> next_request_;
  std::optional<Request> postponed_request_;
  // Held while deallocate_expired_prefix works, so that no rewrite replaces the file.
  Permit deallocation_permit_;
  // The start of its last attempt.
  Offset deallocated_end_;
  bool is_stopped_ = false;
};

}  // namespace vrlog::storage
