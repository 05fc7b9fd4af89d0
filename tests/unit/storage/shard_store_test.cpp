#include "test_node.h"

namespace vrlog::storage {
namespace {

class ShardStoreTest : public testing::Test, public TestNode {
 protected:
  const StorageStatistics& get_statistics() { return host->get_store().get_statistics(); }

  void verify_restart() {
    machine.get_options().power_loss_mode = environment::PowerLossMode::kDropAll;
    restart_node();
    verify_promises(directory.shards[0], expected, false);
  }
};

TEST_F(ShardStoreTest, EntriesOfOneIterationShareOneWrite) {
  create_groups(3);
  const std::uint64_t mutation_count = machine.get_mutation_count();
  write_entries({0, 1, 2, 0, 1, 2});
  EXPECT_EQ(machine.get_mutation_count() - mutation_count, 2) << "the ring and its end file";
  verify_restart();
}

TEST_F(ShardStoreTest, ViewChangesOfManyGroupsShareOneRound) {
  create_groups(200);
  const std::uint64_t mutation_count = machine.get_mutation_count();
  for (std::uint32_t index = 0; index < 200; ++index) host->advance_view(make_group(index));
  wait_until_idle();
  EXPECT_EQ(machine.get_mutation_count() - mutation_count, kPairSize);
  verify_restart();
}

TEST_F(ShardStoreTest, ViewChangesOfIdleAndBusyGroupsShareOneBatch) {
  create_groups(2);
  const std::uint64_t batch_count = get_statistics().record_batch_count;
  host->append_entry(make_group(1), 100);
  host->advance_view(make_group(0));
  host->advance_view(make_group(1));
  wait_until_idle();
  EXPECT_EQ(get_statistics().record_batch_count - batch_count, 1);
  verify_restart();
}

TEST_F(ShardStoreTest, StateThatWaitsForADiscardedEntryBlocksNoOtherGroup) {
  create_groups(2);
  host->append_entry(make_group(1), 100);
  host->advance_view(make_group(1));
  host->remove_replica(make_group(1));
  host->advance_view(make_group(0));
  world.run_for(1s);
  EXPECT_EQ(expected.at(make_group(0)).durable_view, View{1});
}

TEST_F(ShardStoreTest, StoresEntriesOfTheMaximumSizeAcrossTheEndOfTheRing) {
  options.storage.wal_size = (8 << 20) + io::kBlockSize;
  create_groups(1);
  const std::size_t overhead = format::make_entry({}, format::kFormat1).frame.size();
  for (int index = 0; index < 20; ++index) {
    write_entries({0}, host->get_store().get_max_entry_size() - overhead);
    verify_restart();
    host->apply_entries(make_group(0));
  }
}

TEST_F(ShardStoreTest, StalledGroupIsBackloggedAloneAndNeverBlocksTheRing) {
  create_groups(2);
  while (!host->get_store().is_backlogged(make_group(0))) write_entries({0}, 3000);
  for (int index = 0; index < 500; ++index) {
    write_entries({1});
    host->apply_entries(make_group(1));
  }
  world.run_for(1s);
  EXPECT_FALSE(host->get_store().is_backlogged(make_group(1)));
  const std::uint64_t write_count = get_statistics().wal_write_count;
  world.run_for(10s);
  EXPECT_EQ(get_statistics().wal_write_count, write_count) << "an idle shard keeps writing";
  verify_restart();
}

TEST_F(ShardStoreTest, ResumesOnlyTheGroupsThatWereBacklogged) {
  create_groups(2);
  while (!host->get_store().is_backlogged(make_group(0))) write_entries({0}, 3000);
  ASSERT_FALSE(host->get_store().is_backlogged(make_group(1)));
  host->apply_entries(make_group(0));
  world.run_for(1s);
  EXPECT_THAT(host->resumed_groups, testing::ElementsAre(make_group(0)));
}

TEST_F(ShardStoreTest, SpreadsTheCheckpointsOfEquallyOldGroups) {
  options.storage.wal_size = 1 << 20;
  // Enough groups for the delayed scans.
  constexpr std::uint32_t kGroupCount = 240;
  create_groups(kGroupCount);
  for (std::uint32_t index = 0; index < kGroupCount; ++index)
    host->append_entry(make_group(index), 1);
  wait_until_idle();
  for (std::uint32_t index = 0; index < kGroupCount; ++index)
    host->apply_entries(make_group(index));
  for (int index = 0; index < 300; ++index) {
    const std::uint64_t previous_count = get_statistics().checkpoint_count;
    write_entries({0});
    host->apply_entries(make_group(0));
    world.run_for(1s);
    ASSERT_LE(get_statistics().checkpoint_count - previous_count, kGroupCount / 8);
  }
  EXPECT_GE(get_statistics().checkpoint_count, kGroupCount);
  EXPECT_EQ(get_statistics().wal_full_count, 0);
  verify_restart();
}

TEST_F(ShardStoreTest, ManyActiveGroupsFillTheBlocksOfTheRing) {
  options.storage.wal_size = 1 << 20;
  machine.get_options().disk_latency = {.min = 100us, .max = 100us};
  create_groups(50);
  for (std::uint32_t index = 0; index < 1000; ++index) {
    host->apply_entries(make_group(index % 50));
    host->append_entry(make_group(index % 50), 100);
    world.run_for(300us);
  }
  wait_until_idle();
  EXPECT_LE(get_statistics().wal_write_count, 200);
  verify_restart();
}

// Enough active groups for batches of checkpoints.
class ManyActiveGroupsTest : public ShardStoreTest {
 protected:
  static constexpr std::uint32_t kGroupCount = 400;
  static constexpr std::uint64_t kWalSize = 4 << 20;

