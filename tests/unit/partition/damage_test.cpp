#include "test_replica.h"

namespace vrlog::partition {
namespace {

// Both replicas have four segments of 24 batches and an active one of 14, none of them in memory.
class Damage : public PartitionTest {
 protected:
  static constexpr std::size_t kBatchSize = 170;

  Damage() {
    for (int index = 0; index < 110; ++index) {
      primary.append_batches(1);
      backup.copy_entries_from(primary);
      world.run_for(1ms);
    }
    EXPECT_TRUE(primary.write_checkpoint() && backup.write_checkpoint());
    world.run_for(1min);
    paths = primary.list_files();
  }

  void expect_repair(Offset first_damaged_offset) {
    const Buffer expected = primary.get_committed_batches();
    primary.run_scrub_pass();
    ASSERT_EQ(primary.get_store().find_damaged_range().value().start, first_damaged_offset);
    EXPECT_EQ(primary.read_chunk(first_damaged_offset).error().code, ErrorCode::kCorruption);
    EXPECT_EQ(primary.read_stored_batches(),
              expected.slice(0, first_damaged_offset.value * kBatchSize));
    for (int attempt = 0; attempt < 20; ++attempt) primary.repair_from(backup);
    EXPECT_FALSE(primary.get_store().find_damaged_range());
    primary.machine.power_off();
    primary.restart_replica();
    EXPECT_EQ(primary.read_stored_batches(), expected);
    EXPECT_EQ(primary.run_scrub_pass(), expected.size());
  }

