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
  EXPECT_EQ(create_topic({.name = "name", .assignments = {{1, {1}}}}), kInvalidReplicaAssignment);
  EXPECT_EQ(create_topic({.name = "name", .assignments = {{0, {1, 2}}}}),
            kInvalidReplicaAssignment);
  EXPECT_EQ(create_topic({"name", 1, 1, {{0, {1}}}}), kInvalidRequest);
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
  const DeleteTopicsRequest deletion{.topics = {{.name = add_topic("deleted")}}};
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
  EXPECT_EQ(create_topic({kTopic, 1, 4}), kTopicAlreadyExists);
}

TEST_F(Admin, ChangesNothingForAmbiguousRequests) {
  const auto expect_refusal = [this](const auto& request) {
    const auto results = client.call_broker(request).results;
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].error, kInvalidRequest);
  };
  expect_refusal(CreateTopicsRequest{{{"name", 1}, {"name", 2}}});
  expect_refusal(DeleteTopicsRequest{.topics = {{.name = kTopic}, {.name = kTopic}}});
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
  EXPECT_EQ(get_first_partition(client.call_broker(request, 6)).error, kUnsupportedVersion);
  request.topics[0].partitions[0].timestamp = -7;
  EXPECT_EQ(get_first_partition(client.call_broker(request)).error, kUnsupportedVersion);
  request.topics[0].partitions = {{0}, {0}};
  EXPECT_EQ(get_first_partition(client.call_broker(request)).error, kInvalidRequest);
}

TEST_F(Admin, CreatesTopicsOnlyIfClusterAndClientAllowIt) {
  const std::vector<MetadataRequestTopic> queries{
      {.name = "new"}, {.name = "no pe"}, {.name = kTopic}};
  client.call_broker(MetadataRequest{queries, true});
  backend.creates_topics = true;
  client.call_broker(MetadataRequest{queries, false});
  EXPECT_TRUE(backend.changes.empty());
  backend.change_result = make_error(ErrorCode::kTimeout, "unknown outcome");
  EXPECT_EQ(client.call_broker(MetadataRequest{queries, true}).topics.at(0).error,
            kLeaderNotAvailable);
  EXPECT_EQ(backend.changes.size(), 1);
  client.call_broker(MetadataRequest{queries}, 3);
  EXPECT_EQ(backend.changes.size(), 2);
}

TEST_F(Admin, DeletesTopicById) {
  const Uuid id{7, kFirstUserTopic.value};
  const auto results =
      client
          .call_broker(DeleteTopicsRequest{
              .topics = {{.topic_id = id}, {.topic_id = {7, 99}}, {kTopic, id}, {}}})
          .results;
  EXPECT_EQ(results.at(0).name, kTopic);
  EXPECT_EQ(results.at(0).topic_id, id);
  EXPECT_EQ(results.at(1).error, kUnknownTopicId);
  EXPECT_EQ(results.at(2).error, kInvalidRequest);
  EXPECT_EQ(results.at(3).error, kInvalidRequest);
  ASSERT_EQ(backend.changes.size(), 1);
  EXPECT_EQ(backend.changes[0].id, kFirstUserTopic);
  EXPECT_EQ(client.call_broker(DeleteTopicsRequest{.names = {kTopic}}, 5).results.at(0).name,
            kTopic);
}

TEST_F(Admin, DescribesOwnBrokerAndClusterSettings) {
  const auto results =
      client
          .call_broker(DescribeConfigsRequest{
              {{kBrokerResource, "1", std::vector<std::string>{"log.segment.bytes"}},
               {kBrokerResource, ""},
               {kBrokerResource, "2"}}})
          .results;
  EXPECT_EQ(results.at(0).configs.at(0).value, "4096");
  EXPECT_TRUE(results.at(0).configs.at(0).is_read_only);
  ASSERT_EQ(results.at(1).configs.size(), 1);
  EXPECT_EQ(results[1].configs[0].source, kClusterConfigSource);
  EXPECT_EQ(results.at(2).error, kInvalidRequest);
}

TEST_F(Admin, ListsOfflineBrokersOnRequest) {
  EXPECT_EQ(client.call_broker(DescribeClusterRequest{}).brokers.size(), 2);
  EXPECT_TRUE(client.call_broker(DescribeClusterRequest{.includes_fenced_brokers = true})
                  .brokers.at(2)
                  .is_fenced);
}

TEST_F(Admin, DescribesSelectedReplicasOfEachDirectory) {
  const auto directories = client.call_broker(DescribeLogDirsRequest{}).directories;
  ASSERT_EQ(directories.at(0).topics.size(), 1);
  EXPECT_EQ(directories[0].topics[0].partitions.size(), 2);
  EXPECT_EQ(directories[0].usable_bytes, 60);
  EXPECT_EQ(directories.at(1).error, kStorageError);
  const DescribeLogDirsRequest request{TopicList<std::int32_t>{{kTopic, {1, 2}}}};
  EXPECT_EQ(get_first_partition(client.call_broker(request).directories.at(0)).size, 30);
}

