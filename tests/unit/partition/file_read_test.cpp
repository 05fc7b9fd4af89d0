#include "base/memory.h"
#include "storage/segment/segment_log.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using environment::DiskFault;
using environment::DiskOperation;
using environment::DiskOperationKind;
using storage::ReadScheduler;

class ReadScheduling : public PartitionTest {
 protected:
  void schedule_reads(int read_count) {
    for (int index = 0; index < read_count; ++index) {
      scheduler.schedule_read([this](Task on_done) { completions.push_back(std::move(on_done)); });
    }
  }

  ReadScheduler& scheduler = primary.cache->get_read_scheduler();
  // One for each read that has started.
  std::deque<Task> completions;
};

TEST_F(ReadScheduling, ReadsAreConcurrentWithoutRecentAppends) {
  primary.append_batches(1);
  world.run_for(ReadScheduler::kAppendWindow);
  schedule_reads(3);
  EXPECT_EQ(completions.size(), 3);
}

TEST_F(ReadScheduling, NextReadStartsAtCompletionOrTimeoutOfTheLatest) {
  primary.append_batches(1);
  schedule_reads(4);
  ASSERT_EQ(completions.size(), 1);
  completions[0]();
  ASSERT_EQ(completions.size(), 2);
  world.run_for(ReadScheduler::kMaxReadInterval + 1ms);
  ASSERT_EQ(completions.size(), 3);
  completions[1]();
  ASSERT_EQ(completions.size(), 3);
  completions[2]();
  EXPECT_EQ(completions.size(), 4);
}

TEST_F(ReadScheduling, SmallReadOvertakesWaitingReads) {
  primary.append_batches(100);
  ASSERT_TRUE(primary.write_checkpoint());
  primary.append_batches(1);
  schedule_reads(1000);
  const auto large = primary.submit_query(FetchRequest{.max_size = 2000});
  EXPECT_TRUE(primary.read_chunk(Offset{0}, kSmallOptions.max_small_read_size));
  EXPECT_FALSE(large.is_answered());
  EXPECT_FALSE(primary.wait_for_reply(large).get_data().empty());
}

TEST_F(ReadScheduling, ClosingLogStartsTheWaitingReads) {
  primary.append_batches(1);
  schedule_reads(1000);
  bool is_closed = false;
  primary.partition->close_segments([&] { is_closed = true; });
  ASSERT_TRUE(world.run_until([&] { return is_closed; }));
  EXPECT_EQ(completions.size(), 1000);
}

// The parameter is the format version, which selects the segment layout.
class ColdRead : public PartitionTest, public testing::WithParamInterface<int> {
 protected:
  void store_batches(std::initializer_list<int> record_counts) {
    replica.set_config({});
    replica.start_view();
    replica.set_format(GetParam());
    for (const int count : record_counts) replica.append_batch(make_batch(count));
    ASSERT_TRUE(replica.write_checkpoint());
    replica.restart_replica();
  }

  TestReplica replica{world, "default", {}};
};

INSTANTIATE_TEST_SUITE_P(Layouts, ColdRead, testing::Values(2, 3));

TEST_P(ColdRead, ReturnsBatchesOfAnySizeFromUnalignedPositions) {
  store_batches({1, 7000, 3, 1, 2500, 37, 9000, 1200, 1});
  for (const std::size_t max_size : {1, 200'000, 1 << 20, 8 << 20}) {
    BufferBuilder batches;
    for (Offset offset; offset < replica.get_store().get_stored_range().end;) {
      const Buffer chunk = replica.read_chunk(offset, max_size).value().bytes;
      EXPECT_LE(chunk.size(), std::max(max_size, storage::BatchView(chunk).get_size()));
      batches.append(chunk);
      offset = storage::check_batch_sequence(chunk).value().end;
    }
    EXPECT_TRUE(batches.finish() == replica.get_committed_batches()) << "max_size=" << max_size;
  }
}

TEST_P(ColdRead, ServesTheBatchesBeforeAnUnreadableSectorOfTheSameBlock) {
  store_batches({10, 10, 3000});
  replica.file_system.mark_unreadable(replica.list_files().front(), 3072);
  const Buffer chunk = replica.read_chunk(Offset{0}, 1 << 20).value().bytes;
  EXPECT_EQ(storage::check_batch_sequence(chunk).value().end, Offset{20});
  EXPECT_EQ(replica.get_store().find_damaged_range().value().start, Offset{20});
}

TEST_P(ColdRead, UsesSmallStepsBesideAppendsAndSkipsTheBatchThatDoesNotFit) {
  store_batches({5500, 5500});
  std::size_t read_size = 0;
  replica.machine.set_disk_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperationKind::kRead) {
      EXPECT_LE(operation.length, 128 << 10);
      read_size += operation.length;
    }
    return DiskFault::kNone;
  });
  replica.cache->get_read_scheduler().record_append();
  const Buffer chunk = replica.read_chunk(Offset{0}, 1 << 20).value().bytes;
  EXPECT_LE(read_size, chunk.size() + (128 << 10));
}

TEST_P(ColdRead, TakesAHugePageOnlyIfItIsDirect) {
  store_batches({10});
  const std::uint8_t* const free_page = allocate_huge_pages(kHugePageSize).get();
  for (const bool is_direct : {false, true}) {
    auto reader = storage::SequentialReader::open_file(replica.cache->get_loop().get_disk(),
                                                       replica.list_files().front(), 0, 1 << 20,
                                                       {.is_direct = is_direct});
    EXPECT_EQ(reader.value().peek_bytes(1).data() == free_page, is_direct);
  }
}

}  // namespace
}  // namespace vrlog::partition
