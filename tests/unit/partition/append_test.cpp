#include "partition/snapshot.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using Append = PartitionTest;

Buffer make_sequenced_batch(std::int32_t sequence, int record_count = 1, std::int16_t epoch = 0,
                            std::int64_t producer_id = 7) {
  return make_batch(
      record_count,
      {.producer_id = producer_id, .producer_epoch = epoch, .base_sequence = sequence});
}

TEST_F(Append, PacksWaitingBatchesIntoOneEntry) {
  const auto first = primary.submit_batch(make_batch(3), false);
  const auto second = primary.submit_batch(make_batch(2));
  ASSERT_EQ(primary.host.proposals.size(), 1);
  EXPECT_EQ(primary.host.proposals.front().offset_count, 5);
  EXPECT_FALSE(first.is_answered());
  primary.commit_proposals();
  EXPECT_EQ(first.get_body().base_offset, Offset{0});
  EXPECT_EQ(second.get_body().base_offset, Offset{3});
  const Buffer stored = primary.read_chunk(Offset{4})->bytes;
  EXPECT_EQ(BatchView(stored).get_base_offset(), Offset{3});
  EXPECT_EQ(BatchView(stored).get_leader_epoch(), LeaderEpoch{1});
}

TEST_F(Append, ReusesOffsetsAndSequencesOfDroppedEntries) {
  const auto dropped = primary.submit_batch(make_sequenced_batch(0, 2));
  primary.start_view();
  EXPECT_EQ(dropped.get_outcome(), vsr::Outcome::kNotExecuted);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0, 2)).base_offset, Offset{0});
}

TEST_F(Append, ReturnsOriginalOffsetAndTimeAfterFailoverAndRestart) {
  primary.set_config({.timestamp_type = TimestampType::kLogAppendTime});
  const std::int64_t append_time = primary.machine.get_wall_time().time_since_epoch().count();
  for (int sequence = 0; sequence < 6; ++sequence) {
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence)).append_time, append_time);
  }
  backup.copy_entries_from(primary);
  ASSERT_TRUE(backup.write_checkpoint());
  backup.restart_replica();
  backup.start_view();
  for (int sequence = 1; sequence < 6; ++sequence) {
    const AppendReply reply = backup.append_batch(make_sequenced_batch(sequence));
    EXPECT_EQ(reply.base_offset, Offset{sequence});
    EXPECT_EQ(reply.append_time, append_time);
  }
  EXPECT_EQ(backup.append_batch(make_sequenced_batch(0)).status, Status::kOutOfOrderSequence);
  EXPECT_EQ(backup.partition->get_offset_range().end, Offset{6});
  EXPECT_TRUE(for_each_record(backup.read_stored_batches(), [&](const Record& record) {
    EXPECT_EQ(record.timestamp, append_time);
  }));
}

TEST_F(Append, AnswersDuplicateOnlyAfterOriginalCommits) {
  primary.submit_batch(make_sequenced_batch(0));
  const auto duplicate = primary.submit_batch(make_sequenced_batch(0));
  EXPECT_FALSE(duplicate.is_answered());
  EXPECT_EQ(primary.wait_for_reply(duplicate).get_body().base_offset, Offset{0});
  EXPECT_EQ(primary.partition->get_offset_range().end, Offset{1});
}

Buffer make_batch_with_value(std::string_view value, std::int32_t sequence,
                             std::int64_t timestamp = 0,
                             Compression compression = Compression::kNone) {
  const std::array records{Record{.value = "first"},
                           Record{.timestamp = timestamp, .value = value}};
  return build_batch(records, {compression, 7, 0, sequence});
}

TEST_F(Append, DuplicateMayHaveOtherTimestampsAndCodec) {
  primary.append_batch(make_batch_with_value("a", 0));
  primary.append_batches(100);
  EXPECT_EQ(primary.append_batch(make_batch_with_value("a", 0, 5, Compression::kGzip)).base_offset,
            Offset{0});
}

TEST_F(Append, StoresOtherRecordsWithTheLastSequences) {
  primary.append_batch(make_batch_with_value("a", 0));
  const Buffer reused = make_batch_with_value("b", 0);
  EXPECT_EQ(primary.wait_for_reply(primary.submit_batch(reused)).get_outcome(),
            vsr::Outcome::kNotExecuted);
  const auto resubmitted = primary.submit_batch(reused);
  EXPECT_EQ(primary.wait_for_reply(resubmitted).get_body().base_offset, Offset{2});
  EXPECT_EQ(primary.append_batch(reused).base_offset, Offset{2});
  EXPECT_EQ(primary.append_batch(make_batch_with_value("c", 2)).base_offset, Offset{4});
  EXPECT_EQ(primary.append_batch(make_batch_with_value("d", 0)).status, Status::kInvalidRecord);
  EXPECT_EQ(primary.partition->get_offset_range().end, Offset{6});
}

