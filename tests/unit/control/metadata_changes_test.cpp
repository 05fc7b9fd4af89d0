#include "control/metadata_changes.h"

#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

TEST(MetadataChanges, ReportsOnlyTheGroupsOfChangedAssignmentsAndTopics) {
  ModelCluster cluster(6, 3);
  cluster.create_topic("events", 100, 3);
  ClusterMetadata previous = cluster.get_metadata();
  const auto take_changed_groups = [&] {
    std::vector<GroupId> groups;
    for_each_changed_group(&previous, cluster.get_metadata(),
                           [&](GroupId group, const Assignment*) { groups.push_back(group); });
    EXPECT_FALSE(affects_all_groups(previous, cluster.get_metadata()));
    previous = cluster.get_metadata();
    return groups;
  };

  cluster.start_node(5);
  EXPECT_TRUE(take_changed_groups().empty());
  cluster.view.change_targets({{kFirstGroup, {}, {NodeId(4), NodeId(5), NodeId(6)}}});
  EXPECT_EQ(take_changed_groups(), std::vector{kFirstGroup});
  cluster.create_topic("orders", 7, 3);
  EXPECT_EQ(take_changed_groups().size(), 7);
  cluster.call_operation("topic.alter", {{"name", "orders"}, {"config", {{"segment.ms", "1d"}}}});
  EXPECT_EQ(take_changed_groups().size(), 7);
  cluster.view.change_metadata({.deleted_topics = {kFirstUserTopic}});
  EXPECT_EQ(take_changed_groups().size(), 100);

  cluster.create_topic("temporary", 1, 3);
  cluster.view.change_metadata(
      {.deleted_topics = {cluster.get_metadata().find_topic("temporary")->id}});
  EXPECT_TRUE(affects_all_groups(previous, cluster.get_metadata()));
}

}  // namespace
}  // namespace vrlog::control
