#include "storage/segment/block.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

// Each replica has one active segment of 120 batches, none of them in memory. The primary's blocks
// hold 10 batches, and the backup's 6.
class CompressedSegment : public PartitionTest {
 protected:
  CompressedSegment() {
    for (TestReplica* replica : {&primary, &backup}) {
      replica->options.write_size = 1 << 20;
      replica->config = {};
      replica->restart_replica();
    }
    primary.start_view();
    primary.set_format(6);
    for (int count = 1; count <= 120; ++count) {
      primary.append_batches(1);
      backup.copy_entries_from(primary);
      EXPECT_TRUE(count % 10 != 0 || primary.write_checkpoint());
      EXPECT_TRUE(count % 6 != 0 || backup.write_checkpoint());
    }
    world.run_for(1min);
    path = primary.list_files(".3.segment").at(0);
    // The saved page would restore any block of so small a file.
    for (TestReplica* replica : {&primary, &backup})
      replica->file_system.remove_tree(replica->list_files(".tail").at(0));
  }

  std::vector<std::size_t> list_block_positions(const TestReplica& replica) const {
    std::vector<std::size_t> positions{0};
    for (const auto& header : storage::list_blocks(replica.file_system.read_file(path))) {
      positions.push_back(positions.back() + header.size);
    }
    return positions;
  }

  void damage_beyond_parity(std::size_t block_index) {
    const std::vector<std::size_t> positions = list_block_positions(primary);
    const std::size_t start = positions[block_index] + storage::kBlockHeaderSize;
    primary.file_system.overwrite_bytes(
        path, start, to_bytes(std::string(positions[block_index + 1] - start, '?')));
  }

  void repair_primary(std::size_t chunk_size) {
    primary.run_scrub_pass();
    ASSERT_TRUE(primary.get_store().find_damaged_range());
    for (int attempt = 0; attempt < 200; ++attempt) {
      const auto range = primary.get_store().find_damaged_range();
      if (!range) return;
      ASSERT_TRUE(primary.repair_chunk(backup.export_chunk(range->start, chunk_size).value()));
    }
    FAIL() << "the damage remains";
  }

  static void expect_intact(TestReplica& replica) {
    for (const bool is_restarted : {false, true}) {
      SCOPED_TRACE(is_restarted);
      if (is_restarted) {
        replica.machine.power_off();
        replica.restart_replica();
      }
      EXPECT_EQ(replica.read_stored_batches(), replica.get_committed_batches());
      for (Offset offset{119}; offset >= Offset{0}; offset += -7) {
        EXPECT_EQ(replica.read_chunk(offset, 1).value().range,
                  (vsr::OffsetRange{offset, offset + 1}));
      }
      replica.run_scrub_pass();
      EXPECT_FALSE(replica.get_store().find_damaged_range());
    }
  }

  std::string path;
};

TEST_F(CompressedSegment, ReplicasWithDifferentBlocksServeEqualBatches) {
  EXPECT_LT(primary.file_system.get_file_size(path), primary.get_committed_batches().size() / 5);
  EXPECT_NE(primary.file_system.read_file(path), backup.file_system.read_file(path));
  expect_intact(primary);
  expect_intact(backup);
}

TEST_F(CompressedSegment, FindsTimestampsInBlocksAndInUnwrittenBatches) {
  primary.append_batches(5);
  for (Offset offset; offset < Offset{125}; ++offset) {
    EXPECT_EQ(primary.run_query(ListOffsetRequest{1000 + offset.value}).offset, offset);
  }
}

TEST_F(CompressedSegment, SmallSequentialReadsExpandEachBlockOnce) {
  int read_count = 0;
  primary.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    read_count += operation.kind == environment::DiskOperationKind::kRead ? 1 : 0;
    return environment::DiskFault::kNone;
  });
  BufferBuilder batches;
  for (Offset offset; offset < Offset{120}; ++offset)
    batches.append(primary.read_chunk(offset, 1).value().bytes);
  primary.machine.set_disk_hook({});
  EXPECT_EQ(batches.finish(), primary.get_committed_batches());
  EXPECT_EQ(read_count, 12);
}