  std::vector<std::string> paths;
};

TEST_F(Damage, DetectsFlipOfEachByteOfBatch) {
  for (std::size_t position = 0; position < kBatchSize; ++position) {
    SCOPED_TRACE(position);
    primary.file_system.flip_bit(paths[1], (5 * kBatchSize) + position, position % 8);
    expect_repair(Offset{29});
  }
}

TEST_F(Damage, RangeEndsAtNextIndexPoint) {
  primary.file_system.flip_bit(paths[1], 5 * kBatchSize);
  primary.restart_replica();
  primary.run_scrub_pass();
  EXPECT_EQ(primary.get_store().find_damaged_range(), (vsr::OffsetRange{Offset{29}, Offset{32}}));
}

TEST_F(Damage, IsFoundAgainAfterRestartWithoutRead) {
  for (const int index : {1, 3}) primary.file_system.flip_bit(paths[index], 5 * kBatchSize);
  primary.run_scrub_pass();
  world.run_for(1s);
  primary.machine.power_off();
  primary.restart_replica();
  world.run_for(1s);
  EXPECT_EQ(primary.get_store().find_damaged_range({}).value().start, Offset{29});
  EXPECT_EQ(primary.get_store().find_damaged_range(Offset{48}).value().start, Offset{77});
  expect_repair(Offset{29});
  EXPECT_TRUE(primary.list_files(".damaged").empty());
}

TEST_F(Damage, RestOfInterruptedRepairIsFoundAfterRestart) {
  primary.file_system.truncate_file(paths[1], 0);
  primary.run_scrub_pass();
  world.run_for(1s);
  const vsr::RecordChunk chunk = backup.read_chunk(Offset{24}).value();
  ASSERT_TRUE(primary.repair_chunk(chunk));
  // The marker still names the whole file.
  primary.machine.power_off();
  primary.restart_replica();
  world.run_for(1s);
  EXPECT_EQ(primary.get_store().find_damaged_range({}),
            (vsr::OffsetRange{chunk.range.end, Offset{48}}));
}

TEST_F(Damage, MarkerOfIntactRecordsIsRemoved) {
  const Buffer intact = Buffer::copy_from(primary.file_system.read_file(paths[1]));
  primary.file_system.flip_bit(paths[1], 5 * kBatchSize);
  primary.run_scrub_pass();
  world.run_for(1s);
  ASSERT_EQ(primary.list_files(".damaged").size(), 1);
  primary.file_system.overwrite_bytes(paths[1], 0, intact);
  primary.restart_replica();
  world.run_for(1s);
  EXPECT_FALSE(primary.get_store().find_damaged_range({}));
  EXPECT_TRUE(primary.list_files(".damaged").empty());
}

TEST_F(Damage, DetectsIntactBatchAtWrongOffset) {
  primary.file_system.overwrite_bytes(paths[1], 0, primary.file_system.read_file(paths[2]));
  expect_repair(Offset{24});
}

TEST_F(Damage, RepairsTruncatedActiveSegment) {
  primary.file_system.truncate_file(paths[4], 200);
  expect_repair(Offset{97});
}

TEST_F(Damage, WritesAndRepairsAreReported) {
  const std::size_t stored_size = primary.get_committed_batches().size();
  EXPECT_EQ(primary.reported_write_size, stored_size);
  primary.file_system.truncate_file(paths[1], 0);
  expect_repair(Offset{24});
  EXPECT_EQ(primary.reported_write_size, stored_size + (24 * kBatchSize));
}

TEST_F(Damage, RepairsUnreadableSector) {
  primary.file_system.mark_unreadable(paths[1], 0);
  expect_repair(Offset{24});
}

TEST_F(Damage, RepairsEachUnreadableSectorOfCompactSegment) {
  primary.set_format(3);
  primary.append_batches(24);
  backup.copy_entries_from(primary);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(1min);
  const std::string path = primary.list_files(".2.segment").front();
  for (std::size_t position = 0; position < 2500; position += 512) {
    primary.file_system.mark_unreadable(path, position);
    primary.run_scrub_pass();
    // A repair of one batch must not stop before the unreadable sector.
    for (int attempt = 0; attempt < 24; ++attempt) {
      if (const auto range = primary.get_store().find_damaged_range()) {
        ASSERT_TRUE(primary.repair_chunk(backup.read_chunk(range->start, 1).value()));
      }
    }
    EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches()) << position;
  }
}

class MissingSegment : public Damage, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(FirstMiddleLast, MissingSegment, testing::Values(0, 2, 4));

TEST_P(MissingSegment, IsFoundAtBootByItsIndex) {
  primary.file_system.remove_tree(paths[GetParam()]);
  primary.restart_replica();
  EXPECT_TRUE(primary.get_store().find_damaged_range());
  expect_repair(Offset{24 * GetParam()});
}

TEST_P(MissingSegment, IsFoundByScrubberWithoutIndex) {
  primary.file_system.remove_tree(primary.list_files(".index").at(GetParam()));
  primary.file_system.remove_tree(paths[GetParam()]);
  primary.restart_replica();
  expect_repair(Offset{24 * GetParam()});
}

TEST_F(Damage, MissingFirstSegmentIsNeverReportedAsExpired) {
  primary.file_system.remove_tree(primary.list_files(".index").front());
  primary.file_system.remove_tree(paths.front());
  primary.checkpoint = {};
  primary.reopen_partition();
  EXPECT_EQ(primary.get_store().get_stored_range().start, Offset{0});
  EXPECT_FALSE(primary.read_chunk(Offset{0}));
}

TEST_F(Damage, ReplicasRepairEachOther) {
  for (std::size_t index = 0; index < 24; ++index) {
    (index % 2 == 0 ? primary : backup).file_system.flip_bit(paths[1], (index * kBatchSize) + 10);
  }
  primary.run_scrub_pass();
  backup.run_scrub_pass();
  EXPECT_TRUE(primary.read_chunk(Offset{48}));
  for (int attempt = 0; attempt < 24; ++attempt) {
    primary.repair_from(backup);
    backup.repair_from(primary);
  }
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
  EXPECT_EQ(backup.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(Damage, RepairsSegmentWhoseExpiredPrefixIsLost) {
  primary.get_store().discard_records(Offset{30});
  backup.get_store().discard_records(Offset{30});
  primary.file_system.truncate_file(paths[1], 0);
  primary.run_scrub_pass();
  for (int attempt = 0; attempt < 20; ++attempt) primary.repair_from(backup);
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches(Offset{30}));
}

TEST_F(Damage, FetchWaitsForRepairUntilItsDeadline) {
  primary.file_system.flip_bit(paths[0], 100);
  EXPECT_EQ(primary.run_query(FetchRequest{.max_wait_ms = 100}).status, Status::kStorageError);
  EXPECT_EQ(primary.run_query(ListOffsetRequest{0}).status, Status::kStorageError);
  const auto fetch = primary.submit_query(FetchRequest{.max_wait_ms = 60'000});
  world.run_for(1s);
  ASSERT_TRUE(primary.repair_from(backup));
  world.run_for(1s);
  EXPECT_EQ(fetch.get_data(), primary.get_committed_batches());
}

}  // namespace
}  // namespace vrlog::partition
