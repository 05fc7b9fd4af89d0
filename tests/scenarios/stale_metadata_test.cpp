// Nodes that are cut off from the control group, or whose metadata lacks a change.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;

// Node 1 is the control group, and nodes 2 to 4 have the partition.
class CutOffMembers : public testing::Test {
 protected:
  // Returns the nodes that did not confirm the seal.
  NodeIds seal_partition() {
    const Json arguments{{"topic", "events"}, {"partition", 0}, {"force", true}};
    return cluster.call_admin(1, "partition.seal", arguments).at("unsealed_nodes");
  }

  void wait_for_seal(int node) {
    const auto is_refused = [&] {
      const auto response = cluster.try_request(node, make_append("value"));
      return response && kafka::get_first_partition(*response).error == protocol::kPolicyViolation;
    };
    cluster.wait_until(is_refused, "the seal");
  }

  void set_retention(const std::string& value) {
    cluster.call_admin(
        1, "topic.alter",
        {{"name", "events"}, {"config", {{"retention.ms", value}}}, {"force", true}});
  }

  FaultCluster cluster{{.node_count = 4,
                        .members = {2, 3, 4},
                        .control_nodes = {1},
                        .topic_config = {{"retention.ms", "1000"}}}};
};

TEST_F(CutOffMembers, OutdatedRetentionDeletesNothing) {
  cluster.cut_links({1}, {2, 3, 4});
  cluster.wait_for_status(1, {{"live_node_count", 1}});
  set_retention("30d");
  cluster.append_value(2, "retained");
  cluster.run_for(10s);
  cluster.start_nodes({2, 3, 4});
  cluster.append_value(2, "after the boot");
  cluster.run_for(10s);
  cluster.heal_links();
  cluster.wait_until_recovered();
  EXPECT_THAT(cluster.read_values(2), ElementsAre("retained", "after the boot"));

  set_retention("1000");
  cluster.wait_until([&] { return cluster.find_replica(2).at("start_offset") > 0; }, "retention");
}

TEST_F(CutOffMembers, OneSealedBackupSealsTheOthers) {
  cluster.cut_links({1}, {2, 3});
  EXPECT_THAT(seal_partition(), ElementsAre(2, 3));
  wait_for_seal(2);
}

TEST_F(CutOffMembers, ReturningPrimaryAcknowledgesNothingThroughSealedSurvivor) {
  kafka::TestConnection connection = cluster.connect_to(2);
  connection.call_broker(make_metadata_request());
  cluster.kill_nodes({3});
  cluster.cut_links({1}, {2});
  cluster.set_paused({2}, true);
  EXPECT_THAT(seal_partition(), ElementsAre(2, 3));
  connection.send_request(make_append("late"));
  cluster.run_for(10ms);
  cluster.set_paused({2}, false);
  EXPECT_NE(kafka::get_first_partition(
                cluster.read_response<protocol::ProduceRequest>(connection).value())
                .error,
            protocol::kNoError);
  wait_for_seal(2);
}

TEST_F(CutOffMembers, AcknowledgeNoAppendAfterForcedPurge) {
  cluster.cut_links({1}, {2, 3, 4});
  cluster.call_admin(1, "topic.delete", {{"name", "events"}, {"purge", true}, {"force", true}});
  const auto offset = cluster.try_append(2, "value");
  expect_known_bug(119, [&] { EXPECT_EQ(offset, std::nullopt); });
}

TEST(InSyncReplicas, OmitWipedMemberWithoutControlQuorum) {
  FaultCluster cluster;
  cluster.kill_nodes({3});
  cluster.get_node(3).wipe_disk();
  cluster.append_value(1, "value");
  cluster.kill_nodes({1, 2});
  cluster.start_nodes({1, 3});
  int response_count = 0;
  for (int count = 0; count < 12; ++count) {
    cluster.run_for(250ms);
    const auto response = cluster.try_request(1, make_metadata_request());
    if (!response || response->topics.at(0).partitions.empty()) continue;
    ++response_count;
    EXPECT_THAT(kafka::get_first_partition(*response).in_sync_replicas,
                testing::Not(testing::Contains(3)));
  }
  EXPECT_GT(response_count, 0);
}

TEST(StalledDisk, NodeDescribesNewTopic) {
  FaultCluster cluster;
  cluster.poll_admin(1, "node.drain", {{"node_id", 3}});
  cluster.wait_until_idle();
  cluster.get_node(3).machine.stall_disk(1h);
  cluster.call_admin(1, "topic.create", {{"name", "created"}});
  cluster.run_for(3s);
  const auto topic = cluster.try_request(3, make_metadata_request("created")).value().topics.at(0);
  expect_known_bug(489, [&] { EXPECT_EQ(topic.error, protocol::kNoError); });
}

TEST(RecoveredMetadata, ShorterRetentionCanBeUndone) {
  FaultCluster cluster({.node_count = 4, .topic_config = {{"segment.ms", "100"}}});
  cluster.back_up_nodes({1, 2, 3});
  cluster.call_admin(4, "topic.alter",
                     {{"name", "events"}, {"config", {{"retention.ms", "100"}}}, {"force", true}});
  cluster.wait_until_idle();
  cluster.kill_nodes({4});
  cluster.restore_nodes({1, 2, 3}, environment::RestoreLevel::kFile);
  cluster.run_for(1s);
  for (const int node : {1, 2, 3}) cluster.call_admin(node, "node.confirm_restore");
  cluster.wait_for_status(1, {{"has_control_quorum", true}, {"live_node_count", 3}});
  cluster.append_value(1, "new");
  cluster.start_nodes({4});
  cluster.wait_until(
      [&] {
        const Result<Json> status = cluster.try_admin(1, "cluster.status");
        return status && status->dump().find("cluster recover-metadata") != std::string::npos;
      },
      "the request to recover the metadata");
  EXPECT_THAT(cluster.call_admin(4, "cluster.recover_metadata"),
              ContainsText("retention.ms changes from the default to 100"));
  cluster.wait_until_recovered();
  cluster.run_for(10s);
  cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"config", {{"retention.ms", "30d"}}}});
  EXPECT_THAT(cluster.read_values(1), ElementsAre("new"));
}

}  // namespace
}  // namespace vrlog::control
