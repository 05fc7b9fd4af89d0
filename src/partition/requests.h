#pragma once

#include "format/decoder.h"
#include "format/encoder.h"
#include "format/features.h"
#include "partition/command.h"
#include "partition/mirrored_batches.h"
#include "partition/status.h"
#include "partition/transaction_table.h"
#include "storage/segment/batch_view.h"
#include "vsr/request.h"

// The operations of a partition. Build a vsr::Request with make_append_request or make_request, and
// decode a vsr::Reply whose outcome is kCompleted with parse_reply.
//
// A partition does not check a client's current leader epoch. Replies carry leader_epoch, so the
// caller decides whether to fence.
namespace vrlog::partition {

enum class Operation : std::uint8_t {
  kAppend,
  kFetch,
  kCancelFetch,
  kListOffset,
  kEpochEnd,
  kDeleteRecords,
  kUndeleteRecords,
  kPreviewRetention,
  kTransactionalAppend,
  kUpdateTransaction,
  kDescribeProducers,
};

// Whether a read includes open transactions. A node that sees a format below kTransactionVersion
// cannot say, and gets no records from a partition that has transactions.
BOOST_DEFINE_FIXED_ENUM_CLASS(Isolation, std::uint8_t, kUnknown, kUncommitted, kCommitted)

// A request and its reply have the oldest version that holds them, which the primary reads
// whichever build it runs.
template <typename Body>
FormatVersion get_request_version() {
  if constexpr (requires { Body::kFirstVersion; }) {
    return std::max(Body::kFirstVersion, format::kSupportedVersions.min);
  }
  return format::kSupportedVersions.min;
}

struct AppendReply {
  Status status = Status::kOk;
  // For a duplicate, the offset of the original.
  Offset base_offset{-1};
  // -1 unless the batch has a log-append timestamp.
  std::int64_t append_time = -1;
  Offset start_offset{-1};
  // For kUnprovenConnection: the Sender::proven_version for a retry of the batch.
  std::uint64_t fence_version = 0;

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("base_offset", self.base_offset);
    field("append_time", self.append_time);
    field("start_offset", self.start_offset);
    field("fence_version", self.fence_version, Feature::kTransactions);
  }
};

// The reply is an AppendReply. With an offset_count of 0 it only probes the ConnectionFence. The
// status is then kInvalidRequest or a refusal, and the append_time of kUnprovenConnection is the
// age of fence_version in microseconds, or -1 from release 1.6.0.
struct TransactionalAppendRequest {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;
  static constexpr Operation kOperation = Operation::kTransactionalAppend;

  std::string transactional_id;
  Sender sender;
  // It has passed validate_batch.
  Buffer batch;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("sender", self.sender);
    field("batch", self.batch);
  }
};

// Every status but kOk asks for a retry.
struct UpdateTransactionReply {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;

  Status status = Status::kOk;

  static void visit_fields(auto& self, auto& field) { field("status", self.status); }
};

// A deleted topic executes it too, because it can be undeleted.
struct UpdateTransactionRequest : TransactionUpdate {
  static constexpr Operation kOperation = Operation::kUpdateTransaction;
  using Reply = UpdateTransactionReply;
};

struct DescribeProducersReply {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;

  Status status = Status::kOk;
  LogTime log_time;
  // By producer ID.
  std::map<std::int64_t, TransactionalProducer> producers;

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("log_time", self.log_time);
    field("producers", self.producers);
  }
};

struct DescribeProducersRequest {
  static constexpr FormatVersion kFirstVersion = kTransactionVersion;
  static constexpr Operation kOperation = Operation::kDescribeProducers;
  using Reply = DescribeProducersReply;

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// What a fetch reports of a partition that has transactions.
struct FetchedTransactions {
  Offset high_watermark;
  Offset stable_offset;
  // For Isolation::kCommitted: those that the returned batches can belong to.
  std::vector<AbortedRange> aborted_ranges;

  static void visit_fields(auto& self, auto& field) {
    field("high_watermark", self.high_watermark);
    field("stable_offset", self.stable_offset);
    field("aborted_ranges", self.aborted_ranges);
  }
};

// vsr::Reply::data holds whole committed batches, from the one that contains the requested offset.
struct FetchReply {
  Status status = Status::kOk;
  LeaderEpoch leader_epoch;
  Offset start_offset;
  // Where the records that the request may read end. Without transactions, the high watermark.
  Offset end_offset;
  std::optional<FetchedTransactions> transactions;

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("leader_epoch", self.leader_epoch);
    field("start_offset", self.start_offset);
    field("end_offset", self.end_offset);
    field("transactions", self.transactions, Feature::kTransactions);
  }
};

