#include "test_replica.h"

namespace vrlog::partition {
namespace {

// Returns one batch of two records for each element of compressions.
Buffer make_mirrored(std::int64_t base_offset,
                     const std::vector<Compression>& compressions = {Compression::kNone},
                     bool has_append_time = false) {
  BufferBuilder output;
  for (const Compression compression : compressions) {
    append_mirrored_batch(output, make_batch(2, {.compression = compression}), Offset{base_offset},
                          has_append_time);
    base_offset += 2;
  }
  return output.finish();
}

Status validate_records(Buffer records, const BatchLimits& limits = {.is_mirror_target = true}) {
  const auto validity = validate_batch(records, limits);
  return validity ? Status::kOk : validity.error().status;
}

TEST(MirroredBatches, AreValidOnlyForMirrorTarget) {
  EXPECT_EQ(validate_records(make_mirrored(7, {Compression::kNone, Compression::kLz4}, true)),
            Status::kOk);
  EXPECT_EQ(validate_records(make_skip_batch(Offset{7}, INT32_MAX)), Status::kOk);
  EXPECT_EQ(validate_records(make_mirrored(0), {}), Status::kSealed);
  EXPECT_EQ(validate_records(make_batch()), Status::kSealed);
}

TEST(MirroredBatches, RefusesMalformedRecords) {
  BufferBuilder with_gap;
  for (const int offset : {0, 3}) with_gap.append(make_mirrored(offset));
  EXPECT_EQ(validate_records(with_gap.finish()), Status::kInvalidRecord);
  EXPECT_EQ(validate_records(make_mirrored(INT64_MAX - 2)), Status::kInvalidRecord);
  EXPECT_EQ(validate_records(make_skip_batch(Offset{0}, 0)), Status::kInvalidRecord);

  const Buffer valid = make_mirrored(0, {Compression::kNone, Compression::kZstd});
  EXPECT_TRUE(is_compressed(valid));
  EXPECT_EQ(validate_records(valid.slice(0, valid.size() - 1)), Status::kInvalidRecord);
  EXPECT_EQ(validate_records(valid, {.max_batch_size = valid.size() - 1, .is_mirror_target = true}),
            Status::kMessageTooLarge);
  EXPECT_EQ(validate_records(valid, {.max_decompressed_size = 300, .is_mirror_target = true}),
            Status::kMessageTooLarge);
  BufferBuilder damaged;
  damaged.append(valid);
  damaged.data()[damaged.size() - 1] ^= 1U;
  EXPECT_EQ(validate_records(damaged.finish()), Status::kCorruptMessage);
}

class MirrorTarget : public PartitionTest {
 protected:
  MirrorTarget() {
    primary.set_format(5);
    primary.set_config({.timestamp_type = TimestampType::kLogAppendTime, .is_mirror_target = true});
  }

  Status append_records(Buffer records) { return primary.append_batch(std::move(records)).status; }
  Offset get_end_offset() const { return primary.partition->get_offset_range().end; }
};

TEST_F(MirrorTarget, AdmitsEitherMirrorOrProducers) {
  EXPECT_EQ(append_records(make_batch()), Status::kSealed);
  EXPECT_EQ(append_records(make_mirrored(0)), Status::kOk);
  primary.set_config({});
  EXPECT_EQ(append_records(make_mirrored(2)), Status::kSealed);
  EXPECT_EQ(primary.append_batch(make_batch()).base_offset, Offset{2});
}

// Bug 1230.
TEST_F(MirrorTarget, GapBlocksTheRevertBeforeItCommits) {
  primary.set_format(8);
  const auto pending = primary.submit_batch(make_gap_batch(Offset{0}, Offset{3}));
  EXPECT_TRUE(
      primary.partition->find_revert_blocker(FormatVersion{7}).starts_with("mirrored gaps"));
  EXPECT_EQ(primary.wait_for_reply(pending).get_body().status, Status::kOk);
  EXPECT_TRUE(primary.partition->find_revert_blocker(FormatVersion{7}).starts_with("compacted"));
}

TEST_F(MirrorTarget, AppendsOnlyAtEndOffset) {
  const auto pending = primary.submit_batch(make_mirrored(0, {{}, {}}));
  for (const int offset : {0, 2, 5})
    EXPECT_EQ(append_records(make_mirrored(offset)), Status::kOffsetOutOfRange);
  EXPECT_EQ(primary.wait_for_reply(pending).get_body().status, Status::kOk);
  EXPECT_EQ(append_records(make_mirrored(4)), Status::kOk);
  EXPECT_EQ(get_end_offset(), Offset{6});
}

TEST_F(MirrorTarget, KeepsTimestampsAndTheirType) {
  append_records(make_mirrored(0));
  append_records(make_mirrored(2, {Compression::kNone}, true));
  std::vector<std::int64_t> timestamps;
  ASSERT_TRUE(for_each_record(primary.read_stored_batches(), [&](const Record& record) {
    timestamps.push_back(record.timestamp);
  }));
  EXPECT_EQ(timestamps, (std::vector<std::int64_t>{1000, 1001, 1001, 1001}));
}

TEST_F(MirrorTarget, SkipsOffsetsOnlyWhileEmpty) {
  constexpr std::int64_t kStep = INT32_MAX;
  for (int index = 0; index < 3; ++index)
    ASSERT_EQ(append_records(make_skip_batch(Offset{index * kStep}, kStep)), Status::kOk);
  EXPECT_EQ(append_records(make_skip_batch(Offset{0}, 5)), Status::kOffsetOutOfRange);
  EXPECT_EQ(append_records(make_mirrored(3 * kStep)), Status::kOk);
  EXPECT_EQ(append_records(make_skip_batch(get_end_offset(), 5)), Status::kInvalidRequest);
  primary.restart_replica();
  EXPECT_EQ(primary.partition->get_offset_range(),
            (vsr::OffsetRange{Offset{3 * kStep}, Offset{(3 * kStep) + 2}}));
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_F(MirrorTarget, SkipNeedsFormat5) {
  primary.set_format(4);
  EXPECT_EQ(append_records(make_skip_batch(Offset{0}, 5)), Status::kSealed);
}

}  // namespace
}  // namespace vrlog::partition
