#pragma once

#include <algorithm>
#include <vector>

#include "partition/expired_producers.h"
#include "partition/origin_table.h"
#include "partition/producer_table.h"
#include "partition/transaction_table.h"
#include "storage/segment/segment_file.h"

namespace vrlog::partition {

// Consecutive records that expire together. A span ends where the primary sealed a segment.
struct RetentionSpan {
  Offset end_offset;
  std::uint64_t size = 0;
  LogTime first_time;
  LogTime last_time;
  // The highest record timestamp, which narrows a lookup by time.
  std::int64_t max_timestamp = INT64_MIN;

  static void visit_fields(auto& self, auto& field) {
    field("end_offset", self.end_offset);
    field("size", self.size);
    field("first_time", self.first_time);
    field("last_time", self.last_time);
    field("max_timestamp", self.max_timestamp);
  }
};

// Beyond this count two neighbours merge, so the snapshot does not grow with retention.
// Changing it changes the replicated state, and needs a new format version.
inline constexpr std::size_t kMaxSpanCount = 256;

// Beyond this count a new deletion replaces the previous one, which is thus delayed further.
inline constexpr std::size_t kMaxDelayedDeletionCount = 32;

struct EpochStart {
  LeaderEpoch epoch;
  Offset start_offset;

  static void visit_fields(auto& self, auto& field) {
    field("epoch", self.epoch);
    field("start_offset", self.start_offset);
  }
};

struct LayoutStart {
  storage::SegmentLayout layout = storage::kSegmentLayout1;
  Offset start_offset;

  static void visit_fields(auto& self, auto& field) {
    field("layout", self.layout);
    field("start_offset", self.start_offset);
  }
};

// The replicated state of a partition, apart from its producers.
struct LogState {
  Offset start_offset;
  Offset end_offset;
  // Those of the last command, and of the last ExpireCommand.
  LogTime log_time;
  LogTime last_expiry_time;
  // The segment layouts of the retained records. The last one is being written.
  std::vector<LayoutStart> layouts{LayoutStart{}};
  // The epochs that have retained records, and then the current one even if it has none.
  std::vector<EpochStart> epochs{EpochStart{}};
  std::vector<RetentionSpan> spans;
  // Batches are stored whole. This deletion, if any, hides the first records of the first batch.
  std::optional<DeleteRecordsCommand> partial_deletion;
  // The deletions that can still be undone, by increasing offset.
  std::vector<HideRecordsCommand> delayed_deletions;
  // Empty below its kFirstVersion.
  ExpiredProducers expired_producers;
  // Empty below vsr::Origin::kFirstVersion.
  OriginTable origins;
  // Empty below kTransactionVersion.
  TransactionTable transactions;
  CompactionState compaction;

  // The first offset that clients may read.
  Offset get_low_watermark() const {
    return delayed_deletions.empty() ? get_restorable_offset()
                                     : delayed_deletions.back().deletion.offset;
  }
  // The low watermark without delayed_deletions.
  Offset get_restorable_offset() const {
    return partial_deletion ? partial_deletion->offset : start_offset;
  }
  // The first offset that the segments retain. The records below it are compacted or expired.
  Offset get_segment_start() const { return std::max(start_offset, compaction.end_offset); }
  // Every transaction with a record below it has ended, also among the hidden records.
  Offset get_decided_end() const { return transactions.get_stable_offset(end_offset); }
  LeaderEpoch get_leader_epoch() const { return epochs.back().epoch; }
  LeaderEpoch find_epoch_of_offset(Offset offset) const;
  std::pair<storage::SegmentLayout, Offset> find_layout_and_end(Offset offset) const;
  std::uint64_t get_retained_size() const;
  // start is a batch boundary.
  Result<> advance_start(Offset start);
  // See vsr::StateMachine.
  std::string find_revert_blocker(FormatVersion version) const;
  // Returns an offset below which no retained record reaches timestamp.
  Offset skip_to_timestamp(std::int64_t timestamp) const;

  static void visit_fields(auto& self, auto& field) {
    field("start_offset", self.start_offset);
    field("end_offset", self.end_offset);
    field("log_time", self.log_time);
    field("last_expiry_time", self.last_expiry_time);
    field("layouts", self.layouts);
    field("epochs", self.epochs);
    field("spans", self.spans);
    field("partial_deletion", self.partial_deletion, {.min = DeleteRecordsCommand::kFirstVersion});
    field("delayed_deletions", self.delayed_deletions, {.min = HideRecordsCommand::kFirstVersion});
    field("expired_producers", self.expired_producers, {.min = ExpiredProducers::kFirstVersion});
    field("origins", self.origins, {.min = vsr::Origin::kFirstVersion});
    field("transactions", self.transactions, Feature::kTransactions);
    field("compaction", self.compaction, Feature::kCompaction);
  }
};

// The state that every replica derives from the committed entries.
struct PartitionState {
  LogState log;
  ProducerTable producers;
  // select_format precedes each command, so no snapshot has it.
  FormatVersion format_version;

  void start_epoch() { start_epoch(log.get_leader_epoch() + 1); }
  void start_epoch(LeaderEpoch epoch);
  // Converts the state to version, and stores later records in its segment layout.
  void select_format(FormatVersion version);
  Result<> apply_command(const AppendCommand& command);
  Result<> apply_command(const ExpireCommand& command);
  Result<> apply_command(const DeleteRecordsCommand& command);
  Result<> apply_command(const HideRecordsCommand& command);
  Result<> apply_command(const UndeleteRecordsCommand& command);
  Result<> apply_command(const SkipOffsetsCommand& command);
  Result<> apply_command(const TransactionCommand& command);
  Result<> apply_command(const CompactCommand& command);
};

}  // namespace vrlog::partition
