#include <gmock/gmock.h>

#include "kafka/connection/shared_tails.h"
#include "partition/requests.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

constexpr ApiVersion kVersion = 12;

FetchRequest make_fetch(std::int64_t offset, std::int32_t max_wait_ms = 5000) {
  return {.max_wait_ms = max_wait_ms,
          .topics = {{.name = kTopic, .partitions = {{.index = 0, .fetch_offset = offset}}}}};
}

std::string join_values(const FetchPartitionResponse& result) {
  std::string values;
  EXPECT_TRUE(partition::for_each_record(
      result.records, [&](const partition::Record& record) { values += *record.value; }));
  return values;
}

// Ten consumers wait at offset 0.
class TailingConsumers : public testing::Test, public TestBroker {
 protected:
  TailingConsumers() {
    for (int index = 0; index < 10; ++index)
      consumers.emplace_back(*this).send_request(make_fetch(0), kVersion);
    world.run_for(50ms);
  }

  static FetchPartitionResponse read_result(TestClient& consumer) {
    return get_first_partition(consumer.receive_response<FetchRequest>(kVersion));
  }

  // Returns the size of its batch.
  std::size_t append_value(std::string_view value) {
    const ProduceRequest request = make_produce(0, value);
    producer.call_broker(request);
    return request.topics[0].partitions[0].records.size();
  }

  // "b" commits while no consumer has a Fetch in progress.
  std::size_t append_between_fetches() {
    const std::size_t size = append_value("a");
    for (TestClient& consumer : consumers) EXPECT_EQ(join_values(read_result(consumer)), "a");
    return size + append_value("b");
  }

  TestClient producer{*this};
  std::deque<TestClient> consumers;
};

TEST_F(TailingConsumers, ShareOneReadOfEachBatch) {
  const std::size_t appended_size = append_between_fetches();
  for (TestClient& consumer : consumers) consumer.send_request(make_fetch(1), kVersion);
  for (TestClient& consumer : consumers) EXPECT_EQ(join_values(read_result(consumer)), "b");
  EXPECT_EQ(router.read_size, appended_size);
}

TEST_F(TailingConsumers, GetNoCachedRecordUnlessThePrimaryAnswers) {
  append_between_fetches();
  router.held_groups = {get_partition(0)};
  consumers[0].send_request(make_fetch(1), kVersion);
  world.run_for(20ms);
  router.fail_requests(vsr::Outcome::kNotExecuted);
  const FetchPartitionResponse result = read_result(consumers[0]);
  EXPECT_EQ(result.error, kNotLeaderOrFollower);
  EXPECT_EQ(join_values(result), "");
}

TEST_F(TailingConsumers, ShareNoQueryThatPrecedesTheirFetch) {
  append_between_fetches();
  router.reply_delays[get_partition(0)] = 30ms;
  consumers[0].send_request(make_fetch(1), kVersion);
  world.run_for(5ms);
  router.reply_delays.clear();
  append_value("c");
  consumers[1].send_request(make_fetch(1), kVersion);
  EXPECT_EQ(read_result(consumers[0]).high_watermark, 2);
  EXPECT_EQ(read_result(consumers[1]).high_watermark, 3);
}

TEST(SharedTailsTest, TailingConsumerMovesToAnotherLoopBeforeProducers) {
  TestBroker broker;
  std::deque<TestClient> producers;
  while (producers.size() < 3) producers.emplace_back(broker).call_broker(make_produce(0, "a"));
  TestClient consumer(broker);
  // The first read of a topic cannot tell whether it leaves a backlog.
  for (const std::int64_t offset : {0, 2}) {
    consumer.send_request(make_fetch(offset), kVersion);
    consumer.receive_response<FetchRequest>(kVersion);
  }
  broker.start_move(0.25);
  broker.world.run_for(10ms);
  for (TestClient& producer : producers) producer.call_broker(make_produce(0, "b"));
  EXPECT_EQ(broker.server->get_statistics().connection_count, 1);
  EXPECT_EQ(broker.server->get_statistics().appended_batch_count, 0);
}

TEST(SharedTailsTest, QueriesOfOneIterationShareOneRequest) {
  TestBroker broker;
  const GroupId group = get_partition(0);
  broker.router.held_groups = {group};
  SharedTails tails(broker.loop, broker.router);
  tails.submit_wait(group, {.max_wait_ms = 1000}, {}, [](const vsr::Reply& /*reply*/) {});
  int reply_count = 0;
  broker.loop.post_task([&] {
    for (int index = 0; index < 3; ++index)
      tails.submit_query(group, {}, [&](const vsr::Reply& /*reply*/) { ++reply_count; });
  });
  broker.world.run_for(1ms);
  ASSERT_EQ(broker.router.held_requests.size(), 2);
  std::exchange(broker.router.held_requests[1].on_reply,
                nullptr)({.outcome = vsr::Outcome::kNotExecuted});
  EXPECT_EQ(reply_count, 3);
}

TEST_F(TailingConsumers, GetNoCachedRecordBelowTheStartOffset) {
  append_between_fetches();
  router.held_groups = {get_partition(0)};
  consumers[0].send_request(make_fetch(1), kVersion);
  // The read-ahead, the shared query and then the consumer's own query.
  for (int round = 0; round < 2; ++round) {
    world.run_for(5ms);
    const partition::FetchReply reply{.status = partition::Status::kOffsetOutOfRange,
                                      .start_offset = Offset{2},
                                      .end_offset = Offset{2}};
    for (auto& held : std::exchange(router.held_requests, {}))
      held.on_reply({.body = format::encode_value(reply, held.request.version)});
  }
  const FetchPartitionResponse result = read_result(consumers[0]);
  EXPECT_EQ(result.error, kOffsetOutOfRange);
  EXPECT_EQ(join_values(result), "");
}

TEST_F(TailingConsumers, HaveTheirOwnEpochChecked) {
  TestClient stale_consumer(*this);
  FetchRequest request = make_fetch(0);
  const ListOffsetsRequest listing{.topics = {{kTopic, {{0}}}}};
  const std::int32_t epoch = get_first_partition(producer.call_broker(listing)).leader_epoch;
  ASSERT_GT(epoch, 0);
  request.topics[0].partitions[0].current_leader_epoch = epoch - 1;
  stale_consumer.send_request(request, kVersion);
  world.run_for(50ms);
  append_value("a");
  EXPECT_EQ(read_result(stale_consumer).error, kFencedLeaderEpoch);
  for (TestClient& consumer : consumers) EXPECT_EQ(join_values(read_result(consumer)), "a");
}

TEST_F(TailingConsumers, KeepTheirWaitAfterItsStarterLeaves) {
  consumers.pop_front();
  world.run_for(50ms);
  append_value("a");
  for (TestClient& consumer : consumers) EXPECT_EQ(join_values(read_result(consumer)), "a");
}

}  // namespace
}  // namespace vrlog::kafka
