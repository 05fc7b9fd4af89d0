#include <gtest/gtest.h>

#include "kafka/connection/body_cache.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

class Metadata : public testing::Test, public TestBroker {};

TEST_F(Metadata, DescribesEveryPartitionOfALargeTopic) {
  backend.topics.push_back({kFirstUserTopic + 1, "large", 1300});
  backend.redirected_groups = {{kFirstUserTopic + 1, 1299}};
  TestClient client(*this);
  const MetadataResponse response = client.call_broker(MetadataRequest{});
  EXPECT_EQ(response.brokers.size(), 2);
  EXPECT_EQ(response.topics.at(0).partitions.size(), kPartitionCount);
  const std::vector<MetadataPartition>& partitions = response.topics.at(1).partitions;
  ASSERT_EQ(partitions.size(), 1300);
  for (std::int32_t index = 0; index < 1300; ++index) {
    ASSERT_EQ(partitions[index].index, index);
    ASSERT_EQ(partitions[index].leader_id, index == 1299 ? 2 : 1);
  }
}

// Bug 4981. Java accepts a lower leader epoch only if its previous response lacked the topic ID.
TEST_F(Metadata, ErrorForTopicHasOnlyTheRequestedTopicId) {
  TestClient client(*this);
  const Uuid topic_id = client.call_broker(MetadataRequest{}).topics.at(0).topic_id;
  backend.topics.front().has_unknown_partitions = true;
  ++backend.generation;
  using Queries = std::vector<MetadataRequestTopic>;
  for (const auto& [request, expected_id] :
       {std::pair(MetadataRequest{}, Uuid{}),
        std::pair(MetadataRequest{.topics = Queries{{.name = kTopic}}}, Uuid{}),
        std::pair(MetadataRequest{.topics = Queries{{.topic_id = topic_id}}}, topic_id)}) {
    const MetadataTopic topic = client.call_broker(request).topics.at(0);
    EXPECT_EQ(topic.error, kLeaderNotAvailable);
    EXPECT_EQ(topic.name, kTopic);
    EXPECT_EQ(topic.topic_id, expected_id);
  }
}

// Bug 4981.
TEST_F(Metadata, UnknownEpochMakesJavaRepeatItsRequest) {
  backend.partitions[{kFirstUserTopic, 0}] = {
      .leader = NodeId(1), .replicas = {NodeId(1)}, .is_epoch_known = false};
  // Returns the error, the leader and the leader epoch.
  const auto describe_partition = [&](const ApiVersionsRequest& software, ApiVersion version) {
    TestClient client(*this);
    client.call_broker(software);
    const MetadataResponse response = client.call_broker(MetadataRequest{}, version);
    const std::vector<MetadataPartition>& partitions = response.topics.at(0).partitions;
    EXPECT_EQ(partitions.at(1).error, kNoError);
    return std::tuple(partitions[0].error, partitions[0].leader_id, partitions[0].leader_epoch);
  };
  EXPECT_EQ(describe_partition({"apache-kafka-java", "2.7.2"}, 9),
            std::tuple(kLeaderNotAvailable, -1, -1));
  EXPECT_EQ(describe_partition({"apache-kafka-java", "3.9.0"}, 12),
            std::tuple(kLeaderNotAvailable, 1, 0));
  EXPECT_EQ(describe_partition({"apache-kafka-java", "4.4.0"}, 13),
            std::tuple(kLeaderNotAvailable, 1, 0));
  EXPECT_EQ(describe_partition({"librdkafka", "2.16.0"}, 13), std::tuple(kNoError, 1, 0));
}

TEST_F(Metadata, SharesABuildOnlyWithinItsGeneration) {
  BodyCache cache(loop, backend);
  std::size_t build_count = 0;
  // The body of the nth build has n chunks.
  std::vector<std::size_t> chunk_counts;
  const auto start_build = [&] {
    return [size = ++build_count, step_count = 0]() mutable {
      return ++step_count == 3 ? std::optional(BodyCache::Chunks(size)) : std::nullopt;
    };
  };
  const auto request_body = [&] {
    cache.request_body("key", start_build,
                       [&](const BodyCache::Chunks& body) { chunk_counts.push_back(body.size()); });
  };
  request_body();
  request_body();
  ++backend.generation;
  request_body();
  EXPECT_TRUE(chunk_counts.empty());
  world.run_for(10ms);
  request_body();
  EXPECT_EQ(chunk_counts, (std::vector<std::size_t>{1, 1, 2, 2}));
}

// Bug 415.
TEST_F(Metadata, RequestsOfManyGenerationsShareTheNextBuild) {
  BodyCache cache(loop, backend);
  std::size_t build_count = 0;
  std::size_t answer_count = 0;
  const auto start_build = [&] {
    ++build_count;
    return [&, generation = backend.generation, step_count = 0]() mutable {
      return ++step_count == 3 ? std::optional(BodyCache::Chunks(generation)) : std::nullopt;
    };
  };
  for (int index = 0; index < 40; ++index) {
    cache.request_body("key", start_build,
                       [&, generation = ++backend.generation](const BodyCache::Chunks& body) {
                         EXPECT_GE(body.size(), generation);
                         ++answer_count;
                       });
  }
  world.run_for(10ms);
  EXPECT_EQ(answer_count, 40);
  EXPECT_EQ(build_count, 2);
}

}  // namespace
}  // namespace vrlog::kafka