TEST_F(CompressedSegment, ReadsAheadOfASequentialReader) {
  constexpr std::size_t kReadSize = 4000;
  primary.options.max_read_ahead_count = 1;
  primary.options.tail_cache_size = 2 * kReadSize;
  primary.restart_replica();
  ASSERT_EQ(primary.read_chunk(Offset{0}, kReadSize).value().range.end, Offset{20});
  ASSERT_TRUE(primary.read_chunk(Offset{20}, kReadSize));
  // This request arrives while its read-ahead is running.
  EXPECT_EQ(primary.read_chunk(Offset{40}, kReadSize).value().range.end, Offset{60});
  world.run_for(1s);
  primary.file_system.truncate_file(path, 0);
  const vsr::RecordChunk chunk = primary.read_chunk(Offset{60}, 1).value();
  EXPECT_EQ(chunk.bytes, primary.get_committed_batches(Offset{60}).slice(0, chunk.bytes.size()));
  world.run_for(2 * primary.options.tail_lifetime);
  EXPECT_EQ(primary.read_chunk(Offset{61}, 1).error().code, ErrorCode::kCorruption);
}

TEST_F(CompressedSegment, RepairLeavesNoIndexOfTheOldBlocks) {
  const std::vector<std::size_t> positions = list_block_positions(primary);
  for (const int index : {3, 4}) primary.file_system.flip_bit(path, positions[index] + 60);
  primary.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.kind == environment::DiskOperationKind::kWrite &&
                   operation.path.ends_with(".index")
               ? environment::DiskFault::kNoSpace
               : environment::DiskFault::kNone;
  });
  repair_primary(1 << 20);
  expect_intact(primary);
}

TEST_F(CompressedSegment, OverloadedShardCompressesWhileItHasAPermit) {
  backup.options.write_size = 1024;
  backup.options.overload_compression_count = 1;
  backup.restart_replica();
  primary.append_batches(600);
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  ASSERT_TRUE(backup.cache->is_overloaded());
  const std::string last_path = backup.list_files(".3.segment").back();
  const auto headers = storage::list_blocks(backup.file_system.read_file(last_path));
  EXPECT_EQ(headers.back().end, Offset{720});
  EXPECT_TRUE(std::ranges::none_of(headers, &storage::BlockHeader::is_deferred));
  backup.cache->report_processor_shortage();
  primary.append_batch(make_batch(20));
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  EXPECT_TRUE(storage::list_blocks(backup.file_system.read_file(last_path)).back().is_deferred);
}

TEST_F(CompressedSegment, SlowPartitionWritesLargeBlocks) {
  for (int count = 0; count < 600; ++count) {
    primary.append_batches(1);
    world.run_for(1s);
  }
  world.run_for(6min);
  const std::vector<storage::BlockHeader> headers =
      storage::list_blocks(primary.file_system.read_file(path));
  EXPECT_EQ(headers.back().end, Offset{720});
  EXPECT_LE(headers.size(), 12 + 10) << "each write_interval would add a block: 300";
}

TEST_F(CompressedSegment, UnwrittenBatchesOfOtherLogsAreNoOverload) {
  backup.options.write_size = 1024;
  backup.restart_replica();
  storage::CacheItem slow_batches(backup.options.write_buffer_size / 2, +[] {});
  backup.cache->charge_unwritten_block(slow_batches);
  ASSERT_TRUE(backup.cache->has_write_pressure());
  primary.append_batch(make_batch(20));
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  EXPECT_FALSE(backup.cache->is_overloaded());
}

TEST_F(CompressedSegment, BlocksOnlyARevertBelowFormat5) {
  EXPECT_EQ(primary.partition->find_revert_blocker(FormatVersion{5}), "");
  primary.set_format(5);
  primary.append_batches(1);
  EXPECT_TRUE(primary.partition->find_revert_blocker(FormatVersion{4})
                  .starts_with("compressed segments below offset=120;"));
  primary.run_query(DeleteRecordsRequest{Offset{120}});
  EXPECT_EQ(primary.partition->find_revert_blocker(FormatVersion{4}), "");
}

