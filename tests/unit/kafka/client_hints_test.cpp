#include <gmock/gmock.h>

#include <set>

#include "../../scenarios/known_bug.h"
#include "kafka/connection/client_hints.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

using testing::ElementsAre;

std::vector<std::string> list_brokers(const MetadataResponse& response) {
  std::vector<std::string> brokers;
  brokers.reserve(response.brokers.size());
  for (const Broker& broker : response.brokers) {
    brokers.push_back(fmt::format("{}={}", broker.node_id, broker.host));
  }
  return brokers;
}

// Node 2 leads partition 1, and this node the others.
class ClientHint : public testing::Test, public TestBroker {
 protected:
  ClientHint() { backend.redirected_groups = {get_partition(1)}; }

  void send_batch(std::int32_t sequence, std::int32_t partition_index = 0) {
    client.send_request(
        make_produce(partition_index, "value",
                     {.producer_id = 9, .producer_epoch = 0, .base_sequence = sequence}));
  }

  KafkaError receive_error() {
    return get_first_partition(client.receive_response<ProduceRequest>()).error;
  }

  KafkaError append_batch(std::int32_t sequence, std::int32_t partition_index = 0) {
    send_batch(sequence, partition_index);
    return receive_error();
  }

  KafkaError fetch_partition() {
    const FetchRequest request{.topics = {{.name = kTopic, .partitions = {{.index = 0}}}}};
    return get_first_partition(client.call_broker(request, 11)).error;
  }

  void name_software(std::string name) { client.call_broker(ApiVersionsRequest{std::move(name)}); }
  MetadataResponse request_metadata() { return client.call_broker(MetadataRequest{}); }

  void avoid_second_node() {
    world.run_for(1ms);
    server->move_clients({NodeId(2)}, false);
    world.run_for(300ms);
  }

  TestClient client{*this};
};

TEST_F(ClientHint, RefusesOneIdempotentBatchWithItsSuccessorsAndChangesTheAddress) {
  name_software("librdkafka");
  EXPECT_EQ(append_batch(0), kNoError);
  avoid_second_node();
  send_batch(1);
  send_batch(2);
  EXPECT_EQ(receive_error(), kNotLeaderOrFollower);
  EXPECT_EQ(receive_error(), kNotLeaderOrFollower);

  const MetadataResponse response = request_metadata();
  EXPECT_THAT(list_brokers(response), ElementsAre("2=node-1", "1=node-1"));
  EXPECT_EQ(response.topics.at(0).partitions.at(1).leader_id, 1);
  world.run_for(2s);
  EXPECT_EQ(append_batch(1), kNoError);
  EXPECT_EQ(append_batch(2), kNoError);
  EXPECT_EQ(client.get_end_offset(0), 3);

  server->move_clients({}, false);
  EXPECT_THAT(list_brokers(request_metadata()), ElementsAre("1=node-1", "2=node-2"));
}

TEST_F(ClientHint, GivesKafkajsNoAddressTwice) {
  EXPECT_EQ(append_batch(0), kNoError);
  avoid_second_node();
  EXPECT_THAT(list_brokers(client.call_broker(MetadataRequest{}, kKafkajsMetadataVersion)),
              ElementsAre("1=node-1"));
}

// Bug 2975.
TEST_F(ClientHint, GivesTransactionalKafkajsProducerOneLeader) {
  const auto count_leaders = [this] {
    const MetadataResponse response =
        client.call_broker(MetadataRequest{}, kKafkajsMetadataVersion);
    std::set<std::int32_t> leader_ids;
    for (const auto& partition : response.topics.at(0).partitions)
      leader_ids.insert(partition.leader_id);
    return leader_ids.size();
  };
  client.call_broker(FindCoordinatorRequest{"billing", 1});
  client.call_broker(AddPartitionsToTxnRequest{});
  client.call_broker(AddOffsetsToTxnRequest{});
  client.call_broker(FindCoordinatorRequest{"group"});
  client.call_broker(TxnOffsetCommitRequest{});
  client.call_broker(EndTxnRequest{});
  EXPECT_EQ(count_leaders(), 1);
  client.get_end_offset(0);
  EXPECT_GT(count_leaders(), 1);
}

TEST_F(ClientHint, RefusesNoBatchOfClientWithoutSoftwareName) {
  EXPECT_EQ(append_batch(0), kNoError);
  avoid_second_node();
  EXPECT_EQ(append_batch(1), kNoError);
  client.call_broker(ApiVersionsRequest{}, 2);
  backend.forwarded_groups = {get_partition(0)};
  server->move_clients({}, true);
  EXPECT_EQ(append_batch(2), kNoError);
}

TEST_F(ClientHint, LeavesProducerWithoutIdempotenceAlone) {
  client.call_broker(make_produce(0, "value"));
  avoid_second_node();
  server->move_clients({NodeId(2)}, true);
  backend.forwarded_groups = {get_partition(0)};
  EXPECT_EQ(get_first_partition(client.call_broker(make_produce(0, "value"))).error, kNoError);
  EXPECT_EQ(append_batch(0), kNoError);
  const MetadataResponse response = request_metadata();
  EXPECT_THAT(list_brokers(response), ElementsAre("1=node-1", "2=node-2"));
  EXPECT_EQ(response.topics.at(0).partitions.at(1).leader_id, 2);
}

