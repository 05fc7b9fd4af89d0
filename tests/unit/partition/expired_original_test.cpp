// Bug 148: a batch with the sequences of one whose records have expired.
#include "partition/snapshot.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

constexpr FormatVersion kVersion = get_first_version(Feature::kBatchCrcs);

Buffer make_idempotent_batch(std::int32_t sequence, std::int64_t timestamp = 1000) {
  return make_batch(1, {.producer_id = 7, .producer_epoch = 0, .base_sequence = sequence},
                    timestamp);
}

class ExpiredOriginals : public PartitionTest, public testing::WithParamInterface<TimestampType> {
 protected:
  static constexpr int kBatchCount = 7;

  ExpiredOriginals() {
    primary.set_format(kVersion.value);
    primary.set_config({.timestamp_type = GetParam()});
    for (int sequence = 0; sequence < kBatchCount; ++sequence)
      primary.append_batch(make_idempotent_batch(sequence));
    EXPECT_EQ(primary.run_query(DeleteRecordsRequest{Offset{kBatchCount}}).status, Status::kOk);
    EXPECT_TRUE(primary.write_checkpoint());
    primary.restart_replica();
    primary.start_view();
    primary.set_format(kVersion.value);
  }
};

TEST_P(ExpiredOriginals, RetriesGetTheirOffsets) {
  for (int sequence = kBatchCount - kProducerWindowSize; sequence < kBatchCount; ++sequence)
    EXPECT_EQ(primary.append_batch(make_idempotent_batch(sequence)).base_offset, Offset{sequence});
}

TEST_P(ExpiredOriginals, OtherRecordsAreStoredOrRefused) {
  EXPECT_EQ(primary.append_batch(make_idempotent_batch(kBatchCount - 2, 2000)).status,
            Status::kInvalidRecord);
  const Buffer batch = make_idempotent_batch(kBatchCount - 1, 2000);
  ASSERT_EQ(primary.wait_for_reply(primary.submit_batch(batch)).get_outcome(),
            vsr::Outcome::kNotExecuted);
  world.run_for(1ms);
  EXPECT_EQ(primary.append_batch(batch).base_offset, Offset{kBatchCount});
}

TEST_P(ExpiredOriginals, RevertLeavesTheStateThatItsSnapshotHolds) {
  const FormatVersion version = kVersion - 1;
  primary.set_format(version.value);
  ASSERT_TRUE(backup.partition->load_snapshot(primary.partition->save_snapshot(version), version));
  EXPECT_EQ(backup.partition->find_incremental_digest(version),
            primary.partition->find_incremental_digest(version));
  EXPECT_EQ(primary.append_batch(make_idempotent_batch(kBatchCount)).status, Status::kOk);
  primary.set_format(kVersion.value);
  EXPECT_EQ(primary.append_batch(make_idempotent_batch(kBatchCount + 1)).status, Status::kOk);
  for (const int sequence : {kBatchCount - 1, kBatchCount, kBatchCount + 1})
    EXPECT_EQ(primary.append_batch(make_idempotent_batch(sequence)).base_offset, Offset{sequence});
}

INSTANTIATE_TEST_SUITE_P(TimestampTypes, ExpiredOriginals,
                         testing::Values(TimestampType::kCreateTime,
                                         TimestampType::kLogAppendTime));

}  // namespace
}  // namespace vrlog::partition
