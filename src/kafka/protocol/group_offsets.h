#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct PartitionError {
  std::int32_t index = 0;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("error", self.error);
  }
};

struct OffsetCommitResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<PartitionError> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(3));
    field("topics", self.topics);
  }
};

struct OffsetCommitPartition {
  std::int32_t index = 0;
  std::int64_t offset = 0;
  std::int32_t leader_epoch = -1;
  std::int64_t commit_timestamp = -1;
  std::string metadata;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("offset", self.offset);
    field("leader_epoch", self.leader_epoch, since(6));
    field("commit_timestamp", self.commit_timestamp, between(1, 1));
    field("metadata", self.metadata);
  }
};

struct OffsetCommitRequest {
  static constexpr Api kApi{.name = "OffsetCommit",
                            .key = 8,
                            .min_version = 0,
                            .max_version = 8,
                            .first_flexible_version = 8};
  using Response = OffsetCommitResponse;

  std::string group_id;
  std::int32_t generation = -1;
  std::string member_id;
  std::optional<std::string> instance_id;
  std::int64_t retention_time_ms = -1;
  TopicList<OffsetCommitPartition> topics;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("generation", self.generation, since(1));
    field("member_id", self.member_id, since(1));
    field("instance_id", self.instance_id, since(7));
    field("retention_time_ms", self.retention_time_ms, between(2, 4));
    field("topics", self.topics);
  }
};

struct OffsetFetchPartition {
  std::int32_t index = 0;
  std::int64_t offset = -1;
  std::int32_t leader_epoch = -1;
  std::string metadata;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("offset", self.offset);
    field("leader_epoch", self.leader_epoch, since(5));
    field("metadata", self.metadata);
    field("error", self.error);
  }
};

struct OffsetFetchResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<OffsetFetchPartition> topics;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(3));
    field("topics", self.topics);
    field("error", self.error, since(2));
  }
};

struct OffsetFetchRequest {
  static constexpr Api kApi{.name = "OffsetFetch",
                            .key = 9,
                            .min_version = 0,
                            .max_version = 7,
                            .first_flexible_version = 6};
  using Response = OffsetFetchResponse;

  std::string group_id;
  // Null means every partition that has a committed offset.
  std::optional<TopicList<std::int32_t>> topics;
  bool requires_stable = false;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("topics", self.topics);
    field("requires_stable", self.requires_stable, since(7));
  }
};

struct OffsetDeleteResponse {
  KafkaError error;
  std::int32_t throttle_time_ms = 0;
  TopicList<PartitionError> topics;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("throttle_time_ms", self.throttle_time_ms);
    field("topics", self.topics);
  }
};

struct OffsetDeletePartition {
  std::int32_t index = 0;

  static void visit_fields(auto& self, auto& field) { field("index", self.index); }
};

struct OffsetDeleteRequest {
  static constexpr Api kApi{.name = "OffsetDelete",
                            .key = 47,
                            .min_version = 0,
                            .max_version = 0,
                            .first_flexible_version = 1};
  using Response = OffsetDeleteResponse;

  std::string group_id;
  TopicList<OffsetDeletePartition> topics;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("topics", self.topics);
  }
};

}  // namespace vrlog::kafka::protocol
