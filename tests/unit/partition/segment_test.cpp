#include <list>

#include "partition/snapshot.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using environment::DiskFault;
using environment::DiskOperation;
using environment::DiskOperationKind;
using Segments = PartitionTest;

TEST_F(Segments, UseBarelyMoreThanBatchBytesAndFewWrites) {
  TestReplica replica(world, "default", {});
  replica.set_config({});
  replica.start_view();
  for (int round = 0; round < 200; ++round) {
    replica.append_batches(100);
    world.run_for(5ms);
  }
  ASSERT_TRUE(replica.write_checkpoint());
  EXPECT_LE(replica.file_system.get_used_bytes(), 20'000 * 170 * 1.001);
  EXPECT_LE(replica.cache->get_statistics().write_count,
            (20'000 * 170 / replica.options.write_size) + 2);
  world.run_for(10s);
  EXPECT_EQ(replica.cache->get_memory_size(), 0);
  EXPECT_EQ(replica.cache->get_open_file_count(), 0);
}

// One block of the burst has enough capacity to cause write pressure, as those of hundreds of logs
// have with the default options.
TEST_F(Segments, SmallAppendsAfterBurstCauseNoWrites) {
  TestReplica replica(world, "default", {.write_buffer_size = 128 << 10});
  replica.cache->defer_small_writes();
  replica.set_config({});
  replica.start_view();
  replica.append_batches(400);
  ASSERT_TRUE(replica.write_checkpoint());
  const std::uint64_t expected_write_count = replica.cache->get_statistics().write_count;
  for (int count = 0; count < 40; ++count) {
    replica.append_batches(1);
    world.run_for(10ms);
  }
  EXPECT_EQ(replica.cache->get_statistics().write_count, expected_write_count);
  ASSERT_TRUE(replica.write_checkpoint());
  EXPECT_EQ(replica.read_stored_batches(), replica.get_committed_batches());
}

TEST_F(Segments, BootReadsAndChangesNoFile) {
  primary.append_batches(300);
  ASSERT_TRUE(primary.write_checkpoint());
  primary.machine.set_disk_hook([](const DiskOperation& operation) {
    ADD_FAILURE() << operation.path;
    return DiskFault::kNone;
  });
  primary.restart_replica();
  world.run_for(1min);
  EXPECT_EQ(primary.get_store().get_stored_range().end, Offset{300});
}

TEST_F(Segments, StalledDiskCausesBackPressure) {
  primary.machine.stall_disk(1s);
  for (int count = 0; count < 1000 && !primary.partition->is_backlogged(); ++count) {
    primary.append_batches(1);
  }
  ASSERT_TRUE(primary.partition->is_backlogged());
  EXPECT_LE(primary.cache->get_memory_size(), kSmallOptions.write_buffer_size + 8192);
  world.run_for(2s);
  EXPECT_EQ(primary.host.resume_count, 1);
  EXPECT_FALSE(primary.partition->is_backlogged());
  EXPECT_LE(primary.cache->get_memory_size(), 8192);
}

TEST_F(Segments, FailedSyncIsFatalAndNeverRepeated) {
  int sync_count = 0;
  primary.machine.set_disk_hook([&](const DiskOperation& operation) {
    if (operation.kind != DiskOperationKind::kSyncData) return DiskFault::kNone;
    ++sync_count;
    return DiskFault::kNoSpace;
  });
  primary.append_batches(1);
  EXPECT_FALSE(primary.write_checkpoint());
  EXPECT_FALSE(primary.write_checkpoint());
  EXPECT_TRUE(primary.host.fatal_error);
  EXPECT_EQ(sync_count, 1);
}

// The kernel reports the error once, so a later sync of the file would succeed.
TEST_F(Segments, FailedWriteBackIsFatal) {
  TestReplica replica(world, "default", {});
  replica.set_config({});
  replica.start_view();
  int sync_count = 0;
  replica.machine.set_disk_hook([&](const DiskOperation& operation) {
    const bool is_first_sync = operation.kind == DiskOperationKind::kSyncData && ++sync_count == 1;
    return is_first_sync ? DiskFault::kNoSpace : DiskFault::kNone;
  });
  replica.append_batch(make_batch(3000));
  world.run_for(1s);
  EXPECT_TRUE(replica.host.fatal_error);
  EXPECT_FALSE(replica.write_checkpoint());
  EXPECT_EQ(sync_count, 1);
}

TEST_F(Segments, CacheStartsOneWriteAtATimeUntilTheBufferFills) {
  storage::SegmentCache& cache = *primary.cache;
  std::vector<Permit> permits;
  std::list<storage::WriteTrigger> writers;
  for (int index = 0; index < 8; ++index) {
    writers.emplace_back([&](Permit permit) { permits.push_back(std::move(permit)); });
    cache.schedule_write(writers.back(), index < 3);
  }
  cache.enforce_limits();
  ASSERT_EQ(permits.size(), 1);
  permits[0].reset();
  cache.enforce_limits();
  EXPECT_EQ(permits.size(), 2);
  storage::CacheItem block(kSmallOptions.write_buffer_size / 2, nullptr);
  cache.charge_unwritten_block(block);
  cache.enforce_limits();
  EXPECT_EQ(permits.size(), 5);
}

TEST_F(Segments, WritePressureOrdersWritersBySizeTimesWait) {
  storage::SegmentCache& cache = *primary.cache;
  cache.defer_small_writes();
  std::vector<std::size_t> written_sizes;
  std::list<storage::WriteTrigger> writers;
  const auto add_writer = [&](std::size_t size, Duration wait) {
    writers.emplace_back([&, size](Permit /*permit*/) { written_sizes.push_back(size); });
    cache.schedule_write(writers.back(), false, size);
    world.run_for(wait);
  };
  add_writer(2000, 40s);
  add_writer(100, 0s);
  add_writer(200, 9s);
  add_writer(100'000, 1s);
  add_writer(8000, 100ms);
  storage::CacheItem block(kSmallOptions.write_buffer_size / 2, nullptr);
  cache.charge_unwritten_block(block);
  cache.enforce_limits();
  EXPECT_EQ(written_sizes, (std::vector<std::size_t>{100'000, 2000, 100, 200, 8000}));
}

TEST_F(Segments, BacklogStartsOnlyTheWritesThatEndIt) {
  storage::SegmentCache& cache = *primary.cache;
  std::vector<Permit> permits;
  std::list<storage::WriteTrigger> writers;
  for (int index = 0; index < 100; ++index) {
    writers.emplace_back([&](Permit permit) { permits.push_back(std::move(permit)); });
    cache.schedule_write(writers.back(), false);
  }
  cache.defer_small_writes();
  {
    storage::CacheItem block(2 * kSmallOptions.write_buffer_size, nullptr);
    cache.charge_unwritten_block(block);
    cache.enforce_limits();
  }
  EXPECT_EQ(permits.size(), 4);
  permits.clear();
  world.run_for(10s);
  EXPECT_EQ(permits.size(), 0);
}

TEST_F(Segments, BackloggedLogResumesWithoutAWriteOfItsOwn) {
  primary.cache->defer_small_writes();
  primary.append_batches(1);
  const std::uint64_t expected_write_count = primary.cache->get_statistics().write_count;
  {
    storage::CacheItem block(2 * kSmallOptions.write_buffer_size, nullptr);
    primary.cache->charge_unwritten_block(block);
    ASSERT_TRUE(primary.partition->is_backlogged());
  }
  world.run_for(10s);
  EXPECT_EQ(primary.host.resume_count, 1);
  EXPECT_EQ(primary.cache->get_statistics().write_count, expected_write_count);
}

TEST_F(Segments, BusyLogCannotStarveASlowOneInABacklog) {
  storage::SegmentCache& cache = *primary.cache;
  cache.defer_small_writes();
  int busy_write_count = 0;
  bool is_slow_log_written = false;
  storage::WriteTrigger slow([&](Permit /*permit*/) { is_slow_log_written = true; });
  storage::WriteTrigger busy([&](Permit /*permit*/) {
    if (!is_slow_log_written && ++busy_write_count < 100) cache.schedule_write(busy, true);
  });
  cache.schedule_write(slow, false);
  cache.schedule_write(busy, true);
  storage::CacheItem block(2 * kSmallOptions.write_buffer_size, nullptr);
  cache.charge_unwritten_block(block);
  cache.enforce_limits();
  EXPECT_EQ(busy_write_count, 1);
}

TEST_F(Segments, SmallBlocksFillMoreOfTheWriteBuffer) {
  storage::SegmentCache& cache = *primary.cache;
  std::list<storage::CacheItem> blocks;
  while (!cache.has_write_pressure())
    cache.charge_unwritten_block(blocks.emplace_back(1024, nullptr));
  EXPECT_EQ(blocks.size(), (kSmallOptions.write_buffer_size / 1024 / 4 * 3) + 1);
}

TEST_F(Segments, RefuseUnknownLayout) {
  Snapshot snapshot;
  snapshot.log.layouts.push_back({.layout = storage::kMaxSegmentLayout + 1});
  const Buffer bytes = format::encode_value(snapshot, format::kFormat1);
  EXPECT_EQ(check_snapshot(bytes, format::kFormat1).error().code, ErrorCode::kUnsupportedVersion);
  ASSERT_TRUE(primary.cache->get_loop().get_disk().open_file(
      "/data/segments/00000000000000000000.9.segment",
      {.is_writable = true, .should_create = true}));
  const auto check_files = [&](Offset start) {
    return storage::check_segment_files(primary.cache->get_loop().get_disk(), "/data/segments",
                                        start, Offset{5});
  };
  EXPECT_EQ(check_files(Offset{4}).error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(check_files(Offset{5}));
}

TEST_F(Segments, ImportResumesAfterPowerLoss) {
  primary.append_batches(200);
  for (Offset offset; offset < Offset{150}; offset += 5) {
    ASSERT_TRUE(backup.import_chunk(*primary.read_chunk(offset)));
  }
  backup.machine.power_off();
  backup.restart_replica();
  const Offset resume_offset = backup.get_store().get_stored_range().end;
  EXPECT_GE(resume_offset, Offset{120});
  ASSERT_TRUE(backup.import_chunk(*primary.read_chunk(resume_offset, 1 << 20)));
  ASSERT_TRUE(
      backup.partition->load_snapshot(primary.save_snapshot(), format::kSupportedVersions.max));
  EXPECT_EQ(backup.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(Segments, RejectChunkThatContradictsItsRange) {
  primary.append_batches(3);
  vsr::RecordChunk chunk = *primary.read_chunk(Offset{0});
  chunk.bytes = chunk.bytes.slice(0, 340);
  EXPECT_EQ(backup.import_chunk(chunk).error().code, ErrorCode::kInvalidArgument);
  chunk.bytes = chunk.bytes.slice(0, 339);
  EXPECT_EQ(backup.repair_chunk(chunk).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(backup.read_chunk(Offset{0}).error().code, ErrorCode::kNotFound);
}

// Applies the entries that replica lacks, with checkpoints. Returns false if its process died.
bool follow_primary(TestReplica& replica, const TestReplica& primary) {
  while (replica.entries.size() < primary.entries.size()) {
    replica.apply_entry(primary.entries[replica.entries.size()]);
    replica.world.run_for(1ms);
    const bool needs_checkpoint =
        replica.host.is_checkpoint_requested || replica.entries.size() % 55 == 0;
    if (needs_checkpoint && !replica.write_checkpoint()) return false;
  }
  replica.world.run_for(10s);
  return replica.write_checkpoint();
}

TEST_F(Segments, SurviveCrashAtEveryDiskOperation) {
  primary.set_config({.retention_bytes = 12'000, .segment_bytes = 4096});
  for (int round = 0; round < 4; ++round) {
    primary.append_batches(45);
    primary.run_tick(1ms);
  }
  ASSERT_TRUE(follow_primary(backup, primary));
  ASSERT_GT(backup.cache->get_statistics().deleted_segment_count, 0);
  const std::uint64_t mutation_count = backup.machine.get_mutation_count();
  for (std::uint64_t seed = 0; seed < 6 * mutation_count; ++seed) {
    SCOPED_TRACE(seed);
    environment::World crash_world(seed);
    TestReplica replica(crash_world, "crashing");
    const bool is_kill = seed < 2 * mutation_count;
    replica.machine.inject_fault_after(seed % mutation_count,
                                       is_kill ? DiskFault::kKill : DiskFault::kPowerLoss);
    for (int crash_count = 0; !follow_primary(replica, primary); ++crash_count) {
      replica.reopen_partition();
      replica.run_scrub_pass();
      ASSERT_FALSE(replica.get_store().find_damaged_range());
      replica.restart_replica();
      if (crash_count == 0) replica.machine.inject_fault_after(seed % 7, DiskFault::kPowerLoss);
    }
    replica.machine.inject_fault_after(0, DiskFault::kNone);
    replica.machine.power_off();
    replica.restart_replica();
    ASSERT_EQ(replica.save_snapshot(), primary.save_snapshot());
    ASSERT_EQ(replica.read_stored_batches(),
              primary.get_committed_batches(primary.partition->get_offset_range().start));
  }
}

}  // namespace
}  // namespace vrlog::partition
