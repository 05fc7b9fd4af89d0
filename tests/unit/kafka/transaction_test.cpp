#include "base/user_names.h"
#include "kafka/transaction/transaction_coordinator.h"
#include "kafka/transaction/transaction_state.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

TEST_F(Transactions, StableOffsetStopsAtTheOpenTransaction) {
  reader.call_broker(make_produce(0, "before"));
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  reader.call_broker(make_produce(0, "after"));
  EXPECT_EQ(read_committed(0), Values{"before"});
  EXPECT_EQ(get_stable_offset(0), 1);
  const auto beyond = get_first_partition(reader.call_broker(make_fetch(0, 2)));
  EXPECT_EQ(beyond.error, kNoError);
  EXPECT_TRUE(beyond.records.empty());
  EXPECT_EQ(beyond.high_watermark, 3);
  EXPECT_EQ(beyond.last_stable_offset, 1);

  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"before", "a", "after"}));
  EXPECT_EQ(get_stable_offset(0), 4);
}

TEST_F(Transactions, MarkerWakesAWaitingFetchWithItsAbortedRange) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  FetchRequest fetch = make_fetch(0, 0);
  fetch.max_wait_ms = 30'000;
  reader.send_request(fetch);
  world.run_for(100ms);
  ASSERT_TRUE(reader.frames.empty());
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_TRUE(world.run_until([&] { return !reader.frames.empty(); }, 100ms));
  const auto response = get_first_partition(reader.receive_response<FetchRequest>());
  EXPECT_EQ(response.last_stable_offset, 2);
  ASSERT_EQ(response.aborted_transactions.size(), 1);
  EXPECT_EQ(response.aborted_transactions[0].producer_id, session.producer_id);
}

TEST_F(Transactions, NodeWithAnOldFormatServesNoTransactionalRecord) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  backend.format_floor = FormatVersion{7};
  const auto response = get_first_partition(reader.call_broker(make_fetch(0, 0)));
  EXPECT_EQ(response.error, kNotLeaderOrFollower);
  EXPECT_TRUE(response.records.empty());
}

TEST_F(Transactions, BacklogIsFilteredFromEveryOffsetWithEveryLimit) {
  // By offset.
  std::map<std::int64_t, std::string> expected;
  for (int index = 0; index < 12; ++index) {
    const bool is_commit = index % 3 == 0;
    for (const std::string& value : {fmt::format("a{}", index), fmt::format("b{}", index)}) {
      ASSERT_EQ(producer.write_record(0, value), kNoError);
      if (is_commit) expected[reader.get_end_offset(0) - 1] = value;
      expected[get_first_partition(reader.call_broker(make_produce(0, "plain"))).base_offset] =
          "plain";
    }
    ASSERT_EQ(producer.send_with_retry(producer.make_end(is_commit)), kNoError);
  }
  for (std::int64_t offset = 0; offset < 60; ++offset) {
    Values values;
    for (auto next = expected.lower_bound(offset); next != expected.end(); ++next)
      values.push_back(next->second);
    for (const std::int32_t max_bytes : {1, 250, 1 << 20})
      ASSERT_EQ(read_committed(0, offset, max_bytes), values) << offset << " " << max_bytes;
  }
}

TEST_F(Transactions, ManyCommitsOfOneEpochNeedNoRetry) {
  Values expected;
  for (int index = 0; index < 50; ++index) {
    ASSERT_EQ(producer.write_record(0, expected.emplace_back("same")), kNoError);
    ASSERT_EQ(producer.commit_offset(index), kNoError);
    ASSERT_EQ(producer.commit_transaction(), kNoError);
  }
  EXPECT_EQ(read_committed(0), expected);
  EXPECT_EQ(fetch_offset().offset, 49);
  EXPECT_EQ(producer.retry_count, 0);
}

TEST_F(Transactions, FailoversAndATakeoverLoseNoParticipant) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.fail_over_coordinator();
  router.start_leader_epoch(get_partition(0), LeaderEpoch{2});
  run_takeover();
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  router.fail_over_coordinator();
  ASSERT_EQ(producer.write_record(1, "b"), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
  EXPECT_EQ(read_committed(1), Values{"b"});
  EXPECT_EQ(fetch_offset().offset, 5);
  EXPECT_EQ(producer.retry_count, 0);
}