struct FetchRequest {
  static constexpr Operation kOperation = Operation::kFetch;
  using Reply = FetchReply;

  Offset offset;
  // The first batch is returned even if it is larger. 0 returns only the offsets, at once.
  std::uint32_t max_size = 1U << 20U;
  // The request waits up to max_wait_ms for min_size bytes. With 0 it gets current offsets,
  // because from release 1.5 a majority first confirms the primary.
  std::uint32_t min_size = 1;
  std::uint32_t max_wait_ms = 0;
  // Unless it is 0, a later FetchRequest or CancelFetchRequest with the same token ends the wait,
  // with no data. Choose it at random for each connection.
  std::uint64_t wait_token = 0;
  Isolation isolation = Isolation::kUnknown;

  static void visit_fields(auto& self, auto& field) {
    field("offset", self.offset);
    field("max_size", self.max_size);
    field("min_size", self.min_size);
    field("max_wait_ms", self.max_wait_ms);
    field("wait_token", self.wait_token);
    field("isolation", self.isolation, Feature::kTransactions);
  }
};

struct CancelFetchRequest {
  static constexpr Operation kOperation = Operation::kCancelFetch;
  using Reply = FetchReply;

  std::uint64_t wait_token = 0;

  static void visit_fields(auto& self, auto& field) { field("wait_token", self.wait_token); }
};

inline constexpr std::int64_t kLatestTimestamp = -1;
inline constexpr std::int64_t kEarliestTimestamp = -2;
// Selects the first record with the highest timestamp. Before release 1.4 it gets kInvalidRequest.
inline constexpr std::int64_t kMaxTimestamp = -3;

struct ListOffsetReply {
  Status status = Status::kOk;
  LeaderEpoch leader_epoch;
  // The three fields of Kafka's answer. All are -1 if no record is at or after the timestamp.
  Offset offset{-1};
  std::int64_t timestamp = -1;
  LeaderEpoch offset_epoch{-1};

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("leader_epoch", self.leader_epoch);
    field("offset", self.offset);
    field("timestamp", self.timestamp);
    field("offset_epoch", self.offset_epoch);
  }
};

// Finds the end, the start, or the first record whose timestamp is at least timestamp.
struct ListOffsetRequest {
  static constexpr Operation kOperation = Operation::kListOffset;
  using Reply = ListOffsetReply;

  std::int64_t timestamp = kLatestTimestamp;
  Isolation isolation = Isolation::kUnknown;

  static void visit_fields(auto& self, auto& field) {
    field("timestamp", self.timestamp);
    field("isolation", self.isolation, Feature::kTransactions);
  }
};

struct EpochEndReply {
  Status status = Status::kOk;
  LeaderEpoch leader_epoch;
  // Kafka's answer. Both are -1 if the requested epoch is negative or above leader_epoch.
  LeaderEpoch epoch{-1};
  Offset end_offset{-1};

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("leader_epoch", self.leader_epoch);
    field("epoch", self.epoch);
    field("end_offset", self.end_offset);
  }
};

// Kafka's OffsetForLeaderEpoch.
struct EpochEndRequest {
  static constexpr Operation kOperation = Operation::kEpochEnd;
  using Reply = EpochEndReply;

  LeaderEpoch epoch;

  static void visit_fields(auto& self, auto& field) { field("epoch", self.epoch); }
};

struct DeleteRecordsReply {
  static constexpr FormatVersion kFirstVersion = DeleteRecordsCommand::kFirstVersion;

  Status status = Status::kOk;
  Offset low_watermark{-1};

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("low_watermark", self.low_watermark);
  }
};

struct DeleteRecordsRequest {
  static constexpr FormatVersion kFirstVersion = DeleteRecordsCommand::kFirstVersion;
  static constexpr Operation kOperation = Operation::kDeleteRecords;
  using Reply = DeleteRecordsReply;

  Offset offset;

  static void visit_fields(auto& self, auto& field) { field("offset", self.offset); }
};

