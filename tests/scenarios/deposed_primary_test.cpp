// Requests that a primary has, or gets, while it loses its group.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using protocol::FetchRequest;

// The control group is on nodes 1 to 3, and node 4 is the partition's primary.
class DeposedPrimary : public testing::Test {
 protected:
  DeposedPrimary() {
    cluster.append_value(4, "first");
    cluster.wait_until_idle();
    connection.call_broker(make_metadata_request());
  }

  void isolate_and_pause_primary() {
    cluster.cut_links({4}, {1, 2, 3, 5, 6});
    cluster.set_paused({4}, true);
  }

  auto resume_and_fetch(const FetchRequest& request) {
    connection.send_request(request, kFetchVersion);
    cluster.run_for(10ms);
    cluster.set_paused({4}, false);
    return kafka::get_first_partition(
        cluster.read_response<FetchRequest>(connection, kFetchVersion).value());
  }

  FaultCluster cluster{{.node_count = 6, .members = {4, 5, 6}}};
  kafka::TestConnection connection = cluster.connect_to(4);
  const Json partition{{"topic", "events"}, {"partition", 0}};
};

TEST_F(DeposedPrimary, ReportsNoStaleOffsets) {
  isolate_and_pause_primary();
  const std::int64_t last_offset = cluster.append_value(5, "second");
  // Nothing follows offset 1 in the old log, so only the query of the offsets needs a confirmation.
  for (const std::int64_t offset : {1, 0}) {
    const auto result = resume_and_fetch(make_fetch(offset));
    EXPECT_TRUE(result.error != protocol::kNoError || result.high_watermark > last_offset);
  }
}

TEST_F(DeposedPrimary, GivesWaitingFetchNoDeletedRecord) {
  isolate_and_pause_primary();
  cluster.retry_request(5, make_deletion(1));
  FetchRequest request = make_fetch(0);
  request.max_wait_ms = 500;
  EXPECT_THAT(decode_values(resume_and_fetch(request).records), testing::IsEmpty());
}

TEST_F(DeposedPrimary, IsRuledOutWithoutAnEntry) {
  const Json head = cluster.find_replica(4).at("head_op");
  for (const std::int32_t max_wait_ms : {0, 500}) {
    FetchRequest request = make_fetch(0);
    request.max_wait_ms = max_wait_ms;
    EXPECT_THAT(decode_values(resume_and_fetch(request).records), testing::ElementsAre("first"));
  }
  EXPECT_EQ(cluster.find_replica(4).at("head_op"), head);
}

TEST_F(DeposedPrimary, RepeatsNoDeletionAfterItsRecordsWereRestored) {
  cluster.set_paused({5, 6}, true);
  connection.send_request(make_deletion(1));
  // The primary now has the request, and waits for a majority to confirm its view.
  cluster.run_for(10ms);
  cluster.set_paused({4}, true);
  connection.stream.reset();
  cluster.set_paused({5, 6}, false);
  cluster.retry_request(5, make_deletion(1));
  cluster.call_admin(5, "partition.undelete_records", partition);
  cluster.set_paused({4}, false);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.read_values(5), testing::ElementsAre("first"));
}

TEST_F(DeposedPrimary, DoesNotAnswerNotFoundAfterItsUndeleteCommits) {
  cluster.retry_request(4, make_deletion(1));
  cluster.set_paused({5, 6}, true);
  const auto timer =
      cluster.get_client_loop().create_timer([&] { cluster.set_paused({5, 6}, false); });
  timer->start_timer(2s);
  const Result<Json> result = cluster.try_admin(4, "partition.undelete_records", partition);
  EXPECT_FALSE(has_error(result, ErrorCode::kNotFound));
  cluster.run_for(5s);
  EXPECT_THAT(cluster.read_values(5), testing::ElementsAre("first"));
}

TEST(PausedPrimary, LatePartitionHasOffsetsOrError) {
  FaultClusterOptions options;
  options.node_options.replica.failure_timeout = 1500ms;
  FaultCluster cluster(options);
  cluster.create_topic("spread", {{1, 2, 3}, {2, 3, 1}, {3, 1, 2}});
  FetchRequest request{.topics = {{.name = "spread"}}};
  for (const int index : {0, 1, 2}) {
    cluster.retry_request(1, make_append("value", "spread", index));
    request.topics[0].partitions.push_back({.index = index});
  }
  kafka::TestConnection connection = cluster.connect_to(2);
  cluster.set_paused({1}, true);
  connection.send_request(request, kFetchVersion);
  cluster.run_for(300ms);
  cluster.set_paused({1}, false);
  const auto response = cluster.read_response<FetchRequest>(connection, kFetchVersion).value();
  ASSERT_THAT(response.topics.at(0).partitions, testing::SizeIs(3));
  for (const auto& result : response.topics.at(0).partitions)
    EXPECT_TRUE(result.error != protocol::kNoError || result.high_watermark == 1) << result.index;
}

TEST(PausedControlBackups, ChangeThatAwaitsThemHasUnknownOutcome) {
  FaultCluster cluster;
  cluster.set_paused({2, 3}, true);
  const Result<Json> result = cluster.try_admin(
      1, "topic.alter", {{"name", "events"}, {"config", {{"segment.ms", "5000"}}}});
  cluster.set_paused({2, 3}, false);
  cluster.wait_until_recovered();
  const Json config = cluster.call_admin(1, "topic.describe", {{"name", "events"}}).at("config");
  EXPECT_TRUE(has_error(result, ErrorCode::kTimeout) || !config.contains("segment.ms"));
}

}  // namespace
}  // namespace vrlog::control
