// The limits of a coordinator partition, toward which open transactions count since bug 3201.
#include <list>

#include "base/user_names.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

constexpr std::size_t kMaxSize = 100'000;

class TransactionLimits : public Transactions {
 protected:
  TransactionLimits() {
    router.max_coordinator_size = kMaxSize;
    router.fail_over_coordinator();
  }

  static KafkaError send_large_offset(ProducerConnection& connection) {
    TxnOffsetCommitRequest commit = connection.make_commit(1);
    commit.topics[0].partitions[0].metadata = std::string(4000, 'x');
    const KafkaError error = connection.add_group();
    return error != kNoError ? error : connection.send_with_retry(commit);
  }

  // Starts a transaction of a new producer with write, until that is refused.
  void fill_coordinator(auto write) {
    KafkaError error = kNoError;
    while (error == kNoError && others.size() < 1000)
      error = write(others.emplace_back(*this, fmt::format("other-{}", others.size())));
    EXPECT_EQ(error, kPolicyViolation);
    EXPECT_LT(
        router.get_machine({kConsumerGroupTopic, 0}).save_snapshot(router.format_version).size(),
        kMaxSize);
  }

  std::list<OtherProducer> others;
};

TEST_F(TransactionLimits, PendingOffsetsOfAStoredPartitionAreBounded) {
  ASSERT_EQ(send_large_offset(producer), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  fill_coordinator(send_large_offset);
  for (OtherProducer& other : others) ASSERT_EQ(other.abort_transaction(), kNoError);
  world.run_for(5ms);
  EXPECT_EQ(send_large_offset(producer), kNoError);
}

TEST_F(TransactionLimits, ParticipantsAreBoundedAndOpenTransactionsStillEnd) {
  ASSERT_EQ(producer.write_record(0, "a"), kNoError);
  fill_coordinator([](OtherProducer& other) { return other.send_once(other.make_add(1)); });
  EXPECT_EQ(producer.write_record(0, "b"), kNoError);
  EXPECT_EQ(producer.commit_transaction(), kNoError);
  EXPECT_EQ(read_committed(0), (Values{"a", "b"}));
}

TEST_F(Transactions, GroupsOfOpenTransactionsCountTowardTheGroupLimit) {
  std::size_t group_count = 0;
  for (; group_count < 19'998; ++group_count) {
    OffsetCommitRequest commit{std::to_string(group_count)};
    commit.topics = {{kTopic, {{.offset = 1}}}};
    ASSERT_EQ(producer.send_once(commit), kNoError);
  }
  const auto commit_in_group = [this](const std::string& group_id) {
    TxnOffsetCommitRequest commit = producer.make_commit(2);
    commit.group_id = group_id;
    return producer.send_once(commit);
  };
  ASSERT_EQ(producer.add_group(), kNoError);
  for (const char* group_id : {"0", "first", "second", "first", "1"})
    EXPECT_EQ(commit_in_group(group_id), kNoError) << group_id;
  EXPECT_EQ(commit_in_group("third"), kPolicyViolation);
}

// Bug 5205. Only a listing that yields to other work can see the revocation.
TEST_F(Transactions, LongListingDoesNotBlockTheEventLoop) {
  constexpr std::size_t kIdCount = 5000;
  for (std::size_t index = 1; index < kIdCount; ++index)
    ASSERT_EQ(producer.send_once(InitProducerIdRequest{std::to_string(index), kTimeoutMs}),
              kNoError);
  EXPECT_EQ(reader.call_broker(ListTransactionsRequest{}).transactions.size(), kIdCount);

  router.held_groups = {{kConsumerGroupTopic, 0}};
  reader.send_request(ListTransactionsRequest{});
  world.run_for(5ms);
  router.release_requests();
  loop.start_background_job([this, step_count = 0]() mutable {
    if (++step_count < 10) return true;
    backend.accounts[kWildcardUser].grants = {
        {.kind = ResourceKind::kTransactionalId, .right = Right::kDescribe, .is_denied = true}};
    ++backend.generation;
    return false;
  });
  const std::size_t count = reader.receive_response<ListTransactionsRequest>().transactions.size();
  EXPECT_GT(count, 0);
  EXPECT_LT(count, kIdCount / 10);
}

// Bug 5205.
TEST_F(Transactions, ListingTakesItsIdsInPagesFromFormat9) {
  constexpr std::size_t kIdCount = 2000;
  std::multiset<std::string> expected_ids{
      reader.call_broker(ListTransactionsRequest{}).transactions.at(0).transactional_id};
  while (expected_ids.size() < kIdCount) {
    const std::string& id = *expected_ids.insert(fmt::format("{:x<1000}", expected_ids.size()));
    ASSERT_EQ(producer.send_once(InitProducerIdRequest{id, kTimeoutMs}), kNoError);
  }
  const auto list_ids = [this] {
    std::multiset<std::string> ids;
    for (const auto& row : reader.call_broker(ListTransactionsRequest{}).transactions)
      ids.insert(row.transactional_id);
    return ids;
  };
  EXPECT_TRUE(list_ids() == expected_ids);
  EXPECT_LT(router.max_reply_body_size, 300'000);
  backend.format_version = partition::kTransactionVersion;
  EXPECT_TRUE(list_ids() == expected_ids);
}

TEST_F(Transactions, ListingFailsIfARevertFollowsItsFirstPage) {
  for (int index = 0; index < 300; ++index)
    ASSERT_EQ(producer.send_once(InitProducerIdRequest{std::to_string(index), kTimeoutMs}),
              kNoError);
  router.held_groups = {{kConsumerGroupTopic, 0}};
  reader.send_request(ListTransactionsRequest{});
  world.run_for(5ms);
  backend.format_version = partition::kTransactionVersion;
  router.release_requests();
  EXPECT_EQ(reader.receive_response<ListTransactionsRequest>().error, kCoordinatorNotAvailable);
}

}  // namespace
}  // namespace vrlog::kafka
