#include "storage/shard_witness.h"

#include <atomic>

#include "base/log.h"
#include "format/features.h"

namespace vrlog::storage {
namespace {

// A build that changes the meaning of any word needs another value.
constexpr std::uint64_t kLayoutVersion = 1;

// Indexes of words. kLayoutWord is 0 while the other positions are invalid.
constexpr std::size_t kLayoutWord = 0;
constexpr std::size_t kDirectoryIdWord = 1;
constexpr std::size_t kRestoreCountWord = 2;
constexpr std::size_t kStartedWalHeadWord = 3;
constexpr std::size_t kCompletedWalPositionWord = 4;
constexpr std::size_t kStartedSequenceWord = 5;
constexpr std::size_t kFoundingProofWord = 6;
// Releases before 1.5.0 leave it unchanged.
constexpr std::size_t kMountIdWord = 7;
constexpr std::size_t kFirstChangeTimeWord = 8;
constexpr std::size_t kFirstSlotWord = kFirstChangeTimeWord + kCopyCount;

// The words that follow the stamp of each slot.
constexpr std::size_t kIncarnationOffset = 1;
constexpr std::size_t kCommitOpOffset = 2;
constexpr std::size_t kCommitChecksumOffset = 3;
constexpr std::size_t kWordsPerSlot = 4;

constexpr std::size_t kInitialWordCount = 512;
constexpr unsigned kStampChecksumBitCount = 24;

constexpr std::size_t get_stamp_word(std::size_t slot_index) {
  return kFirstSlotWord + (kWordsPerSlot * slot_index);
}

std::uint64_t pack_stamp(SlotStamp stamp) {
  return (stamp.sequence << kStampChecksumBitCount) |
         (stamp.checksum.value >> (64 - kStampChecksumBitCount));
}

}  // namespace

ShardWitness::ShardWitness(io::VolatileMemory* memory, const std::string& data_directory,
                           std::uint32_t shard_index) {
  if (memory == nullptr) return;
  if (auto region = memory->open_region(data_directory, shard_index)) {
    region_ = *std::move(region);
    map_words(kInitialWordCount);
  } else {
    disable_witness(region.error());
  }
}

bool ShardWitness::has_positions(std::uint64_t directory_id) const {
  return load_word(kLayoutWord) == kLayoutVersion && load_word(kDirectoryIdWord) == directory_id;
}

WalPosition ShardWitness::get_completed_wal_position(std::uint64_t directory_id) const {
  return has_positions(directory_id) ? load_word(kCompletedWalPositionWord) : 0;
}

WitnessVerdict ShardWitness::compare_positions(const ShardPositions& files,
                                               FormatVersion format_floor,
                                               bool is_handed_over) const {
  using enum WitnessVerdict::Kind;
  if (!has_positions(files.directory_id))
    return {kUnknown, "this machine has no witness of the directory, as after a reboot"};
  if (std::string reason = find_missing_write(files); !reason.empty())
    return {kRolledBack, std::move(reason)};
  if (has_missed_boot(files.directory_id))
    return {kUnknown, "the node has booted without the directory"};
  // Such a process may have written more than the files show.
  if (files.record_sequence > load_word(kStartedSequenceWord) ||
      files.wal_head > load_word(kStartedWalHeadWord)) {
    return {kUnknown, "a process that did not update the witness has written to the directory"};
  }
  // A restore that undoes all writes of such a process needs a new mount, or rewrites every copy.
  if (!is_handed_over && !has_feature(format_floor, Feature::kWitness) &&
      region_->get_mount_id() != load_word(kMountIdWord)) {
    return {kUnknown,
            fmt::format("the file system may have been mounted again, and format_floor={} admits "
                        "releases that keep no witness",
                        format_floor)};
  }
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const auto change_time = static_cast<std::int64_t>(load_word(kFirstChangeTimeWord + copy));
    const io::FileTimes& times = files.change_times[copy];
    // A process that died during a write has recorded no time.
    if (times.change_time_ns == (change_time == 0 ? times.modification_time_ns : change_time))
      return {kCurrent, ""};
  }
  return {kUnknown, "the change times of the record files differ from those in the witness"};
}

std::string ShardWitness::find_missing_write(const ShardPositions& files) const {
  if (const std::uint64_t count = load_word(kRestoreCountWord); files.restore_count < count)
    return fmt::format("restore_count={} is below the witnessed {}", files.restore_count, count);
  if (const WalPosition end = load_word(kCompletedWalPositionWord); files.wal_position < end)
    return fmt::format("WAL position={} is below the witnessed {}", files.wal_position, end);
  for (std::size_t index = 0; index < files.slots.size(); ++index) {
    const SlotStamp stamp = files.slots[index];
    const std::uint64_t witnessed_stamp = load_word(get_stamp_word(index));
    const std::uint64_t sequence = witnessed_stamp >> kStampChecksumBitCount;
    if (stamp.sequence != 0 && stamp.sequence <= sequence && pack_stamp(stamp) != witnessed_stamp) {
      return fmt::format("record slot={} has sequence={} and lacks the witnessed write {}", index,
                         stamp.sequence, sequence);
    }
  }
  return {};
}

