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

TEST_F(Admin, ReportsIllegalNamesWithErrorThatClientsDoNotRetry) {
  backend.has_control_quorum = false;
  for (const char* name : {"no pe", "", "..", "\xff"}) {
    const std::vector<MetadataRequestTopic> queries{
        {.name = name}, {.name = name}, {.name = "new"}};
    const auto topics = client.call_broker(MetadataRequest{queries}).topics;
    ASSERT_EQ(topics.size(), 2);
    EXPECT_EQ(topics[0].error, kInvalidTopic);
    EXPECT_EQ(topics[1].error, kLeaderNotAvailable);
    EXPECT_EQ(client.call_broker(DescribeConfigsRequest{{{.name = name}}}).results.at(0).error,
              kInvalidTopic);
  }
}

TEST_F(Admin, KnowsTopicThatAnotherNodeHasJustCreated) {
  const auto add_topic = [this](const std::string& name) {
    backend.unsynced_topics.push_back({backend.topics.back().id + 1, name, 1});
    return name;
  };
  const std::vector<MetadataRequestTopic> queries{{.name = add_topic("named")}};
  EXPECT_EQ(client.call_broker(MetadataRequest{queries}).topics.at(0).error, kNoError);
  add_topic("listed");
  EXPECT_EQ(client.call_broker(MetadataRequest{}).topics.size(), 3);
  const DescribeConfigsRequest description{{{.name = add_topic("described")}}};
  EXPECT_EQ(client.call_broker(description).results.at(0).error, kNoError);
  const DeleteTopicsRequest deletion{{add_topic("deleted")}};
  EXPECT_EQ(client.call_broker(deletion).results.at(0).error, kNoError);
  const ListOffsetsRequest offsets{.topics = {{add_topic("queried"), {{0}}}}};
  EXPECT_EQ(get_first_partition(client.call_broker(offsets)).error, kNoError);
  const OffsetCommitRequest commit{.group_id = "group",
                                   .topics = {{add_topic("committed"), {{0}}}}};
  EXPECT_EQ(get_first_partition(client.call_broker(commit)).error, kNoError);
}

TEST_F(Admin, ReportsActualValuesOfCreatedTopic) {
  backend.change_result = ChangedTopic{TopicId(99), 1, 3, {{"retention.ms", "1000", false}}};
  const CreatedTopic created = client.call_broker(CreateTopicsRequest{{{"name"}}}).results.at(0);
  EXPECT_EQ(created.topic_id, (Uuid{7, 99}));
  EXPECT_EQ(created.partition_count, 1);
  EXPECT_EQ(created.replica_count, 3);
  EXPECT_EQ(created.configs.at(0).value, "1000");
  EXPECT_EQ(created.configs.at(0).source, kTopicConfigSource);
}

TEST_F(Admin, ReportsExistingTopicWhateverTheRequestedValues) {
  EXPECT_EQ(create_topic({kTopic, 1, 2}), kTopicAlreadyExists);
}

TEST_F(Admin, ChangesNothingForAmbiguousRequests) {
  const auto expect_refusal = [this](const auto& request) {
    const auto results = client.call_broker(request).results;
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].error, kInvalidRequest);
  };
  expect_refusal(CreateTopicsRequest{{{"name", 1}, {"name", 2}}});
  expect_refusal(DeleteTopicsRequest{std::vector<std::string>(2, kTopic)});
  expect_refusal(CreatePartitionsRequest{{{kTopic, 8}, {kTopic, 9}}});
  expect_refusal(AlterConfigsRequest{{{.name = kTopic}, {.name = kTopic}}});
  expect_refusal(AlterConfigsRequest{{{.name = kTopic, .configs = {{"retention.ms"}}}}});
  expect_refusal(AlterConfigsRequest{
      {{.name = kTopic, .configs = {{"retention.ms", "1"}, {"retention.ms", "2"}}}}});
  expect_refusal(IncrementalAlterConfigsRequest{{{.name = kTopic, .configs = {{"retention.ms"}}}}});
  EXPECT_EQ(create_topic({.name = "name", .configs = {{"retention.ms"}}}), kInvalidConfig);
  EXPECT_TRUE(backend.changes.empty());
}

TEST_F(Admin, AppendsToAndSubtractsFromListSettingOnly) {
  const auto alter_setting = [this](const ConfigOperation& config) {
    return client
        .call_broker(IncrementalAlterConfigsRequest{{{.name = kTopic, .configs = {config}}}})
        .results.at(0)
        .error;
  };
  EXPECT_EQ(alter_setting({"cleanup.policy", kAppendConfigOperation, "delete"}), kNoError);
  EXPECT_EQ(alter_setting({"cleanup.policy", kSubtractConfigOperation, "compact"}), kNoError);
  EXPECT_EQ(alter_setting({"cleanup.policy", kSubtractConfigOperation, "delete"}), kInvalidConfig);
  EXPECT_EQ(alter_setting({"retention.ms", kAppendConfigOperation, "1"}), kInvalidConfig);
  EXPECT_EQ(alter_setting({"retention.ms", 4, "1"}), kInvalidRequest);
}

TEST_F(Admin, DescribesTypesAndSynonymsOfSettings) {
  const auto configs =
      client.call_broker(DescribeConfigsRequest{{{.name = kTopic}}, true}).results.at(0).configs;
  EXPECT_EQ(configs.at(0).config_type, kLongConfigType);
  EXPECT_EQ(configs.at(0).synonyms.at(0).value, "1000");
  EXPECT_EQ(configs.at(1).config_type, kIntConfigType);
}

TEST_F(Admin, RefusesUnknownKindsOfQuery) {
  EXPECT_EQ(client.call_broker(DescribeClusterRequest{false, 2}).error, kMismatchedEndpointType);
  EXPECT_EQ(client.call_broker(DescribeClusterRequest{false, 3}).error, kUnsupportedEndpointType);
  EXPECT_EQ(client.call_broker(FindCoordinatorRequest{"id", 2}).error, kInvalidRequest);
  ListOffsetsRequest request{.topics = {{kTopic, {{.timestamp = -3}}}}};
  EXPECT_EQ(get_first_partition(client.call_broker(request)).error, kUnsupportedVersion);
  request.topics[0].partitions = {{0}, {0}};
  EXPECT_EQ(get_first_partition(client.call_broker(request)).error, kInvalidRequest);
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
