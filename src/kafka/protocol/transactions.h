#pragma once

#include "kafka/protocol/group_offsets.h"

namespace vrlog::kafka::protocol {

struct TransactionErrorResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error);
  }
};

struct PartitionErrorsResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<PartitionError> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("topics", self.topics);
  }
};

struct TransactionRequest {
  std::string transactional_id;
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
  }
};

struct AddPartitionsToTxnRequest : TransactionRequest {
  static constexpr Api kApi{.name = "AddPartitionsToTxn",
                            .key = 24,
                            .min_version = 0,
                            .max_version = 3,
                            .first_flexible_version = 3};
  using Response = PartitionErrorsResponse;

  TopicList<std::int32_t> topics;

  static void visit_fields(auto& self, auto& field) {
    TransactionRequest::visit_fields(self, field);
    field("topics", self.topics);
  }
};

struct AddOffsetsToTxnRequest : TransactionRequest {
  static constexpr Api kApi{.name = "AddOffsetsToTxn",
                            .key = 25,
                            .min_version = 0,
                            .max_version = 3,
                            .first_flexible_version = 3};
  using Response = TransactionErrorResponse;

  std::string group_id;

  static void visit_fields(auto& self, auto& field) {
    TransactionRequest::visit_fields(self, field);
    field("group_id", self.group_id);
  }
};

struct EndTxnRequest : TransactionRequest {
  static constexpr Api kApi{
      .name = "EndTxn", .key = 26, .min_version = 0, .max_version = 3, .first_flexible_version = 3};
  using Response = TransactionErrorResponse;

  bool is_commit = false;

  static void visit_fields(auto& self, auto& field) {
    TransactionRequest::visit_fields(self, field);
    field("is_commit", self.is_commit);
  }
};

struct TxnOffsetCommitPartition {
  std::int32_t index = 0;
  std::int64_t offset = 0;
  std::int32_t leader_epoch = -1;
  std::string metadata;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("offset", self.offset);
    field("leader_epoch", self.leader_epoch, since(2));
    field("metadata", self.metadata);
  }
};

struct TxnOffsetCommitRequest : TransactionRequest {
  static constexpr Api kApi{.name = "TxnOffsetCommit",
                            .key = 28,
                            .min_version = 0,
                            .max_version = 3,
                            .first_flexible_version = 3};
  using Response = PartitionErrorsResponse;

  std::string group_id;
  std::int32_t generation = -1;
  std::string member_id;
  std::optional<std::string> instance_id;
  TopicList<TxnOffsetCommitPartition> topics;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("group_id", self.group_id);
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
    field("generation", self.generation, since(3));
    field("member_id", self.member_id, since(3));
    field("instance_id", self.instance_id, since(3));
    field("topics", self.topics);
  }
};

}  // namespace vrlog::kafka::protocol
