// Groups that are restored to before a change of their members.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

// Waits until the nodes have the later assignment, and confirms the restore on each that asks.
void confirm_until_recovered(FaultCluster& cluster, const NodeIds& restored_nodes) {
  for (const int node : restored_nodes) {
    cluster.wait_until([&] { return cluster.try_admin(node, "cluster.sync_metadata").has_value(); },
                       "the later assignment");
  }
  const auto confirm_waiting_nodes = [&] {
    for (int node = 1; node <= cluster.count_nodes(); ++node) {
      if (cluster.call_admin(node, "node.status").dump().find("confirm-restore") !=
          std::string::npos)
        cluster.call_admin(node, "node.confirm_restore");
    }
    return cluster.find_pending_work().empty();
  };
  cluster.wait_until(confirm_waiting_nodes, "recovery");
  cluster.wait_until_recovered();
}

struct Restore {
  const char* name;
  NodeIds old_members;
  NodeIds new_members;
  NodeIds restored_nodes;
};

// The second parameter is whether the nodes stop cleanly for the backup.
using RestoreBeforeMove = testing::TestWithParam<std::tuple<Restore, bool>>;

TEST_P(RestoreBeforeMove, ResumesAndMovesAgain) {
  const auto& [restore, is_clean_stop] = GetParam();
  FaultCluster cluster({.node_count = 7, .members = restore.old_members, .rack_count = 3});
  cluster.append_value(1, "kept");
  if (is_clean_stop) cluster.stop_nodes(restore.restored_nodes);
  cluster.back_up_nodes(restore.restored_nodes);
  cluster.move_partition(restore.new_members);
  cluster.wait_until_recovered();
  cluster.restore_nodes(restore.restored_nodes, RestoreLevel::kFile);
  confirm_until_recovered(cluster, restore.restored_nodes);
  cluster.append_value(1, "new");
  if (restore.new_members.size() > 1) {
    // This member lacks every entry that has opened an epoch since its backup.
    cluster.restore_nodes({6}, RestoreLevel::kFile);
    cluster.wait_until_recovered();
  }
  cluster.move_partition(restore.old_members);
  cluster.wait_until_recovered();
  EXPECT_THAT(cluster.read_values(1), testing::ElementsAre("kept", "new"));
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("is_consistent"), true);
}

std::string get_test_name(const testing::TestParamInfo<std::tuple<Restore, bool>>& entry) {
  const auto& [restore, is_clean_stop] = entry.param;
  return std::string(restore.name) + (is_clean_stop ? "AfterStop" : "AfterKill");
}

INSTANTIATE_TEST_SUITE_P(
    , RestoreBeforeMove,
    testing::Combine(
        testing::Values(Restore{"WithFormerMember", {4, 5, 6}, {5, 6, 7}, {4, 5, 6, 7}},
                        Restore{"WithoutFormerMember", {4, 5, 6}, {5, 6, 7}, {5, 6, 7}},
                        Restore{"Majority", {4, 5, 6}, {5, 6, 7}, {6, 7}},
                        Restore{"SoleMember", {4}, {7}, {4, 7}}),
        testing::Bool()),
    get_test_name);

// The order of the connections' resets decides whether the primary keeps its view, so this checks
// schedules until it has in one.
TEST(LearnerOfLostMember, AcceptsConfirmationBesidePrimaryWithoutMajority) {
  bool has_kept_view = false;
  for (Duration delay = 0ms; !has_kept_view; delay += 13ms) {
    ASSERT_LT(delay, 500ms);
    FaultCluster cluster({.node_count = 7, .members = {5, 4, 6}, .rack_count = 3});
    cluster.append_value(1, "kept");
    cluster.back_up_nodes({6, 7});
    cluster.move_partition({5, 6, 7});
    cluster.wait_until_recovered();
    cluster.run_for(delay);
    cluster.restore_nodes({6, 7}, RestoreLevel::kFile);
    cluster.run_for(5s);
    has_kept_view = cluster.find_replica(5).at("role") == "primary";
    EXPECT_THAT(cluster.find_replica(7), ContainsText("confirm-restore"));
    confirm_until_recovered(cluster, {6, 7});
    cluster.append_value(1, "new");
    EXPECT_THAT(cluster.read_values(1), testing::ElementsAre("kept", "new"));
  }
}

// The backup follows the appends at once, so its commit point trails them.
void check_former_members_supply_records(const NodeIds& old_members, const NodeIds& new_members) {
  FaultCluster cluster({.node_count = static_cast<std::uint32_t>(new_members.back()),
                        .members = old_members,
                        .rack_count = 3});
  NodeIds nodes = old_members;
  std::ranges::copy(new_members, std::back_inserter(nodes));
  const Values expected{"kept 0", "kept 1", "kept 2", "kept 3"};
  for (const std::string& value : expected) cluster.append_value(1, value);
  cluster.back_up_nodes(nodes);
  cluster.move_partition(new_members);
  cluster.restore_nodes(nodes, RestoreLevel::kFile);
  confirm_until_recovered(cluster, nodes);
  EXPECT_EQ(cluster.read_values(1), expected);
}

TEST(FormerMembers, SoleOneSuppliesItsLastRecords) {
  check_former_members_supply_records({4}, {5});
}

TEST(FormerMembers, ThreeSupplyTheirLastRecords) {
  check_former_members_supply_records({4, 5, 6}, {7, 8, 9});
}

}  // namespace
}  // namespace vrlog::control
