// Segment files that the checkpoint does not account for, and files that it names in vain.
#include "test_replica.h"

namespace vrlog::partition {
namespace {

class LeftoverFiles : public PartitionTest, public testing::WithParamInterface<int> {
 protected:
  // A restore over existing files rolls the log back, and keeps the segments of later boots.
  void restore_over_later_segments() {
    primary.append_batches(GetParam());
    ASSERT_TRUE(primary.write_checkpoint());
    const Buffer checkpoint = primary.checkpoint;
    const std::size_t entry_count = primary.entries.size();
    primary.restart_replica();
    primary.start_view();
    primary.append_batches(100);
    ASSERT_TRUE(primary.write_checkpoint());
    primary.checkpoint = checkpoint;
    primary.checkpoint_entry_count = entry_count;
    primary.entries.resize(entry_count);
    primary.restart_replica();
    primary.start_view();
  }
};

TEST_P(LeftoverFiles, NeverReplaceNewAppends) {
  restore_over_later_segments();
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 9; ++index) primary.append_batch(make_batch(3, {}, 5));
    EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
    ASSERT_TRUE(primary.write_checkpoint());
    primary.machine.power_off();
    primary.restart_replica();
    primary.start_view();
    EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
    const Offset last_offset = primary.partition->get_offset_range().end - 1;
    EXPECT_EQ(primary.read_chunk(last_offset)->bytes, primary.get_committed_batches(last_offset));
  }
  EXPECT_EQ(primary.cache->get_statistics().damaged_range_count, 0);
}

INSTANTIATE_TEST_SUITE_P(BackupSizes, LeftoverFiles, testing::Values(0, 2, 50));

using ExpiredFiles = PartitionTest;

TEST_F(ExpiredFiles, ThatAnInterruptedTransferDeletedAreNoDamage) {
  primary.set_config({.retention_bytes = 12'000, .segment_bytes = 4096});
  primary.append_batches(60);
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  for (const int batch_count : {60, 200}) {
    primary.append_batches(batch_count);
    primary.run_tick(1ms);
    const Offset start = primary.get_store().get_stored_range().start;
    ASSERT_GT(start, Offset{0});
    backup.get_store().discard_records(start);
    world.run_for(1s);
    backup.machine.power_off();
    backup.restart_replica();
    backup.run_scrub_pass();
    EXPECT_EQ(backup.cache->get_statistics().damaged_range_count, 0);
    EXPECT_EQ(backup.get_store().get_stored_range().start, start);
  }
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  world.run_for(1s);
  EXPECT_EQ(backup.read_stored_batches(), primary.read_stored_batches());
  EXPECT_TRUE(backup.list_files(".expired").empty());
}

TEST_F(ExpiredFiles, ThatOnlyALeftoverMarkerExplainsAreDamage) {
  primary.append_batches(60);
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  for (const Offset marker_offset : {Offset{30}, Offset{100}}) {
    backup.get_store().discard_records(marker_offset);
    world.run_for(1s);
    backup.restart_replica();
    backup.get_store().require_retained_records();
    for (int attempt = 0; attempt < 20; ++attempt) backup.repair_from(primary);
    EXPECT_EQ(backup.read_stored_batches(), primary.get_committed_batches());
  }
}

}  // namespace
}  // namespace vrlog::partition
