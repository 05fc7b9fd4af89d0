// States of a coordinator in which a producer cannot start or end a transaction.
#include "../../scenarios/known_bug.h"
#include "kafka/transaction/transaction_coordinator.h"
#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

TEST_F(Transactions, IdleIdsBlockNoNewProducer) {
  const auto initialize_id = [&](std::size_t index) {
    return reader.call_broker(InitProducerIdRequest{std::to_string(index), kTimeoutMs}).error;
  };
  for (std::size_t index = 1; index < kMaxTransactionalIdCount; ++index)
    ASSERT_EQ(initialize_id(index), kNoError);
  // Longer than the longest transaction timeout.
  world.run_for(2h);
  TestClient client(*this);
  const KafkaError error = client.call_broker(InitProducerIdRequest{"new", kTimeoutMs}).error;
  expect_known_bug(4215, [&] { EXPECT_EQ(error, kNoError); });
}

TEST_F(Transactions, TransactionThatOpensWithTheLastStepOfARevertEnds) {
  ASSERT_EQ(producer.write_record(0, "value"), kNoError);
  backend.format_version = FormatVersion{partition::kTransactionVersion.value - 1};
  world.run_for(kTimeoutMs / 2 * 1ms);
  std::ignore = producer.abort_transaction();
  backend.format_version = partition::kTransactionVersion;
  const std::string state = describe_transaction().state;
  expect_known_bug(4233, [&] { EXPECT_NE(state, "Ongoing"); });
}

}  // namespace
}  // namespace vrlog::kafka
