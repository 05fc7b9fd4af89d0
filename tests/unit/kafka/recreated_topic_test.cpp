#include "group_fixture.h"

namespace vrlog::kafka {
namespace {

using namespace std::string_view_literals;

// A member that subscribes to kTopic, and commits no leader epochs.
class RecreatedTopic : public Group {
 protected:
  RecreatedTopic() {
    router.topic_ids[kTopic] = kFirstUserTopic;
    first.request.protocols = {
        {"range", Buffer::copy_from(to_bytes("\0\0\0\0\0\1\0\6trucks\0\0\0\0"sv))}};
    first.join_group();
  }

  void replace_topic(TopicId topic) {
    router.deleted_topics = {std::exchange(backend.topics.front().id, topic)};
    router.topic_ids[kTopic] = topic;
    ++backend.generation;
  }

  KafkaError commit_without_epoch(std::int64_t offset) {
    OffsetCommitRequest commit = first.make_commit(offset);
    commit.topics[0].partitions[0].leader_epoch = -1;
    return get_first_partition(first.call_broker(commit)).error;
  }
};

TEST_F(RecreatedTopic, LateCommitEndsGenerationAndGroupResumesAtStart) {
  EXPECT_EQ(commit_without_epoch(10), kNoError);
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(commit_without_epoch(20), kRebalanceInProgress);
  EXPECT_EQ(first.send_heartbeat(), kRebalanceInProgress);
  EXPECT_EQ(commit_without_epoch(20), kRebalanceInProgress);
  first.join_group();
  EXPECT_EQ(first.fetch_offset().offset, 0);
  EXPECT_EQ(commit_without_epoch(5), kNoError);
  EXPECT_EQ(first.fetch_offset().offset, 5);
}

TEST_F(RecreatedTopic, CommitBelowPredecessorsCommitCausesNoRebalance) {
  EXPECT_EQ(commit_without_epoch(10), kNoError);
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(commit_without_epoch(9), kNoError);
  EXPECT_EQ(commit_without_epoch(20), kNoError);
  EXPECT_EQ(first.send_heartbeat(), kNoError);
  EXPECT_EQ(first.fetch_offset().offset, 20);
}

TEST_F(RecreatedTopic, RepetitionOfPredecessorsCommitEndsGeneration) {
  EXPECT_EQ(commit_without_epoch(10), kNoError);
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(commit_without_epoch(10), kRebalanceInProgress);
}

TEST_F(RecreatedTopic, CommitOfOffsetZeroLeavesLaterCommitAmbiguous) {
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(commit_without_epoch(0), kNoError);
  EXPECT_EQ(commit_without_epoch(5), kRebalanceInProgress);
  EXPECT_EQ(first.fetch_offset().offset, 0);
}

TEST_F(RecreatedTopic, RestoredTopicKeepsItsCommit) {
  EXPECT_EQ(commit_without_epoch(10), kNoError);
  replace_topic(kFirstUserTopic + 1);
  first.join_group();
  replace_topic(kFirstUserTopic);
  EXPECT_EQ(commit_without_epoch(20), kRebalanceInProgress);
  EXPECT_EQ(first.fetch_offset().offset, 10);
}

TEST_F(RecreatedTopic, NewCoordinatorKnowsTopicsOfRunningGeneration) {
  router.fail_over_coordinator();
  EXPECT_EQ(commit_without_epoch(10), kNoError);
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(commit_without_epoch(20), kRebalanceInProgress);
}

TEST_F(RecreatedTopic, CommitWithEpochCausesNoRebalance) {
  replace_topic(kFirstUserTopic + 1);
  EXPECT_EQ(first.commit_offset(20), kNoError);
  EXPECT_EQ(first.send_heartbeat(), kNoError);
}

}  // namespace
}  // namespace vrlog::kafka
