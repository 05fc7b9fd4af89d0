#pragma once

#include <array>
#include <optional>

#include "io/disk.h"
#include "io/volatile_memory.h"
#include "storage/records.h"

namespace vrlog::storage {

inline constexpr std::size_t kCopyCount = 4;

// Identifies one content of a record slot. SlotStamp{} stands for a slot that is lost.
struct SlotStamp {
  std::uint64_t sequence = 0;
  Checksum checksum;
};

// Of each copy of a record table.
using ChangeTimes = std::array<io::FileTimes, kCopyCount>;

// How far the writes to a shard's files have come.
struct ShardPositions {
  std::uint64_t directory_id = 0;
  std::uint32_t restore_count = 0;
  WalPosition wal_head = 0;
  // wal_head plus WalRecord::discarded_size.
  WalPosition wal_position = 0;
  std::uint64_t record_sequence = 0;
  std::vector<SlotStamp> slots;
  ChangeTimes change_times{};
};

// Returns WitnessedReplica::fresh_incarnation for a fresh replica. One store records the freshness
// and its origin, and a release before 1.5.0 reads an attested replica as one that is not fresh.
inline Incarnation encode_freshness(Incarnation incarnation, bool is_attested) {
  return is_attested ? Incarnation{~incarnation.value} : incarnation;
}

struct WitnessedReplica {
  // From encode_freshness, or Incarnation{} if the replica is not fresh.
  Incarnation fresh_incarnation;
  format::EntryId commit;

  bool operator==(const WitnessedReplica&) const = default;
};

struct WitnessVerdict {
  enum class Kind : std::uint8_t {
    // The files hold every write that any process has completed.
    kCurrent,
    kUnknown,
    // The files lack a completed write.
    kRolledBack,
  };

  Kind kind = Kind::kUnknown;
  std::string reason;
};

// Returns the founding proof for the replicas of two witnesses together.
inline std::optional<std::uint64_t> combine_founding_proofs(std::optional<std::uint64_t> left,
                                                            std::optional<std::uint64_t> right) {
  return left && right ? std::max(left, right) : std::nullopt;
}

// A shard's positions, and which of its replicas are fresh, in io::VolatileMemory. The next process
// compares them with the files. Each update is one store, so a process may die at any point.
class ShardWitness {
 public:
  // Without a region, the witness records and proves nothing.
  ShardWitness() = default;
  // memory may be null.
  ShardWitness(io::VolatileMemory* memory, const std::string& data_directory,
               std::uint32_t shard_index);

  bool is_available() const { return !words_.empty(); }
  // Returns why the memory could not be used, or an empty string.
  const std::string& get_failure() const { return failure_; }
  // format_floor is that of the node record, and decides which releases can open the files.
  // is_handed_over says that the process which last updated the witness has just released them.
  WitnessVerdict compare_positions(const ShardPositions& files, FormatVersion format_floor,
                                   bool is_handed_over) const;

  // Returns the ShardPositions::wal_position up to which all writes have completed, or 0.
  WalPosition get_completed_wal_position(std::uint64_t directory_id) const;

  // The node boots without this directory. Until record_positions, no verdict is kCurrent.
  void record_missed_boot();
  bool has_missed_boot(std::uint64_t directory_id) const;

  // Forgets the fresh replicas and the founding proof.
  void clear_proofs();
  // The same, and until record_positions, no verdict is kCurrent.
  void revoke_proofs();
  // Forgets what it has about each slot's replica.
  void clear_replicas();
  // Until record_positions, every verdict is kUnknown.
  void invalidate_positions();
  // Replaces all positions with those of a finished boot.
  void record_positions(const ShardPositions& files);

  // A start is recorded before its write begins, and a completion before anything depends on it.
  void record_wal_start(WalPosition wal_head);
  void record_wal_completion(WalPosition wal_position);
  void record_batch_start(std::uint64_t record_sequence);
  void record_slot_completion(std::uint32_t slot_index, SlotStamp stamp);
  // Requires that no write to the record table is in progress.
  void record_change_times(const ChangeTimes& change_times);

  // A process that dies inside record_replica can leave a commit that names no entry.
  WitnessedReplica get_replica(std::uint32_t slot_index) const;
  void record_replica(std::uint32_t slot_index, const WitnessedReplica& replica);
  // The metadata version of node::FoundingProof.
  std::optional<std::uint64_t> get_founding_proof() const;
  void set_founding_proof(std::uint64_t metadata_version);

 private:
  bool has_positions(std::uint64_t directory_id) const;
  std::string find_missing_write(const ShardPositions& files) const;
  std::uint64_t load_word(std::size_t index) const;
  void store_word(std::size_t index, std::uint64_t value);
  void map_words(std::size_t word_count);
  void disable_witness(const Error& error);

  std::unique_ptr<io::VolatileRegion> region_;
  std::span<std::uint64_t> words_;
  std::string failure_;
};

}  // namespace vrlog::storage
