#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct ConfigValue {
  std::string name;
  std::optional<std::string> value;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("value", self.value);
  }
};

struct ReplicaAssignment {
  std::int32_t index = 0;
  std::vector<std::int32_t> broker_ids;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("broker_ids", self.broker_ids);
  }
};

struct NewTopic {
  std::string name;
  // -1 selects the default, also for replica_count.
  std::int32_t partition_count = -1;
  std::int16_t replica_count = -1;
  std::vector<ReplicaAssignment> assignments;
  std::vector<ConfigValue> configs;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("partition_count", self.partition_count);
    field("replica_count", self.replica_count);
    field("assignments", self.assignments);
    field("configs", self.configs);
  }
};

struct CreatedTopicConfig {
  std::string name;
  std::optional<std::string> value;
  bool is_read_only = false;
  std::int8_t source = -1;
  bool is_sensitive = false;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("value", self.value);
    field("is_read_only", self.is_read_only);
    field("source", self.source);
    field("is_sensitive", self.is_sensitive);
  }
};

struct CreatedTopic : NamedResult {
  std::int32_t partition_count = -1;
  std::int16_t replica_count = -1;
  std::vector<CreatedTopicConfig> configs;
  Uuid topic_id;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("topic_id", self.topic_id, since(7));
    field("error", self.error);
    field("error_message", self.error_message, since(1));
    field("partition_count", self.partition_count, since(5));
    field("replica_count", self.replica_count, since(5));
    field("configs", self.configs, since(5));
  }
};

using CreateTopicsResponse = ChangeResponse<CreatedTopic, 2>;

struct CreateTopicsRequest {
  static constexpr Api kApi{.name = "CreateTopics",
                            .key = 19,
                            .min_version = 0,
                            .max_version = 7,
                            .first_flexible_version = 5};
  using Response = CreateTopicsResponse;

  std::vector<NewTopic> topics;
  std::int32_t timeout_ms = 30'000;
  bool is_dry_run = false;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("timeout_ms", self.timeout_ms);
    field("is_dry_run", self.is_dry_run, since(1));
  }
};

struct TopicReference {
  std::optional<std::string> name;
  Uuid topic_id;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("topic_id", self.topic_id, since(6));
  }
};

struct DeletedTopic : TopicReference, Outcome {
  static void visit_fields(auto& self, auto& field) {
    TopicReference::visit_fields(self, field);
    field("error", self.error);
    field("error_message", self.error_message, since(5));
  }
};

using DeleteTopicsResponse = ChangeResponse<DeletedTopic, 1>;

struct DeleteTopicsRequest {
  static constexpr Api kApi{.name = "DeleteTopics",
                            .key = 20,
                            .min_version = 0,
                            .max_version = 6,
                            .first_flexible_version = 4};
  using Response = DeleteTopicsResponse;

  std::vector<TopicReference> topics;
  std::vector<std::string> names;
  std::int32_t timeout_ms = 30'000;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics, since(6));
    field("names", self.names, between(0, 5));
    field("timeout_ms", self.timeout_ms);
  }
};

struct NewPartitionAssignment {
  std::vector<std::int32_t> broker_ids;

  static void visit_fields(auto& self, auto& field) { field("broker_ids", self.broker_ids); }
};

struct NewPartitions {
  std::string name;
  // The total count, with the existing partitions.
  std::int32_t partition_count = 0;
  std::optional<std::vector<NewPartitionAssignment>> assignments;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("partition_count", self.partition_count);
    field("assignments", self.assignments);
  }
};

using CreatePartitionsResponse = ChangeResponse<NamedResult, 0>;

struct CreatePartitionsRequest {
  static constexpr Api kApi{.name = "CreatePartitions",
                            .key = 37,
                            .min_version = 0,
                            .max_version = 3,
                            .first_flexible_version = 2};
  using Response = CreatePartitionsResponse;

  std::vector<NewPartitions> topics;
  std::int32_t timeout_ms = 30'000;
  bool is_dry_run = false;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("timeout_ms", self.timeout_ms);
    field("is_dry_run", self.is_dry_run);
  }
};

}  // namespace vrlog::kafka::protocol