TEST_F(Admin, ElectionWaitsForPreferredReplicaAndIsNeverUnclean) {
  const std::vector replicas{NodeId(1), NodeId(2), NodeId(3)};
  backend.partitions = {{get_partition(0), {NodeId(1), {}, replicas, replicas}},
                        {get_partition(1), {NodeId(2), {}, replicas, replicas}},
                        {get_partition(2), {NodeId(2), {}, replicas, {NodeId(2), NodeId(3)}}},
                        {get_partition(3), {NodeId(1), {}, replicas, {NodeId(1)}}}};
  const auto elect_leaders = [this](std::int8_t type) {
    const auto response = client.call_broker(
        ElectLeadersRequest{type, TopicList<std::int32_t>{{kTopic, {0, 1, 2, 3, 4}}}, 500});
    std::vector<KafkaError> errors;
    for (const auto& result : response.topics.at(0).partitions) errors.push_back(result.error);
    return errors;
  };
  EXPECT_EQ(elect_leaders(kUncleanElection),
            (std::vector{kElectionNotNeeded, kElectionNotNeeded, kElectionNotNeeded,
                         kEligibleLeadersNotAvailable, kUnknownTopicOrPartition}));
  EXPECT_EQ(elect_leaders(kPreferredElection),
            (std::vector{kElectionNotNeeded, kRequestTimedOut, kPreferredLeaderNotAvailable,
                         kPreferredLeaderNotAvailable, kUnknownTopicOrPartition}));
  const auto timer =
      loop.create_timer([this] { backend.partitions[get_partition(1)].leader = NodeId(1); });
  timer->start_timer(200ms);
  EXPECT_EQ(elect_leaders(kPreferredElection).at(1), kNoError);
}

TEST_F(Admin, ListsOffsetsOfLogWithoutTiers) {
  const auto list_offset = [this](std::int64_t timestamp) {
    const auto response =
        client.call_broker(ListOffsetsRequest{.topics = {{kTopic, {{.timestamp = timestamp}}}}});
    EXPECT_EQ(get_first_partition(response).error, kNoError);
    return get_first_partition(response).offset;
  };
  EXPECT_EQ(list_offset(kEarliestLocalTimestamp), 0);
  EXPECT_EQ(list_offset(kLatestTieredTimestamp), -1);
  EXPECT_EQ(list_offset(kEarliestPendingUploadTimestamp), -1);
}

TEST_F(Admin, StoresBatchesWithCodecOfTopic) {
  using enum partition::Compression;
  for (const auto codec : {kNone, kGzip, kSnappy, kLz4, kZstd}) {
    backend.topics[0].compression = codec;
    // The event loop takes the first, and each kind of worker takes some of the others.
    for (const auto& [size, source_codec] :
         {std::pair(10, kNone), {50'000, kNone}, {200'000, kGzip}, {200'000, kNone}}) {
      const std::string value(size, 'x');
      const auto produced = client.call_broker(make_produce(0, value, {source_codec}));
      FetchRequest fetch{.topics = {{kTopic, {7, kFirstUserTopic.value}, {{0}}}}};
      fetch.topics[0].partitions[0].fetch_offset = get_first_partition(produced).base_offset;
      const Buffer batch = get_first_partition(client.call_broker(fetch)).records;
      std::string stored_value;
      ASSERT_TRUE(partition::for_each_record(
          batch, [&](const auto& record) { stored_value += *record.value; }));
      ASSERT_EQ(stored_value, value);
      EXPECT_EQ(partition::get_compression(partition::BatchView(batch)), codec);
    }
  }
}

TEST_F(Admin, LimitsBatchSizeAfterRecompression) {
  backend.topics[0].compression = partition::Compression::kNone;
  backend.topics[0].max_batch_size = 1000;
  const ProduceRequest request =
      make_produce(0, std::string(2000, 'x'), {partition::Compression::kGzip});
  EXPECT_EQ(get_first_partition(client.call_broker(request)).error, kMessageTooLarge);
}

TEST_F(Admin, RefusesToRemovePartitions) {
  EXPECT_EQ(client.call_broker(CreatePartitionsRequest{{{kTopic, 2}}}).results.at(0).error,
            kInvalidPartitions);
}

TEST_F(Admin, IssuesProducerIdsButNoTransactionsBelowFormat8) {
  EXPECT_EQ(client.call_broker(InitProducerIdRequest{}).producer_id, 42);
  EXPECT_EQ(client.call_broker(InitProducerIdRequest{"id"}).error,
            kTransactionalIdAuthorizationFailed);
  EXPECT_EQ(client.call_broker(FindCoordinatorRequest{"id", 1}).error,
            kTransactionalIdAuthorizationFailed);
}

}  // namespace
}  // namespace vrlog::kafka
