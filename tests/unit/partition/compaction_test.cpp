// What compaction keeps and removes, and how it meets retention, retries and crashes.
#include "compaction_fixture.h"
#include "partition/partition_state.h"
#include "storage/segment/range_file.h"

namespace vrlog::partition {
namespace {

using environment::DiskFault;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(CompactionTest, KeepsTheLastRecordOfEachKeyOfAnIdleLog) {
  append_texts({"a=1", "b=1", "=empty", "a=2", "c=1", "b", "=key", "c=2"});
  compact_log();
  const Texts expected{"3:a=2", "5:b", "6:=key", "7:c=2"};
  EXPECT_EQ(read_log(), expected);
  EXPECT_EQ(read_log(1), expected);
  EXPECT_EQ(primary.partition->get_offset_range(), (vsr::OffsetRange{Offset{0}, Offset{8}}));
  const std::size_t entry_count = primary.entries.size();
  run_for(20s);
  EXPECT_THAT(primary.entries, SizeIs(entry_count));
}

TEST_F(CompactionTest, AnswersEachRemovedOffsetWithALaterRecord) {
  append_updates(100, 30);
  primary.append_batch(make_keyed_batch({"kept=1", "x=1", "y=1"}));
  append_texts({"x=2", "y=2"});
  compact_log();
  for (Offset offset; offset < Offset{105}; ++offset) {
    Offset last{-1};
    ASSERT_TRUE(for_each_record(fetch_batches(offset, 1),
                                [&](const Record& record) { last = record.offset; }));
    EXPECT_GE(last, offset);
  }
}

TEST_F(CompactionTest, FreesTheSegmentsAndTheReplacedFiles) {
  for (int round = 0; round < 3; ++round) {
    append_updates(300, 20);
    compact_log();
  }
  EXPECT_THAT(read_log(), SizeIs(20));
  EXPECT_THAT(primary.list_files(), SizeIs(1));
  EXPECT_THAT(primary.list_files(".range"),
              SizeIs(primary.get_store().get_range_store().list_files().size()));
  EXPECT_LT(primary.file_system.get_used_bytes(), 20 * 1024);
}

TEST_F(CompactionTest, DropsTheRecordsWithoutAKeyFromBeforeThePolicy) {
  primary.append_batches(2);
  append_texts({"a=1"});
  compact_log();
  EXPECT_THAT(read_log(), ElementsAre("2:a=1"));
}

TEST_F(CompactionTest, KeepsOldTombstonesForTheirRetentionAndTheLastBatchForever) {
  append_texts({"a=1", "b=1"});
  world.run_for(2 * kDeleteRetentionMs * 1ms);
  append_texts({"a", "b"});
  compact_log();
  run_for((kDeleteRetentionMs * 1ms) - 15s);
  EXPECT_THAT(read_log(), ElementsAre("2:a", "3:b"));
  run_for(10s);
  EXPECT_THAT(read_log(), ElementsAre("3:b"));
  append_texts({"c=1"});
  run_for((kDeleteRetentionMs * 1ms) + 5s);
  EXPECT_THAT(read_log(), ElementsAre("4:c=1"));
}

TEST_F(CompactionTest, RemovesTheTombstonesOfASlowPassTogether) {
  for (int index = 0; index < 40; ++index) append_texts({fmt::format("{:0100}", index)});
  set_policy(make_policy());
  // Each range takes 10 s to commit, so the first pass takes 40 s.
  for (int round = 0; round < 13; ++round) {
    world.run_for(10s);
    primary.commit_proposals();
  }
  EXPECT_THAT(read_log(), SizeIs(1));
}

TEST_F(CompactionTest, NeitherRemovesNorUsesRecordsWithinTheMinimumLag) {
  set_policy(CompactionPolicy{.min_lag_ms = 30'000, .max_lag_ms = 30'000});
  append_texts({"a=1", "a=2"});
  run_for(20s);
  append_texts({"a=3", "a=4"});
  EXPECT_THAT(read_log(), SizeIs(4));
  run_for(15s);
  EXPECT_THAT(read_log(), ElementsAre("1:a=2", "2:a=3", "3:a=4"));
  run_for(20s);
  EXPECT_THAT(read_log(), ElementsAre("3:a=4"));
}

TEST_F(CompactionTest, WaitsForTheDirtyRatioOrTheMaximumLag) {
  append_updates(100, 100);
  compact_log();
  set_policy(CompactionPolicy{.max_lag_ms = 3'600'000, .min_dirty_ratio = 0.5});
  append_updates(80, 100);
  run_for(10min);
  EXPECT_THAT(read_log(), SizeIs(180));
  append_updates(30, 100);
  run_for(10s);
  EXPECT_THAT(read_log(), SizeIs(100));
  append_updates(1, 100);
  run_for(59min);
  EXPECT_THAT(read_log(), SizeIs(101));
  run_for(2min);
  EXPECT_THAT(read_log(), SizeIs(100));
}

TEST_F(CompactionTest, IgnoresTheDirtyRatioOnAFullDisk) {
  append_updates(100, 100);
  compact_log();
  set_policy(CompactionPolicy{});
  append_updates(10, 100);
  run_for(2min);
  EXPECT_THAT(read_log(), SizeIs(110));
  primary.host.is_full = true;
  run_for(15s);
  EXPECT_THAT(read_log(), SizeIs(100));
}

TEST_F(CompactionTest, UsesTheReservedSpaceOnlyOnAFullDisk) {
  append_updates(100, 10);
  primary.file_system.set_capacity(primary.file_system.get_used_bytes() + kReservedSize / 2);
  set_policy(make_policy());
  run_for(15s);
  EXPECT_THAT(read_log(), SizeIs(100));
  primary.host.is_full = true;
  run_for(5min);
  EXPECT_THAT(read_log(), SizeIs(10));
}

TEST_F(CompactionTest, LetsNoUncommittedRecordReplaceAValue) {
  append_texts({"a=1", "b=1", "b=2"});
  primary.submit_batch(make_keyed_batch({"a=dropped"}));
  auto uncommitted = std::exchange(primary.host.proposals, {});
  compact_log();
  primary.host.proposals = std::move(uncommitted);
  primary.start_view();
  EXPECT_THAT(read_log(), ElementsAre("0:a=1", "2:b=2"));
}

TEST_F(CompactionTest, AbandonsAPassWhenThePolicyIsRemoved) {
  append_updates(200, 100);
  wait_for_command();
  set_policy(std::nullopt);
  const std::size_t entry_count = primary.entries.size();
  run_for(10s);
  EXPECT_THAT(primary.entries, SizeIs(entry_count + 1));
  EXPECT_THAT(replay_log(), SizeIs(100));
}

// Bug 1201. The second pass would divide the log at other offsets than the pending command.
TEST_F(CompactionTest, StartsNoPassWhileTheCommandOfACancelledPassIsPending) {
  primary.options.range_file_size = 64 << 10;
  primary.restart_replica();
  primary.host.format_version = format::kSupportedVersions.max;
  primary.start_view();
  append_updates(30, 30, "old");
  world.run_for(60s);
  append_updates(100, 100);
  const Texts expected = read_log();
  wait_for_command();
  set_policy(CompactionPolicy{.min_lag_ms = 30'000, .max_lag_ms = 30'000});
  // The pending command is applied during the scan of the next pass, if one starts.
  bool has_started = false;
  primary.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    has_started |= operation.path.ends_with("/scratch");
    return DiskFault::kNone;
  });
  EXPECT_FALSE(world.run_until([&] { return has_started; }, 5s));
  primary.machine.set_disk_hook(nullptr);
  run_for(2s);
  Offset end;
  for (const format::RangeFile& file : primary.get_store().get_range_store().list_files())
    ASSERT_GE(file.start, std::exchange(end, file.end));
  compact_log();
  EXPECT_EQ(read_log(), expected);
}

