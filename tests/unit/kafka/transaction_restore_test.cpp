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

TEST_F(RestoredCoordinator, CommitOfALostTransactionIsRefusedOrVisible) {
  commit_value("old");
  back_up_record();
  ASSERT_EQ(producer.write_record(0, "lost"), kNoError);
  restore_record();
  const bool is_acknowledged = producer.commit_transaction() == kNoError;
  const Values values = read_committed(0);
  expect_known_bug(1223, [&] { EXPECT_EQ(values.back() == "lost", is_acknowledged); });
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
