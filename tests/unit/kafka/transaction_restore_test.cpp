// Bug 1223: a coordinator resumes from an older record, while its participants are intact.
#include "../../scenarios/known_bug.h"
#include "partition/initial_epoch.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

class RestoredCoordinator : public Transactions {
 protected:
  void back_up_record() {
    world.run_for(300ms);
    router.change_transaction(kTransactionalId,
                              [this](TransactionRecord& record) { backup_ = record; });
  }

  void restore_record() {
    world.run_for(300ms);
    router.change_transaction(kTransactionalId,
                              [this](TransactionRecord& record) { record = backup_; });
  }

  void confirm_restore() {
    router.skip_coordinator_views();
    restore_record();
  }

  // The ID is newer than the backup.
  void remove_record() {
    world.run_for(300ms);
    router.change_transactions([](TransactionSnapshot& snapshot) { snapshot.records.clear(); });
  }

  void commit_value(const std::string& value) {
    ASSERT_EQ(producer.write_record(0, value), kNoError);
    ASSERT_EQ(producer.commit_transaction(), kNoError);
  }

  // A client repeats the registration while the error is retriable.
  void expect_fenced_producer(const auto& registration) {
    EXPECT_EQ(producer.send_with_retry(registration), kConcurrentTransactions);
    world.run_for(300ms);
    EXPECT_EQ(producer.send_with_retry(registration), kProducerFenced);
  }

 private:
  TransactionRecord backup_;
};

TEST_F(RestoredCoordinator, NewTransactionsDoNotJoinALostOne) {
  Values expected;
  // Without a commit in between, the lost transaction has the coordinator's next number.
  for (const int commit_count : {0, 3}) {
    back_up_record();
    for (int index = 0; index < commit_count; ++index) commit_value(expected.emplace_back("old"));
    ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
    restore_record();
    commit_value(expected.emplace_back("new"));
    EXPECT_EQ(read_committed(0), expected);
    ASSERT_EQ(producer.write_record(0, "aborted"), kNoError);
    ASSERT_EQ(producer.abort_transaction(), kNoError);
    for (int index = 0; index < 5; ++index) commit_value(expected.emplace_back("later"));
    EXPECT_EQ(read_committed(0), expected);
  }
}

TEST_F(RestoredCoordinator, CommitOfALostTransactionIsRefused) {
  commit_value("old");
  back_up_record();
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  confirm_restore();
  router.fail_over_coordinator();
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  commit_value("new");
  EXPECT_EQ(read_committed(0), (Values{"old", "new"}));
}

TEST_F(RestoredCoordinator, NewProducerIdAbortsTheLostTransactionInAPartitionAtFormat8) {
  router.get_host(get_partition(0)).propose_format(partition::kTransactionVersion);
  commit_value("old");
  back_up_record();
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  confirm_restore();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  commit_value("new");
  const Values values = read_committed(0);
  expect_known_bug(4266, [&] { EXPECT_EQ(values, (Values{"old", "new"})); });
}

TEST_F(RestoredCoordinator, RestartReleasesTheOffsetsOfALostTransaction) {
  back_up_record();
  ASSERT_EQ(producer.commit_offset(100), kNoError);
  confirm_restore();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  world.run_for(5min);
  const KafkaError error = fetch_offset().error;
  expect_known_bug(4267, [&] { EXPECT_EQ(error, kNoError); });
}

TEST_F(RestoredCoordinator, TransactionWhoseAbortIsLostIsNotContinued) {
  ASSERT_EQ(producer.write_record(0, "aborted"), kNoError);
  ASSERT_EQ(producer.commit_offset(100), kNoError);
  // The participants lack the abort too.
  back_up_record();
  confirm_restore();
  EXPECT_EQ(producer.write_record(0, "later"), kProducerFenced);
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
  EXPECT_EQ(producer.initialize_producer(/*is_renewal=*/true), kProducerFenced);
  world.run_for(300ms);
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(read_committed(0), Values{});
  EXPECT_EQ(fetch_offset().error, kNoError);
  EXPECT_EQ(fetch_offset().offset, -1);
}

TEST_F(RestoredCoordinator, StoredCommitStillReachesItsParticipants) {
  ASSERT_EQ(producer.write_record(0, "committed"), kNoError);
  router.held_groups = {get_partition(0)};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  back_up_record();
  router.held_requests.clear();
  router.held_groups.clear();
  confirm_restore();
  EXPECT_EQ(read_committed(0), Values{"committed"});
}