TEST_F(CompactionTest, CommitsNothingWithoutConfirmedSettings) {
  append_updates(20, 2);
  primary.host.has_control_session = false;
  compact_log();
  EXPECT_THAT(read_log(), SizeIs(20));
  primary.host.has_control_session = true;
  run_for(10s);
  EXPECT_THAT(read_log(), SizeIs(2));
}

TEST_F(CompactionTest, KeepsTheSuccessorsOfRecordsThatAreDeletedDuringAPass) {
  append_updates(100, 100);
  append_updates(50, 50);
  const Texts uncompacted = read_log();
  wait_for_command();
  EXPECT_EQ(primary.run_query(DeleteRecordsRequest{Offset{70}}).low_watermark, Offset{70});
  compact_log();
  EXPECT_EQ(read_log(), Texts(uncompacted.begin() + 70, uncompacted.end()));
}

TEST_F(CompactionTest, DeletesUpToARemovedOffset) {
  append_texts({"a=1", "b=1", "b=2", "b=3", "c=1", "d=1"});
  compact_log();
  EXPECT_EQ(primary.run_query(DeleteRecordsRequest{Offset{2}}).low_watermark, Offset{2});
  EXPECT_THAT(read_log(), ElementsAre("3:b=3", "4:c=1", "5:d=1"));
}