TEST_F(Append, OversizedBatchWithReusedSequencesIsNoDuplicate) {
  const auto look_up_batch = [&](const Buffer& batch) {
    vsr::Request request = make_append_request(batch.slice(0, storage::kBatchHeaderSize));
    request.offset_count = 0;
    return primary.wait_for_reply(primary.submit_request<AppendReply>(request)).get_body().status;
  };
  primary.append_batch(make_sequenced_batch(0, 2));
  EXPECT_EQ(look_up_batch(make_sequenced_batch(0, 2)), Status::kOk);
  EXPECT_EQ(look_up_batch(make_batch_with_value("other", 0)), Status::kMessageTooLarge);
}

TEST_F(Append, DeposedPrimaryReportsNoSequenceError) {
  primary.append_batch(make_sequenced_batch(0));
  const auto call = primary.submit_batch(make_sequenced_batch(2));
  primary.fail_proposals(vsr::Outcome::kUnknown);
  EXPECT_EQ(call.get_outcome(), vsr::Outcome::kNotExecuted);
}

TEST_F(Append, ChecksSequenceAndEpoch) {
  primary.append_batch(make_sequenced_batch(0, 2, 1));
  const auto get_status = [&](std::int32_t sequence, std::int16_t epoch) {
    return primary.append_batch(make_sequenced_batch(sequence, 1, epoch)).status;
  };
  EXPECT_EQ(get_status(3, 1), Status::kRetry);
  world.run_for(30s);
  EXPECT_EQ(get_status(3, 1), Status::kOutOfOrderSequence);
  EXPECT_EQ(get_status(0, 1), Status::kOutOfOrderSequence);
  EXPECT_EQ(get_status(2, 0), Status::kInvalidProducerEpoch);
  EXPECT_EQ(get_status(2, 2), Status::kOutOfOrderSequence);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0, 2, 2)).base_offset, Offset{2});
  EXPECT_EQ(get_status(2, 1), Status::kInvalidProducerEpoch);
}

TEST_F(Append, BatchThatOvertakesRetryGetsNoSequenceError) {
  primary.append_batch(make_sequenced_batch(0));
  primary.submit_batch(make_sequenced_batch(1));
  primary.start_view();
  for (const int sequence : {2, 4}) {
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence)).status, Status::kRetry);
    world.run_for(29s);
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence)).status, Status::kRetry);
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence - 1)).status, Status::kOk);
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence)).base_offset, Offset{sequence});
  }
}

TEST_F(Append, SecondBatchDoesNotOvertakeLostFirstBatch) {
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).status, Status::kRetry);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(2)).status, Status::kRetry);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(2)).status, Status::kRetry);
  for (int sequence = 0; sequence < 3; ++sequence) {
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(sequence)).base_offset, Offset{sequence});
  }
}

TEST_F(Append, RetriedSecondBatchDoesNotOvertakeFirstBatch) {
  primary.set_format(4);
  primary.append_batch(make_sequenced_batch(0, 1, 0, 6));
  primary.run_tick(25h);
  ASSERT_EQ(primary.partition->get_statistics().producer_count, 0);
  for (int attempt = 0; attempt < 29; ++attempt) {
    EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).status, Status::kRetry);
    primary.run_tick(1s);
  }
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0)).base_offset, Offset{1});
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).base_offset, Offset{2});
}

void expect_quick_resumption(TestReplica& replica, std::int32_t sequence) {
  for (const int distance : {1, 1, 0}) {
    EXPECT_EQ(replica.append_batch(make_sequenced_batch(sequence + distance)).status,
              Status::kRetry);
  }
  replica.run_tick(300ms);
  EXPECT_EQ(replica.append_batch(make_sequenced_batch(sequence + 1)).status, Status::kRetry);
  EXPECT_EQ(replica.append_batch(make_sequenced_batch(sequence)).status, Status::kOk);
  EXPECT_EQ(replica.append_batch(make_sequenced_batch(sequence + 1)).status, Status::kOk);
}