  void SetUp() override {
    options.storage.wal_size = kWalSize;
    machine.get_options().disk_latency = {.min = 100us, .max = 100us};
    create_groups(kGroupCount);
  }

  // Appends entries of about 2 KiB to the groups in turn.
  void append_entries(std::uint64_t total_size, Duration interval) {
    for (std::uint64_t count = 0; count < total_size / 2048; ++count) {
      const GroupId group = make_group(entry_count_++ * 7 % kGroupCount);
      host->append_entry(group, 1900);
      world.run_for(interval);
      for (std::uint32_t index = 0; count % 16 == 0 && index < kGroupCount; ++index)
        host->apply_entries(make_group(index));
    }
  }

 private:
  std::uint32_t entry_count_ = 0;
};

TEST_F(ManyActiveGroupsTest, TakesFewCheckpointsAtAnEvenRate) {
  append_entries(kWalSize, 1ms);
  const StorageStatistics initial = get_statistics();
  for (int step = 0; step < 16; ++step) {
    const std::uint64_t previous_count = get_statistics().checkpoint_count;
    append_entries(kWalSize / 8, 1ms);
    ASSERT_THAT(get_statistics().checkpoint_count - previous_count,
                testing::AllOf(testing::Ge(kGroupCount / 6), testing::Le(kGroupCount / 3)));
  }
  EXPECT_LE(get_statistics().record_batch_count - initial.record_batch_count,
            (get_statistics().checkpoint_count - initial.checkpoint_count) / 16);
  EXPECT_EQ(get_statistics().wal_full_count, 0);
  verify_restart();
}

TEST_F(ManyActiveGroupsTest, FullRingRecovers) {
  append_entries(kWalSize, 1ms);
  append_entries(2 * kWalSize, 10us);
  append_entries(kWalSize / 2, 1ms);
  wait_until_idle();
  EXPECT_GT(get_statistics().wal_full_count, 0);
  verify_restart();
}

TEST_F(ManyActiveGroupsTest, SurvivesRemovalsAndPowerLossesWithUnreportedCheckpoints) {
  for (int round = 0; round < 4; ++round) {
    append_entries(kWalSize / 3, 1ms);
    // Long enough for the entries to become durable, but not for a batch of checkpoints.
    world.run_for(10ms);
    verify_restart();
  }
  append_entries(kWalSize / 3, 1ms);
  for (std::uint32_t index = 0; index < kGroupCount; index += 2)
    host->remove_replica(make_group(index));
  wait_until_idle();
  verify_restart();
}

// The state that names the checkpoint waits for entries, which wait for the checkpoint's space.
TEST_F(ShardStoreTest, FullRingDoesNotDeadlockOnItsOwnCheckpoint) {
  create_groups(1);
  for (int index = 0; index < 100; ++index) host->append_entry(make_group(0), 10'000);
  EXPECT_TRUE(world.run_until([&] {
    host->apply_entries(make_group(0));
    return host->is_idle();
  }));
  EXPECT_GT(get_statistics().wal_full_count, 0);
  verify_restart();
}

TEST_F(ShardStoreTest, FullRingDoesNotDeadlockOnATransferredCheckpoint) {
  create_groups(1);
  for (int index = 0; index < 100; ++index) host->append_entry(make_group(0), 10'000);
  world.run_for(1s);
  ASSERT_FALSE(host->is_idle());
  const format::EntryId entry{.op = Op{200}};
  host->get_store().write_checkpoint(make_group(0), entry, {},
                                     {make_checkpoint_content(entry), host->version},
                                     [](format::CheckpointId) {});
  EXPECT_TRUE(world.run_until([&] { return host->is_idle(); }));
}

TEST_F(ShardStoreTest, FullRingDoesNotDeadlockOnAnEntryBetweenACheckpointAndItsRecord) {
  create_groups(2);
  // Group 0 holds the tail of the ring, and only group 1 has queued entries.
  for (int index = 0; index < 100 && host->is_idle(); ++index) {
    host->append_entry(make_group(index < 8 ? 0 : 1), 10'000);
    world.run_for(10ms);
  }
  ASSERT_GT(get_statistics().wal_full_count, 0);
  format::DurableState state{.group = make_group(0), .format_version = host->version};
  const format::EntryId entry{.op = Op{8}};
  host->get_store().write_checkpoint(state.group, entry, {},
                                     {make_checkpoint_content(entry), host->version},
                                     [&](format::CheckpointId id) { state.checkpoint = id; });
  world.run_for(1s);
  host->append_entry(state.group, 100);
  bool is_durable = false;
  host->get_store().write_state(state, [&] { is_durable = true; });
  EXPECT_TRUE(world.run_until([&] { return is_durable; }));
}

TEST_F(ShardStoreTest, KeepsOnlyTheDurableCheckpointFile) {
  create_groups(1);
  for (int index = 0; index < 5; ++index) {
    write_entries({0});
    host->apply_entries(make_group(0));
    host->start_checkpoint(make_group(0));
  }
  world.run_for(1s);
  EXPECT_THAT(get_files().list_files(),
              testing::Contains(testing::HasSubstr("checkpoint-")).Times(1));
  host->remove_replica(make_group(0));
  wait_until_idle();
  EXPECT_FALSE(get_files().has_path("/data/shard-0/16-0"));
}

TEST_F(ShardStoreTest, NewIncarnationKeepsTheCheckpointAndDropsTheEntries) {
  create_groups(1);
  write_entries({0});
  host->apply_entries(make_group(0));
  host->start_checkpoint(make_group(0));
  write_entries({0});
  restart_node();
  format::DurableState state = *get_recovered(0).state;
  ++state.identity.incarnation;
  host->get_store().create_replica(state, nullptr);
  world.run_for(1s);
  restart_node();
  EXPECT_EQ(get_recovered(0).state, state);
  EXPECT_TRUE(get_recovered(0).checkpoint);
  EXPECT_THAT(get_recovered_ops(0), testing::IsEmpty());
}

TEST_F(ShardStoreTest, FailedWriteIsFatalAndNeverRetried) {
  create_groups(1);
  const std::uint64_t mutation_count = machine.get_mutation_count();
  machine.inject_fault_after(0, environment::DiskFault::kError);
  host->append_entry(make_group(0), 100);
  ASSERT_TRUE(world.run_until([&] { return host->fatal_error.has_value(); }));
  host->append_entry(make_group(0), 100);
  world.run_for(1s);
  EXPECT_EQ(expected[make_group(0)].durable_op, Op{});
  // The first write and its copy.
  EXPECT_EQ(machine.get_mutation_count() - mutation_count, 2);
}

TEST_F(ShardStoreTest, FullDiskStillBootsChangesViewsAndWritesCheckpoints) {
  options.storage.min_available_bytes = 100'000;
  options.storage.reserve_file_size = 8192;
  create_groups(1);
  world.run_for(1s);
  const std::uint64_t used_bytes = get_files().get_used_bytes();
  get_files().set_capacity(used_bytes);
  restart_node();
  write_entries({0});
  host->advance_view(make_group(0));
  host->apply_entries(make_group(0));
  host->start_checkpoint(make_group(0));
  wait_until_idle();
  EXPECT_TRUE(host->get_store().is_disk_full());
  EXPECT_EQ(expected[make_group(0)].durable_checkpoint, Op{1});

  get_files().set_capacity(used_bytes + 200'000);
  ASSERT_TRUE(world.run_until([&] { return !host->get_store().is_disk_full(); }));
  EXPECT_TRUE(get_files().has_path("/data/shard-0/reserve"));
}

TEST_F(ShardStoreTest, SegmentWritesStartAPollOfTheFreeSpace) {
  options.storage.min_available_bytes = 64'000;
  options.storage.space_poll_interval = 1h;
  create_groups(1);
  world.run_for(1s);
  get_files().set_capacity(get_files().get_used_bytes());
  for (const bool is_poll_expected : {false, true}) {
    host->get_store().report_segment_write(600);
    world.run_for(1s);
    EXPECT_EQ(host->get_store().is_disk_full(), is_poll_expected);
  }
}

TEST_F(ShardStoreTest, FullDiskBootsAfterAnInterruptedTableGrowth) {
  create_groups(7);
  machine.inject_fault_after(2, environment::DiskFault::kKill);
  host->create_replica(make_group(7));
  wait_until_idle();
  get_files().set_capacity(get_files().get_used_bytes());
  verify_restart();
  EXPECT_THAT(directory.findings, testing::IsEmpty());
  // A change of format would not convert the slots that the shard's record does not count.
  EXPECT_EQ(get_files().get_file_size("/data/shard-0/records-0"), io::kBlockSize);
}

TEST_F(ShardStoreTest, CreationWaitsForSpace) {
  create_groups(7);
  get_files().set_capacity(get_files().get_used_bytes());
  host->create_replica(make_group(7));
  world.run_for(5s);
  EXPECT_FALSE(host->is_idle());
  get_files().set_capacity(1 << 30);
  wait_until_idle();
  EXPECT_FALSE(host->fatal_error);
  verify_restart();
}

}  // namespace
}  // namespace vrlog::storage
