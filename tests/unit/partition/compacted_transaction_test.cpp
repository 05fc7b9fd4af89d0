// Compaction of a partition with transactional records.
#include "../../scenarios/known_bug.h"
#include "compaction_fixture.h"

namespace vrlog::partition {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class CompactedTransaction : public CompactionTest {
 protected:
  void update_transaction(bool is_open, std::vector<std::uint64_t> committed_numbers = {}) {
    const TransactionUpdate update{get_transactional_id(),
                                   producer_id,
                                   {0, numbers_[producer_id], is_open},
                                   std::move(committed_numbers)};
    ASSERT_EQ(primary.run_query(UpdateTransactionRequest{update}).status, Status::kOk);
  }

  void append_in_transaction(const std::string& text) {
    ASSERT_EQ(try_transactional_append(text), Status::kOk);
  }

  Status try_transactional_append(const std::string& text) {
    update_transaction(true);
    const Buffer batch = make_keyed_batch({text}, {.producer_id = producer_id,
                                                   .producer_epoch = 0,
                                                   .base_sequence = sequences_[producer_id]++,
                                                   .attributes = storage::kTransactionalBit});
    const auto call = primary.submit_request<AppendReply>(
        make_append_request(TransactionalAppendRequest{get_transactional_id(), {}, batch}));
    return primary.wait_for_reply(call).get_body().status;
  }

  void commit_transaction() { update_transaction(false, {numbers_[producer_id]++}); }
  void abort_transaction() {
    ++numbers_[producer_id];
    update_transaction(false);
  }

  void abort_transactions(std::size_t count) {
    primary.set_config({.retention_ms = -1});
    for (std::size_t index = 0; index < count; ++index) {
      append_in_transaction("a=aborted");
      abort_transaction();
    }
  }

  std::vector<AbortedRange> list_aborted_ranges() {
    const FetchRequest request{.isolation = Isolation::kCommitted};
    return primary.run_query(request).transactions.value().aborted_ranges;
  }

  // The backup gets all files but the first, and the snapshot, as in a state transfer.
  Result<> rebuild_first_file() {
    vsr::RangeStore& donor = primary.get_store().get_range_store();
    vsr::RangeStore& store = backup.get_store().get_range_store();
    const std::vector<format::RangeFile> files = donor.list_files();
    for (const format::RangeFile& file : std::span(files).subspan(1)) {
      const Result<Buffer> blocks = primary.wait_for_value<Result<Buffer>>(
          [&](auto on_done) { donor.export_blocks(file, 0, file.size, on_done); });
      EXPECT_TRUE(backup.wait_for_value<Result<>>(
          [&](auto on_done) { store.import_blocks(file, 0, blocks.value(), on_done); }));
    }
    EXPECT_TRUE(
        backup.partition->load_snapshot(primary.save_snapshot(), format::kSupportedVersions.max));
    return backup.wait_for_value<Result<>>(
        [&](auto on_done) { store.rebuild_file(files.front(), on_done); });
  }

  std::int64_t producer_id = 7;

 private:
  std::string get_transactional_id() const {
    return producer_id == 7 ? "id" : fmt::format("id{}", producer_id);
  }

