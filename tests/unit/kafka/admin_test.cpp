#include <gtest/gtest.h>

#include "test_broker.h"

namespace vrlog::kafka {
namespace {

class Admin : public testing::Test, public TestBroker {
 protected:
  KafkaError create_topic(const NewTopic& topic) {
    return client.call_broker(CreateTopicsRequest{{topic}}).results.at(0).error;
  }

  TestClient client{*this};
};

TEST_F(Admin, TreatsEmptyTopicListAsAllOnlyAtMetadataVersionZero) {
  const MetadataRequest request{.topics = std::vector<MetadataRequestTopic>{}};
  EXPECT_EQ(client.call_broker(request, 0).topics.size(), 1);
  EXPECT_EQ(client.call_broker(request, 1).topics.size(), 0);
}

TEST_F(Admin, DescribesTopicsByNameAndId) {
  const std::vector<MetadataRequestTopic> queries{
      {.topic_id = {7, kFirstUserTopic.value}}, {.topic_id = {8, 16}}, {.name = "missing"}};
  const auto topics = client.call_broker(MetadataRequest{queries}).topics;
  EXPECT_EQ(topics.at(0).name, kTopic);
  EXPECT_EQ(topics.at(0).partitions.size(), kPartitionCount);
  EXPECT_EQ(topics.at(1).error, kUnknownTopicId);
  EXPECT_EQ(topics.at(2).error, kUnknownTopicOrPartition);
}

TEST_F(Admin, CachesMetadataUntilGenerationChanges) {
  client.call_broker(MetadataRequest{});
  backend.redirected_groups = {get_partition(0)};
  EXPECT_EQ(get_first_partition(client.call_broker(MetadataRequest{})).leader_id, 1);
  ++backend.generation;
  EXPECT_EQ(get_first_partition(client.call_broker(MetadataRequest{})).leader_id, 2);
}

TEST_F(Admin, ValidatesNewTopics) {
  EXPECT_EQ(create_topic({"../name"}), kInvalidTopic);
  EXPECT_EQ(create_topic({"name", 0}), kInvalidPartitions);
  EXPECT_EQ(create_topic({"name", 1, 0}), kInvalidReplicationFactor);
  EXPECT_EQ(create_topic({.name = "name", .assignments = {{0, {1}}}}), kInvalidReplicaAssignment);
  EXPECT_TRUE(backend.changes.empty());

  EXPECT_EQ(create_topic({"name", 6}), kNoError);
  EXPECT_EQ(backend.changes.at(0).partition_count, 6);
  EXPECT_EQ(backend.changes.at(0).replica_count, std::nullopt);
  backend.change_result = make_error(ErrorCode::kAlreadyExists, "exists");
  EXPECT_EQ(create_topic({"name"}), kTopicAlreadyExists);
}

TEST_F(Admin, AlterConfigsRestoresDefaultsAndIncrementalAlterDoesNot) {
  client.call_broker(AlterConfigsRequest{{{.name = kTopic, .configs = {{"segment.bytes", "9"}}}}});
  EXPECT_EQ(backend.changes.at(0).settings,
            (SettingChanges{{"retention.ms", std::nullopt}, {"segment.bytes", "9"}}));
  client.call_broker(IncrementalAlterConfigsRequest{
      {{.name = kTopic, .configs = {{.name = "segment.bytes", .value = "9"}}}}});
  EXPECT_EQ(backend.changes.at(1).settings, (SettingChanges{{"segment.bytes", "9"}}));
}

TEST_F(Admin, RefusesToRemovePartitions) {
  EXPECT_EQ(client.call_broker(CreatePartitionsRequest{{{kTopic, 2}}}).results.at(0).error,
            kInvalidPartitions);
}

TEST_F(Admin, IssuesProducerIdsButNoTransactions) {
  EXPECT_EQ(client.call_broker(InitProducerIdRequest{}).producer_id, 42);
  EXPECT_EQ(client.call_broker(InitProducerIdRequest{"id"}).error,
            kTransactionalIdAuthorizationFailed);
  EXPECT_EQ(client.call_broker(FindCoordinatorRequest{"id", 1}).error,
            kTransactionalIdAuthorizationFailed);
}

}  // namespace
}  // namespace vrlog::kafka