TEST_F(CompressedSegment, DamageCostsOneBlockEvenWithoutIndex) {
  primary.file_system.flip_bit(path, list_block_positions(primary)[3]);
  primary.file_system.remove_tree(primary.list_files(".index").at(0));
  primary.restart_replica();
  primary.start_view();
  primary.run_scrub_pass();
  EXPECT_EQ(primary.get_store().find_damaged_range(), (vsr::OffsetRange{Offset{30}, Offset{40}}));
  EXPECT_TRUE(primary.read_chunk(Offset{40}));
  EXPECT_EQ(primary.run_query(ListOffsetRequest{1035}).status, Status::kStorageError);
}

TEST_F(CompressedSegment, RepairsInPlaceIfTheNewBlocksFit) {
  const std::vector<std::size_t> positions = list_block_positions(primary);
  for (const int index : {3, 4, 8}) damage_beyond_parity(index);
  repair_primary(1 << 20);
  EXPECT_EQ(list_block_positions(primary).back(), positions.back());
  expect_intact(primary);
}

// Blocks of one batch are larger than the damaged one, as those of another zstd version can be.
TEST_F(CompressedSegment, ReplacesActiveFileIfTheNewBlocksAreLarger) {
  const std::vector<std::size_t> positions = list_block_positions(primary);
  damage_beyond_parity(3);
  primary.file_system.mark_unreadable(path, positions[9]);
  // The page that the next append saves would restore both blocks.
  primary.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.path.ends_with(".tail") ? environment::DiskFault::kLostWrite
                                             : environment::DiskFault::kNone;
  });
  primary.append_batches(3);
  repair_primary(1);
  EXPECT_GT(list_block_positions(primary).size(), positions.size() + 1);
  primary.append_batches(3);
  expect_intact(primary);
  EXPECT_TRUE(primary.list_files(".tmp").empty());
}

TEST_F(CompressedSegment, PowerLossDuringReplacementKeepsIntactBlocks) {
  damage_beyond_parity(3);
  const auto image = primary.file_system.capture_image();
  const vsr::RecordChunk chunk = backup.read_chunk(Offset{30}, 1).value();
  const vsr::RecordChunk rest = backup.read_chunk(Offset{31}, 1 << 20).value();
  bool is_repaired = false;
  for (int mutation_count = 0; !is_repaired; ++mutation_count) {
    ASSERT_LT(mutation_count, 50);
    primary.machine.power_off();
    primary.file_system.restore_image(image, environment::RestoreLevel::kBlock);
    primary.restart_replica();
    primary.run_scrub_pass();
    ASSERT_TRUE(primary.repair_chunk(chunk));
    primary.machine.inject_fault_after(mutation_count, environment::DiskFault::kPowerLoss);
    primary.get_store().repair_chunk(
        rest, [&](const Result<>& result) { is_repaired = result.has_value(); });
    world.run_for(1s);
    primary.machine.inject_fault_after(0, environment::DiskFault::kNone);
    primary.machine.power_off();
    primary.restart_replica();
    EXPECT_EQ(primary.read_chunk(Offset{40}, 1 << 20).value().bytes,
              primary.get_committed_batches(Offset{40}));
    EXPECT_GE(primary.read_chunk(Offset{0}, 1 << 20).value().range.end,
              Offset{is_repaired ? 120 : 31});
  }
}

TEST_F(CompressedSegment, VerificationEndsWithItsRange) {
  // The first range ends inside a block, and the second one continues there.
  for (const vsr::OffsetRange range :
       {vsr::OffsetRange{Offset{3}, Offset{25}}, vsr::OffsetRange{Offset{25}, Offset{40}}}) {
    std::optional<vsr::RecordChunk> chunk;
    primary.get_store().verify_chunk(
        range, 1 << 20, [&](const Result<vsr::RecordChunk>& result) { chunk = result.value(); });
    world.run_for(1s);
    ASSERT_TRUE(chunk);
    EXPECT_EQ(chunk->range.start, range.start);
    EXPECT_EQ(chunk->range.end, range.end);
  }
  expect_intact(primary);
}

TEST_F(CompressedSegment, IgnoresIndexOfOtherBlocks) {
  const std::string index_path = primary.list_files(".index").at(0);
  primary.file_system.overwrite_bytes(index_path, 0, backup.file_system.read_file(index_path));
  primary.restart_replica();
  expect_intact(primary);
}

