#include <gmock/gmock.h>

#include "storage/segment/segment_file.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using testing::HasSubstr;

// The batches hold offsets [0, 5) and [5, 10).
class DeleteRecords : public PartitionTest {
 protected:
  DeleteRecords() {
    primary.set_format(2);
    primary.append_batch(make_batch(5, {}, 1000));
    primary.append_batch(make_batch(5, {}, 2000));
  }

  DeleteRecordsReply delete_below(std::int64_t offset) {
    return primary.run_query(DeleteRecordsRequest{Offset{offset}});
  }
  Offset find_offset(std::int64_t timestamp) {
    return primary.run_query(ListOffsetRequest{timestamp}).offset;
  }
  std::string find_blocker() const {
    return primary.partition->find_revert_blocker(format::kFormat1);
  }
};

// Bug 4245.
TEST_F(DeleteRecords, NeedsNoFurtherSearchForExpiredGaps) {
  primary.set_format(7);
  primary.set_config({});
  for (int batch = 0; batch < 3; ++batch) primary.append_batch(make_batch(5));
  ASSERT_TRUE(primary.write_checkpoint());
  delete_below(15);
  ASSERT_TRUE(world.run_until([&] { return primary.partition->poll_expired_gap() == false; }));
  delete_below(20);
  EXPECT_EQ(primary.partition->poll_expired_gap(), false);
}

TEST_F(DeleteRecords, NeedsFormat2) {
  primary.set_format(1);
  EXPECT_EQ(delete_below(5).status, Status::kUnsupportedVersion);
  EXPECT_EQ(find_offset(kEarliestTimestamp), Offset{0});
}

TEST_F(DeleteRecords, LeavesSealedPartitionUnchanged) {
  primary.host.has_seal = true;
  EXPECT_EQ(delete_below(5).status, Status::kSealed);
  EXPECT_EQ(find_offset(kEarliestTimestamp), Offset{0});
}

TEST_F(DeleteRecords, FollowsKafkaAtTheBounds) {
  EXPECT_EQ(delete_below(11).status, Status::kOffsetOutOfRange);
  EXPECT_EQ(delete_below(-1).status, Status::kOffsetOutOfRange);
  EXPECT_EQ(delete_below(7).low_watermark, Offset{7});
  EXPECT_EQ(delete_below(6).low_watermark, Offset{7});
  EXPECT_EQ(delete_below(10).low_watermark, Offset{10});
  EXPECT_EQ(primary.append_batch(make_batch()).base_offset, Offset{10});
}

TEST_F(DeleteRecords, HidesPartOfBatchAcrossRestart) {
  delete_below(3);
  ASSERT_TRUE(primary.write_checkpoint());
  primary.restart_replica();
  primary.start_view();
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{2}}).status, Status::kOffsetOutOfRange);
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{3}}).status, Status::kOk);
  EXPECT_EQ(find_offset(kEarliestTimestamp), Offset{3});
  EXPECT_EQ(find_offset(1001), Offset{3});
}

TEST_F(DeleteRecords, LookupByTimeSkipsDeletedMatch) {
  const std::array records{Record{.timestamp = 9000}, Record{.timestamp = 10}};
  primary.append_batch(build_batch(records));
  primary.append_batch(make_batch(1, {}, 8000));
  delete_below(11);
  EXPECT_EQ(find_offset(7000), Offset{12});
}

TEST_F(DeleteRecords, MaxTimestampIsThatOfFirstReadableRecord) {
  const std::array records{Record{.timestamp = INT64_MAX}, Record{.timestamp = 10},
                           Record{.timestamp = 8000}};
  primary.append_batch(build_batch(records));
  primary.append_batch(make_batch(2, {}, 7999));
  EXPECT_EQ(find_offset(kMaxTimestamp), Offset{10});
  delete_below(11);
  const ListOffsetReply reply = primary.run_query(ListOffsetRequest{kMaxTimestamp});
  EXPECT_EQ(reply.offset, Offset{12});
  EXPECT_EQ(reply.timestamp, 8000);
  delete_below(15);
  EXPECT_EQ(find_offset(kMaxTimestamp), Offset{-1});
}

