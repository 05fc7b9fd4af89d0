#pragma once

#include <map>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "format/features.h"
#include "partition/compaction/compaction_state.h"
#include "partition/log_time.h"
#include "partition/transaction_protocol.h"
#include "vsr/request.h"

// The bodies of a partition's kCommand entries. Each carries the primary's decisions, so applying
// one needs no clock and no configuration.
namespace vrlog::partition {

// The fields of a vsr::Origin that are replicated.
struct BatchOrigin {
  std::uint64_t client_hash = 0;
  NodeId node;

  bool operator==(const BatchOrigin&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("client_hash", self.client_hash);
    field("node", self.node);
  }
};

struct AppendCommand {
  LogTime log_time;
  bool starts_segment = false;
  // Consecutive batches with their final offsets, leader epoch and timestamps. The primary appends
  // them to the encoding of the fields above.
  Buffer batches;
  // Those of the batches without idempotence.
  std::vector<BatchOrigin> origins;

  static void visit_fields(auto& self, auto& field) {
    field("log_time", self.log_time);
    field("starts_segment", self.starts_segment);
    field("batches", self.batches);
    field("origins", self.origins, {.min = vsr::Origin::kFirstVersion});
  }
};

struct ExpireCommand {
  LogTime log_time;
  // The records below this offset expire.
  Offset start_offset;
  // The producers whose last batch is older expire.
  LogTime min_producer_time;

  static void visit_fields(auto& self, auto& field) {
    field("log_time", self.log_time);
    field("start_offset", self.start_offset);
    field("min_producer_time", self.min_producer_time);
  }
};

// Deletes the records below offset.
struct DeleteRecordsCommand {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kDeleteRecords);

  Offset offset;
  // The batch that contains offset. Both equal offset at the end of the log.
  Offset batch_start;
  Offset batch_end;

  static void visit_fields(auto& self, auto& field) {
    field("offset", self.offset);
    field("batch_start", self.batch_start);
    field("batch_end", self.batch_end);
  }
};

// Hides the records that deletion names from clients, and keeps them until it is committed too.
struct HideRecordsCommand {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kHiddenRecords);

  LogTime log_time;
  DeleteRecordsCommand deletion;

  static void visit_fields(auto& self, auto& field) {
    field("log_time", self.log_time);
    field("deletion", self.deletion);
  }
};

// Makes all hidden records readable again.
struct UndeleteRecordsCommand {
  static constexpr FormatVersion kFirstVersion = HideRecordsCommand::kFirstVersion;

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// Starts leader_epoch without a change of primary, unless the partition has reached it.
struct RaiseEpochCommand {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kMinLeaderEpoch);

  LeaderEpoch leader_epoch;

  static void visit_fields(auto& self, auto& field) { field("leader_epoch", self.leader_epoch); }
};

// Moves the start and the end of a partition that holds no record forward to offset.
struct SkipOffsetsCommand {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kMirrorTargets);

  Offset offset;

  static void visit_fields(auto& self, auto& field) { field("offset", self.offset); }
};

// Changes the rows of TransactionTable. A transaction that has records ends with its marker, which
// is a batch of an AppendCommand.
struct TransactionCommand {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;

  LogTime log_time;
  // By producer ID.
  std::map<std::int64_t, ParticipantState> producers;
  std::vector<std::int64_t> expired_ids;

  static void visit_fields(auto& self, auto& field) {
    field("log_time", self.log_time);
    field("producers", self.producers);
    field("expired_ids", self.expired_ids);
  }
};

using Command = std::variant<AppendCommand, ExpireCommand, DeleteRecordsCommand, HideRecordsCommand,
                             UndeleteRecordsCommand, RaiseEpochCommand, SkipOffsetsCommand,
                             TransactionCommand, CompactCommand>;

}  // namespace vrlog::partition
