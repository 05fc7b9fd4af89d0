#include <random>

#include "control/metadata_changes.h"
#include "control/metadata_format.h"
#include "control/policy/health.h"
#include "control/policy/permits.h"
#include "control/primary/state_machine.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

// Permits visit one group of each class.
TEST(GroupClasses, CountDoesNotGrowWithTheGroups) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("wide", 3000, 3);
  const auto count_classes = [&] { return cluster.view.list_group_classes(NodeId{1}).size(); };
  EXPECT_LE(count_classes(), 4);
  EXPECT_EQ(request_permit(cluster, 2).at("state"), "granted");
  cluster.stop_node(2);
  EXPECT_LE(count_classes(), 4);
  EXPECT_EQ(count_lagging_replicas(cluster.view, NodeId{2}), 3001);
  cluster.start_node(2, "new");
  cluster.report_groups();
  cluster.change_report({kFirstUserTopic, 2999},
                        [](GroupReport& report) { std::erase(report.in_sync_nodes, NodeId{2}); });
  EXPECT_FALSE(cluster.view.classify_pending_groups(0));
  EXPECT_LE(count_classes(), 5);
  EXPECT_EQ(count_lagging_replicas(cluster.view, NodeId{2}), 1);
}

// A new process reports some of its groups again, which must not stand for the others.
TEST(GroupClasses, SeparateTheReportsOfTwoSessions) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("events", 30, 3);
  ASSERT_EQ(find_restart_blocker(cluster.view, NodeId{2}), "");
  const NodeId leader = cluster.view.find_serving_report(kFirstGroup)->leader;
  cluster.view.set_liveness(leader, Liveness::kUp);
  cluster.change_report(kControlGroup, [](GroupReport& /*report*/) {});
  cluster.change_report(kFirstGroup, [](GroupReport& /*report*/) {});
  EXPECT_NE(find_restart_blocker(cluster.view, leader == NodeId{2} ? NodeId{3} : NodeId{2}), "");
}

// Returns what the decisions about node read of group.
auto describe_group(const ClusterView& view, GroupId group, NodeId node) {
  const GroupObservation* report = view.find_serving_report(group);
  const GroupHealth health = get_group_health(view, group);
  return std::tuple(is_in_service(view, group), health.health == Health::kHealthy,
                    report != nullptr && is_in_sync(view, *report, node),
                    report != nullptr ? report->leader : NodeId{},
                    report != nullptr ? report->digest_state : DigestState{},
                    view.get_metadata().find_assignment(group)->has_target(node));
}

void change_at_random(ModelCluster& cluster, std::mt19937& random, std::uint32_t node_count) {
  const NodeId node(1 + (random() % node_count));
  const GroupId group{kFirstUserTopic, static_cast<std::uint32_t>(random() % 40)};
  switch (random() % 8) {
    case 0:
      return cluster.view.set_liveness(node, random() % 3 == 0 ? Liveness::kDown : Liveness::kUp);
    case 1:
      return cluster.view.merge_reports(node, {.withdrawn_groups = {group}});
    case 2:
      return cluster.view.merge_reports(
          node, {.replica_problems = {{group, random() % 2 == 0 ? "problem" : ""}}});
    case 3: {
      std::vector<NodeId> targets = cluster.get_metadata().find_assignment(group)->target_nodes;
      if (std::ranges::count(targets, node) == 0) targets.back() = node;
      return cluster.view.change_targets({{.group = group, .new_targets = targets}});
    }
    case 4:
      if (random() % 8 == 0) cluster.finish_moves();
      return;
    default:
      cluster.change_report(group, [&](GroupReport& report) {
        report.in_sync_nodes = cluster.get_metadata().find_assignment(group)->list_member_nodes();
        if (random() % 2 == 0) std::erase(report.in_sync_nodes, node);
        report.digest_state = static_cast<DigestState>(random() % 4 == 0 ? random() % 4 : 0);
      });
  }
}

