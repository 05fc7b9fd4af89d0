#pragma once

#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

struct RecordError {
  std::int32_t record_index = 0;
  std::optional<std::string> message;

  static void visit_fields(auto& self, auto& field) {
    field("record_index", self.record_index);
    field("message", self.message);
  }
};

struct ProducePartitionResponse {
  std::int32_t index = 0;
  // The position of error, which base_offset, append_time_ms and log_start_offset follow.
  EncodedPosition result_position;
  KafkaError error;
  std::int64_t base_offset = -1;
  std::int64_t append_time_ms = -1;
  std::int64_t log_start_offset = -1;
  std::vector<RecordError> record_errors;
  std::optional<std::string> error_message;
  std::optional<LeaderHint> current_leader;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("result_position", self.result_position);
    field("error", self.error);
    field("base_offset", self.base_offset);
    field("append_time_ms", self.append_time_ms, since(2));
    field("log_start_offset", self.log_start_offset, since(5));
    field("record_errors", self.record_errors, since(8));
    field("error_message", self.error_message, since(8));
    field("current_leader", self.current_leader, tagged_since(10, 0));
  }
};

struct ProduceResponse {
  TopicList<ProducePartitionResponse> topics;
  std::int32_t throttle_time_ms = 0;
  std::vector<Broker> node_endpoints;

  static void visit_fields(auto& self, auto& field) {
    field("topics", self.topics);
    field("throttle_time_ms", self.throttle_time_ms, since(1));
    field("node_endpoints", self.node_endpoints, tagged_since(10, 0));
  }
};

struct ProducePartition {
  std::int32_t index = 0;
  Buffer records;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("records", self.records);
  }
};

// Versions 0 to 2 carry old message formats and are refused. They are advertised because older
// librdkafka releases disable compression without them.
struct ProduceRequest {
  static constexpr Api kApi{.name = "Produce",
                            .key = 0,
                            .min_version = 0,
                            .max_version = 10,
                            .first_flexible_version = 9};
  using Response = ProduceResponse;

  std::optional<std::string> transactional_id;
  std::int16_t acks = -1;
  std::int32_t timeout_ms = 30'000;
  TopicList<ProducePartition> topics;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id, since(3));
    field("acks", self.acks);
    field("timeout_ms", self.timeout_ms);
    field("topics", self.topics);
  }
};

struct InitProducerIdResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error);
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
  }
};

struct InitProducerIdRequest {
  static constexpr Api kApi{.name = "InitProducerId",
                            .key = 22,
                            .min_version = 0,
                            .max_version = 4,
                            .first_flexible_version = 2};
  using Response = InitProducerIdResponse;

  std::optional<std::string> transactional_id;
  std::int32_t transaction_timeout_ms = 0;
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("transaction_timeout_ms", self.transaction_timeout_ms);
    field("producer_id", self.producer_id, since(3));
    field("producer_epoch", self.producer_epoch, since(3));
  }
};

}  // namespace vrlog::kafka::protocol