// The status is kOffsetOutOfRange if no record is hidden.
struct UndeleteRecordsRequest {
  static constexpr FormatVersion kFirstVersion = UndeleteRecordsCommand::kFirstVersion;
  static constexpr Operation kOperation = Operation::kUndeleteRecords;
  using Reply = DeleteRecordsReply;

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

struct PreviewRetentionReply {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kRetentionPreview);

  Status status = Status::kOk;
  std::int64_t record_count = 0;
  std::uint64_t size = 0;

  static void visit_fields(auto& self, auto& field) {
    field("status", self.status);
    field("record_count", self.record_count);
    field("size", self.size);
  }
};

// Asks how many of the present records these limits would delete after delay_ms.
struct PreviewRetentionRequest {
  static constexpr FormatVersion kFirstVersion = PreviewRetentionReply::kFirstVersion;
  static constexpr Operation kOperation = Operation::kPreviewRetention;
  using Reply = PreviewRetentionReply;

  std::int64_t retention_ms = -1;
  std::int64_t retention_bytes = -1;
  std::uint32_t delay_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("retention_ms", self.retention_ms);
    field("retention_bytes", self.retention_bytes);
    field("delay_ms", self.delay_ms);
  }
};

// batch must have passed validate_batch. The reply is an AppendReply.
inline vsr::Request make_append_request(Buffer batch) {
  const std::uint32_t offset_count = is_mirrored(batch)
                                         ? count_mirrored_offsets(batch)
                                         : storage::BatchView(batch).get_offset_count();
  return {.operation = static_cast<std::uint8_t>(Operation::kAppend),
          .version = get_request_version<AppendReply>(),
          .offset_count = offset_count,
          .is_ordered = true,
          .body = std::move(batch)};
}

// records need not be valid.
inline bool has_idempotent_header(Bytes records) {
  return records.size() >= storage::kBatchHeaderSize &&
         storage::batch_field::Magic::load(records.data()) == storage::kBatchMagic &&
         storage::BatchView(records).is_idempotent();
}

inline bool has_transactional_header(Bytes records) {
  return has_idempotent_header(records) && storage::BatchView(records).is_transactional();
}

// Whether an append has only the header of an idempotent batch that exceeds a size limit. Its reply
// has the offset of the batch's original, or else kMessageTooLarge.
inline bool is_duplicate_lookup(const vsr::Request& request) {
  return request.offset_count == 0 && request.body.size() == storage::kBatchHeaderSize &&
         has_idempotent_header(request.body);
}

template <typename Body>
vsr::Request make_request(const Body& body) {
  FormatVersion version = get_request_version<Body>();
  if constexpr (requires { body.isolation; }) {
    if (body.isolation != Isolation::kUnknown) version = kTransactionVersion;
  }
  return {.operation = static_cast<std::uint8_t>(Body::kOperation),
          .version = version,
          // For the marker.
          .offset_count = std::same_as<Body, UpdateTransactionRequest> ? 1U : 0U,
          .body = format::encode_value(body, version)};
}

inline vsr::Request make_append_request(const TransactionalAppendRequest& append) {
  vsr::Request request = make_request(append);
  request.offset_count = storage::BatchView(append.batch).get_offset_count();
  request.is_ordered = true;
  return request;
}

inline AppendReply make_append_reply(const vsr::AppendResult& result) {
  return {Status::kOk, result.base_offset, result.append_time, result.start_offset};
}

// Prepares a reply for another node.
inline void encode_append_result(vsr::Reply& reply) {
  if (const auto result = std::exchange(reply.append_result, std::nullopt))
    reply.body =
        format::encode_value(make_append_reply(*result), get_request_version<AppendReply>());
}

template <typename Body>
Result<Body> parse_reply(const vsr::Reply& reply) {
  if constexpr (std::same_as<Body, AppendReply>) {
    if (reply.append_result) return make_append_reply(*reply.append_result);
  }
  FormatVersion version = get_request_version<Body>();
  // A reply has the version of its request. These have a fixed size below kTransactionVersion.
  if constexpr (std::same_as<Body, AppendReply> || std::same_as<Body, FetchReply>) {
    if (reply.body.size() > format::get_encoded_size(Body{}, version))
      version = kTransactionVersion;
  }
  return format::decode_value<Body>(reply.body, version);
}

}  // namespace vrlog::partition
