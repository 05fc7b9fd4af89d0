#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct LogDirPartition {
  std::int32_t index = 0;
  std::int64_t size = 0;
  std::int64_t offset_lag = 0;
  bool is_future = false;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("size", self.size);
    field("offset_lag", self.offset_lag);
    field("is_future", self.is_future);
  }
};

struct LogDir {
  KafkaError error;
  std::string path;
  TopicList<LogDirPartition> topics;
  std::int64_t total_bytes = -1;
  std::int64_t usable_bytes = -1;
  bool is_cordoned = false;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("path", self.path);
    field("topics", self.topics);
    field("total_bytes", self.total_bytes, since(4));
    field("usable_bytes", self.usable_bytes, since(4));
    field("is_cordoned", self.is_cordoned, since(5));
  }
};

struct DescribeLogDirsResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::vector<LogDir> directories;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error, since(3));
    field("directories", self.directories);
  }
};

struct DescribeLogDirsRequest {
  static constexpr Api kApi{.name = "DescribeLogDirs",
                            .key = 35,
                            .min_version = 0,
                            .max_version = 5,
                            .first_flexible_version = 2};
  using Response = DescribeLogDirsResponse;

  // Null means all partitions.
  std::optional<TopicList<std::int32_t>> topics;

  static void visit_fields(auto& self, auto& field) { field("topics", self.topics); }
};

inline constexpr std::int8_t kPreferredElection = 0;
inline constexpr std::int8_t kUncleanElection = 1;

struct ElectionResult : Outcome {
  std::int32_t index = 0;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    Outcome::visit_fields(self, field);
  }
};

struct ElectLeadersResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  TopicList<ElectionResult> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error, since(1));
    field("topics", self.topics);
  }
};

struct ElectLeadersRequest {
  static constexpr Api kApi{.name = "ElectLeaders",
                            .key = 43,
                            .min_version = 0,
                            .max_version = 2,
                            .first_flexible_version = 2};
  using Response = ElectLeadersResponse;

  std::int8_t election_type = kPreferredElection;
  // Null means all partitions.
  std::optional<TopicList<std::int32_t>> topics;
  std::int32_t timeout_ms = 60'000;

  static void visit_fields(auto& self, auto& field) {
    field("election_type", self.election_type, since(1));
    field("topics", self.topics);
    field("timeout_ms", self.timeout_ms);
  }
};

}  // namespace vrlog::kafka::protocol
