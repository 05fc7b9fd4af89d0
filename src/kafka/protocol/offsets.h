#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

inline constexpr std::int64_t kLatestTimestamp = -1;
inline constexpr std::int64_t kEarliestTimestamp = -2;
inline constexpr std::int64_t kMaxTimestamp = -3;
inline constexpr std::int64_t kEarliestLocalTimestamp = -4;
inline constexpr std::int64_t kLatestTieredTimestamp = -5;
inline constexpr std::int64_t kEarliestPendingUploadTimestamp = -6;

struct ListOffsetsPartitionResponse {
  std::int32_t index = 0;
  KafkaError error;
  std::int64_t timestamp = -1;
  std::int64_t offset = -1;
  std::int32_t leader_epoch = -1;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("error", self.error);
    field("timestamp", self.timestamp);
    field("offset", self.offset);
    field("leader_epoch", self.leader_epoch, since(4));
  }
};

struct ListOffsetsResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<ListOffsetsPartitionResponse> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(2));
    field("topics", self.topics);
  }
};

struct ListOffsetsPartition {
  std::int32_t index = 0;
  std::int32_t current_leader_epoch = -1;
  std::int64_t timestamp = kLatestTimestamp;
  // The server's copy of ListOffsetsRequest::isolation_level. It is not encoded.
  bool is_read_committed = false;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("current_leader_epoch", self.current_leader_epoch, since(4));
    field("timestamp", self.timestamp);
  }
};

struct ListOffsetsRequest {
  static constexpr Api kApi{.name = "ListOffsets",
                            .key = 2,
                            .min_version = 1,
                            .max_version = 11,
                            .first_flexible_version = 6};
  using Response = ListOffsetsResponse;

  std::int32_t replica_id = -1;
  std::int8_t isolation_level = 0;
  TopicList<ListOffsetsPartition> topics;
  std::int32_t remote_read_timeout_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("replica_id", self.replica_id);
    field("isolation_level", self.isolation_level, since(2));
    field("topics", self.topics);
    field("remote_read_timeout_ms", self.remote_read_timeout_ms, since(10));
  }
};

struct EpochEndOffset {
  KafkaError error;
  std::int32_t index = 0;
  std::int32_t leader_epoch = -1;
  std::int64_t end_offset = -1;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("index", self.index);
    field("leader_epoch", self.leader_epoch, since(1));
    field("end_offset", self.end_offset);
  }
};

struct OffsetForLeaderEpochResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<EpochEndOffset> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(2));
    field("topics", self.topics);
  }
};

struct EpochPartition {
  std::int32_t index = 0;
  std::int32_t current_leader_epoch = -1;
  std::int32_t leader_epoch = 0;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("current_leader_epoch", self.current_leader_epoch, since(2));
    field("leader_epoch", self.leader_epoch);
  }
};

struct OffsetForLeaderEpochRequest {
  static constexpr Api kApi{.name = "OffsetForLeaderEpoch",
                            .key = 23,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 4};
  using Response = OffsetForLeaderEpochResponse;

  std::int32_t replica_id = -1;
  TopicList<EpochPartition> topics;

  static void visit_fields(auto& self, auto& field) {
    field("replica_id", self.replica_id, since(3));
    field("topics", self.topics);
  }
};

struct DeleteRecordsPartitionResponse {
  std::int32_t index = 0;
  std::int64_t low_watermark = -1;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("low_watermark", self.low_watermark);
    field("error", self.error);
  }
};

struct DeleteRecordsResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<DeleteRecordsPartitionResponse> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("topics", self.topics);
  }
};

struct DeleteRecordsPartition {
  static constexpr std::int64_t kHighWatermark = -1;

  std::int32_t index = 0;
  std::int64_t offset = 0;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("offset", self.offset);
  }
};

struct DeleteRecordsRequest {
  static constexpr Api kApi{.name = "DeleteRecords",
                            .key = 21,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 2};
  using Response = DeleteRecordsResponse;

  TopicList<DeleteRecordsPartition> topics;
  std::int32_t timeout_ms = 0;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("timeout_ms", self.timeout_ms);
  }
};

}  // namespace vrlog::kafka::protocol