TEST_F(ClientHint, RefusesOneFetchAndOmitsTheBroker) {
  name_software("librdkafka");
  avoid_second_node();
  EXPECT_EQ(fetch_partition(), kNotLeaderOrFollower);
  EXPECT_THAT(list_brokers(request_metadata()), ElementsAre("1=node-1"));
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, RefusesNoFetchForNodeWithoutReplicaOfAnyTopic) {
  name_software("librdkafka");
  EXPECT_EQ(fetch_partition(), kNoError);
  world.run_for(1ms);
  server->move_clients({NodeId(7)}, false);
  world.run_for(300ms);
  const KafkaError error = fetch_partition();
  expect_known_bug(5270, [&] { EXPECT_EQ(error, kNoError); });
}

// Bug 4244.
TEST_F(ClientHint, RefusesOneFetchOfConnectionWithoutApiVersions) {
  EXPECT_EQ(fetch_partition(), kNoError);
  avoid_second_node();
  EXPECT_EQ(fetch_partition(), kNotLeaderOrFollower);
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, RefusesNoFetchOfClientWithoutSoftwareName) {
  client.call_broker(ApiVersionsRequest{}, 2);
  avoid_second_node();
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, TakeoverKeepsTheSoftwareNameFromFormat5) {
  backend.format_version = FormatVersion(5);
  client.call_broker(ApiVersionsRequest{}, 2);
  run_takeover();
  avoid_second_node();
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, RefusesNothingOnConnectionThatIsNewerThanTheFailure) {
  server->move_clients({NodeId(2)}, false);
  world.run_for(300ms);
  TestClient new_client(*this);
  new_client.call_broker(ApiVersionsRequest{"librdkafka"});
  const auto request =
      make_produce(0, "", {.producer_id = 9, .producer_epoch = 0, .base_sequence = 0});
  EXPECT_EQ(get_first_partition(new_client.call_broker(request)).error, kNoError);
}

// The Java producer has opened its bootstrap connection to this node.
class JavaHint : public ClientHint {
 protected:
  JavaHint() {
    name_software("apache-kafka-java");
    EXPECT_EQ(append_batch(0), kNoError);
    avoid_second_node();
    const MetadataResponse response = request_metadata();
    EXPECT_THAT(list_brokers(response), ElementsAre("-1=node-1"));
    EXPECT_EQ(get_first_partition(response).error, kLeaderNotAvailable);
    server->expect_bootstrap_client(backend.bootstrap_clients.at(0));

    bootstrap_client = std::make_unique<TestClient>(*this);
    for (int count = 0; count < 3; ++count) {
      bootstrap_client->call_broker(ApiVersionsRequest{"apache-kafka-java"});
    }
    EXPECT_THAT(list_brokers(bootstrap_client->call_broker(MetadataRequest{})),
                ElementsAre("1=node-1"));
    server->expect_bootstrap_client(backend.bootstrap_clients.at(1));
  }

  void expect_ordinary_metadata() {
    for (TestClient* connection : {bootstrap_client.get(), &client}) {
      const MetadataResponse response = connection->call_broker(MetadataRequest{});
      EXPECT_EQ(response.error, kNoError);
      EXPECT_THAT(list_brokers(response), ElementsAre("1=node-1"));
      EXPECT_EQ(get_first_partition(response).error, kNoError);
    }
  }

  std::unique_ptr<TestClient> bootstrap_client;
};

TEST_F(JavaHint, ListsAvoidedNodeOnlyOnceTheLastMetadataRequestHasArrived) {
  send_batch(1);
  send_batch(2);
  const ProduceResponse first_response = client.receive_response<ProduceRequest>();
  EXPECT_EQ(get_first_partition(first_response).error, kNotLeaderOrFollower);
  EXPECT_TRUE(first_response.node_endpoints.empty());

  world.run_for(120ms);
  client.send_request(MetadataRequest{});
  const ProduceResponse second_response = client.receive_response<ProduceRequest>();
  EXPECT_EQ(get_first_partition(second_response).current_leader.value().leader_id, 1);
  EXPECT_THAT(list_brokers({.brokers = second_response.node_endpoints}),
              ElementsAre("1=node-1", "2=node-1"));
  EXPECT_EQ(client.receive_response<MetadataRequest>().error, kRebootstrapRequired);

  expect_ordinary_metadata();
  EXPECT_EQ(client.get_end_offset(0), 1);
  EXPECT_EQ(append_batch(1), kNoError);
}

TEST_F(JavaHint, ListsAvoidedNodeInMetadataIfNoBatchPrecedesTheRequest) {
  EXPECT_THAT(list_brokers(request_metadata()), ElementsAre("1=node-1", "2=node-1"));
  EXPECT_EQ(request_metadata().error, kRebootstrapRequired);
  expect_ordinary_metadata();
}