TEST_F(Transactions, NextCoordinatorCompletesTheCommitAfterEachMarker) {
  for (std::int32_t index = 0; index < 3; ++index) {
    ASSERT_EQ(producer.write_record(index, "a"), kNoError);
    router.held_groups.insert(get_partition(index));
  }
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  for (std::int32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(describe_transaction().state, "PrepareCommit");
    router.held_requests.clear();
    router.held_groups.erase(get_partition(index));
    router.fail_over_coordinator();
    EXPECT_EQ(read_committed(index), Values{"a"});
  }
  EXPECT_EQ(describe_transaction().state, "CompleteCommit");
}

TEST_F(Transactions, NoErrorFollowsTheDecisionToCommit) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  const EndTxnRequest commit = producer.make_end(true);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  router.fail_over_coordinator();
  EXPECT_EQ(successor.send_once(commit), kNoError);
  EXPECT_EQ(successor.abort_transaction(), kInvalidTransactionState);
  ASSERT_EQ(successor.initialize_producer(), kNoError);
  EXPECT_EQ(producer.send_once(commit), kNoError);
}

// Bug 2971.
TEST_F(Transactions, RetryOfACommitSucceedsAfterCommitsOfLaterEpochs) {
  ASSERT_EQ(producer.write_record(0, "aborted"), kNoError);
  const EndTxnRequest fenced_commit = producer.make_end(true);
  std::vector<EndTxnRequest> commits;
  while (commits.size() <= kMaxCommittedProducerCount) {
    ASSERT_EQ(successor.initialize_producer(), kNoError);
    ASSERT_EQ(successor.write_record(1, "a"), kNoError);
    commits.push_back(successor.make_end(true));
    ASSERT_EQ(successor.commit_transaction(), kNoError);
    EXPECT_EQ(producer.send_once(fenced_commit), kProducerFenced);
  }
  router.fail_over_coordinator();
  for (std::size_t index = 0; index < commits.size(); ++index)
    EXPECT_EQ(producer.send_once(commits[index]), index > 0 ? kNoError : kProducerFenced) << index;
}

TEST_F(Transactions, UnknownOutcomeIsNotCoordinator) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.held_groups = {{kConsumerGroupTopic, 0}};
  producer.send_request(producer.make_end(true));
  world.run_for(5ms);
  router.fail_requests(vsr::Outcome::kUnknown);
  EXPECT_EQ(producer.receive_response<EndTxnRequest>().error, kNotCoordinator);
}

TEST_F(Transactions, FailedBatchHasNoOffset) {
  const auto response = get_first_partition(producer.call_broker(producer.make_batch(0, "a")));
  EXPECT_EQ(response.error, kInvalidTransactionState);
  EXPECT_EQ(response.base_offset, -1);
}

TEST_F(Transactions, TimeoutAbortsAndFencesDespiteFailovers) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  for (int index = 0; index < 8; ++index) {
    if (index < 4) {
      EXPECT_EQ(get_stable_offset(0), 0);
    }
    world.run_for(kTimeoutMs * 1ms / 4);
    router.fail_over_coordinator();
  }
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
  EXPECT_EQ(producer.send_once(producer.make_batch(0, "b")), kInvalidProducerEpoch);
  EXPECT_EQ(read_committed(0), Values{});
  EXPECT_EQ(fetch_offset().offset, -1);
  ASSERT_EQ(producer.initialize_producer(/*is_renewal=*/true), kNoError);
  EXPECT_EQ(producer.write_record(0, "c"), kNoError);
}

TEST_F(Transactions, NewInstanceFencesTheOldOne) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ProducerSession old_session = session;
  ProducerConnection zombie(*this, old_session);
  ASSERT_EQ(successor.initialize_producer(), kNoError);
  EXPECT_EQ(reader.get_end_offset(0), 2);
  EXPECT_EQ(zombie.commit_transaction(), kProducerFenced);
  EXPECT_EQ(zombie.call_broker(zombie.make_end(true), 1).error, kInvalidProducerEpoch);
  EXPECT_EQ(zombie.initialize_producer(/*is_renewal=*/true), kProducerFenced);
  EXPECT_EQ(read_committed(0), Values{});
}

