#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

template <typename Partition>
struct FetchTopicOf {
  std::string name;
  Uuid topic_id;
  std::vector<Partition> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name, between(0, 12));
    field("topic_id", self.topic_id, since(13));
    field("partitions", self.partitions);
  }
};

struct AbortedTransaction {
  std::int64_t producer_id = 0;
  std::int64_t first_offset = 0;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("first_offset", self.first_offset);
  }
};

struct FetchPartitionResponse {
  std::int32_t index = 0;
  KafkaError error;
  std::int64_t high_watermark = -1;
  std::int64_t last_stable_offset = -1;
  std::int64_t log_start_offset = -1;
  std::vector<AbortedTransaction> aborted_transactions;
  std::int32_t preferred_read_replica = -1;
  Buffer records;
  std::optional<LeaderHint> current_leader;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("error", self.error);
    field("high_watermark", self.high_watermark);
    field("last_stable_offset", self.last_stable_offset);
    field("log_start_offset", self.log_start_offset, since(5));
    field("aborted_transactions", self.aborted_transactions);
    field("preferred_read_replica", self.preferred_read_replica, since(11));
    field("records", self.records);
    field("current_leader", self.current_leader, tagged_since(12, 1));
  }
};

struct FetchResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::int32_t session_id = 0;
  std::vector<FetchTopicOf<FetchPartitionResponse>> topics;
  std::vector<Broker> node_endpoints;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error, since(7));
    field("session_id", self.session_id, since(7));
    field("topics", self.topics);
    field("node_endpoints", self.node_endpoints, tagged_since(16, 0));
  }
};

struct FetchPartition {
  std::int32_t index = 0;
  std::int32_t current_leader_epoch = -1;
  std::int64_t fetch_offset = 0;
  std::int32_t last_fetched_epoch = -1;
  std::int64_t log_start_offset = -1;
  std::int32_t max_bytes = 1 << 20;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("current_leader_epoch", self.current_leader_epoch, since(9));
    field("fetch_offset", self.fetch_offset);
    field("last_fetched_epoch", self.last_fetched_epoch, since(12));
    field("log_start_offset", self.log_start_offset, since(5));
    field("max_bytes", self.max_bytes);
  }
};

using FetchTopic = FetchTopicOf<FetchPartition>;

struct FetchRequest {
  static constexpr Api kApi{
      .name = "Fetch", .key = 1, .min_version = 4, .max_version = 16, .first_flexible_version = 12};
  using Response = FetchResponse;

  std::int32_t replica_id = -1;
  std::int32_t max_wait_ms = 0;
  std::int32_t min_bytes = 1;
  std::int32_t max_bytes = INT32_MAX;
  std::int8_t isolation_level = 0;
  std::int32_t session_id = 0;
  std::int32_t session_epoch = -1;
  std::vector<FetchTopic> topics;
  std::vector<FetchTopicOf<std::int32_t>> forgotten_topics;
  std::string rack_id;

  static void visit_fields(auto& self, auto& field) {
    field("replica_id", self.replica_id, between(0, 14));
    field("max_wait_ms", self.max_wait_ms);
    field("min_bytes", self.min_bytes);
    field("max_bytes", self.max_bytes);
    field("isolation_level", self.isolation_level);
    field("session_id", self.session_id, since(7));
    field("session_epoch", self.session_epoch, since(7));
    field("topics", self.topics);
    field("forgotten_topics", self.forgotten_topics, since(7));
    field("rack_id", self.rack_id, since(11));
  }
};

}  // namespace vrlog::kafka::protocol
