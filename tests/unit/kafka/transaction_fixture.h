#pragma once

#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {

inline constexpr const char* kTransactionalId = "billing";
inline constexpr const char* kBillingGroup = "billing-group";
inline constexpr std::int32_t kTimeoutMs = 10'000;

using Values = std::vector<std::string>;

// What the connections of one transactional producer share.
struct ProducerSession : TransactionRequest {
  std::map<std::int32_t, std::int32_t> sequences;
};

// One connection of a transactional producer. Its methods return the first error that a stock
// client would not retry on that connection.
class ProducerConnection : public TestClient {
 public:
  ProducerConnection(TestBroker& broker, ProducerSession& session)
      : TestClient(broker), session_(session) {}

  template <typename Request>
  KafkaError send_once(const Request& request) {
    const auto response = call_broker(request);
    if constexpr (requires { response.topics; }) {
      return get_first_partition(response).error;
    } else {
      return response.error;
    }
  }

  KafkaError send_with_retry(const auto& request) {
    const KafkaError error = send_once(request);
    const bool needs_proof = error == kConcurrentTransactions || error == kNotEnoughReplicas ||
                             error == kCoordinatorLoadInProgress ||
                             error == kUnknownTopicOrPartition;
    retry_count += needs_proof;
    return needs_proof ? send_once(request) : error;
  }

  // With is_renewal, the request names the current epoch.
  KafkaError initialize_producer(bool is_renewal = false) {
    InitProducerIdResponse response = call_broker(make_init(is_renewal));
    if (response.error == kConcurrentTransactions) response = call_broker(make_init(is_renewal));
    if (response.error == kNoError)
      session_ = {{session_.transactional_id, response.producer_id, response.producer_epoch}};
    return response.error;
  }

  InitProducerIdRequest make_init(bool is_renewal) const {
    if (!is_renewal) return {session_.transactional_id, kTimeoutMs};
    return {session_.transactional_id, kTimeoutMs, session_.producer_id, session_.producer_epoch};
  }

  AddPartitionsToTxnRequest make_add(std::int32_t index) const {
    return {session_, {{kTopic, {index}}}};
  }

  ProduceRequest make_batch(std::int32_t index, std::string_view value) const {
    partition::Record record{.timestamp = 1000, .value = value};
    if (uses_value_as_key) record.key = value;
    const Buffer batch =
        partition::build_batch({&record, 1}, {.producer_id = session_.producer_id,
                                              .producer_epoch = session_.producer_epoch,
                                              .base_sequence = session_.sequences[index],
                                              .attributes = storage::kTransactionalBit});
    ProduceRequest request{.topics = {{kTopic, {{index, batch}}}}};
    request.transactional_id = session_.transactional_id;
    return request;
  }

  TxnOffsetCommitRequest make_commit(std::int64_t offset) const {
    TxnOffsetCommitRequest request{session_, kBillingGroup};
    request.topics = {{kTopic, {{.offset = offset}}}};
    return request;
  }

  EndTxnRequest make_end(bool is_commit) const { return {session_, is_commit}; }

  KafkaError write_record(std::int32_t index, std::string_view value) {
    KafkaError error = send_with_retry(make_add(index));
    if (error == kNoError) error = send_with_retry(make_batch(index, value));
    if (error == kNoError) ++session_.sequences[index];
    return error;
  }

  KafkaError add_group() {
    return send_with_retry(AddOffsetsToTxnRequest{session_, kBillingGroup});
  }

  KafkaError commit_offset(std::int64_t offset) {
    const KafkaError error = add_group();
    return error != kNoError ? error : send_with_retry(make_commit(offset));
  }

  KafkaError commit_transaction() { return send_with_retry(make_end(true)); }
  KafkaError abort_transaction() { return send_with_retry(make_end(false)); }

  int retry_count = 0;
  bool uses_value_as_key = false;

 private:
  ProducerSession& session_;
};

// An initialized producer with another transactional ID.
struct OtherProducer : ProducerSession, ProducerConnection {
  OtherProducer(TestBroker& broker, const std::string& id)
      : ProducerSession{{id}}, ProducerConnection(broker, static_cast<ProducerSession&>(*this)) {
    EXPECT_EQ(initialize_producer(), kNoError);
  }
};

class Transactions : public testing::Test, public TestBroker {
 protected:
  Transactions() {
    backend.format_version = router.format_version = format::kSupportedVersions.max;
    EXPECT_EQ(producer.initialize_producer(), kNoError);
  }

  static FetchRequest make_fetch(std::int32_t index, std::int64_t offset,
                                 std::int32_t max_bytes = 1 << 20) {
    return {.isolation_level = 1,
            .topics = {{kTopic,
                        {7, kFirstUserTopic.value},
                        {{.index = index, .fetch_offset = offset, .max_bytes = max_bytes}}}}};
  }

  // Adds what a read_committed consumer delivers of response. Returns the end of its last batch.
  static std::int64_t add_committed_values(const FetchPartitionResponse& response, Values& values) {
    std::int64_t offset = -1;
    std::vector<AbortedTransaction> aborted = response.aborted_transactions;
    for (Bytes rest = response.records; const auto batch = storage::take_batch(rest);) {
      offset = batch->get_end_offset().value;
      const auto range = std::ranges::find_if(aborted, [&](const AbortedTransaction& entry) {
        return entry.producer_id == batch->get_producer_id() && entry.first_offset < offset;
      });
      if (range != aborted.end() && batch->is_marker()) {
        aborted.erase(range);
      } else if (range == aborted.end() && !batch->is_marker()) {
        EXPECT_TRUE(partition::for_each_record(
            batch->get_bytes(), [&](const auto& record) { values.emplace_back(*record.value); }));
      }
    }
    return offset;
  }

  // Returns what a read_committed consumer delivers from offset on.
  Values read_committed(std::int32_t index, std::int64_t offset = 0,
                        std::int32_t max_bytes = 1 << 20) {
    world.run_for(5ms);
    Values values;
    while (true) {
      const auto response =
          get_first_partition(reader.call_broker(make_fetch(index, offset, max_bytes)));
      EXPECT_EQ(response.error, kNoError);
      if (response.records.empty()) return values;
      offset = add_committed_values(response, values);
    }
  }

  std::int64_t get_stable_offset(std::int32_t index) {
    world.run_for(5ms);
    const ListOffsetsRequest request{.isolation_level = 1, .topics = {{kTopic, {{index}}}}};
    return get_first_partition(reader.call_broker(request)).offset;
  }

  OffsetFetchPartition fetch_offset(bool requires_stable = true) {
    const TopicList<std::int32_t> topics{{kTopic, {0}}};
    return get_first_partition(
        reader.call_broker(OffsetFetchRequest{kBillingGroup, topics, requires_stable}));
  }

  DescribedTransaction describe_transaction() {
    return reader.call_broker(DescribeTransactionsRequest{{kTransactionalId}}).transactions.at(0);
  }

  ProducerSession session{{kTransactionalId}};
  ProducerConnection producer{*this, session};
  // The connection that the producer opens after it has abandoned the first.
  ProducerConnection successor{*this, session};
  TestClient reader{*this};
};

}  // namespace vrlog::kafka
