#pragma once

#include "kafka/protocol/types.h"

// DescribeShareGroupOffsets, which only a source serves.
namespace vrlog::cli {

struct SharePartition {
  std::int32_t index = 0;
  std::int64_t start_offset = -1;
  std::int32_t leader_epoch = -1;
  kafka::protocol::Outcome outcome;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("start_offset", self.start_offset);
    field("leader_epoch", self.leader_epoch);
    kafka::protocol::Outcome::visit_fields(self.outcome, field);
  }
};

struct ShareTopic {
  std::string name;
  kafka::protocol::Uuid topic_id;
  std::vector<SharePartition> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("topic_id", self.topic_id);
    field("partitions", self.partitions);
  }
};

struct ShareGroupOffsets : kafka::protocol::Outcome {
  std::string group_id;
  std::vector<ShareTopic> topics;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("topics", self.topics);
    Outcome::visit_fields(self, field);
  }
};

struct ShareGroupQuery {
  std::string group_id;
  // Null means every topic for which the group has offsets.
  std::optional<kafka::protocol::TopicList<std::int32_t>> topics;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("topics", self.topics);
  }
};

struct DescribeShareGroupOffsetsRequest {
  static constexpr kafka::protocol::Api kApi{
      .name = "DescribeShareGroupOffsets", .key = 90, .first_flexible_version = 0};
  using Response = kafka::protocol::ChangeResponse<ShareGroupOffsets, 0>;

  std::vector<ShareGroupQuery> groups;

  static void visit_fields(auto& self, auto& field) { field("groups", self.groups); }
};

}  // namespace vrlog::cli
