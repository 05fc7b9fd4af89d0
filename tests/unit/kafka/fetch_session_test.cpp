#include <gmock/gmock.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FetchSessions : public testing::Test, public TestBroker {
 protected:
  static constexpr std::int32_t kSessionSize = 40;

  FetchSessions() {
    backend.topics.at(0).partition_count = kSessionSize + 1;
    std::vector<FetchPartition> queries(kSessionSize);
    for (std::int32_t index = 0; FetchPartition & query : queries) query.index = index++;
    EXPECT_EQ(fetch_indexes(queries).size(), kSessionSize);
    EXPECT_GT(response.session_id, 0);
  }

  // Sends the next request of the session, and returns the partitions of its response.
  std::vector<std::int32_t> fetch_indexes(std::vector<FetchPartition> changes = {},
                                          std::vector<std::int32_t> forgotten = {}) {
    const Uuid topic_id{7, kFirstUserTopic.value};
    response = consumer.call_broker(
        FetchRequest{.max_wait_ms = 100,
                     .max_bytes = 1500,
                     .session_id = response.session_id,
                     .session_epoch = epoch++,
                     .topics = {{kTopic, topic_id, std::move(changes)}},
                     .forgotten_topics = {{kTopic, topic_id, std::move(forgotten)}}});
    std::vector<std::int32_t> indexes;
    for (const auto& topic : response.topics) {
      for (const FetchPartitionResponse& result : topic.partitions) indexes.push_back(result.index);
    }
    return indexes;
  }

  void append_record(std::int32_t partition_index) {
    producer.call_broker(make_produce(partition_index, std::string(1000, 'x')));
  }

  TestClient producer{*this};
  TestClient consumer{*this};
  FetchResponse response;
  std::int32_t epoch = 0;
};

TEST_F(FetchSessions, ReturnOnlyChangedPartitions) {
  EXPECT_THAT(fetch_indexes(), IsEmpty());
  append_record(5);
  EXPECT_THAT(fetch_indexes(), ElementsAre(5));
  EXPECT_THAT(fetch_indexes(), ElementsAre(5));
  EXPECT_THAT(fetch_indexes({{.index = 5, .fetch_offset = 1}}), IsEmpty());
  EXPECT_EQ(response.error, kNoError);
}

TEST_F(FetchSessions, ContinueOnAnotherEventLoop) {
  start_move();
  append_record(5);
  EXPECT_THAT(fetch_indexes(), ElementsAre(5));
  EXPECT_GT(server->get_statistics().fetched_byte_count, 0);
}

TEST_F(FetchSessions, AddAndForgetPartitions) {
  append_record(5);
  EXPECT_THAT(fetch_indexes({{.index = kSessionSize}}, {5}), ElementsAre(kSessionSize));
  EXPECT_THAT(fetch_indexes({{.index = 5}}), ElementsAre(5));
}

TEST_F(FetchSessions, ServeBackloggedPartitionsInRotation) {
  for (const std::int32_t index : {1, 2, 3}) append_record(index);
  EXPECT_THAT(fetch_indexes(), ElementsAre(1, 2, 3));
  for (const std::int32_t index : {2, 3, 1}) EXPECT_THAT(fetch_indexes(), ElementsAre(index));
}

TEST_F(FetchSessions, EndWithAPartitionError) {
  const std::int32_t session_id = response.session_id;
  fetch_indexes({{.index = 1000}});
  EXPECT_EQ(response.topics.at(0).partitions.back().error, kUnknownTopicOrPartition);
  EXPECT_EQ(std::exchange(response.session_id, session_id), 0);
  fetch_indexes();
  EXPECT_EQ(response.error, kFetchSessionIdNotFound);
}

TEST_F(FetchSessions, EndWithASkippedEpoch) {
  ++epoch;
  fetch_indexes();
  EXPECT_EQ(response.error, kFetchSessionIdNotFound);
}

}  // namespace
}  // namespace vrlog::kafka
