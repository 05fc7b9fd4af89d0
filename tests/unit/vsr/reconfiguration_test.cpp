#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

using Reconfiguration = GroupFixture;

TEST_F(Reconfiguration, GrowsShrinksAndMovesUnderLoadWithoutATimeout) {
  SimulatedGroup& group = start_group({.spare_count = 3});
  generate_load(200us);
  const std::vector<NodeId> steps[] = {{kNode1, kNode2, kNode3, kNode4, kNode5},
                                       {kNode1, kNode4, kNode5},
                                       {NodeId{6}, kNode2, kNode3}};
  for (const std::vector<NodeId>& targets : steps) {
    group.target_nodes = targets;
    group.run_for(1s);
    EXPECT_EQ(group.find_leader(), targets.front());
    EXPECT_EQ(group.reported_membership.members.size(), targets.size());
    EXPECT_EQ(get_view(targets.front()), View{0});
  }
  EXPECT_EQ(group.reported_membership.epoch, MembershipEpoch{3});
  EXPECT_LT(longest_stall, 2 * kStateWriteTime);
}

TEST_F(Reconfiguration, RefusesMembersThatCannotFormAMajority) {
  SimulatedGroup& group = start_group();
  const format::Member self = get_disk(kNode1).state.identity;
  const auto get_error = [&](std::vector<format::Member> members) {
    return group.get_replica(kNode1)
        .propose_reconfiguration(members, group.get_time())
        .error()
        .code;
  };
  EXPECT_EQ(get_error({}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error({self, self}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error({self, {.node = kNode4}, {.node = kNode5}}), ErrorCode::kFailedPrecondition);
}

class MissedEpoch : public Reconfiguration {
 protected:
  // Node 1 is paused while it is removed from the group, and resumes a second after the return.
  SimulatedGroup& remove_paused_primary() {
    SimulatedGroup& group = start_group({.spare_count = 1});
    group.isolate_node(kNode1);
    group.get_node(kNode1).pause_process(3s);
    group.target_nodes = {kNode2, kNode3, kNode4};
    group.run_for(2s);
    group.target_nodes = {kNode1, kNode2, kNode3};
    group.blocked_links.clear();
    EXPECT_TRUE(group.get_replica(kNode1).get_leading_view());
    return group;
  }

  void expect_end_of_leadership(SimulatedGroup& group, Duration timeout) {
    EXPECT_TRUE(
        group.run_until([&] { return !group.get_replica(kNode1).get_leading_view(); }, timeout));
    expect_convergence();
  }
};

TEST_F(MissedEpoch, IdlePrimaryStopsLeadingWithinAQuiescentInterval) {
  SimulatedGroup& group = remove_paused_primary();
  expect_end_of_leadership(group,
                           1s + (kQuiescentIntervalFactor * group.options.replica.failure_timeout));
}

TEST_F(MissedEpoch, PrimaryWithARequestStopsLeadingAtTheFirstHeartbeat) {
  SimulatedGroup& group = remove_paused_primary();
  group.run_for(1001ms);
  group.propose_command(kNode1);
  expect_end_of_leadership(group, kHeartbeatInterval);
}

TEST_F(Reconfiguration, LateFounderCompletesAMajority) {
  for (const auto quorum : {ColdStartQuorum::kMajority, ColdStartQuorum::kStrict}) {
    SimulatedGroup group({.spare_count = 1, .replica = {.cold_start_quorum = quorum}});
    const format::Member founder = group.get_node(kNode3).get_disk()->state.identity;
    group.kill_process(kNode3);
    group.target_nodes = {kNode1, kNode3, kNode4};
    group.run_for(1s);
    group.get_node(kNode1).call_replica([&](Replica& replica, MonotonicTime now) {
      EXPECT_TRUE(
          replica.propose_reconfiguration({replica.get_durable_state().identity, founder,
                                           group.get_node(kNode4).get_disk()->state.identity},
                                          now));
    });
    group.run_for(1s);
    ASSERT_EQ(group.reported_membership.epoch, MembershipEpoch{1});
    ASSERT_TRUE(group.commit_command(1s));
    group.kill_process(kNode1);
    group.get_node(kNode3).get_disk() =
        DiskImage{.state = make_founder_state(kTestGroup, founder, group.reported_membership,
                                              format::kFormat1)};
    group.get_node(kNode3).start_process(true);
    // Its disk could have been rolled back to before the founding.
    EXPECT_FALSE(group.commit_command(group.options.replica.boot_wait - 1ms));
    if (quorum == ColdStartQuorum::kStrict) {
      EXPECT_FALSE(group.commit_command(20s));
      group.get_node(kNode3).attest_disk();
    }
    EXPECT_TRUE(group.commit_command(100ms)) << group.describe_replicas();
  }
}

TEST_F(Reconfiguration, NextPrimaryCommitsAnInheritedEntry) {
  SimulatedGroup& group = start_group({.spare_count = 1});
  group.target_nodes = {kNode2, kNode3, kNode4};
  ASSERT_TRUE(group.run_until([&] { return !group.get_replica(kNode1).can_propose(); }, 1s));
  group.kill_process(kNode1);
  ASSERT_TRUE(group.commit_command(10ms));
  EXPECT_EQ(group.get_replica(kNode2).get_view().epoch, MembershipEpoch{1});
}

}  // namespace
}  // namespace vrlog::vsr
