#pragma once

#include <array>
#include <map>
#include <set>

#include "storage/files.h"
#include "storage/shard_witness.h"

namespace vrlog::storage {

inline constexpr std::size_t kSlotSize = 512;
inline constexpr std::uint32_t kSlotsPerBlock = io::kBlockSize / kSlotSize;
// Releases up to 1.6.0 discard the WAL of a shard with a larger table, so none grows beyond this.
inline constexpr std::uint32_t kMaxPortableSlotCount = 1 << 17;
// A boot accepts this many, because those releases grew their own tables without a bound.
inline constexpr std::uint32_t kMaxSlotCount = 1 << 21;
// Copies 0 and 1 are one pair, and copies 2 and 3 the other.
inline constexpr std::size_t kPairSize = 2;

using RecordFiles = std::vector<std::shared_ptr<io::File>>;

// Blocks.
Result<ChangeTimes> read_change_times(const RecordFiles& files);

// The same ranges, to be written to each of files.
struct RecordBatch {
  struct Range {
    std::uint64_t position = 0;
    Buffer bytes;
  };

  RecordFiles files;
  std::vector<Range> ranges;

  // Blocks. A crash leaves at most one copy torn.
  Result<> write_copies() const;
};

// Compares each copy of a table with its image, and rewrites the blocks that differ.
struct TableScrub {
  struct Copy {
    std::string path;
    // It is replaced if path no longer names it.
    std::shared_ptr<io::File> file;
    bool is_damaged = false;
  };

  std::vector<Copy> copies;
  Buffer image;

  // Blocks. It fails only if a write fails for another reason than lack of space.
  Result<> scrub_copies(io::Disk& disk);
};

struct OpenedSlot {
  // The content with the highest sequence that two copies agree on, or its direct successor.
  std::optional<SlotContent> content;
  // Without such a pair: the newest valid copy, which may be out of date.
  std::optional<SlotContent> unconfirmed_content;
  FormatVersion version;
};

// An array of 512-byte records, stored in four prewritten files: <prefix>-0 to <prefix>-3. One
// batch changes any number of slots. Each slot changes atomically; a batch does not. A round writes
// both copies of one pair at once, while the other pair holds every earlier batch. This class holds
// the image in memory and blocks; RecordWriter drives it from an event loop.
class RecordTable {
 public:
  RecordTable(std::string prefix, std::uint64_t table_id, ShardWitness witness = {})
      : prefix_(std::move(prefix)), table_id_(table_id), witness_(std::move(witness)) {}

  // Reads all copies and changes no byte. Fails if any intact copy has an unreadable version, or if
  // the files belong to another table. Returns kIo if a slot below used_slot_count needs an
  // unreadable copy for a pair.
  Result<std::vector<OpenedSlot>> read_slots(io::Disk& disk, format::VersionRange versions,
                                             ReadErrors& errors,
                                             std::uint32_t used_slot_count = UINT32_MAX);
  // The number of copies in which read_slots found a damaged slot.
  std::size_t count_damaged_copies() const;
  // Makes repair_copies remove the slots from slot_count onwards, which an interrupted growth left.
  // Completing it would need disk space, and a change of format would not convert them.
  void discard_slots_from(std::uint32_t slot_count);
  // Opens or creates the files, and makes all copies of each opened slot equal.
  Result<> repair_copies(io::Disk& disk);

  // Stages content for the next batch.
  void put_slot(std::uint32_t index, SlotContent content, FormatVersion version);
  // Stages each slot below slot_count that has another version and belongs to no replica's state.
  void convert_slots(std::uint32_t slot_count, FormatVersion version);
  bool has_staged_slots() const { return !staged_.empty(); }
  // Returns the staged slots, for all copies in turn. It requires that no pair is stale.
  RecordBatch take_batch();
  // Returns the writes of the next round: what its pair lacks, and optionally the staged slots.
  RecordBatch take_round(bool should_take_batch);
  // The last round took a batch, which the other pair lacks.
  bool has_stale_pair() const { return !stale_blocks_.empty(); }
  // Returns a batch of only the free slots [first_index, slot_count), which start at a block.
  RecordBatch make_free_slots(std::uint32_t first_index, std::uint32_t slot_count,
                              FormatVersion version);
  // Report that the result of take_round or make_free_slots is durable.
  void finish_batch(const ChangeTimes& change_times);
  void finish_growth() { is_growing_ = false; }

  const RecordFiles& get_files() const { return files_; }
  ShardWitness& get_witness() { return witness_; }
  // Of the content that each slot was opened with, or has in its last batch.
  const std::vector<SlotStamp>& get_stamps() const { return stamps_; }
  // Blocks. A missing copy has the time -1.
  Result<ChangeTimes> read_change_times(io::Disk& disk) const;

  // No pair may be stale, and no round may start until finish_scrub.
  TableScrub start_scrub(std::uint32_t slot_count) const;
  void finish_scrub(const TableScrub& scrub);

  // The sequence of the last batch.
  std::uint64_t get_sequence() const { return sequence_; }
  void raise_sequence(std::uint64_t sequence) { sequence_ = std::max(sequence_, sequence); }

 private:
  struct StagedSlot {
    SlotContent content;
    FormatVersion version;
  };
  struct SlotCopy;
  using SlotCopies = std::array<std::optional<SlotCopy>, kCopyCount>;

  std::string get_copy_path(std::size_t copy) const;
  Result<SlotCopies> decode_copies(const std::array<Buffer, kCopyCount>& files, std::uint32_t index,
                                   format::VersionRange versions) const;
  Result<> check_slot_is_lost(const SlotCopies& copies, std::uint32_t index,
                              const ReadErrors& errors) const;
  OpenedSlot choose_copy(const SlotCopies& copies, std::uint32_t index);
  void mark_copies_for_repair(const SlotCopies& copies, Checksum chosen, std::uint32_t index);
  // Both return the blocks that they have changed.
  std::set<std::uint32_t> encode_staged_slots();
  std::set<std::uint32_t> encode_slots(std::map<std::uint32_t, StagedSlot> slots);
  std::vector<RecordBatch::Range> copy_ranges(const std::set<std::uint32_t>& blocks) const;
  MutableBytes get_slot_bytes(std::uint32_t index);

  std::string prefix_;
  std::uint64_t table_id_;
  ShardWitness witness_;
  std::vector<SlotStamp> stamps_;
  std::vector<std::uint32_t> last_batch_slots_;
  bool is_growing_ = false;
  std::uint64_t sequence_ = 0;
  std::vector<std::uint8_t> image_;
  // repair_copies truncates a longer file.
  std::uint64_t max_file_size_ = UINT64_MAX;
  std::map<std::uint32_t, StagedSlot> staged_;
  RecordFiles files_;
  // The first copy of the pair that the next round writes, and the blocks that this pair lacks.
  std::size_t next_copy_ = 0;
  std::set<std::uint32_t> stale_blocks_;
  // The blocks of each copy that repair_copies rewrites, in this order. An outvoted copy is split
  // if it differs from the other of its pair.
  std::array<std::set<std::uint32_t>, kCopyCount> damaged_blocks_;
  std::array<std::set<std::uint32_t>, kCopyCount> split_blocks_;
  std::array<std::set<std::uint32_t>, kCopyCount> outvoted_blocks_;
};

}  // namespace vrlog::storage