TEST(GroupClasses, AgreeWithAVisitOfAllGroups) {
  constexpr std::uint32_t kNodeCount = 5;
  ModelCluster cluster(kNodeCount, kNodeCount);
  cluster.create_topic("events", 40, 3);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int step = 0; step < 1000; ++step) {
    change_at_random(cluster, random, kNodeCount);
    const NodeId node(1 + (random() % kNodeCount));
    using Counts = std::map<decltype(describe_group(cluster.view, {}, node)), std::size_t>;
    Counts expected_counts;
    std::vector<GroupId> expected_groups;
    cluster.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
      if (!assignment.includes_node(node)) return;
      expected_groups.push_back(group);
      ++expected_counts[describe_group(cluster.view, group, node)];
    });
    Counts counts;
    for (const auto& [group, group_count] : cluster.view.list_group_classes(node))
      counts[describe_group(cluster.view, group, node)] += group_count;
    ASSERT_EQ(counts, expected_counts) << "step=" << step;
    ASSERT_EQ(cluster.view.list_groups(node), expected_groups) << "step=" << step;
  }
}

TEST(ClusterMetadata, ChangeCopiesOnlyTheNeighborsOfItsRecords) {
  ModelCluster cluster(500, 5);
  cluster.create_topic("wide", 2000, 3);
  const ClusterMetadata previous = cluster.get_metadata();
  const GroupId moved{kFirstUserTopic, 1000};
  cluster.view.change_targets({{.group = moved, .new_targets = {NodeId{7}, NodeId{8}, NodeId{9}}}});
  cluster.view.change_node(NodeId{7}, [](NodeInfo& node) { node.is_draining = true; });
  const ClusterMetadata& metadata = cluster.get_metadata();
  const auto count_copies = [](const auto& old_records, const auto& records) {
    std::size_t copy_count = 0;
    auto old_record = old_records.begin();
    for (const auto& record : records) copy_count += &record != &*old_record++ ? 1 : 0;
    return copy_count;
  };
  EXPECT_LE(count_copies(previous.nodes, metadata.nodes), 64);
  EXPECT_LE(count_copies(previous.find_topic("wide")->partitions,
                         metadata.find_topic("wide")->partitions),
            64);
  EXPECT_FALSE(previous.find_node(NodeId{7})->is_draining);
  EXPECT_FALSE(previous.find_assignment(moved)->is_moving());
  std::vector<GroupId> changed_groups;
  for_each_changed_group(&previous, metadata, [&](GroupId group, const Assignment* /*assignment*/) {
    changed_groups.push_back(group);
  });
  EXPECT_EQ(changed_groups, std::vector{moved});
}

TEST(SharedMap, AgreesWithStdMap) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  SharedMap<int, int> map;
  std::map<int, int> expected;
  for (int round = 0; round < 200; ++round) {
    const SharedMap<int, int> previous = map;
    const std::map<int, int> expected_previous = expected;
    for (std::size_t count = random() % 40; count > 0; --count) {
      const auto key = static_cast<int>(random() % 600);
      if (std::cmp_less(random() % 100, round < 100 ? 20 : 98)) {
        map.erase(key);
        expected.erase(key);
      } else {
        map.set_value(key, expected[key] = round);
      }
      ASSERT_EQ(map.contains(key), expected.contains(key));
    }
    ASSERT_EQ(std::map(map.begin(), map.end()), expected);
    ASSERT_EQ(map.size(), expected.size());
    std::map<int, int> patched(previous.begin(), previous.end());
    ASSERT_EQ(patched, expected_previous);
    map.for_each_difference(previous, [&](int key, const int* /*old_value*/, const int* value) {
      patched.erase(key);
      if (value != nullptr) patched[key] = *value;
    });
    ASSERT_EQ(patched, expected);
  }
}

