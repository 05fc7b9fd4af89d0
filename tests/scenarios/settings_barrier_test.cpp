// Records are removed only by settings that the control group has confirmed after their append.
#include "fault_cluster.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

Values list_values() { return {"0", "1", "2", "3", "4"}; }

// A setting that removes records at once, and one that keeps them.
struct SettingChange {
  const char* name;
  Json removing_config;
  Json keeping_config;
};

class ChangedSetting : public testing::TestWithParam<SettingChange> {
 protected:
  static FaultClusterOptions make_options(const NodeIds& members) {
    return {.node_count = 6, .members = members, .topic_config = GetParam().removing_config};
  }

  static void set_config(FaultCluster& cluster, const Json& config) {
    cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"config", config}, {"force", true}});
  }

  static void append_updates(FaultCluster& cluster, int node) {
    for (const std::string& value : list_values()) {
      const partition::Record record{.key = "key", .value = value};
      cluster.retry_request(
          node, protocol::ProduceRequest{
                    .topics = {{"events", {{0, partition::build_batch({&record, 1}, {})}}}}});
    }
  }

  static bool is_first_record_removed(FaultCluster& cluster, int node) {
    const auto response = cluster.try_request(node, make_fetch(0), kFetchVersion).value();
    const auto& result = kafka::get_first_partition(response);
    return result.error == protocol::kOffsetOutOfRange ||
           (result.error == protocol::kNoError && decode_values(result.records).at(0) != "0");
  }

  static void wait_for_removal(FaultCluster& cluster, int node) {
    cluster.wait_until([&] { return is_first_record_removed(cluster, node); }, "a removal", 10s);
  }
};

// Bug 1208.
TEST_P(ChangedSetting, KeepsLaterRecordsBesideCutLink) {
  FaultCluster cluster(make_options({4, 5, 6}));
  cluster.cut_links({4}, {1, 2, 3});
  set_config(cluster, GetParam().keeping_config);
  append_updates(cluster, 4);
  cluster.run_for(4s);
  cluster.heal_links();
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(4), list_values());
  set_config(cluster, GetParam().removing_config);
  wait_for_removal(cluster, 4);
}

// Bug 1209. The primary has missed the change, and its backups cannot tell the restored control
// primary of it.
TEST_P(ChangedSetting, SurvivesRestoreOfControlGroup) {
  FaultCluster cluster(make_options({4, 5, 6}));
  cluster.cut_links({4}, {1, 2, 3});
  std::map<int, environment::DiskImage> images;
  for (const int node : {1, 2, 3}) images[node] = cluster.get_files(node).capture_image();
  set_config(cluster, GetParam().keeping_config);
  cluster.run_for(1s);
  cluster.cut_links({5, 6}, {1, 2, 3});
  // The connection that still carries the change to node 4 times out.
  cluster.run_for(1min);
  append_updates(cluster, 4);
  ASSERT_EQ(cluster.find_replica(4).at("role"), "primary");
  cluster.kill_nodes({1, 2, 3});
  cluster.power_off_nodes({1, 2, 3});
  for (const auto& [node, image] : images) {
    cluster.get_files(node).restore_image(image, environment::RestoreLevel::kBlock);
    cluster.set_partitioned(4, node, false);
  }
  cluster.start_nodes({1, 2, 3});
  cluster.wait_until([&] { return cluster.try_admin(4, "cluster.sync_metadata").has_value(); },
                     "the restored control group");
  cluster.run_for(20s);
  EXPECT_EQ(cluster.read_values(4), list_values());

  cluster.heal_links();
  cluster.wait_until([&] { return cluster.try_admin(5, "cluster.recover_metadata").has_value(); },
                     "the recovery of the metadata");
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.read_values(4), list_values());
  set_config(cluster, GetParam().removing_config);
  wait_for_removal(cluster, 4);
}

TEST_P(ChangedSetting, AppliesWhileOneMemberIsDown) {
  FaultCluster cluster(make_options({4, 5, 6}));
  cluster.kill_nodes({6});
  append_updates(cluster, 4);
  wait_for_removal(cluster, 4);
}

// The restart of all control nodes starts a branch of the metadata, which node 6 does not learn.
TEST_P(ChangedSetting, AppliesWhileOneMemberReachesNoControlNode) {
  FaultCluster cluster(make_options({4, 5, 6}));
  cluster.cut_links({6}, {1, 2, 3});
  cluster.kill_nodes({1, 2, 3});
  cluster.start_nodes({1, 2, 3});
  append_updates(cluster, 4);
  wait_for_removal(cluster, 4);
}

INSTANTIATE_TEST_SUITE_P(
    , ChangedSetting,
    testing::Values(SettingChange{"Policy",
                                  {{"cleanup.policy", "compact"}, {"max.compaction.lag.ms", "1"}},
                                  {{"cleanup.policy", "delete"}}},
                    SettingChange{
                        "Lag",
                        {{"cleanup.policy", "compact"},
                         {"min.compaction.lag.ms", "0"},
                         {"max.compaction.lag.ms", "1"}},
                        {{"min.compaction.lag.ms", "1d"}, {"max.compaction.lag.ms", "1d"}}},
                    SettingChange{"Size", {{"retention.bytes", "0"}}, {{"retention.bytes", "-1"}}},
                    SettingChange{"Age", {{"retention.ms", "500"}}, {{"retention.ms", "30d"}}}),
    [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace vrlog::control