TEST_F(Transactions, ExhaustedEpochGetsOneNewProducerId) {
  const std::int64_t first_id = session.producer_id;
  router.change_transaction(kTransactionalId, [this](TransactionRecord& record) {
    record.position.epoch = session.producer_epoch = INT16_MAX - 1;
  });
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  world.run_for(2 * kTimeoutMs * 1ms);
  EXPECT_EQ(describe_transaction().producer_epoch, INT16_MAX);
  const InitProducerIdRequest renewal = producer.make_init(/*is_renewal=*/true);
  const InitProducerIdResponse lost_response = producer.call_broker(renewal);
  router.fail_over_coordinator();
  ASSERT_EQ(successor.initialize_producer(/*is_renewal=*/true), kNoError);
  EXPECT_NE(session.producer_id, first_id);
  EXPECT_EQ(session.producer_id, lost_response.producer_id);
  EXPECT_EQ(session.producer_epoch, 0);
  ASSERT_EQ(successor.write_record(0, "b"), kNoError);
  ASSERT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"b"});
}

// As Flink does after a restart.
TEST_F(Transactions, AnotherProcessCommitsWithTheSavedEpoch) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  EXPECT_EQ(successor.commit_transaction(), kNoError);
  EXPECT_EQ(ProducerConnection(*this, session).commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

TEST_F(Transactions, PurgedTopicCountsAsEnded) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.held_groups = {get_partition(0)};
  router.deleted_topics = {kFirstUserTopic};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(describe_transaction().state, "CompleteCommit");
}

// Bug 4972.
TEST_F(Transactions, SealedParticipantsWithoutAPrimaryBlockNoLaterTransaction) {
  for (std::int32_t index = 0; index < 2; ++index) {
    ASSERT_EQ(producer.write_record(index, "a"), kNoError);
    router.held_groups.insert(get_partition(index));
    ASSERT_EQ(producer.commit_transaction(), kNoError);
  }
  EXPECT_EQ(producer.initialize_producer(), kConcurrentTransactions);
  router.sealed_groups = router.held_groups;
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  EXPECT_EQ(producer.send_once(producer.make_add(0)), kPolicyViolation);
  ASSERT_EQ(producer.write_record(2, "b"), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(2), Values{"b"});
}

// Bug 5912.
TEST_F(Transactions, AbortSucceedsAfterTheOnlyParticipantWasRefused) {
  router.sealed_groups = {get_partition(1)};
  for (const auto& [index, expected_error] :
       {std::pair(1, kPolicyViolation), std::pair(999, kUnknownTopicOrPartition)}) {
    ASSERT_EQ(producer.write_record(0, "a"), kNoError);
    ASSERT_EQ(producer.commit_transaction(), kNoError);
    EXPECT_EQ(producer.abort_transaction(), kInvalidTransactionState);
    EXPECT_EQ(producer.send_once(producer.make_add(index)), expected_error);
    router.fail_over_coordinator();
    EXPECT_EQ(producer.abort_transaction(), kNoError);
  }
  EXPECT_EQ(read_committed(0), (Values{"a", "a"}));
}

// Bug 4651.
TEST_F(Transactions, ReadersOfASealedPartitionGetTheDecisions) {
  ProducerSession other_session;
  ProducerConnection other{*this, other_session};
  const auto identity = other.call_broker(InitProducerIdRequest{"other", kTimeoutMs});
  other_session = {{"other", identity.producer_id, identity.producer_epoch}};
  ASSERT_EQ(other.write_record(0, "aborted"), kNoError);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.write_record(1, "b"), kNoError);
  router.get_host(get_partition(0)).has_seal = true;
  router.sealed_groups = {get_partition(0)};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{});
  ASSERT_EQ(other.abort_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(1, "c"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), Values{"a"});
  EXPECT_EQ(read_committed(1), Values{"b"});

  router.get_machine(get_partition(0)).stop_leading();
  router.get_machine(get_partition(0)).start_leading();
  router.fail_over_coordinator();
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(read_committed(0), Values{"a"});
}