TEST_F(CompactionTest, RestoresNoDeletedKeyWithAnUndelete) {
  append_texts({"a=1", "b=1", "a", "c=1"});
  TopicConfig config = primary.config;
  config.deletion_delay_ms = 3'600'000;
  config.compaction = CompactionPolicy{.delete_retention_ms = 0, .max_lag_ms = 1};
  primary.set_config(config);
  primary.run_query(DeleteRecordsRequest{Offset{2}});
  run_for(10s);
  primary.run_query(UndeleteRecordsRequest{});
  EXPECT_THAT(read_log(), ElementsAre("1:b=1", "3:c=1"));
}

TEST_F(CompactionTest, CountsOnlyTheRemainingBytesTowardRetention) {
  append_texts({"first=1"});
  append_updates(300, 3);
  compact_log();
  set_policy(make_policy(), 4096);
  primary.run_tick(1s);
  EXPECT_EQ(read_log().at(0), "0:first=1");
  set_policy(make_policy(), 0);
  primary.run_tick(1s);
  ASSERT_TRUE(primary.write_checkpoint());
  run_for(1s);
  EXPECT_THAT(read_log(), IsEmpty());
  EXPECT_THAT(primary.list_files(".range"), IsEmpty());
}

// Each pass starts a span. The keys repeat so that only the second span is empty at each merge.
// Bug 2203.
TEST_F(CompactionTest, ExpiresAnOldKeyAfterManyPasses) {
  primary.set_config({.retention_ms = 400'000, .compaction = make_policy()});
  append_texts({"old=1"});
  for (std::size_t index = 0; index < 600; ++index) {
    run_for(1s);
    primary.run_tick(0s);
    append_texts({fmt::format("key{}={:0300}", index % (kMaxSpanCount - 2), index)});
  }
  EXPECT_NE(read_log().at(0), "0:old=1");
}

TEST_F(CompactionTest, FindsRecordsByTime) {
  primary.append_batch(make_keyed_batch({"a=1", "b=1", "c=1"}, {}, 100));
  primary.append_batch(make_keyed_batch({"c=2", "b=2"}, {}, 200));
  primary.append_batch(make_keyed_batch({"b=3"}, {}, 150));
  compact_log();
  const auto find_offset = [&](std::int64_t timestamp) {
    return primary.run_query(ListOffsetRequest{timestamp}).offset.value;
  };
  EXPECT_EQ(find_offset(100), 0);
  EXPECT_EQ(find_offset(101), 3);
  EXPECT_EQ(find_offset(201), -1);
  EXPECT_EQ(find_offset(kMaxTimestamp), 3);
}

TEST_F(CompactionTest, StoresNoRetryOfARemovedBatchAfterARestart) {
  const std::vector batches{
      make_keyed_batch({"a=1"}, {.producer_id = 1, .producer_epoch = 0, .base_sequence = 0}),
      make_keyed_batch({"a=2", "b=1"},
                       {.producer_id = 2, .producer_epoch = 0, .base_sequence = 0})};
  for (const Buffer& batch : batches) primary.append_batch(batch);
  append_texts({"a=3"});
  compact_log();
  primary.restart_replica();
  primary.host.format_version = format::kSupportedVersions.max;
  primary.start_view();
  for (const int index : {0, 1}) {
    const AppendReply reply = primary.append_batch(batches[index]);
    EXPECT_EQ(reply.status, Status::kOk);
    EXPECT_EQ(reply.base_offset, Offset{index});
  }
  EXPECT_THAT(read_log(), ElementsAre("2:b=1", "3:a=3"));
}

// Bug 4965.
TEST_F(CompactionTest, StoresNoRetryWithNewTimestampsOfARemovedBatch) {
  const BatchOptions options{.producer_id = 1, .producer_epoch = 0, .base_sequence = 0};
  primary.append_batch(make_keyed_batch({"a=1"}, options, 1000));
  append_texts({"a"});
  compact_log();
  const AppendReply reply = primary.append_batch(make_keyed_batch({"a=1"}, options, 2000));
  EXPECT_EQ(reply.status, Status::kOk);
  EXPECT_EQ(reply.base_offset, Offset{0});
  EXPECT_EQ(primary.append_batch(make_keyed_batch({"a=2"}, options, 1000)).status,
            Status::kStorageError);
  EXPECT_THAT(read_log(), ElementsAre("1:a"));
}

TEST_F(CompactionTest, CompactsInSlicesOfTheKeysOnANearlyFullDisk) {
  for (int index = 0; index < 400; ++index)
    append_texts({fmt::format("{:0200}={}", index % 200, index)});
  primary.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    const bool is_refused = operation.kind == environment::DiskOperationKind::kWrite &&
                            operation.path.ends_with("/scratch") && operation.position > 16 << 10;
    return is_refused ? DiskFault::kNoSpace : DiskFault::kNone;
  });
  set_policy(make_policy());
  run_for(60s);
  EXPECT_GT(primary.cache->get_statistics().compaction_failure_count, 0);
  EXPECT_THAT(read_log(), SizeIs(200));
}

