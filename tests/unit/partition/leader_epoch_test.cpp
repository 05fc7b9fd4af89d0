#include "../../scenarios/known_bug.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

class MinLeaderEpoch : public PartitionTest {
 protected:
  MinLeaderEpoch() { primary.set_config({.min_leader_epoch = LeaderEpoch{40}}); }

  Offset get_epoch_end(std::int32_t epoch) {
    return primary.run_query(EpochEndRequest{LeaderEpoch{epoch}}).end_offset;
  }
};

TEST_F(MinLeaderEpoch, StampsBatchThatFollowsUncommittedRaise) {
  primary.set_format(4);
  primary.partition->handle_tick();
  primary.append_batch(make_batch());
  EXPECT_EQ(BatchView(primary.read_stored_batches()).get_leader_epoch(), LeaderEpoch{40});
  // A consumer of the deleted topic learns that it must continue at offset 0.
  EXPECT_EQ(get_epoch_end(7), Offset{0});
  EXPECT_EQ(get_epoch_end(40), Offset{1});
  primary.start_view();
  backup.copy_entries_from(primary);
  EXPECT_EQ(backup.partition->find_client_epoch(), LeaderEpoch{41});
}

TEST_F(MinLeaderEpoch, WaitsForFormat4AndSurvivesRevert) {
  primary.set_format(3);
  primary.run_tick(100ms);
  EXPECT_EQ(primary.partition->find_client_epoch(), LeaderEpoch{1});
  primary.set_format(4);
  primary.run_tick(100ms);
  primary.set_format(3);
  ASSERT_TRUE(primary.write_checkpoint());
  primary.restart_replica();
  EXPECT_EQ(primary.partition->find_client_epoch(), LeaderEpoch{40});
}

TEST_F(MinLeaderEpoch, SecondUndeleteOfAnIdlePartitionTruncatesNothing) {
  primary.set_format(format::kSupportedVersions.max.value);
  primary.run_tick(100ms);
  primary.append_batch(make_batch(3));
  for (const std::int32_t epoch : {140, 240}) {
    primary.set_config({.min_leader_epoch = LeaderEpoch{epoch}});
    primary.run_tick(100ms);
    ASSERT_EQ(primary.partition->find_client_epoch(), LeaderEpoch{epoch});
  }
  const Offset end = get_epoch_end(140);
  expect_known_bug(2231, [&] { EXPECT_EQ(end, Offset{3}); });
}

}  // namespace
}  // namespace vrlog::partition
