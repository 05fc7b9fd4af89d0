#include "test_replica.h"

namespace vrlog::partition {
namespace {

using Read = PartitionTest;

TEST_F(Read, WaitingFetchNeedsAConfirmationAfterALateCommit) {
  const auto fetch = primary.submit_query(FetchRequest{.max_wait_ms = 5000});
  primary.submit_batch(make_batch());
  world.run_for(1s);
  primary.commit_proposals();
  world.run_for(1ms);
  EXPECT_FALSE(fetch.is_answered());
  primary.commit_proposals();
  world.run_for(1ms);
  EXPECT_EQ(fetch.get_data(), primary.get_committed_batches());
}

TEST_F(Read, WaitingFetchReceivesRecordsAtCommit) {
  const auto fetch = primary.submit_query(FetchRequest{.max_wait_ms = 5000});
  world.run_for(1s);
  primary.submit_batch(make_batch());
  world.run_for(50ms);
  EXPECT_FALSE(fetch.is_answered());
  primary.commit_proposals();
  world.run_for(1ms);
  EXPECT_EQ(fetch.get_data(), primary.get_committed_batches());
  EXPECT_EQ(fetch.get_body().end_offset, Offset{1});
}

TEST_F(Read, FetchWaitsForMinSizeOrDeadline) {
  primary.append_batches(1);
  const auto small = primary.submit_query(FetchRequest{.min_size = 500, .max_wait_ms = 5000});
  const auto large = primary.submit_query(FetchRequest{.min_size = 5000, .max_wait_ms = 300});
  primary.append_batches(1);
  world.run_for(100ms);
  EXPECT_FALSE(small.is_answered());
  primary.append_batches(1);
  world.run_for(190ms);
  EXPECT_EQ(small.get_data().size(), 510);
  EXPECT_FALSE(large.is_answered());
  world.run_for(20ms);
  EXPECT_EQ(large.get_data().size(), 510);
}

TEST_F(Read, TokenOrViewChangeEndsWait) {
  const auto other = primary.submit_query(FetchRequest{.max_wait_ms = 5000, .wait_token = 2});
  const auto first = primary.submit_query(FetchRequest{.max_wait_ms = 5000, .wait_token = 1});
  const auto second = primary.submit_query(FetchRequest{.max_wait_ms = 5000, .wait_token = 1});
  EXPECT_EQ(first.get_body().status, Status::kOk);
  EXPECT_FALSE(second.is_answered());
  primary.run_query(CancelFetchRequest{.wait_token = 1});
  EXPECT_TRUE(second.get_data().empty());
  EXPECT_FALSE(other.is_answered());
  primary.partition->stop_leading();
  EXPECT_EQ(other.get_outcome(), vsr::Outcome::kNotExecuted);
}

TEST_F(Read, DeposedPrimaryReportsNoOffsets) {
  const auto fetch = primary.submit_query(FetchRequest{.offset = Offset{1}});
  const auto latest = primary.submit_query(ListOffsetRequest{});
  const auto epoch_end = primary.submit_query(EpochEndRequest{LeaderEpoch{1}});
  primary.fail_proposals(vsr::Outcome::kUnknown);
  EXPECT_EQ(fetch.get_outcome(), vsr::Outcome::kNotExecuted);
  EXPECT_EQ(latest.get_outcome(), vsr::Outcome::kNotExecuted);
  EXPECT_EQ(epoch_end.get_outcome(), vsr::Outcome::kNotExecuted);
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{1}}).status, Status::kOffsetOutOfRange);
}

TEST_F(Read, TailingConsumerReadsNoFile) {
  for (Offset offset; offset < Offset{200}; ++offset) {
    const auto fetch = primary.submit_query(FetchRequest{.offset = offset, .max_wait_ms = 5000});
    world.run_for(300ms);
    primary.append_batches(1);
    ASSERT_EQ(primary.wait_for_reply(fetch).get_data(), primary.get_committed_batches(offset));
  }
  EXPECT_EQ(primary.cache->get_statistics().file_read_bytes, 0);
}

TEST_F(Read, FetchReturnsWholeBatchesUpToMaxSizeFromAnyOffset) {
  const std::size_t batch_size = make_batch(2).size();
  for (int index = 0; index < 50; ++index) primary.append_batch(make_batch(2, {}, index));
  // The batches are all in memory, then partly, and then only in files.
  for (const Duration delay : {0ms, 100ms, 20'000ms}) {
    world.run_for(delay);
    for (int index = 0; index < 100; ++index) {
      const FetchRequest request{.offset = Offset{index * 37 % 100}, .max_size = 1U + (index * 61)};
      const Buffer expected = primary.get_committed_batches(request.offset);
      const std::size_t size = std::max(request.max_size / batch_size * batch_size, batch_size);
      ASSERT_EQ(primary.wait_for_reply(primary.submit_query(request)).get_data(),
                expected.slice(0, std::min(size, expected.size())));
    }
  }
  EXPECT_GT(primary.cache->get_statistics().index_load_count, 0);
}

TEST_F(Read, FindsFirstRecordAtOrAfterTimestamp) {
  std::vector<std::int64_t> timestamps;
  for (int index = 0; index < 120; ++index) {
    const std::int64_t first = (index * 5) + (index * 31 % 40);
    primary.append_batch(make_batch(3, {static_cast<Compression>(index % 5)}, first));
    timestamps.insert(timestamps.end(), {first, first + 1, first + 2});
  }
  for (int round = 0; round < 3; ++round) {
    for (std::int64_t timestamp = 640; timestamp >= 0; --timestamp) {
      const auto found =
          std::ranges::find_if(timestamps, [&](std::int64_t other) { return other >= timestamp; });
      const ListOffsetReply reply = primary.run_query(ListOffsetRequest{timestamp});
      ASSERT_EQ(reply.status, Status::kOk);
      ASSERT_EQ(reply.offset.value, found == timestamps.end() ? -1 : found - timestamps.begin());
      ASSERT_EQ(reply.timestamp, found == timestamps.end() ? -1 : *found);
    }
    ASSERT_TRUE(primary.write_checkpoint());
    ASSERT_FALSE(primary.list_files(".index").empty());
    for (const std::string& path : primary.list_files(".index")) {
      if (round == 1) primary.file_system.flip_bit(path, 60);
    }
    primary.restart_replica();
    primary.start_view();
  }
}

TEST_F(Read, ReportsWhereEachEpochEnded) {
  // Epochs 2 and 4 have records. Epochs 1, 3 and the current epoch 5 have none.
  for (int epoch = 2; epoch <= 5; ++epoch) {
    primary.start_view();
    if (epoch % 2 == 0) primary.append_batches(10);
  }
  const std::vector<std::pair<int, std::int64_t>> expected{{0, 0},  {1, 0},  {2, 10}, {2, 10},
                                                           {4, 20}, {5, 20}, {-1, -1}};
  for (int epoch = 0; epoch < std::ssize(expected); ++epoch) {
    const EpochEndReply reply = primary.run_query(EpochEndRequest{LeaderEpoch{epoch}});
    EXPECT_EQ(std::pair(reply.epoch.value, reply.end_offset.value), expected[epoch]);
  }
  const ListOffsetReply latest = primary.run_query(ListOffsetRequest{kLatestTimestamp});
  EXPECT_EQ(latest.offset, Offset{20});
  EXPECT_EQ(latest.offset_epoch, LeaderEpoch{5});
  EXPECT_EQ(primary.run_query(ListOffsetRequest{kEarliestTimestamp}).offset_epoch, LeaderEpoch{2});
}

}  // namespace
}  // namespace vrlog::partition
