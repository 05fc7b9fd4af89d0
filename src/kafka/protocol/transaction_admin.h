#pragma once

#include "kafka/protocol/group_offsets.h"

// The requests of kafka-transactions.sh.
namespace vrlog::kafka::protocol {

struct ActiveProducer {
  std::int64_t producer_id = -1;
  std::int32_t producer_epoch = -1;
  std::int32_t last_sequence = -1;
  std::int64_t last_timestamp = -1;
  std::int32_t coordinator_epoch = 0;
  std::int64_t transaction_start_offset = -1;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
    field("last_sequence", self.last_sequence);
    field("last_timestamp", self.last_timestamp);
    field("coordinator_epoch", self.coordinator_epoch);
    field("transaction_start_offset", self.transaction_start_offset);
  }
};

struct PartitionProducers {
  std::int32_t index = 0;
  KafkaError error;
  std::optional<std::string> error_message;
  std::vector<ActiveProducer> producers;

  static void visit_fields(auto& self, auto& field) {
    field("index", self.index);
    field("error", self.error);
    field("error_message", self.error_message);
    field("producers", self.producers);
  }
};

struct DescribeProducersResponse {
  std::int32_t throttle_time_ms = 0;
  TopicList<PartitionProducers> topics;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("topics", self.topics);
  }
};

struct DescribeProducersRequest {
  static constexpr Api kApi{.name = "DescribeProducers",
                            .key = 61,
                            .min_version = 0,
                            .max_version = 0,
                            .first_flexible_version = 0};
  using Response = DescribeProducersResponse;

  TopicList<std::int32_t> topics;

  static void visit_fields(auto& self, auto& field) { field("topics", self.topics); }
};

struct DescribedTransaction {
  KafkaError error;
  std::string transactional_id;
  std::string state;
  std::int32_t timeout_ms = 0;
  std::int64_t start_time_ms = -1;
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;
  TopicList<std::int32_t> topics;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("transactional_id", self.transactional_id);
    field("state", self.state);
    field("timeout_ms", self.timeout_ms);
    field("start_time_ms", self.start_time_ms);
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
    field("topics", self.topics);
  }
};

struct DescribeTransactionsResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<DescribedTransaction> transactions;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("transactions", self.transactions);
  }
};

struct DescribeTransactionsRequest {
  static constexpr Api kApi{.name = "DescribeTransactions",
                            .key = 65,
                            .min_version = 0,
                            .max_version = 0,
                            .first_flexible_version = 0};
  using Response = DescribeTransactionsResponse;

  std::vector<std::string> transactional_ids;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_ids", self.transactional_ids);
  }
};

struct ListedTransaction {
  std::string transactional_id;
  std::int64_t producer_id = -1;
  std::string state;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("producer_id", self.producer_id);
    field("state", self.state);
  }
};

struct ListTransactionsResponse {
  std::int32_t throttle_time_ms = 0;
  KafkaError error;
  std::vector<std::string> unknown_states;
  std::vector<ListedTransaction> transactions;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    field("error", self.error);
    field("unknown_states", self.unknown_states);
    field("transactions", self.transactions);
  }
};

struct ListTransactionsRequest {
  static constexpr Api kApi{.name = "ListTransactions",
                            .key = 66,
                            .min_version = 0,
                            .max_version = 1,
                            .first_flexible_version = 0};
  using Response = ListTransactionsResponse;

  std::vector<std::string> states;
  std::vector<std::int64_t> producer_ids;
  std::int64_t min_duration_ms = -1;

  static void visit_fields(auto& self, auto& field) {
    field("states", self.states);
    field("producer_ids", self.producer_ids);
    field("min_duration_ms", self.min_duration_ms, since(1));
  }
};

struct MarkerResult {
  std::int64_t producer_id = -1;
  TopicList<PartitionError> topics;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("topics", self.topics);
  }
};

struct WriteTxnMarkersResponse {
  std::vector<MarkerResult> markers;

  static void visit_fields(auto& self, auto& field) { field("markers", self.markers); }
};

struct WritableMarker {
  std::int64_t producer_id = -1;
  std::int16_t producer_epoch = -1;
  bool is_commit = false;
  TopicList<std::int32_t> topics;
  std::int32_t coordinator_epoch = 0;

  static void visit_fields(auto& self, auto& field) {
    field("producer_id", self.producer_id);
    field("producer_epoch", self.producer_epoch);
    field("is_commit", self.is_commit);
    field("topics", self.topics);
    field("coordinator_epoch", self.coordinator_epoch);
  }
};

struct WriteTxnMarkersRequest {
  static constexpr Api kApi{.name = "WriteTxnMarkers",
                            .key = 27,
                            .min_version = 1,
                            .max_version = 1,
                            .first_flexible_version = 1};
  using Response = WriteTxnMarkersResponse;

  std::vector<WritableMarker> markers;

  static void visit_fields(auto& self, auto& field) { field("markers", self.markers); }
};

}  // namespace vrlog::kafka::protocol