TEST_F(Append, ExpiredProducerResumesInOrderAtEachFormat) {
  primary.append_batch(make_sequenced_batch(0));
  for (std::int32_t sequence = 1; const std::uint16_t version : {3, 4, 3}) {
    primary.set_format(version);
    EXPECT_TRUE(check_snapshot(primary.partition->save_snapshot(FormatVersion{version}),
                               FormatVersion{version}));
    primary.run_tick(25h);
    ASSERT_TRUE(primary.write_checkpoint());
    primary.restart_replica();
    primary.start_view();
    expect_quick_resumption(primary, std::exchange(sequence, sequence + 2));
  }
}

TEST_F(Append, ProducerOfDeletedTopicResumesInOrder) {
  primary.set_config({.may_have_predecessor = true});
  expect_quick_resumption(primary, 100);
}

TEST_F(Append, UnknownProducerContinuesAfterGapTimeoutAndWrapsItsSequence) {
  world.run_for(590s);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(INT32_MAX, 2)).status, Status::kRetry);
  // This tick commits an ExpireCommand.
  primary.run_tick(30s);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(INT32_MAX, 2)).base_offset, Offset{0});
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).base_offset, Offset{2});
}

TEST_F(Append, IgnoresSequenceWithoutProducerId) {
  primary.append_batch(make_sequenced_batch(0, 1, 0, -1));
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0, 1, 0, -1)).base_offset, Offset{1});
}

TEST_F(Append, FullDiskCausesNoSequenceError) {
  primary.append_batch(make_sequenced_batch(0));
  primary.host.is_full = true;
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0)).status, Status::kOk);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).status, Status::kStorageError);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(2)).status, Status::kStorageError);
  primary.host.is_full = false;
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(3)).status, Status::kRetry);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).base_offset, Offset{1});
}

TEST_F(Append, UnsequencedBatchDoesNotOvertakeRefusedPredecessor) {
  primary.host.is_full = true;
  EXPECT_EQ(primary.append_batch(make_batch()).status, Status::kStorageError);
  primary.host.is_full = false;
  world.run_for(1min);
  EXPECT_EQ(primary.append_batch(make_batch()).status, Status::kStorageError);
  primary.run_tick(100ms);
  EXPECT_EQ(primary.host.in_flight_refusal_count, 1);
  EXPECT_EQ(primary.append_batch(make_batch()).base_offset, Offset{0});
}

TEST_F(Append, SealedPartitionAcknowledgesNoDuplicateThatASalvageMayLack) {
  primary.append_batch(make_sequenced_batch(0));
  primary.host.has_seal = true;
  EXPECT_EQ(primary.submit_batch(make_sequenced_batch(0)).get_outcome(), vsr::Outcome::kUnknown);
  for (const Buffer& batch : {make_batch(), make_sequenced_batch(1), make_sequenced_batch(2)}) {
    EXPECT_EQ(primary.append_batch(batch).status, Status::kSealed);
  }
}

TEST_F(Append, SnapshotOmitsProposedAndRefusedBatches) {
  for (int id = 0; id < 50; ++id) primary.append_batch(make_sequenced_batch(0, 1, 0, id));
  primary.append_batch(make_sequenced_batch(9, 1, 0, 100));
  primary.submit_batch(make_sequenced_batch(0, 1, 0, 101));
  primary.submit_batch(make_sequenced_batch(0, 1, 1, 3));
  backup.copy_entries_from(primary);
  EXPECT_EQ(primary.save_snapshot(), backup.save_snapshot());
}

TEST_F(Append, IdleProducersExpire) {
  primary.append_batch(make_sequenced_batch(0, 1, 0, 1));
  primary.run_tick(23h);
  primary.append_batch(make_sequenced_batch(0, 1, 0, 2));
  EXPECT_EQ(primary.partition->get_statistics().producer_count, 2);
  primary.run_tick(2h);
  backup.copy_entries_from(primary);
  EXPECT_EQ(backup.partition->get_statistics().producer_count, 1);
  EXPECT_EQ(primary.save_snapshot(), backup.save_snapshot());
}

TEST_F(Append, ServesAndDeduplicatesManyShortLivedProducers) {
  constexpr std::int64_t kProducerCount = 120'000;
  TestReplica replica(world, "large", {});
  replica.set_config({});
  replica.start_view();
  for (std::int64_t id = 0; id < kProducerCount; ++id) {
    replica.submit_batch(make_sequenced_batch(0, 1, 0, id), id % 1000 == 999);
    replica.commit_proposals();
  }
  replica.run_tick(23h);
  for (std::int64_t id = 0; id < kProducerCount; id += 997) {
    EXPECT_EQ(replica.append_batch(make_sequenced_batch(0, 1, 0, id)).base_offset, Offset{id});
  }
  EXPECT_EQ(replica.append_batch(make_sequenced_batch(1)).base_offset, Offset{kProducerCount});
  TestReplica other(world, "other", {});
  other.copy_entries_from(replica);
  EXPECT_TRUE(other.save_snapshot() == replica.save_snapshot());
}

