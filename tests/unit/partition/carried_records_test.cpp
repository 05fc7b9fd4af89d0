// Records that a checkpoint carries in place of a segment sync.
#include "test_replica.h"

namespace vrlog::partition {
namespace {

class CarriedRecords : public PartitionTest {
 protected:
  CarriedRecords() {
    primary.options = {};
    primary.config.segment_bytes = 1 << 20;
    primary.restart_replica();
    primary.start_view();
    primary.append_batches(3);
    EXPECT_TRUE(primary.write_checkpoint());
    primary.should_carry_records = true;
  }

  void write_runs(int run_count) {
    for (int index = 0; index < run_count; ++index) {
      primary.append_batches(2);
      ASSERT_TRUE(primary.write_checkpoint());
      world.run_for(10s);
    }
  }

  void restart_after_power_loss() {
    primary.machine.power_off();
    primary.restart_replica();
    primary.start_view();
  }
};

TEST_F(CarriedRecords, NeedNoFileOperationAndSurvivePowerLoss) {
  const std::uint64_t mutation_count = primary.machine.get_mutation_count();
  for (int round = 0; round < 3; ++round) {
    write_runs(3);
    primary.append_batches(1);
    restart_after_power_loss();
    EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
  }
  EXPECT_EQ(primary.carried_runs.size(), 9);
  EXPECT_EQ(primary.machine.get_mutation_count(), mutation_count);
}

TEST_F(CarriedRecords, EndOnceTheLogHasEnoughData) {
  write_runs(2);
  primary.append_batches(500);
  ASSERT_TRUE(primary.write_checkpoint());
  EXPECT_TRUE(primary.carried_runs.empty());
  restart_after_power_loss();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(CarriedRecords, ContinueAfterAWriteUnderPressure) {
  write_runs(2);
  const storage::SegmentStatistics initial = primary.cache->get_statistics();
  {
    storage::CacheItem block(primary.options.write_buffer_size / 2, nullptr);
    primary.cache->charge_unwritten_block(block);
    primary.cache->enforce_limits();
  }
  world.run_for(1s);
  write_runs(1);
  EXPECT_EQ(primary.carried_runs.size(), 1);
  EXPECT_EQ(primary.cache->get_statistics().write_count, initial.write_count + 1);
  EXPECT_EQ(primary.cache->get_statistics().sync_count, initial.sync_count + 1);
  restart_after_power_loss();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(CarriedRecords, DamagedRunIsAHoleThatAPeerRepairs) {
  write_runs(3);
  backup.copy_entries_from(primary);
  primary.carried_runs.at(1).batches = {};
  restart_after_power_loss();
  EXPECT_EQ(primary.get_store().find_damaged_range(), (vsr::OffsetRange{Offset{5}, Offset{7}}));
  EXPECT_TRUE(primary.read_chunk(Offset{4}));
  EXPECT_FALSE(primary.read_chunk(Offset{5}));
  EXPECT_TRUE(primary.read_chunk(Offset{7}));
  EXPECT_TRUE(primary.repair_from(backup));
  write_runs(1);
  restart_after_power_loss();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(CarriedRecords, ReplaceTheSegmentsOfALaterHistory) {
  write_runs(2);
  const auto backup_state = std::tuple(primary.checkpoint, primary.carried_runs, primary.entries);
  restart_after_power_loss();
  primary.append_batches(500);
  ASSERT_TRUE(primary.write_checkpoint());
  std::tie(primary.checkpoint, primary.carried_runs, primary.entries) = backup_state;
  primary.checkpoint_entry_count = primary.entries.size();
  restart_after_power_loss();
  primary.append_batch(make_batch(7));
  primary.should_carry_records = false;
  ASSERT_TRUE(primary.write_checkpoint());
  restart_after_power_loss();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(CarriedRecords, SurviveRandomSealsRetentionAndPowerLosses) {
  primary.set_config({.retention_bytes = 5000, .segment_bytes = 1700});
  environment::Random& random = world.get_random();
  int restored_count = 0;
  for (int step = 0; step < 600 && !HasFailure(); ++step) {
    primary.append_batches(static_cast<int>(random.generate_below(3)));
    if (random.generate_bool(0.2)) primary.run_tick(random.generate_bool(0.1) ? 31 * 24h : 10s);
    EXPECT_TRUE(random.generate_bool() || primary.write_checkpoint());
    if (random.generate_bool(0.8)) continue;
    restart_after_power_loss();
    restored_count += primary.carried_runs.empty() ? 0 : 1;
    EXPECT_EQ(primary.get_store().find_damaged_range(), std::nullopt);
    EXPECT_EQ(primary.read_stored_batches(),
              primary.get_committed_batches(primary.partition->get_offset_range().start));
  }
  EXPECT_GT(restored_count, 20);
}

}  // namespace
}  // namespace vrlog::partition
