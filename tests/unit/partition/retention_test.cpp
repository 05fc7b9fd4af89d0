#include "partition/partition_state.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

class Retention : public PartitionTest {
 protected:
  Offset get_start() const { return primary.partition->get_offset_range().start; }
};

TEST_F(Retention, DefaultKeepsThirtyDays) {
  primary.append_batches(3);
  primary.run_tick(29 * 24h);
  primary.append_batches(2);
  primary.run_tick(23h);
  EXPECT_EQ(get_start(), Offset{0});
  primary.run_tick(2h);
  EXPECT_EQ(get_start(), Offset{3});
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{2}}).status, Status::kOffsetOutOfRange);
  EXPECT_EQ(primary.run_query(ListOffsetRequest{0}).offset, Offset{3});
}

TEST_F(Retention, WaitsUntilSettingsAreConfirmed) {
  primary.set_config({.retention_ms = 1000, .retention_bytes = 0});
  primary.host.has_control_session = false;
  primary.append_batches(3);
  primary.run_tick(1h);
  EXPECT_EQ(get_start(), Offset{0});
  primary.host.has_control_session = true;
  primary.run_tick(100ms);
  EXPECT_EQ(get_start(), Offset{3});
}

TEST_F(Retention, SealsSegmentAfterSegmentMs) {
  primary.set_config({.segment_ms = 25'000});
  for (int index = 0; index < 6; ++index) {
    primary.append_batches(1);
    world.run_for(10s);
  }
  EXPECT_EQ(primary.list_files().size(), 2);
}

TEST_F(Retention, IgnoresRecordTimestampsAndWallClock) {
  primary.append_batch(make_batch(1, {}, 0));
  primary.append_batch(make_batch(1, {}, INT64_MAX - 1));
  primary.machine.shift_wall_clock(365 * 24h);
  primary.start_view();
  primary.run_tick(1h);
  EXPECT_EQ(get_start(), Offset{0});
  primary.machine.shift_wall_clock(-2 * 365 * 24h);
  primary.run_tick(100ms);
  primary.run_tick(30 * 24h);
  EXPECT_EQ(get_start(), Offset{2});
}

TEST_F(Retention, IgnoresJumpOfMonotonicClock) {
  primary.set_config({.retention_ms = 2000});
  primary.append_batches(1);
  for (const Duration jump : {Duration(3s), Duration(31 * 24h)}) {
    primary.machine.shift_wall_clock(-jump);
    primary.run_tick(jump);
    EXPECT_EQ(get_start(), Offset{0});
  }
  primary.run_tick(3s);
  EXPECT_EQ(get_start(), Offset{1});
}

TEST_F(Retention, PauseOrJumpOfBothClocksExpiresNoRecordOrProducer) {
  primary.max_tick_interval = 6s;
  primary.restart_replica();
  primary.set_config({.retention_ms = 60'000});
  primary.start_view();
  const Buffer batch = make_batch(1, {.producer_id = 7, .producer_epoch = 0, .base_sequence = 0});
  primary.append_batch(batch);
  for (int jump = 0; jump < 20; ++jump) primary.run_tick(31 * 24h);
  // An append can read the clock before the next tick does.
  world.run_for(31 * 24h);
  primary.append_batches(1);
  for (int tick = 0; tick < 29; ++tick) primary.run_tick(2s);
  EXPECT_EQ(get_start(), Offset{0});
  EXPECT_EQ(primary.append_batch(batch).base_offset, Offset{0});
  primary.run_tick(3s);
  EXPECT_EQ(get_start(), Offset{2});
}

TEST_F(Retention, IdlePartitionAgesAcrossViews) {
  primary.set_config({.retention_ms = 60'000});
  primary.append_batches(1);
  for (int view = 0; view < 6; ++view) {
    EXPECT_EQ(get_start(), Offset{0});
    primary.start_view();
    primary.run_tick(11s);
  }
  EXPECT_EQ(get_start(), Offset{1});
  const std::size_t entry_count = primary.entries.size();
  primary.run_tick(1h);
  EXPECT_EQ(primary.entries.size(), entry_count);
}

TEST_F(Retention, DeletesFilesOnlyAfterCheckpoint) {
  primary.set_config({.retention_bytes = 5000, .segment_bytes = 1700});
  primary.append_batches(100);
  primary.run_tick(10s);
  EXPECT_EQ(get_start(), Offset{70});
  backup.copy_entries_from(primary);
  world.run_for(10s);
  EXPECT_EQ(backup.list_files().size(), 10);
  EXPECT_TRUE(backup.host.is_checkpoint_requested);
  ASSERT_TRUE(backup.write_checkpoint());
  world.run_for(1s);
  EXPECT_EQ(backup.list_files().size(), 3);
  EXPECT_EQ(backup.get_store().get_stored_size(), 5100);
  EXPECT_EQ(backup.read_stored_batches(), primary.get_committed_batches(Offset{70}));
}

TEST_F(Retention, EmptiedPartitionKeepsItsOffsets) {
  primary.append_batches(30);
  primary.run_tick(31 * 24h);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(1s);
  EXPECT_TRUE(primary.list_files("").empty());
  primary.machine.power_off();
  primary.restart_replica();
  primary.start_view();
  EXPECT_EQ(primary.append_batch(make_batch()).base_offset, Offset{30});
}

TEST_F(Retention, KeepsBatchProposedBeforeExpiryCommits) {
  primary.set_config({.retention_bytes = 0});
  primary.append_batches(2);
  primary.submit_batch(make_batch());
  primary.run_tick(0s);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(1min);
  EXPECT_EQ(get_start(), Offset{2});
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches(Offset{2}));
}

TEST_F(Retention, FreesFullDiskWithoutCheckpoint) {
  primary.file_system.set_capacity(10'000);
  primary.append_batches(100);
  EXPECT_FALSE(primary.write_checkpoint());
  EXPECT_EQ(primary.append_batch(make_batch()).status, Status::kStorageError);
  primary.restart_replica();
  primary.start_view();
  world.run_for(1min);
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
  primary.set_config({.retention_bytes = 1000, .segment_bytes = 4096});
  primary.run_tick(1s);
  ASSERT_TRUE(primary.write_checkpoint());
  primary.append_batches(1);
  EXPECT_FALSE(primary.host.fatal_error);
  primary.restart_replica();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches(Offset{72}));
}

// Returns the first span after a record each second, of which the first 1,000 are compacted away.
RetentionSpan merge_many_spans(FormatVersion version) {
  PartitionState state;
  state.select_format(version);
  for (std::int64_t index = 0; index < 2000; ++index) {
    const AppendCommand command{.log_time = LogTime{index * 1000}, .starts_segment = true};
    EXPECT_TRUE(state.apply_command(command));
    state.log.spans.back().size = index < 1000 ? 0 : 100;
  }
  return state.log.spans.front();
}

// Bug 2203.
TEST(RetentionSpans, CoverASmallShareOfTheTime) {
  const FormatVersion version = get_first_version(Feature::kSpanDurations);
  EXPECT_LE(merge_many_spans(version).last_time, LogTime{2'000'000 / 60});
  // Release 1.6.0 derives this state from the same entries.
  EXPECT_GE(merge_many_spans(version - 1).last_time, LogTime{999'000});
}

TEST_F(Retention, SnapshotSizeIsIndependentOfSegmentCount) {
  primary.set_config({.segment_bytes = 1});
  primary.append_batches(kMaxSpanCount);
  const std::size_t snapshot_size = primary.save_snapshot().size();
  primary.append_batches(3000 - kMaxSpanCount);
  EXPECT_EQ(primary.save_snapshot().size(), snapshot_size);
  primary.set_config({.retention_bytes = 1000 * 170});
  primary.run_tick(1s);
  EXPECT_LE(get_start(), Offset{2000});
  EXPECT_GE(get_start(), Offset{1970});
}

}  // namespace
}  // namespace vrlog::partition