TEST_F(RestoredCoordinator, OneLossFencesOnce) {
  back_up_record();
  confirm_restore();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.fail_over_coordinator();
  router.set_coordinator_format(partition::kTransactionVersion);
  router.set_coordinator_format(format::kSupportedVersions.max);
  router.fail_over_coordinator();
  EXPECT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

// A member of release 1.6.0 must derive the same state.
TEST_F(RestoredCoordinator, SkippedViewsChangeNothingAtFormat8) {
  const auto get_digest = [this] {
    return router.get_machine({kConsumerGroupTopic, 0})
        .find_incremental_digest(router.format_version);
  };
  router.format_version = partition::kTransactionVersion;
  router.set_coordinator_format(router.format_version);
  const std::optional<Checksum> digest = get_digest();
  router.skip_coordinator_views();
  router.fail_over_coordinator();
  EXPECT_EQ(get_digest(), digest);
}

TEST_F(RestoredCoordinator, NewProducerIdAbortsTheLostTransaction) {
  OtherProducer other(*this, "other");
  ASSERT_EQ(other.write_record(1, "other"), kNoError);
  ASSERT_EQ(other.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  ASSERT_EQ(producer.commit_offset(100), kNoError);
  const ProduceRequest late_batch = producer.make_batch(0, "late");
  remove_record();
  ASSERT_EQ(other.initialize_producer(), kNoError);
  ASSERT_EQ(other.write_record(0, "other"), kNoError);
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  ASSERT_EQ(producer.add_group(), kNoError);
  commit_value("new");
  EXPECT_EQ(producer.send_with_retry(late_batch), kInvalidProducerEpoch);
  ASSERT_EQ(other.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"other", "new"}));
  EXPECT_EQ(fetch_offset().error, kNoError);
  EXPECT_EQ(fetch_offset().offset, -1);
}

TEST_F(RestoredCoordinator, LateUpdateOfAPredecessorEndsNoSuccessor) {
  router.held_groups = {get_partition(0)};
  producer.send_request(producer.make_add(0));
  world.run_for(5ms);
  router.held_groups.clear();
  remove_record();
  ASSERT_EQ(successor.initialize_producer(), kNoError);
  ASSERT_EQ(successor.write_record(0, "a"), kNoError);
  router.release_requests();
  EXPECT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

TEST_F(RestoredCoordinator, SuccessorCommitsWhatItsPredecessorHasDecided) {
  ASSERT_EQ(producer.write_record(0, "old"), kNoError);
  // No InitProducerId waits for the marker in a deleted topic.
  router.restorable_topics = {kFirstUserTopic};
  router.held_groups = {get_partition(0)};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  back_up_record();
  confirm_restore();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  router.restorable_topics.clear();
  router.held_groups.clear();
  commit_value("new");
  EXPECT_EQ(read_committed(0), (Values{"old", "new"}));
}

TEST_F(RestoredCoordinator, NewProducerDoesNotGetTheLostEpoch) {
  back_up_record();
  // The lost epoch follows a transaction, so it is the successor of the restored one.
  commit_value("old");
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  const std::int16_t lost_epoch = session.producer_epoch;
  restore_record();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  EXPECT_GT(session.producer_epoch, lost_epoch);
  commit_value("new");
  EXPECT_EQ(read_committed(0), (Values{"old", "new"}));
}

TEST_F(RestoredCoordinator, PartitionWithALaterTransactionFencesTheProducer) {
  ASSERT_EQ(producer.write_record(0, "old"), kNoError);
  back_up_record();
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  restore_record();
  expect_fenced_producer(producer.make_add(0));
  ASSERT_EQ(producer.initialize_producer(/*is_renewal=*/true), kNoError);
  commit_value("new");
  EXPECT_EQ(read_committed(0), (Values{"old", "new"}));
}

TEST_F(RestoredCoordinator, GroupWithALaterTransactionFencesTheProducer) {
  ASSERT_EQ(producer.commit_offset(1), kNoError);
  back_up_record();
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.commit_offset(2), kNoError);
  restore_record();
  expect_fenced_producer(AddOffsetsToTxnRequest{session, kBillingGroup});
  EXPECT_EQ(fetch_offset().offset, 1);
}

TEST_F(RestoredCoordinator, ManyLostEpochsCostOneFailedStart) {
  back_up_record();
  for (int index = 0; index < 100; ++index) ASSERT_EQ(producer.initialize_producer(), kNoError);
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  restore_record();
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  expect_fenced_producer(producer.make_add(0));
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  commit_value("new");
  EXPECT_EQ(read_committed(0), Values{"new"});
}

TEST_F(RestoredCoordinator, ClockThatWentBackJoinsNoTransactions) {
  router.change_transaction(
      kTransactionalId, [](TransactionRecord& record) { record.position.number = 1ULL << 62U; });
  back_up_record();
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  restore_record();
  commit_value("new");
  EXPECT_EQ(read_committed(0), Values{"new"});
}

// Skipped epochs make such an epoch common.
TEST_F(Transactions, ProducerWithAHighEpochResumesInARecreatedTopic) {
  router.change_transaction(kTransactionalId, [this](TransactionRecord& record) {
    record.position.epoch = session.producer_epoch = partition::make_initial_epoch(kFirstUserTopic);
  });
  dynamic_cast<partition::Partition&>(router.get_machine(get_partition(0)))
      .set_config({.may_have_predecessor = true});
  session.sequences[0] = 100;
  EXPECT_NE(producer.write_record(0, "a"), kNoError);
  world.run_for(300ms);
  EXPECT_EQ(successor.write_record(0, "a"), kNoError);
}

TEST_F(RestoredCoordinator, LateRegistrationOfAnEndedTransactionFencesNobody) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.held_groups = {get_partition(0)};
  producer.send_request(producer.make_add(0));
  world.run_for(5ms);
  router.held_groups.clear();
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  ASSERT_EQ(successor.write_record(0, "b"), kNoError);
  router.release_requests();
  world.run_for(300ms);
  EXPECT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"a", "b"}));
}

}  // namespace
}  // namespace vrlog::kafka
