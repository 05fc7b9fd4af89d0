#include <gtest/gtest.h>

#include <random>

#include "client_fixture.h"
#include "partition/mirrored_batches.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

class MirrorTarget : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  MirrorTarget() {
    cluster.poll_admin(1, "upgrade.finalize", Json::object());
    cluster.poll_admin(1, "topic.demote", events);
  }

  static Buffer make_batch(std::int64_t timestamp = 0) {
    const partition::Record record{.timestamp = timestamp, .value = "value"};
    return partition::build_batch({&record, 1});
  }

  // Returns three batches, whose timestamps are their offsets.
  static Buffer make_mirrored(std::int64_t start) {
    BufferBuilder output;
    for (std::int64_t offset = start; offset < start + 3; ++offset)
      partition::append_mirrored_batch(output, make_batch(offset), Offset{offset}, true);
    return output.finish();
  }

  static protocol::ProduceRequest make_request(Buffer records) {
    return {.topics = {{"events", {{0, std::move(records)}}}}};
  }

  protocol::KafkaError append_through(int node, Buffer records) {
    kafka::TestConnection connection = connect_to(node);
    connection.client_id = fmt::format("producer-{}", node);
    return kafka::get_first_partition(connection.call_broker(make_request(std::move(records))))
        .error;
  }

  std::int64_t fetch_end_offset() {
    const protocol::ListOffsetsRequest request{
        .topics = {{"events", {{.timestamp = protocol::kLatestTimestamp}}}}};
    return kafka::get_first_partition(connect_to(1).call_broker(request)).offset;
  }

  // Sends records through every node at once, and then cuts the power of one machine or of all.
  void append_during_power_loss(const Buffer& records, std::mt19937& random) {
    std::array connections{connect_to(1), connect_to(2), connect_to(3)};
    for (kafka::TestConnection& connection : connections)
      connection.send_request(make_request(records));
    world.run_for((random() % 8000) * 1us);
    const std::vector<int> victims =
        random() % 2 == 0 ? std::vector{1, 2, 3} : std::vector{1 + static_cast<int>(random() % 3)};
    for (const int victim : victims) cluster.get_node(victim).machine.power_off();
    for (const int victim : victims) cluster.get_node(victim).start_process();
    world.run_for(3s);
    for (const int victim : victims) cluster.get_node(victim).accept_clients();
    cluster.wait_until_healthy();
  }

  const Json events{{"name", "events"}};
};

TEST_F(MirrorTarget, PromotionCompletesOnceEveryNodeAdmitsProducers) {
  for (const int node : {1, 2, 3})
    EXPECT_EQ(append_through(node, make_batch()), protocol::kPolicyViolation);
  EXPECT_EQ(append_through(backup, make_mirrored(0)), protocol::kNoError);
  EXPECT_TRUE(has_error(cluster.try_admin(1, "topic.promote", events),
                        ErrorCode::kFailedPrecondition, "no current comparison"));
  const Json promotion{{"name", "events"}, {"force", true}};
  EXPECT_EQ(cluster.call_admin(1, "topic.promote", promotion).at("is_complete"), false);
  cluster.poll_admin(1, "topic.promote", promotion);
  EXPECT_EQ(append_through(backup, make_mirrored(3)), protocol::kPolicyViolation);
  for (const int node : {1, 2, 3})
    EXPECT_EQ(append_through(node, make_batch()), protocol::kNoError);
}

TEST_P(MirrorTarget, RetriesAndPowerLossesDuplicateNothing) {
  std::mt19937 random(GetParam());
  constexpr std::int64_t kStart = 3LL * INT32_MAX;
  std::int64_t end = 0;
  for (int attempt = 0; end < kStart + 9; ++attempt) {
    ASSERT_LT(attempt, 100);
    append_during_power_loss(
        end < kStart ? partition::make_skip_batch(Offset{end}, INT32_MAX) : make_mirrored(end),
        random);
    const std::int64_t previous_end = std::exchange(end, fetch_end_offset());
    ASSERT_GE(end, previous_end);
  }
  constexpr protocol::ApiVersion kLastVersionWithNames = 12;
  const protocol::FetchRequest request{
      .topics = {{.name = "events", .partitions = {{.fetch_offset = kStart}}}}};
  std::int64_t expected = kStart;
  ASSERT_TRUE(partition::for_each_record(
      kafka::get_first_partition(connect_to(1).call_broker(request, kLastVersionWithNames)).records,
      [&](const partition::Record& record) {
        EXPECT_EQ(record.offset.value, expected);
        EXPECT_EQ(record.timestamp, expected++);
      }));
  EXPECT_EQ(expected, end);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorTarget, testing::Range(0, 8));

}  // namespace
}  // namespace vrlog::control