TEST_F(CompactionTest, BlocksARevertUntilTheCompactedRecordsAreDeleted) {
  const FormatVersion old_version = CompactCommand::kFirstVersion - 1;
  append_texts({"a=1", "b=1", "a=2"});
  compact_log();
  set_policy(std::nullopt);
  EXPECT_THAT(primary.partition->find_revert_blocker(old_version), HasSubstr("below offset=2"));
  primary.run_query(DeleteRecordsRequest{Offset{2}});
  EXPECT_EQ(primary.partition->find_revert_blocker(old_version), "");
  primary.set_format(old_version.value);
  EXPECT_TRUE(check_snapshot(primary.partition->save_snapshot(old_version), old_version));
  EXPECT_THAT(read_log(), ElementsAre("2:a=2"));
}

TEST_F(CompactionTest, CorrectsABitFlipAndReportsTheFile) {
  append_updates(10, 5);
  compact_log();
  const Texts expected = read_log();
  primary.file_system.flip_bit(primary.list_files(".range").at(0), 70);
  primary.run_scrub_pass();
  EXPECT_TRUE(primary.get_store().has_damage());
  EXPECT_EQ(read_log(), expected);
}

// Bug 4201. The records of an earlier transfer are discarded, and a full disk imports no others.
TEST_F(CompactionTest, FreesDiscardedImportsWithoutAnotherWrite) {
  append_updates(10, 10);
  ASSERT_TRUE(backup.import_chunk(primary.read_chunk(Offset{0}).value()));
  backup.get_store().discard_unapplied_records({});
  backup.get_store().discard_records(Offset{100});
  run_for(1s);
  EXPECT_THAT(backup.list_files(), IsEmpty());
}