// A formatted record table has a sequence above 0, so every release then finds no proof.
void ShardWitness::record_missed_boot() { store_word(kStartedSequenceWord, 0); }

bool ShardWitness::has_missed_boot(std::uint64_t directory_id) const {
  return has_positions(directory_id) && load_word(kStartedSequenceWord) == 0;
}

void ShardWitness::clear_proofs() {
  store_word(kFoundingProofWord, 0);
  for (std::size_t index = 0; get_stamp_word(index) < words_.size(); ++index)
    store_word(get_stamp_word(index) + kIncarnationOffset, 0);
}

void ShardWitness::revoke_proofs() {
  clear_proofs();
  for (std::size_t copy = 0; copy < kCopyCount; ++copy)
    store_word(kFirstChangeTimeWord + copy, UINT64_MAX);
}

void ShardWitness::clear_replicas() {
  for (std::uint32_t index = 0; get_stamp_word(index) < words_.size(); ++index)
    record_replica(index, {});
}

void ShardWitness::invalidate_positions() { store_word(kLayoutWord, 0); }

void ShardWitness::record_positions(const ShardPositions& files) {
  if (load_word(kDirectoryIdWord) != files.directory_id) invalidate_positions();
  store_word(kDirectoryIdWord, files.directory_id);
  store_word(kRestoreCountWord, files.restore_count);
  record_wal_start(files.wal_head);
  record_wal_completion(files.wal_position);
  record_batch_start(files.record_sequence);
  for (std::uint32_t index = 0; index < files.slots.size() || get_stamp_word(index) < words_.size();
       ++index) {
    record_slot_completion(index, index < files.slots.size() ? files.slots[index] : SlotStamp{});
  }
  record_change_times(files.change_times);
  if (is_available()) store_word(kMountIdWord, region_->get_mount_id().value_or(0));
  store_word(kLayoutWord, kLayoutVersion);
}

void ShardWitness::record_wal_start(WalPosition wal_head) {
  store_word(kStartedWalHeadWord, wal_head);
}

void ShardWitness::record_wal_completion(WalPosition wal_position) {
  store_word(kCompletedWalPositionWord, wal_position);
}

void ShardWitness::record_batch_start(std::uint64_t record_sequence) {
  record_change_times({});
  store_word(kStartedSequenceWord, record_sequence);
}

void ShardWitness::record_slot_completion(std::uint32_t slot_index, SlotStamp stamp) {
  store_word(get_stamp_word(slot_index), pack_stamp(stamp));
}

void ShardWitness::record_change_times(const ChangeTimes& change_times) {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy)
    store_word(kFirstChangeTimeWord + copy, change_times[copy].change_time_ns);
}

WitnessedReplica ShardWitness::get_replica(std::uint32_t slot_index) const {
  const std::size_t word = get_stamp_word(slot_index);
  return {.fresh_incarnation = Incarnation{load_word(word + kIncarnationOffset)},
          .commit = {.op = Op{load_word(word + kCommitOpOffset)},
                     .checksum = Checksum{load_word(word + kCommitChecksumOffset)}}};
}

void ShardWitness::record_replica(std::uint32_t slot_index, const WitnessedReplica& replica) {
  const std::size_t word = get_stamp_word(slot_index);
  store_word(word + kIncarnationOffset, replica.fresh_incarnation.value);
  store_word(word + kCommitOpOffset, replica.commit.op.value);
  store_word(word + kCommitChecksumOffset, replica.commit.checksum.value);
}

std::optional<std::uint64_t> ShardWitness::get_founding_proof() const {
  const std::uint64_t word = load_word(kFoundingProofWord);
  return word == 0 ? std::nullopt : std::optional(word - 1);
}

void ShardWitness::set_founding_proof(std::uint64_t metadata_version) {
  store_word(kFoundingProofWord, metadata_version + 1);
}

std::uint64_t ShardWitness::load_word(std::size_t index) const {
  return index < words_.size() ? words_[index] : 0;
}

void ShardWitness::store_word(std::size_t index, std::uint64_t value) {
  if (is_available() && index >= words_.size()) map_words(2 * index);
  if (is_available()) std::atomic_ref(words_[index]).store(value, std::memory_order_release);
}

void ShardWitness::map_words(std::size_t word_count) {
  if (const Result<std::span<std::uint64_t>> words = region_->map_words(word_count)) {
    words_ = *words;
  } else {
    disable_witness(words.error());
  }
}

void ShardWitness::disable_witness(const Error& error) {
  log_warning("event=witness_unavailable reason={:?} effect={:?}", error.message,
              "a restart of this process counts as a reboot of its machine");
  if (is_available()) words_[kLayoutWord] = 0;
  words_ = {};
  failure_ = error.message;
  region_.reset();
}

}  // namespace vrlog::storage