// Bug 1651.
TEST_F(Transactions, DeletionOfAGroupOrItsOffsetsTearsNoTransaction) {
  const auto delete_group = [&] {
    return reader.call_broker(DeleteGroupsRequest{{kBillingGroup}}).groups.at(0).error;
  };
  ASSERT_EQ(producer.commit_offset(3), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  EXPECT_EQ(delete_group(), kNonEmptyGroup);
  const OffsetDeleteRequest deletion{kBillingGroup, {{kTopic, {{0}}}}};
  EXPECT_EQ(get_first_partition(reader.call_broker(deletion)).error, kGroupSubscribedToTopic);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, 5);

  // A plain commit replaces the pending one, which must not return after the deletion.
  ASSERT_EQ(producer.commit_offset(7), kNoError);
  OffsetCommitRequest plain_commit{kBillingGroup};
  plain_commit.topics = {{kTopic, {{.offset = 6}}}};
  ASSERT_EQ(producer.send_once(plain_commit), kNoError);
  EXPECT_EQ(delete_group(), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(fetch_offset().offset, -1);
}

// Bug 4972.
TEST_F(Transactions, DeletedTopicWithoutAPrimaryGetsItsMarkerAfterAnUndelete) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.held_groups = {get_partition(0)};
  router.restorable_topics = {kFirstUserTopic};
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.initialize_producer(), kNoError);
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(producer.add_group(), kNoError);
    ASSERT_EQ(producer.abort_transaction(), kNoError);
  }
  router.held_requests.clear();
  router.held_groups.clear();
  router.restorable_topics.clear();
  router.fail_over_coordinator();
  EXPECT_EQ(read_committed(0), Values{"a"});
}

TEST_F(Transactions, TransactionEndsOnAFullDiskAndBehindTheLogStart) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.write_record(0, "b"), kNoError);
  router.get_host(get_partition(0)).is_full = true;
  reader.call_broker(DeleteRecordsRequest{.topics = {{kTopic, {{0, 1}}}}});
  EXPECT_EQ(get_stable_offset(0), 1);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  EXPECT_EQ(get_stable_offset(0), 3);
  EXPECT_EQ(read_committed(0, 1), Values{});
}

TEST_F(Transactions, PendingOffsetIsUnstableUntilALaterCommitReplacesIt) {
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  EXPECT_EQ(fetch_offset().error, kUnstableOffsetCommit);
  EXPECT_EQ(fetch_offset(/*requires_stable=*/false).error, kNoError);
  OffsetCommitRequest plain_commit{kBillingGroup};
  plain_commit.topics = {{kTopic, {{.offset = 3}}}};
  ASSERT_EQ(producer.send_once(plain_commit), kNoError);
  EXPECT_EQ(fetch_offset().offset, 3);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(fetch_offset().offset, 3);
}