TEST_F(JavaHint, StoresHeldBatchIfNoRequestFollowsIt) {
  EXPECT_EQ(append_batch(1), kNoError);
  EXPECT_THAT(list_brokers(request_metadata()), ElementsAre("1=node-1", "2=node-1"));
  EXPECT_EQ(request_metadata().error, kRebootstrapRequired);
}

TEST_F(JavaHint, StoresHeldBatchAfterTheAvoidedNodeHasReturned) {
  send_batch(1);
  world.run_for(10ms);
  server->move_clients({}, false);
  EXPECT_EQ(receive_error(), kNoError);
}

TEST_F(JavaHint, ClosesBootstrapConnectionAfterFurtherFailure) {
  world.run_for(2s);
  EXPECT_FALSE(bootstrap_client->is_closed);
  server->move_clients({NodeId(2), NodeId(3)}, false);
  world.run_for(300ms);
  EXPECT_TRUE(bootstrap_client->is_closed);
}

TEST_F(ClientHint, RequestsNoRebootstrapWithoutBootstrapConnection) {
  name_software("apache-kafka-java");
  EXPECT_EQ(append_batch(0), kNoError);
  avoid_second_node();
  EXPECT_THAT(list_brokers(request_metadata()), ElementsAre("-1=node-1"));
  server->expect_bootstrap_client(backend.bootstrap_clients.at(0));
  EXPECT_EQ(request_metadata().error, kNoError);
}

TEST_F(ClientHint, RefusesNoBatchOfJavaProducerThatCannotRebootstrap) {
  client.call_broker(ApiVersionsRequest{"apache-kafka-java", "3.9.0"});
  avoid_second_node();
  world.run_for(1s);
  EXPECT_EQ(append_batch(0), kNoError);
}

TEST_F(ClientHint, ClosesOnlyUnusedBootstrapConnectionOfJava) {
  TestClient bootstrap_client(*this);
  TestClient other_client(*this);
  bootstrap_client.call_broker(ApiVersionsRequest{"apache-kafka-java"});
  other_client.call_broker(ApiVersionsRequest{"librdkafka"});
  name_software("apache-kafka-java");
  for (TestClient* connection : {&bootstrap_client, &other_client, &client}) {
    connection->call_broker(MetadataRequest{});
  }
  EXPECT_EQ(append_batch(0), kNoError);
  TestClient group_client(*this);
  group_client.call_broker(ApiVersionsRequest{"apache-kafka-java"});
  group_client.call_broker(HeartbeatRequest{});
  world.run_for(2s);
  EXPECT_TRUE(bootstrap_client.is_closed);
  EXPECT_FALSE(group_client.is_closed);
  EXPECT_FALSE(other_client.is_closed);
  EXPECT_FALSE(client.is_closed);
}

TEST_F(ClientHint, AdvertisesRebootstrapOnlyWhenEveryReleaseHasIt) {
  for (const auto& [floor, expected_version] : {std::pair(4, 12), std::pair(5, 13)}) {
    backend.format_floor = FormatVersion(floor);
    const auto apis = client.call_broker(ApiVersionsRequest{}).apis;
    EXPECT_EQ(
        std::ranges::find(apis, MetadataRequest::kApi.key, &SupportedApi::api_key)->max_version,
        expected_version);
  }
}

// Bug 4238. KafkaJS sends ApiVersions only on its first connection.
TEST_F(ClientHint, ShedsNoConsumerThatHasSentNoApiVersions) {
  const FetchRequest request{.topics = {{.name = kTopic, .partitions = {{.index = 0}}}}};
  backend.forwarded_groups = {get_partition(0)};
  server->move_clients({}, true);
  world.run_for(100ms);
  EXPECT_EQ(get_first_partition(client.call_broker(request, 11)).preferred_read_replica, -1);
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, ShedsConsumerWithoutErrorAndRefusesItIfItStays) {
  name_software("librdkafka");
  const FetchRequest request{.topics = {{.name = kTopic, .partitions = {{.index = 0}}}}};
  server->move_clients({}, true);
  EXPECT_EQ(get_first_partition(client.call_broker(request, 11)).preferred_read_replica, -1);
  backend.forwarded_groups = {get_partition(0)};
  world.run_for(100ms);
  const FetchPartitionResponse result = get_first_partition(client.call_broker(request, 11));
  EXPECT_EQ(result.error, kNoError);
  EXPECT_EQ(result.preferred_read_replica, 2);
  EXPECT_EQ(fetch_partition(), kNotLeaderOrFollower);
  EXPECT_EQ(fetch_partition(), kNoError);
}

TEST_F(ClientHint, ShedsOnlyPartitionsOfOtherNodesAndServesTheRetry) {
  name_software("librdkafka");
  backend.forwarded_groups = {get_partition(2)};
  server->move_clients({}, true);
  EXPECT_EQ(append_batch(0), kNoError);
  for (std::int32_t sequence = 0; sequence < 2; ++sequence) {
    world.run_for(500ms);
    EXPECT_EQ(append_batch(sequence, 2), kNotLeaderOrFollower);
    world.run_for(100ms);
    EXPECT_EQ(append_batch(sequence, 2), kNoError);
  }
}

}  // namespace
}  // namespace vrlog::kafka
