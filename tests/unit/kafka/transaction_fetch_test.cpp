// The aborted_transactions of a Fetch response.
#include <gmock/gmock.h>

#include "transaction_fixture.h"

namespace vrlog::kafka {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// Bug 2204.
TEST_F(Transactions, CompactionBetweenTheReadsOfAFetchHidesNoCommittedRecord) {
  OtherProducer other(*this, "other");
  producer.uses_value_as_key = other.uses_value_as_key = true;
  ASSERT_EQ(producer.write_record(0, "aborted"), kNoError);
  ASSERT_EQ(other.write_record(0, "concurrent"), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_EQ(get_stable_offset(0), 1);

  FetchRequest fetch = make_fetch(0, 0);
  fetch.min_bytes = 1 << 16;
  fetch.max_wait_ms = 8000;
  TestClient consumer(*this);
  consumer.send_request(fetch);
  // The query and the first read pass, and the wait for more records is delayed.
  for (int step = 0; step < 3; ++step) {
    router.release_requests();
    router.held_groups = {get_partition(0)};
    world.run_for(5ms);
  }
  router.held_groups.clear();
  ASSERT_EQ(other.commit_transaction(), kNoError);
  ASSERT_EQ(producer.write_record(0, "committed"), kNoError);
  ASSERT_EQ(producer.commit_transaction(), kNoError);
  dynamic_cast<partition::Partition&>(router.get_machine(get_partition(0)))
      .set_config({.retention_ms = -1, .compaction = CompactionPolicy{.max_lag_ms = 1}});
  world.run_for(6s);
  ASSERT_THAT(get_first_partition(reader.call_broker(make_fetch(0, 0))).aborted_transactions,
              testing::IsEmpty());
  router.release_requests();
  world.run_for(3s);

  Values values;
  const std::int64_t offset =
      add_committed_values(get_first_partition(consumer.receive_response<FetchRequest>()), values);
  std::ranges::copy(read_committed(0, offset), std::back_inserter(values));
  EXPECT_THAT(values, ElementsAre("concurrent", "committed"));
}

// Bug 2205. KafkaJS takes at most one entry for each record, in the order of the list.
TEST_F(Transactions, EachAbortedEntryNamesItsFirstBatchInTheResponse) {
  OtherProducer inner(*this, "inner");
  ASSERT_EQ(producer.write_record(0, "0"), kNoError);
  ASSERT_EQ(inner.write_record(0, "1"), kNoError);
  ASSERT_EQ(producer.write_record(0, "2"), kNoError);
  ASSERT_EQ(inner.abort_transaction(), kNoError);
  ASSERT_EQ(inner.write_record(0, "4"), kNoError);
  ASSERT_EQ(inner.commit_transaction(), kNoError);
  ASSERT_EQ(producer.abort_transaction(), kNoError);
  ASSERT_EQ(get_stable_offset(0), 7);

  const auto list_aborted = [this](std::int64_t offset, std::int32_t max_bytes = 1 << 20) {
    return get_first_partition(reader.call_broker(make_fetch(0, offset, max_bytes)))
        .aborted_transactions;
  };
  const std::int64_t outer_id = session.producer_id;
  const std::int64_t inner_id = inner.producer_id;
  EXPECT_THAT(list_aborted(0), ElementsAre(FieldsAre(outer_id, 0), FieldsAre(inner_id, 1)));
  EXPECT_THAT(list_aborted(1), ElementsAre(FieldsAre(inner_id, 1), FieldsAre(outer_id, 2)));
  EXPECT_THAT(list_aborted(2), ElementsAre(FieldsAre(outer_id, 2), FieldsAre(inner_id, 3)));
  EXPECT_THAT(list_aborted(4), ElementsAre(FieldsAre(outer_id, 6)));
  EXPECT_THAT(list_aborted(1, /*max_bytes=*/1), ElementsAre(FieldsAre(inner_id, 1)));
}

// Bug 2205. KafkaJS takes an aborted record whose key is four zero bytes for the abort marker.
TEST_F(Transactions, FetchOfKafkajsHasNoAbortedBatchAndPassesTheirOffsets) {
  constexpr ApiVersion kKafkajsVersion = 11;
  OtherProducer other(*this, "other");
  for (const bool is_commit : {false, true, false, true}) {
    ASSERT_EQ(producer.write_record(0, is_commit ? "a" : "aborted"), kNoError);
    ASSERT_EQ(other.write_record(0, is_commit ? "aborted" : "b"), kNoError);
    ASSERT_EQ(producer.write_record(0, is_commit ? "c" : "aborted"), kNoError);
    ASSERT_EQ(other.send_with_retry(other.make_end(!is_commit)), kNoError);
    ASSERT_EQ(producer.send_with_retry(producer.make_end(is_commit)), kNoError);
  }
  ASSERT_EQ(get_stable_offset(0), 20);
  for (const std::int32_t max_bytes : {1, 250, 1 << 20}) {
    Values values;
    for (std::int64_t offset = 0; offset < 20;) {
      const auto response = get_first_partition(
          reader.call_broker(make_fetch(0, offset, max_bytes), kKafkajsVersion));
      EXPECT_THAT(response.aborted_transactions, testing::IsEmpty());
      const std::int64_t end_offset = add_committed_values(response, values);
      ASSERT_GT(end_offset, std::exchange(offset, end_offset));
      EXPECT_EQ(storage::BatchView(response.records).get_leader_epoch(), LeaderEpoch{1});
    }
    EXPECT_THAT(values, ElementsAre("b", "a", "c", "b", "a", "c")) << max_bytes;
  }
}

}  // namespace
}  // namespace vrlog::kafka