TEST_F(CompressedSegment, ReplicasRepairEachOther) {
  primary.file_system.flip_bit(path, list_block_positions(primary)[2] + 60);
  backup.file_system.flip_bit(path, list_block_positions(backup)[5] + 60);
  for (TestReplica* replica : {&primary, &backup}) replica->run_scrub_pass();
  for (int attempt = 0; attempt < 5; ++attempt) {
    primary.repair_from(backup);
    backup.repair_from(primary);
  }
  expect_intact(primary);
  expect_intact(backup);
}

TEST_F(CompressedSegment, ParityRepairsWhatEveryReplicaHasLost) {
  const std::vector<std::size_t> positions = list_block_positions(primary);
  // A marker, a body and a trailer in adjacent blocks, and the size of the last block.
  for (const std::size_t position :
       {positions[2], positions[3] + 60, positions[5] - 1, positions[11] + 23})
    primary.file_system.flip_bit(path, position);
  backup.file_system.truncate_file(path, 0);
  for (TestReplica* replica : {&primary, &backup}) replica->run_scrub_pass();
  for (int block_count = 0; block_count < 4; ++block_count) {
    const Offset start = primary.get_store().find_damaged_range().value().start;
    EXPECT_FALSE(backup.export_chunk(start));
    primary.get_store().repair_from_parity(start,
                                           [](const Result<>& result) { EXPECT_TRUE(result); });
    world.run_for(1s);
  }
  expect_intact(primary);
  for (int attempt = 0; attempt < 5; ++attempt) backup.repair_from(primary);
  expect_intact(backup);
}

TEST_F(CompressedSegment, PartialRepairDestroysNoCorrectableBlock) {
  const std::vector<std::size_t> positions = list_block_positions(primary);
  damage_beyond_parity(3);
  primary.file_system.flip_bit(path, positions[4]);
  primary.run_scrub_pass();
  // The peer has only the first batch of the correctable block, and those before it.
  for (Offset offset{30}; offset <= Offset{40}; ++offset)
    ASSERT_TRUE(primary.repair_chunk(backup.read_chunk(offset, 1).value()));
  expect_intact(primary);
}

TEST_F(CompressedSegment, RepairDuringAnOutageOfReadsDestroysNothing) {
  primary.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.kind == environment::DiskOperationKind::kRead ? environment::DiskFault::kError
                                                                   : environment::DiskFault::kNone;
  });
  primary.run_scrub_pass();
  EXPECT_FALSE(primary.repair_chunk(backup.read_chunk(Offset{0}, 1).value()));
  primary.machine.set_disk_hook(nullptr);
  EXPECT_FALSE(primary.host.fatal_error);
  expect_intact(primary);
}

TEST_F(CompressedSegment, TransferCopiesBlocksFromTheFirstBoundary) {
  TestReplica learner{world, "learner"};
  while (learner.get_store().get_stored_range().end < Offset{13}) {
    learner.apply_entry(primary.entries[learner.entries.size()]);
  }
  for (Offset offset{13}; offset < Offset{120};) {
    const vsr::RecordChunk chunk = primary.export_chunk(offset).value();
    EXPECT_EQ(storage::parse_block_header(chunk.bytes).has_value(), offset >= Offset{20});
    ASSERT_TRUE(learner.import_chunk(chunk));
    offset = chunk.range.end;
  }
  EXPECT_EQ(learner.read_stored_batches(), primary.get_committed_batches());
  EXPECT_GT(learner.list_files().size(), 4) << "segment.bytes counts the restored batches";
}