TEST_F(DeleteRecords, BlocksRevertWhileProposedOrInsideBatch) {
  const auto call = primary.submit_query(DeleteRecordsRequest{Offset{3}});
  primary.commit_proposals();
  world.run_for(1s);
  EXPECT_THAT(find_blocker(), HasSubstr("in progress"));
  primary.wait_for_reply(call);
  EXPECT_THAT(find_blocker(), HasSubstr("offset=5"));
  delete_below(5);
  EXPECT_EQ(find_blocker(), "");
}

TEST_F(DeleteRecords, EndsRevertBlockOfCompactSegments) {
  primary.set_format(3);
  primary.set_format(2);
  EXPECT_EQ(find_blocker(), "");
  primary.set_format(3);
  primary.append_batches(2);
  primary.set_format(2);
  delete_below(11);
  EXPECT_THAT(find_blocker(), HasSubstr("compact segments below offset=12"));
  delete_below(12);
  EXPECT_EQ(find_blocker(), "");
}

TEST_F(DeleteRecords, LeavesNoCompactChunkAfterRepairAcrossLayouts) {
  primary.set_format(3);
  primary.append_batches(2);
  primary.set_format(2);
  primary.append_batches(2);
  ASSERT_TRUE(primary.write_checkpoint());
  const vsr::RecordChunk chunk = primary.read_chunk(Offset{12}).value();
  primary.file_system.remove_tree(primary.list_files().back());
  primary.restart_replica();
  primary.start_view();
  primary.run_scrub_pass();
  ASSERT_TRUE(primary.repair_chunk(chunk));
  delete_below(12);
  EXPECT_EQ(primary.read_chunk(Offset{12}).value().layout, storage::kSegmentLayout1.value);
}

class DelayedDeleteRecords : public DeleteRecords {
 protected:
  DelayedDeleteRecords() {
    primary.set_format(4);
    primary.partition->set_config(kConfig);
  }

  DeleteRecordsReply undelete_records() { return primary.run_query(UndeleteRecordsRequest{}); }
  void run_ticks(int second_count) {
    for (int second = 0; second < second_count; ++second) {
      world.run_for(1s);
      primary.partition->handle_tick();
      primary.commit_proposals();
    }
  }

  static constexpr TopicConfig kConfig{.deletion_delay_ms = 300'000};
};

TEST_F(DelayedDeleteRecords, HidesAtOnceAndIsUndoneAfterRestart) {
  EXPECT_EQ(delete_below(7).low_watermark, Offset{7});
  ASSERT_TRUE(primary.write_checkpoint());
  primary.restart_replica();
  primary.host.format_version = FormatVersion{4};
  primary.partition->set_config(kConfig);
  primary.start_view();
  run_ticks(290);
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{6}}).status, Status::kOffsetOutOfRange);
  EXPECT_EQ(find_offset(0), Offset{7});
  EXPECT_EQ(undelete_records().low_watermark, Offset{0});
  run_ticks(20);
  EXPECT_EQ(primary.run_query(FetchRequest{.offset = Offset{0}}).status, Status::kOk);
  EXPECT_EQ(find_offset(0), Offset{0});
  EXPECT_EQ(undelete_records().status, Status::kOffsetOutOfRange);
}

TEST_F(DelayedDeleteRecords, EachDeletionHasItsOwnDelay) {
  delete_below(3);
  run_ticks(200);
  delete_below(10);
  run_ticks(110);
  EXPECT_EQ(find_offset(0), Offset{-1});
  EXPECT_EQ(undelete_records().low_watermark, Offset{3});
}

TEST_F(DelayedDeleteRecords, DoesNotDeleteWhatAProposedCommandRestores) {
  delete_below(5);
  const auto call = primary.submit_query(UndeleteRecordsRequest{});
  primary.host.is_full = true;
  run_ticks(2);
  primary.wait_for_reply(call);
  EXPECT_EQ(find_offset(kEarliestTimestamp), Offset{0});
}

TEST_F(DelayedDeleteRecords, EndsOnAFullDiskAndOnARevert) {
  delete_below(3);
  primary.host.is_full = true;
  run_ticks(1);
  primary.host.is_full = false;
  EXPECT_EQ(undelete_records().status, Status::kOffsetOutOfRange);
  delete_below(7);
  primary.set_format(3);
  EXPECT_TRUE(primary.write_checkpoint());
  EXPECT_EQ(undelete_records().status, Status::kUnsupportedVersion);
  EXPECT_EQ(find_offset(kEarliestTimestamp), Offset{7});
}

}  // namespace
}  // namespace vrlog::partition