  // By producer ID.
  std::map<std::int64_t, std::uint64_t> numbers_;
  std::map<std::int64_t, std::int32_t> sequences_;
};

TEST_F(CompactedTransaction, RemovesAbortedRecordsWhichReplaceNothing) {
  append_texts({"a=1", "b=1"});
  append_in_transaction("a=aborted");
  append_in_transaction("b");
  abort_transaction();
  append_in_transaction("c=1");
  commit_transaction();
  compact_log();
  EXPECT_THAT(read_log(), ElementsAre("0:a=1", "1:b=1", "5:c=1", "6:marker"));
  // Without its marker, a client would take the producer's later records for aborted.
  EXPECT_THAT(list_aborted_ranges(), IsEmpty());
}

// Bug 1203. The backup applies two passes, and has none of their files.
TEST_F(CompactedTransaction, RebuildsEachFileFromTheKeptSegments) {
  for (int round = 0; round < 2; ++round) {
    append_updates(60, 40 - (round * 20));
    append_texts({"deleted=1", "key25"});
    append_in_transaction("key30=aborted");
    append_updates(30, 30, fmt::format("round{}-", round));
    abort_transaction();
    append_in_transaction("key31=committed");
    append_texts({"deleted"});
    commit_transaction();
    compact_log();
    if (round == 0) run_for(2 * kDeleteRetentionMs * 1ms);
  }
  backup.copy_entries_from(primary);
  backup.host.is_full = true;
  ASSERT_TRUE(backup.write_checkpoint());
  backup.restart_replica();
  vsr::RangeStore& store = backup.get_store().get_range_store();
  const std::vector<format::RangeFile> files = store.list_missing_files();
  ASSERT_GT(files.size(), 2);
  for (const format::RangeFile& file : files) {
    const Result<> result =
        backup.wait_for_value<Result<>>([&](auto on_done) { store.rebuild_file(file, on_done); });
    EXPECT_TRUE(result) << file.start.value << ": " << result.error().message;
  }
  run_for(1s);
  EXPECT_THAT(store.list_missing_files(), IsEmpty());
  EXPECT_THAT(backup.list_files(), SizeIs(1));
}

// Bug 4252. The backup stops inside a transaction, and gets all files but the first in a transfer.
TEST_F(CompactedTransaction, RebuildsAFileWithoutTheMarkerOfAnAbortedTransaction) {
  append_updates(60, 60);
  append_in_transaction("key0=aborted");
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  abort_transaction();
  append_texts({"key1=replaced", "last=1"});
  compact_log();
  const Result<> result = rebuild_first_file();
  EXPECT_TRUE(result) << result.error().message;
  EXPECT_THAT(backup.get_store().get_range_store().list_missing_files(), IsEmpty());
}

TEST_F(CompactedTransaction, RebuildsAFileWithoutTheMarkersOfSevenTransactions) {
  append_updates(60, 60);
  for (producer_id = 1; producer_id < 7; ++producer_id)
    append_in_transaction(fmt::format("committed{}=1", producer_id));
  append_in_transaction("key0=aborted");
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  abort_transaction();
  for (producer_id = 1; producer_id < 7; ++producer_id) commit_transaction();
  append_texts({"key1=replaced", "last=1"});
  compact_log();
  const Result<> result = rebuild_first_file();
  expect_known_bug(4252, [&] { EXPECT_TRUE(result) << result.error().message; });
}

TEST_F(CompactedTransaction, StopsAtAnOpenTransaction) {
  append_texts({"a=1", "a=2", "b=1"});
  append_in_transaction("a=3");
  append_texts({"b=2"});
  compact_log();
  EXPECT_THAT(read_log(), ElementsAre("1:a=2", "2:b=1", "3:a=3", "4:b=2"));
  commit_transaction();
  compact_log();
  EXPECT_THAT(read_log(), ElementsAre("3:a=3", "4:b=2", "5:marker"));
}

TEST_F(CompactedTransaction, KeepsARecordWithTheKeyOfAMarker) {
  const std::string abort_key("\0\0\0\0", 4);
  const std::string commit_key("\0\0\0\1", 4);
  append_texts({abort_key + "=1", commit_key + "=2"});
  append_in_transaction("a=1");
  abort_transaction();
  append_in_transaction("a=2");
  commit_transaction();
  compact_log();
  EXPECT_THAT(read_log(),
              ElementsAre("0:" + abort_key + "=1", "1:" + commit_key + "=2", "4:a=2", "5:marker"));
}

TEST_F(CompactedTransaction, HonoursACommittedTombstoneBetweenAbortsThatSpanSpills) {
  append_texts({"a=1"});
  for (const bool is_committed : {false, true, false}) {
    append_in_transaction(is_committed ? "a" : "a=aborted");
    append_updates(60, 60);
    is_committed ? commit_transaction() : abort_transaction();
  }
  compact_log();
  run_for(kDeleteRetentionMs * 1ms);
  EXPECT_THAT(read_log(), SizeIs(61));
  EXPECT_FALSE(replay_log().contains("a"));
}

TEST_F(CompactedTransaction, ListsAnAbortUntilItsLastRecordIsRemoved) {
  append_in_transaction("a=aborted");
  append_updates(60, 60);
  append_in_transaction("b=aborted");
  abort_transaction();
  append_texts({"last=1"});
  wait_for_command();
  set_policy(std::nullopt);
  run_for(1s);
  ASSERT_THAT(read_log(), testing::Contains("61:b=aborted"));
  EXPECT_THAT(read_log(), testing::Contains("62:marker"));
  EXPECT_THAT(list_aborted_ranges(), SizeIs(1));
  compact_log();
  EXPECT_THAT(read_log(), SizeIs(61));
}

// Bug 4214. The dirty ratio is never reached beside a compacted record.
TEST_F(CompactedTransaction, PassStartsBeforeTheAbortedRangesReachTheirLimit) {
  // The small buffers of the fixture would make the pass take 20 s.
  primary.options = {.reserved_disk_size = kReservedSize};
  primary.restart_replica();
  primary.start_view();
  primary.set_format(format::kSupportedVersions.max.value);
  append_texts({"b=1", "a=1", "a=2"});
  compact_log();
  ASSERT_THAT(read_log(), ElementsAre("0:b=1", "2:a=2"));
  abort_transactions(kMaxAbortedRangeCount / 2);
  primary.set_config({.retention_ms = -1, .compaction = CompactionPolicy{.min_dirty_ratio = 1}});
  run_for(2min);
  // The live records, and the last marker.
  EXPECT_EQ(read_log().size(), 3);
}

TEST_F(CompactedTransaction, AbortsBlockNoTransactionWithoutCompaction) {
  abort_transactions(kMaxAbortedRangeCount);
  const Status status = try_transactional_append("a=1");
  expect_known_bug(4214, [&] { EXPECT_EQ(status, Status::kOk); });
}

}  // namespace
}  // namespace vrlog::partition
