// A wrong attestation lets nodes 2 and 3 commit other entries than node 1 has.
#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

constexpr int kLostEntryCount = 10;

class Forks : public GroupFixture {
 protected:
  // Leaves node 1 isolated with the only copy of kLostEntryCount committed entries.
  SimulatedGroup& fork_group(int new_entry_count, std::size_t cache_size = 1 << 20) {
    SimulatedGroup& group = start_group(
        {.replica = {.cold_start_quorum = ColdStartQuorum::kStrict}, .cache_size = cache_size});
    const DiskImage backup = get_disk(kNode2);
    const Op shared_op = group.checker.get_commit();
    group.kill_process(kNode3);
    commit_commands(kLostEntryCount);
    group.run_for(1ms);
    lost_id = group.get_replica(kNode1).get_commit_id();
    group.isolate_node(kNode1);
    group.get_node(kNode1).pause_process(2s);
    group.get_node(kNode2).crash_process();
    get_disk(kNode2) = backup;
    group.checker.expect_fork(kNode1, shared_op);
    start_nodes({kNode2, kNode3});
    group.get_node(kNode2).attest_disk();
    commit_commands(new_entry_count);
    return group;
  }

  void expect_only_node1_to_stop(SimulatedGroup& group) {
    group.blocked_links.clear();
    group.run_for(5s);
    EXPECT_TRUE(group.get_replica(kNode1).get_fork()) << group.describe_replicas();
    EXPECT_EQ(group.get_replica(kNode1).get_commit_id(), lost_id);
    EXPECT_TRUE(get_disk(kNode1).contains(lost_id));
    const View view = get_view(kNode2);
    group.run_for(20s);
    EXPECT_TRUE(group.commit_command(1ms)) << group.describe_replicas();
    EXPECT_EQ(get_view(kNode2), view);
  }

  format::EntryId lost_id;
};

TEST_F(Forks, PausedPrimaryStopsAndTheOthersServe) {
  for (const int new_entry_count : {1, kLostEntryCount - 1, 2 * kLostEntryCount}) {
    SCOPED_TRACE(new_entry_count);
    expect_only_node1_to_stop(fork_group(new_entry_count));
  }
}

TEST_F(Forks, RestartedMemberKeepsEntriesBeyondItsDurableCommitPoint) {
  for (const bool is_restored : {false, true}) {
    for (const int new_entry_count : {1, 2 * kLostEntryCount}) {
      SimulatedGroup& group = fork_group(new_entry_count);
      group.kill_process(kNode1);
      ASSERT_LT(get_disk(kNode1).state.commit, lost_id.op);
      get_disk(kNode1).state.damage.is_restored = is_restored;
      start_nodes({kNode1});
      expect_only_node1_to_stop(group);
    }
  }
}

TEST_F(Forks, MemberWhoseTrimmedLogIsLongerThanThePrimarysStops) {
  expect_only_node1_to_stop(fork_group(1, 0));
}

TEST_F(Forks, CheckpointReplacesNoCommittedEntry) {
  SimulatedGroup& group = start_group();
  Replica& replica = group.get_replica(kNode3);
  const format::EntryId expected_id = replica.get_commit_id();
  const format::CheckpointId checkpoint{.entry = {.op = expected_id.op}};
  EXPECT_FALSE(replica.may_install_checkpoint(checkpoint.entry));
  replica.install_checkpoint(checkpoint, {}, group.get_time());
  EXPECT_TRUE(replica.get_fork());
  EXPECT_EQ(replica.get_commit_id(), expected_id);
}

TEST_F(Forks, OthersDoNotWaitForAStoppedMemberAfterARebootOrARestore) {
  for (const bool is_restored : {false, true}) {
    SimulatedGroup& group = fork_group(1);
    expect_only_node1_to_stop(group);
    crash_all_nodes();
    get_disk(kNode2).state.damage.is_restored = is_restored;
    start_nodes({kNode1, kNode2});
    EXPECT_FALSE(group.commit_command(5s));
    start_nodes({kNode3});
    EXPECT_TRUE(group.commit_command(1s)) << group.describe_replicas();
    EXPECT_TRUE(get_disk(kNode1).contains(lost_id));
  }
}

TEST_F(Forks, ClearedReplicaRejoinsOnlyItsOwnHistory) {
  SimulatedGroup& group = fork_group(1);
  expect_only_node1_to_stop(group);
  group.get_node(kNode3).call_replica(
      [](Replica& replica, MonotonicTime now) { replica.report_fork({.peer = kNode1}, now); });
  EXPECT_FALSE(group.commit_command(5s));
  group.get_node(kNode3).call_replica(std::mem_fn(&Replica::clear_fork));
  EXPECT_TRUE(group.commit_command(1s));
  group.get_node(kNode1).call_replica(std::mem_fn(&Replica::clear_fork));
  expect_only_node1_to_stop(group);
}

}  // namespace
}  // namespace vrlog::vsr
