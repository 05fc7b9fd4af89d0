#pragma once

#include <memory>

#include "base/ring_queue.h"
#include "storage/records.h"

namespace vrlog::storage {

inline constexpr WalPosition kNoWalPosition = UINT64_MAX;

// The name of an overflow file. Each reference keeps the file; see WalOverflow.
using OverflowFile = std::shared_ptr<const std::string>;

// What the WAL needs of a format::Entry.
struct WalEntry {
  GroupId group;
  format::EpochView prepared_in;
  format::EntryId id;
  FormatVersion version;
  Buffer frame;
  // The start of the last write that holds it, or kNoWalPosition if only overflow_file does.
  WalPosition position = 0;
  Checksum parent;
  OverflowFile overflow_file;

  bool is_in_ring() const { return position != kNoWalPosition; }
  std::size_t get_ring_size() const { return is_in_ring() ? frame.size() : 0; }
};

WalEntry make_wal_entry(const format::Entry& entry, WalPosition position = 0);

// Where one replica's entries above its durable checkpoint are in the WAL. A checkpoint frees the
// space of applied entries. Unapplied ones are kept in memory, and can only be written again, to
// the ring or to an overflow file. The unapplied sizes count only the entries in the ring.
class WalIndex {
 public:
  // Applied entries less than granularity bytes apart are tracked together. total_unapplied_size is
  // the sum over the shard's indexes, and must outlive this one.
  WalIndex(Op checkpoint, std::uint64_t granularity, std::uint64_t& total_unapplied_size);
  WalIndex(const WalIndex&) = delete;
  WalIndex& operator=(const WalIndex&) = delete;
  ~WalIndex();
  // Lets the index outlive total_unapplied_size. Only the destructor may follow.
  void detach_from_total() { unapplied_size_ = 0; }

  // A write of the entry has started at entry.position.
  void add_entry(WalEntry entry);
  void mark_applied(Op op, format::EpochView prepared_in);
  void advance_checkpoint(Op op);
  // Forgets the unapplied entries that cannot follow the last applied one in the log of log_view.
  void drop_abandoned_entries(format::EpochView log_view);
  // Both ignore an entry that is not unapplied. release_ring_space follows set_overflow_file.
  void set_overflow_file(format::EntryId id, OverflowFile file);
  void release_ring_space(format::EntryId id);

  Op get_applied_op() const { return applied_; }
  const WalEntry* find_unapplied_entry(format::EntryId id) const;
  bool has_unapplied_overflow() const { return unapplied_overflow_count_ > 0; }
  // Whether a checkpoint of the applied entries would release an overflow file.
  bool has_applied_overflow() const { return !applied_overflow_.empty(); }
  bool has_overflow_version_outside(format::VersionRange range) const;
  std::uint64_t get_unapplied_size() const { return unapplied_size_; }
  const RingQueue<WalEntry>& get_unapplied_entries() const { return unapplied_; }
  // Returns kNoWalPosition if the checkpoint covers every applied entry.
  WalPosition get_oldest_applied_position() const;
  // Includes the unapplied entries.
  WalPosition get_oldest_position() const;

 private:
  // The WAL from position onwards is needed until a checkpoint reaches last_op.
  struct AppliedSpan {
    WalPosition position = 0;
    Op last_op;
  };

  void add_applied_entry(const WalEntry& entry);
  WalEntry* find_entry(format::EntryId id);
  void set_position(WalEntry& entry, WalPosition position);
  void add_size(const WalEntry& entry);
  void subtract_size(const WalEntry& entry);

  Op checkpoint_;
  Op applied_;
  format::EpochView applied_view_;
  std::uint64_t granularity_;
  std::uint64_t unapplied_size_ = 0;
  std::uint64_t& total_unapplied_size_;
  // Ordered by id.
  RingQueue<WalEntry> unapplied_;
  // The entries of unapplied_ that have an overflow_file.
  std::size_t unapplied_overflow_count_ = 0;
  // The applied entries above the checkpoint that have one, without their frames.
  std::vector<WalEntry> applied_overflow_;
  // Both fields increase.
  std::vector<AppliedSpan> spans_;
};

}  // namespace vrlog::storage