TEST_F(Append, FullProducerTableRefusesNewProducersUntilSomeExpire) {
  for (int sequence = 0; sequence < 5; ++sequence)
    primary.append_batch(make_sequenced_batch(sequence, 1, 0, 0));
  Snapshot snapshot = format::decode_value<Snapshot>(
                          primary.partition->save_snapshot(format::kFormat1), format::kFormat1)
                          .value();
  snapshot.producers.resize(kMaxProducerBatchCount / kProducerWindowSize, snapshot.producers[0]);
  for (std::int64_t id = 0; ProducerState & state : snapshot.producers) state.producer_id = id++;
  ASSERT_TRUE(primary.partition->load_snapshot(format::encode_value(snapshot, format::kFormat1),
                                               format::kFormat1));
  const Buffer extra_batch = make_sequenced_batch(0, 1, 0, kMaxProducerBatchCount);
  EXPECT_EQ(primary.append_batch(extra_batch).status, Status::kRetry);
  EXPECT_TRUE(primary.partition->get_statistics().is_producer_table_full);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0, 1, 0, 0)).base_offset, Offset{0});
  primary.run_tick(16min);
  EXPECT_EQ(primary.append_batch(extra_batch).status, Status::kOk);
}

TEST_F(Append, RejectsMalformedRequestsAndEntries) {
  vsr::Request request = make_append_request(make_batch(2));
  request.offset_count = 1;
  EXPECT_EQ(primary.submit_request<AppendReply>(request).get_body().status,
            Status::kInvalidRequest);
  request.operation = static_cast<std::uint8_t>(Operation::kFetch);
  EXPECT_EQ(primary.submit_request<FetchReply>(request).get_body().status, Status::kInvalidRequest);
  primary.append_batches(2);
  EXPECT_FALSE(backup.partition->apply_entry(primary.entries.back()));
}

TEST_F(PartitionTest, AppendsLargeBatchOnlyFromFormat5) {
  const std::string value(8 << 20, 'x');
  const Buffer batch = build_batch(std::array{Record{.value = value}});
  primary.set_format(4);
  EXPECT_EQ(primary.append_batch(batch).status, Status::kMessageTooLarge);
  primary.set_format(5);
  EXPECT_EQ(primary.append_batch(batch).base_offset, Offset{0});
}

class UndeletedTopic : public PartitionTest {
 protected:
  UndeletedTopic() {
    primary.set_format(4);
    primary.append_batch(make_sequenced_batch(0));
  }

  void undelete_topic(bool has_shared_name) {
    primary.set_config({.is_deleted = true});
    EXPECT_EQ(get_append_status(1), Status::kRetry);
    primary.set_config({.has_shared_name = has_shared_name, .min_leader_epoch = LeaderEpoch{201}});
    primary.run_tick(100ms);
  }

  Status get_append_status(std::int32_t sequence) {
    return primary.append_batch(make_sequenced_batch(sequence)).status;
  }
};

TEST_F(UndeletedTopic, DuplicateIsAcknowledgedOnlyAfterTheUndelete) {
  primary.set_config({.is_deleted = true});
  EXPECT_EQ(get_append_status(0), Status::kRetry);
  undelete_topic(false);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(0)).base_offset, Offset{0});
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(1)).base_offset, Offset{1});
}

TEST_F(UndeletedTopic, ProducerContinuesOnceAtItsLowestRefusedSequence) {
  undelete_topic(true);
  EXPECT_EQ(get_append_status(6), Status::kRetry);
  EXPECT_EQ(get_append_status(5), Status::kRetry);
  primary.run_tick(31s);
  EXPECT_EQ(get_append_status(6), Status::kRetry);
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(5)).base_offset, Offset{1});
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(6)).base_offset, Offset{2});
  EXPECT_EQ(primary.append_batch(make_sequenced_batch(5)).base_offset, Offset{1});
  EXPECT_EQ(get_append_status(8), Status::kRetry);
  primary.run_tick(31s);
  EXPECT_EQ(get_append_status(8), Status::kOutOfOrderSequence);
}

TEST_F(UndeletedTopic, RefusesGapIfNoOtherTopicHadItsName) {
  undelete_topic(false);
  EXPECT_EQ(get_append_status(5), Status::kRetry);
  primary.run_tick(31s);
  EXPECT_NE(get_append_status(5), Status::kOk);
}

}  // namespace
}  // namespace vrlog::partition