TEST_F(CompressedSegment, RefusesDamagedBlocksOfAPeer) {
  vsr::RecordChunk chunk = primary.export_chunk(Offset{0}).value();
  chunk.bytes = chunk.bytes.slice(0, chunk.bytes.size() - 1);
  EXPECT_EQ(TestReplica(world, "learner").import_chunk(chunk).error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(backup.repair_chunk(chunk).error().code, ErrorCode::kInvalidArgument);
}

// The backup has applied 600 batches at once, which its writes could not follow.
class DeferredCompression : public PartitionTest {
 protected:
  DeferredCompression() {
    primary.set_config({.segment_bytes = 40'000});
    primary.set_format(6);
    primary.append_batches(600);
    backup.copy_entries_from(primary);
    EXPECT_TRUE(backup.write_checkpoint());
    EXPECT_GT(get_stored_size(), kValueSize);
  }

  std::uint64_t get_stored_size() const {
    std::uint64_t size = 0;
    for (const std::string& path : backup.list_files("")) {
      size += path.ends_with(".index") ? 0 : backup.file_system.get_file_size(path);
    }
    return size;
  }

  static constexpr std::uint64_t kValueSize = 60'000;
};

TEST_F(DeferredCompression, RewritesSegmentsWhileReadsContinue) {
  const Buffer expected = primary.get_committed_batches();
  world.run_for(backup.options.overload_duration - 100ms);
  for (int count = 0; get_stored_size() > kValueSize / 2; ++count) {
    ASSERT_LT(count, 100'000);
    const Offset offset{count * 211 % 600};
    const std::size_t size = expected.size() / 600;
    ASSERT_EQ(backup.read_chunk(offset, 1).value().bytes,
              expected.slice(offset.value * size, size));
  }
  EXPECT_EQ(backup.cache->get_statistics().damaged_range_count, 0);
}

TEST_F(DeferredCompression, ScrubberResumesItAfterPowerLossAtAnyWrite) {
  const auto image = backup.file_system.capture_image();
  for (int mutation_count = 0; mutation_count < 20; ++mutation_count) {
    SCOPED_TRACE(mutation_count);
    backup.machine.power_off();
    backup.file_system.restore_image(image, environment::RestoreLevel::kBlock);
    backup.restart_replica();
    backup.run_scrub_pass();
    backup.machine.inject_fault_after(mutation_count, environment::DiskFault::kPowerLoss);
    world.run_for(1min);
    ASSERT_GT(get_stored_size(), kValueSize / 2);
    backup.restart_replica();
    EXPECT_EQ(backup.run_scrub_pass(), primary.get_committed_batches().size());
    world.run_for(1min);
    EXPECT_LT(get_stored_size(), kValueSize / 2);
    EXPECT_TRUE(backup.read_stored_batches() == primary.get_committed_batches());
  }
}

TEST_F(DeferredCompression, NeverTakesTheReservedDiskSpace) {
  constexpr std::uint64_t kReservedSize = 1 << 20;
  backup.options.reserved_disk_size = kReservedSize;
  backup.restart_replica();
  backup.run_scrub_pass();
  const std::uint64_t stored_size = get_stored_size();
  const auto set_available_size = [&](std::uint64_t size) {
    backup.file_system.set_capacity(backup.file_system.get_used_bytes() + size);
  };
  set_available_size(kReservedSize);
  world.run_for(1min);
  EXPECT_EQ(get_stored_size(), stored_size);

  set_available_size(kReservedSize + stored_size);
  backup.run_scrub_pass();
  world.run_for(1min);
  EXPECT_LT(get_stored_size(), kValueSize / 2);
}

TEST_F(DeferredCompression, StopsIfOtherWritesTakeItsDiskSpace) {
  constexpr std::uint64_t kReservedSize = 1 << 20;
  backup.options.reserved_disk_size = kReservedSize;
  backup.restart_replica();
  backup.run_scrub_pass();
  const std::uint64_t stored_size = get_stored_size();
  int copy_write_count = 0;
  backup.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.kind == environment::DiskOperationKind::kWrite &&
        operation.path.ends_with(".tmp") && ++copy_write_count == 1)
      backup.file_system.set_capacity(backup.file_system.get_used_bytes() + kReservedSize);
    return environment::DiskFault::kNone;
  });
  world.run_for(1min);
  backup.machine.set_disk_hook({});
  EXPECT_EQ(copy_write_count, 1);
  EXPECT_EQ(get_stored_size(), stored_size);
}

TEST_F(DeferredCompression, FullDiskOnlyPostponesIt) {
  backup.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.kind == environment::DiskOperationKind::kWrite
               ? environment::DiskFault::kNoSpace
               : environment::DiskFault::kNone;
  });
  world.run_for(1min);
  EXPECT_FALSE(backup.host.fatal_error);
  EXPECT_TRUE(backup.list_files(".tmp").empty());
  backup.machine.set_disk_hook({});
  backup.run_scrub_pass();
  world.run_for(1min);
  EXPECT_LT(get_stored_size(), kValueSize / 2);
}

}  // namespace
}  // namespace vrlog::partition