// Bug 1201. Release 1.6.0 has committed a file that ends inside another, and has deleted that one.
TEST_F(CompactionTest, FailsOnlyTheReadsOfAnOverlappedFileThatIsDeleted) {
  append_updates(40, 40);
  compact_log();
  vsr::RangeStore& store = primary.get_store().get_range_store();
  const format::RangeFile lost = store.list_files().at(0);
  CompactCommand command{.revision = store.get_end_and_revision().second + 1, .end = Offset{1}};
  storage::RangeFileEncoder encoder(kGroup);
  encoder.add_batch(fetch_batches(Offset{0}, 1));
  const Buffer blocks = encoder.finish_blocks();
  const format::RangeFile file{{}, command.end,   command.revision,
                               {}, blocks.size(), storage::checksum_blocks(blocks)};
  command.result = {.file = file, .record_count = 1};
  ASSERT_TRUE(primary.wait_for_value<Result<>>(
      [&](auto on_done) { store.import_blocks(file, 0, blocks, on_done); }));
  primary.host.propose_command(format::encode_value(Command(command), primary.host.format_version),
                               0, [](vsr::Outcome) {});
  primary.commit_proposals();
  ASSERT_TRUE(primary.write_checkpoint());
  run_for(1s);
  EXPECT_THAT(read_log(1), SizeIs(40));

  primary.file_system.remove_tree(
      storage::RangeFileName{"/data/segments", kGroup, lost}.get_path());
  primary.restart_replica();
  primary.host.format_version = format::kSupportedVersions.max;
  primary.start_view();
  EXPECT_THAT(primary.get_store().get_range_store().list_missing_files(), ElementsAre(lost));
  EXPECT_FALSE(fetch_batches(Offset{0}).empty());
  const auto call = primary.submit_query(FetchRequest{.offset = Offset{1}, .max_size = 1});
  run_for(10s);
  primary.partition->handle_tick();
  ASSERT_TRUE(call.is_answered());
  EXPECT_EQ(call.get_body().status, Status::kStorageError);
  EXPECT_FALSE(fetch_batches(lost.end).empty());
}

class CompactionCrash : public CompactionTest, public testing::WithParamInterface<int> {};

// The passes move the values and then the tombstones into several ranges, and expire the
// tombstones.
TEST_P(CompactionCrash, KeepsTheMapAtEachDiskOperation) {
  append_updates(40, 40);
  for (int index = 0; index < 40; index += 2) append_texts({fmt::format("key{}", index)});
  append_texts({"last=1"});
  const auto expected = replay_log();
  ASSERT_TRUE(primary.write_checkpoint());
  int remaining_count = GetParam();
  primary.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    const bool is_mutation = operation.kind != environment::DiskOperationKind::kRead;
    return is_mutation && remaining_count-- == 0 ? DiskFault::kPowerLoss : DiskFault::kNone;
  });
  set_policy(CompactionPolicy{.delete_retention_ms = 0, .max_lag_ms = 1});
  while (remaining_count >= 0 && world.get_elapsed_time() < 20s) {
    world.run_for(5ms);
    if (remaining_count < 0) break;
    primary.commit_proposals();
    if (primary.host.is_checkpoint_requested) primary.write_checkpoint();
  }
  primary.machine.set_disk_hook(nullptr);
  primary.machine.power_off();
  primary.config.compaction.reset();
  primary.restart_replica();
  primary.host.format_version = format::kSupportedVersions.max;
  primary.start_view();
  EXPECT_EQ(replay_log(), expected);
  compact_log();
  EXPECT_EQ(replay_log(), expected);
}

INSTANTIATE_TEST_SUITE_P(, CompactionCrash, testing::Range(0, 150));

}  // namespace
}  // namespace vrlog::partition
