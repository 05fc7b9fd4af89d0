// The answers to an idempotent producer whose earlier batches are delayed, expired or sealed.
#include <gmock/gmock.h>

#include "fault_cluster.h"
#include "known_bug.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using protocol::ProduceRequest;

class IdempotentProducer : public testing::Test {
 protected:
  void start_producer() {
    producer = cluster.try_request(1, protocol::InitProducerIdRequest{}).value();
    ASSERT_EQ(producer.error, protocol::kNoError);
  }

  ProduceRequest make_request(std::int32_t sequence) const {
    const partition::Record record{.value = "value"};
    const partition::BatchOptions options{.producer_id = producer.producer_id,
                                          .producer_epoch = producer.producer_epoch,
                                          .base_sequence = sequence};
    return {.topics = {{"events", {{0, partition::build_batch({&record, 1}, options)}}}}};
  }

  protocol::KafkaError append_batch(std::int32_t sequence) {
    return kafka::get_first_partition(cluster.try_request(1, make_request(sequence)).value()).error;
  }

  // Returns whether any of the attempts, which are 100 ms apart, was acknowledged.
  bool repeat_batch(std::int32_t sequence, Duration duration) {
    for (; duration > Duration{}; duration -= 100ms) {
      if (append_batch(sequence) == protocol::kNoError) return true;
      cluster.run_for(100ms);
    }
    return false;
  }

  void recreate_topic() {
    cluster.call_admin(1, "topic.delete", {{"name", "events"}});
    cluster.create_topic("events", {{1, 2, 3}});
  }

  void seal_partition() {
    cluster.call_admin(1, "partition.seal",
                       {{"topic", "events"}, {"partition", 0}, {"force", true}});
    cluster.run_for(1s);
  }

  FaultCluster cluster;
  protocol::InitProducerIdResponse producer;
};

// Bug 205.
TEST_F(IdempotentProducer, SecondBatchWaitsForTheFirstInARecreatedTopic) {
  recreate_topic();
  start_producer();
  EXPECT_FALSE(repeat_batch(1, 29s));
  EXPECT_EQ(append_batch(0), protocol::kNoError);
}

TEST_F(IdempotentProducer, ProducerOfTheDeletedTopicContinuesAtOnce) {
  recreate_topic();
  start_producer();
  ASSERT_EQ(append_batch(0), protocol::kNoError);
  recreate_topic();
  EXPECT_TRUE(repeat_batch(1, 500ms));
}

TEST_F(IdempotentProducer, SecondBatchWaitsForAFirstThatIsOver30SecondsLate) {
  start_producer();
  repeat_batch(1, 32s);
  const protocol::KafkaError error = append_batch(0);
  expect_known_bug(205, [&] { EXPECT_EQ(error, protocol::kNoError); });
}

// Bug 259. A salvage from node 3 would lack the second batch.
TEST_F(IdempotentProducer, SealedPartitionAcknowledgesOnlyWhatEveryMemberHadBeforeTheSeal) {
  start_producer();
  ASSERT_EQ(append_batch(0), protocol::kNoError);
  cluster.run_for(1s);
  cluster.kill_nodes({3});
  ASSERT_EQ(append_batch(1), protocol::kNoError);
  seal_partition();
  cluster.start_nodes({3});
  cluster.run_for(10s);
  EXPECT_EQ(append_batch(0), protocol::kNoError);
  EXPECT_EQ(append_batch(1), protocol::kRequestTimedOut);
  EXPECT_EQ(append_batch(2), protocol::kPolicyViolation);
}

}  // namespace
}  // namespace vrlog::control
