#pragma once

#include "storage/segment/block_repair.h"
#include "storage/segment/damage_inspection.h"
#include "storage/segment/segment_parts.h"

namespace vrlog::storage {

// Finds damage in the files of one SegmentLog, and overwrites it.
class SegmentRepairer {
 public:
  explicit SegmentRepairer(const SegmentParts& parts) : parts_(parts) {}

  // Overwrites the damage that batches, which passed check_batch_sequence, cover.
  void repair_batches(Buffer batches, Function<void(Result<>)> on_done);
  // The same for the first megabytes of blocks, which passed check_block_sequence.
  void repair_from_blocks(Buffer blocks, Function<void(Result<>)> on_done);
  // The same with no peer. Returns kCorruption unless parity or a saved page restores the batch at
  // offset.
  void repair_from_parity(Offset offset, Function<void(Result<>)> on_done);
  // The same with the bytes that inspect_damage has returned for offset on several replicas.
  void repair_from_damaged_blocks(Offset offset, std::vector<Buffer> copies,
                                  Function<void(Result<>)> on_done);
  // Inspects the first damaged range from start. Fails unless its first record is beyond repair
  // without a peer. Reads then find the intact block that follows.
  void inspect_damage(Offset start, std::size_t max_size,
                      Function<void(Result<InspectedDamage>)> on_done);
  // Verifies about max_size more bytes, and reports the count, or 0 once a pass has reached limit.
  void scrub_batches(Offset limit, std::size_t max_size, Function<void(std::size_t)> on_done);
  // The offsets that the last scrub_batches found intact, and the checksum of their batches.
  const std::pair<OffsetInterval, Checksum>& get_scrub_digest() const { return scrub_digest_; }

  // Starts a segment at the log's start, with all of its offsets damaged.
  void replace_first_segment();
  // range ends at the next segment or at the log's end.
  void insert_damaged_segment(OffsetInterval range);
  void stop_repairing() { is_closed_ = true; }

 private:
  void start_repair(SegmentReader::Location location, Buffer batches,
                    Function<void(Result<>)> on_done);
  Result<> finish_repair(Offset segment_base, OffsetInterval range, const RepairResult& result);

  const SegmentParts& parts_;
  Offset scrub_offset_;
  std::pair<OffsetInterval, Checksum> scrub_digest_;
  bool is_closed_ = false;
};

}  // namespace vrlog::storage