TEST_F(Transactions, AbortCostsOffsetsOneRetry) {
  producer.call_broker(ApiVersionsRequest{"apache-kafka-java", "4.0.0"});
  ASSERT_EQ(producer.commit_offset(5), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_EQ(producer.commit_offset(6), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  ASSERT_EQ(producer.commit_offset(7), kNoError);
  EXPECT_EQ(producer.retry_count, 1);
}

TEST_F(Transactions, OffsetsOfAnotherGenerationAreRefused) {
  ASSERT_EQ(producer.add_group(), kNoError);
  TxnOffsetCommitRequest commit = producer.make_commit(5);
  commit.generation = 3;
  commit.member_id = "gone";
  EXPECT_EQ(producer.send_once(commit), kIllegalGeneration);
}

TEST_F(Transactions, OperatorAbortsInEveryPartition) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  ASSERT_EQ(producer.write_record(1, "b"), kNoError);
  const auto producers = reader.call_broker(DescribeProducersRequest{{{kTopic, {0}}}});
  EXPECT_EQ(get_first_partition(producers).producers.at(0).transaction_start_offset, 0);
  EXPECT_EQ(reader.call_broker(ListTransactionsRequest{{"Ongoing"}}).transactions.size(), 1);
  const WriteTxnMarkersRequest request{
      {{session.producer_id, session.producer_epoch, false, {{kTopic, {0}}}}}};
  EXPECT_EQ(get_first_partition(reader.call_broker(request).markers.at(0)).error, kNoError);
  EXPECT_EQ(get_stable_offset(1), 2);
  EXPECT_EQ(producer.commit_transaction(), kProducerFenced);
}

// Bug 5206.
TEST_F(Transactions, AgeOfAnOpenTransactionSurvivesAChangeOfPrimary) {
  router.change_transaction(kTransactionalId,
                            [](TransactionRecord& record) { record.timeout_ms = 3'600'000; });
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  const auto& machine = dynamic_cast<partition::Partition&>(router.get_machine(get_partition(0)));
  for (std::int32_t epoch = 2; const Duration duration : {17s, 100s, 500s}) {
    EXPECT_LE(machine.get_idle_duration(),
              std::max<Duration>(machine.get_statistics().transaction_age / 4, 5s));
    world.run_for(duration);
    const Duration age = machine.get_statistics().transaction_age;
    router.start_leader_epoch(get_partition(0), LeaderEpoch{epoch++});
    EXPECT_GE(machine.get_statistics().transaction_age, age - std::max<Duration>(age / 5, 5s));
  }
}

TEST_F(Transactions, OperatorAbortsWhatTheCoordinatorHasLost) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  router.change_transaction(kTransactionalId, [](TransactionRecord& record) { record = {}; });
  const WriteTxnMarkersRequest request{
      {{session.producer_id, session.producer_epoch, false, {{kTopic, {0}}}}}};
  EXPECT_EQ(get_first_partition(reader.call_broker(request).markers.at(0)).error, kNoError);
  EXPECT_EQ(get_stable_offset(0), 2);
  EXPECT_EQ(read_committed(0), Values{});
}

TEST_F(Transactions, OnlyOpenTransactionsAndRecordsBlockARevert) {
  const auto blocks_revert = [this](GroupId group) {
    world.run_for(300ms);
    return !router.get_machine(group).find_revert_blocker(FormatVersion{7}).empty();
  };
  constexpr GroupId kCoordinator{kConsumerGroupTopic, 0};
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  EXPECT_TRUE(blocks_revert(kCoordinator));
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_FALSE(blocks_revert(kCoordinator));
  EXPECT_TRUE(blocks_revert(get_partition(0)));
  router.get_host(get_partition(0)).is_full = true;
  reader.call_broker(DeleteRecordsRequest{.topics = {{kTopic, {{0, 2}}}}});
  EXPECT_FALSE(blocks_revert(get_partition(0)));
}

TEST_F(Transactions, RefusesValuesBeyondTheLimitsAndUsersWithoutTheRight) {
  EXPECT_EQ(producer.send_once(InitProducerIdRequest{"a", 3'600'000}), kNoError);
  EXPECT_EQ(producer.send_once(InitProducerIdRequest{"a", 3'600'001}), kInvalidTransactionTimeout);
  EXPECT_EQ(producer.send_once(InitProducerIdRequest{std::string(1025, 'a'), 1}), kInvalidRequest);
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  backend.accounts[kWildcardUser].grants = {
      {.kind = ResourceKind::kTransactionalId, .right = Right::kWrite, .is_denied = true}};
  ++backend.generation;
  EXPECT_EQ(producer.send_once(producer.make_batch(0, "b")), kTransactionalIdAuthorizationFailed);
  EXPECT_EQ(producer.send_once(producer.make_commit(1)), kTransactionalIdAuthorizationFailed);
  EXPECT_EQ(producer.commit_transaction(), kTransactionalIdAuthorizationFailed);
}

TEST(TransactionState, ExpiresOnlyIdleIds) {
  TransactionState state;
  state.apply_change(TransactionChanged{"idle"});
  state.apply_change(TransactionChanged{"open", {.position = {.is_open = true}}});
  for (std::uint32_t hour = 0; hour < kTransactionalIdLifetimeHours; ++hour) state.record_hour();
  EXPECT_EQ(state.get_records().get_row_count(), 2);
  state.record_hour();
  EXPECT_EQ(state.get_records().find_value("idle"), nullptr);
  EXPECT_NE(state.get_records().find_value("open"), nullptr);
}

}  // namespace
}  // namespace vrlog::kafka
