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

// The log has three records, and has dropped the empty epoch 140.
class SecondUndelete : public MinLeaderEpoch {
 protected:
  void undelete_twice(TopicConfig config) {
    primary.set_format(format::kSupportedVersions.max.value);
    primary.run_tick(100ms);
    primary.append_batch(make_batch(3));
    for (const std::int32_t epoch : {140, 240}) {
      config.min_leader_epoch = LeaderEpoch{epoch};
      primary.set_config(config);
      primary.run_tick(100ms);
      ASSERT_EQ(primary.partition->find_client_epoch(), LeaderEpoch{epoch});
    }
  }
};

TEST_F(SecondUndelete, TruncatesNothingOfAnIdlePartition) {
  undelete_twice({});
  EXPECT_EQ(get_epoch_end(140), Offset{3});
}

TEST_F(SecondUndelete, TruncatesOnlyBelowTheUndeleteThatReplacedAnotherTopic) {
  undelete_twice({.has_successor = true, .min_record_epoch = LeaderEpoch{40}});
  EXPECT_EQ(get_epoch_end(140), Offset{3});
  EXPECT_EQ(get_epoch_end(39), Offset{0});
}

TEST_F(SecondUndelete, TruncatesForAnEpochOfAnotherTopicWithoutMinRecordEpoch) {
  undelete_twice({.has_successor = true});
  EXPECT_EQ(get_epoch_end(140), Offset{0});
  primary.set_config({.is_renamed = true, .min_leader_epoch = LeaderEpoch{240}});
  EXPECT_EQ(get_epoch_end(140), Offset{0});
}

}  // namespace
}  // namespace vrlog::partition