TEST(DeferredPlan, CreationAndDecommissionVisitNoGroupOfALargeView) {
  ModelCluster cluster(4, 4);
  cluster.create_topic("events", 8, 3);
  cluster.view.defers_planning = true;
  for (const auto& [operation, arguments] :
       {std::pair("topic.create", Json{{"name", "second"}, {"partitions", 8}}),
        std::pair("node.decommission", Json{{"node_id", 4}})}) {
    ASSERT_FALSE(cluster.try_operation(operation, arguments));
    const auto make_plan = std::exchange(cluster.view.requested_plan, nullptr);
    ASSERT_TRUE(make_plan);
    cluster.view.finished_plan = make_plan(ClusterView(cluster.view));
    EXPECT_TRUE(cluster.try_operation(operation, arguments));
    EXPECT_FALSE(cluster.view.requested_plan);
    cluster.view.finished_plan.reset();
  }
  EXPECT_EQ(cluster.get_metadata().find_topic("second")->partitions.size(), 8);
  EXPECT_EQ(cluster.get_metadata().find_node(NodeId{4})->state, NodeState::kDecommissioning);
}

class PartitionLimitsTest : public testing::Test {
 protected:
  std::string get_refusal(std::uint32_t partition_count) {
    const Result<Json> result =
        cluster.try_operation("topic.create", {{"name", "new"}, {"partitions", partition_count}});
    return result ? "" : result.error().message;
  }

  // Skips the placement.
  void add_topic(std::uint32_t partition_count) {
    const TopicId id = cluster.get_metadata().get_new_topic_id();
    MetadataDelta delta{.next_topic_id = id + 1,
                        .topics = {{.id = id, .name = fmt::format("topic-{}", id)}}};
    const Assignment assignment = *cluster.get_metadata().find_assignment(kControlGroup);
    for (std::uint32_t index = 0; index < partition_count; ++index)
      delta.assignments.emplace_hint(delta.assignments.end(), GroupId{id, index}, assignment);
    cluster.view.change_metadata(std::move(delta));
  }

  void set_format_version(FormatVersion version) {
    TopicDefinition control = *cluster.get_metadata().find_topic(kControlTopic);
    control.format_version = version;
    cluster.view.change_metadata(
        {.formats = FormatState{.level = version, .floor = version}, .topics = {control}});
  }

  static constexpr FormatVersion kVersion = get_first_version(Feature::kPartitionLimits);
  ModelCluster cluster{3, 3};
};

TEST_F(PartitionLimitsTest, LargestTopicIsSentAsDeltas) {
  ControlState state;
  ASSERT_TRUE(state.apply_command({.deltas = cluster.view.take_changes(SIZE_MAX)}));
  const MetadataVersion version = state.get_metadata().version;
  add_topic(25'000);
  ASSERT_TRUE(state.apply_command({.deltas = cluster.view.take_changes(SIZE_MAX)}));
  EXPECT_FALSE(state.list_deltas(version).front().cluster_id);
}

TEST_F(PartitionLimitsTest, RiseWithTheFormatAndBlockARevert) {
  set_format_version(kVersion - 1);
  EXPECT_EQ(get_refusal(10'001),
            "partitions=10001 is outside [1, 10000], or 25000 after `vrlog upgrade finalize`");
  for (int index = 0; index < 5; ++index) add_topic(10'000);
  EXPECT_TRUE(
      get_refusal(1).ends_with("the limit is 50000, or 100000 after `vrlog upgrade finalize`"));

  set_format_version(kVersion);
  EXPECT_EQ(find_metadata_revert_blocker(cluster.get_metadata(), kVersion - 1), "");
  EXPECT_EQ(get_refusal(25'001), "partitions=25001 is outside [1, 25000]");
  add_topic(25'000);
  EXPECT_EQ(find_metadata_revert_blocker(cluster.get_metadata(), kVersion - 1),
            "75000 partitions; delete and purge topics until at most 50000 remain");
  const Topic& topic = *cluster.get_metadata().find_topic(kFirstUserTopic + 5);
  EXPECT_NE(find_topic_revert_blocker(topic, kVersion - 1), "");
  add_topic(25'000);
  EXPECT_TRUE(get_refusal(1).ends_with("100001 partitions; the limit is 100000"));
}

}  // namespace
}  // namespace vrlog::control
