// Transactions on a compacted partition whose members miss markers, move and are cut off.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "fault_cluster.h"
#include "kafka/protocol/transactions.h"
#include "known_bug.h"
#include "partition/record_batch.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;

// The coordinator of this ID is that of the consumer group "group".
constexpr const char* kTransactionalId = "group";

class ReplicatedTransaction : public testing::Test {
 protected:
  ReplicatedTransaction() {
    cluster.find_coordinator();
    const auto response =
        repeat_request(protocol::InitProducerIdRequest{kTransactionalId, 600'000});
    producer_ = {kTransactionalId, response.producer_id, response.producer_epoch};
  }

  static FaultClusterOptions make_options() {
    FaultClusterOptions options{.node_count = 4,
                                .topic_config = {{"cleanup.policy", "compact"},
                                                 {"delete.retention.ms", 0},
                                                 {"max.compaction.lag.ms", 1}}};
    // A member that returns needs a state transfer.
    options.node_options.entry_cache_size = 1024;
    options.node_options.transfer_chunk_size = 512;
    return options;
  }

  static protocol::KafkaError get_error(const auto& response) {
    if constexpr (requires { response.topics; }) {
      return kafka::get_first_partition(response).error;
    } else {
      return response.error;
    }
  }

  // Uses one connection, as the fences require.
  template <typename Request>
  typename Request::Response repeat_request(const Request& request, std::optional<int> node = {}) {
    kafka::TestConnection connection = cluster.connect_to(node.value_or(client_node));
    typename Request::Response response;
    const auto is_final = [&] {
      connection.send_request(request, Request::kApi.max_version);
      response = cluster.read_response<Request>(connection).value();
      return !protocol::is_retriable(get_error(response));
    };
    cluster.wait_until(is_final, Request::kApi.name);
    EXPECT_EQ(get_error(response), protocol::kNoError);
    return response;
  }

  void write_record(const std::string& key, const std::string& value) {
    repeat_request(make_add_partition("events"));
    const partition::Record record{.key = key, .value = value};
    const Buffer batch =
        partition::build_batch({&record, 1}, {.producer_id = producer_.producer_id,
                                              .producer_epoch = producer_.producer_epoch,
                                              .base_sequence = sequence_++,
                                              .attributes = storage::kTransactionalBit});
    repeat_request(protocol::ProduceRequest{.transactional_id = kTransactionalId,
                                            .topics = {{"events", {{0, batch}}}}});
  }

  protocol::AddPartitionsToTxnRequest make_add_partition(const std::string& topic) const {
    return {producer_, {{topic, {0}}}};
  }
  protocol::EndTxnRequest make_end(bool is_commit) const { return {producer_, is_commit}; }
  protocol::AddOffsetsToTxnRequest make_add_offsets() const { return {producer_, "group"}; }

  // Returns once the first of nodes leads.
  void move_coordinators(const NodeIds& nodes) {
    const std::string topic = "__consumer_offsets";
    const Json partitions =
        cluster.call_admin(1, "topic.describe", {{"name", topic}}).at("partitions");
    for (std::size_t index = 0; index < partitions.size(); ++index)
      cluster.poll_admin(1, "partition.move",
                         {{"topic", topic}, {"partition", index}, {"nodes", nodes}});
    cluster.wait_until([&] { return cluster.find_coordinator() == nodes.front(); }, "a handover");
    cluster.wait_until_recovered();
  }

  // Expects that compaction has removed every aborted record, and that no transaction is open.
  Values read_compacted_values(int node) {
    cluster.run_for(10s);
    Values values;
    for (std::int64_t offset = 0, end = 1; offset < end;) {
      protocol::FetchRequest request = make_fetch(offset);
      request.isolation_level = 1;
      const auto result = cluster.retry_request(node, request, kFetchVersion);
      end = result.high_watermark;
      EXPECT_EQ(result.last_stable_offset, end);
      EXPECT_THAT(result.aborted_transactions, testing::IsEmpty());
      if (result.records.empty()) break;
      for (Bytes rest = result.records; const auto batch = storage::take_batch(rest);) {
        offset = batch->get_end_offset().value;
        if (batch->is_marker()) continue;
        EXPECT_TRUE(partition::for_each_record(batch->get_bytes(), [&](const auto& record) {
          values.emplace_back(record.value.value());
        }));
      }
    }
    return values;
  }

  FaultCluster cluster{make_options()};
  int client_node = 4;

 private:
  protocol::TransactionRequest producer_;
  std::int32_t sequence_ = 0;
};

// Node 3 stops inside a transaction, and loses its peers once it has copied their range files.
class TransactionOfASurvivor : public ReplicatedTransaction {
 protected:
  // Returns the values that salvage copies from node 3 without a marker.
  Values salvage_unmarked_values(bool is_commit) {
    write_record("missed", "open");
    cluster.run_for(1s);
    cluster.stop_nodes({3});
    repeat_request(make_end(is_commit));
    for (int index = 0; index < 2; ++index) {
      write_record(fmt::format("later{}", index), make_filler(2000, index));
      repeat_request(make_end(true));
      cluster.run_for(10s);
    }
    const std::size_t file_count = count_range_files(1);
    cluster.start_nodes({3});
    EXPECT_TRUE(cluster.world.run_until([&] { return count_range_files(3) == file_count; }));
    cluster.cut_links({3}, {1, 2});
    cluster.run_for(5s);

    const Json reply =
        cluster.call_admin(3, "partition.read_replica",
                           {{"topic", "events"}, {"partition", 0}, {"node_id", 3}, {"offset", 0}});
    EXPECT_EQ(reply.at("compacted_end_offset"), 0) << "the reply is not from the kept segment";
    std::string batches;
    EXPECT_TRUE(absl::Base64Unescape(reply.at("batches").get<std::string>(), &batches));
    EXPECT_NE(batches, "");
    Values values;
    for (Bytes rest = to_bytes(batches); const auto batch = storage::take_batch(rest);) {
      if (batch->is_transactional()) continue;
      EXPECT_TRUE(partition::for_each_record(batch->get_bytes(), [&](const auto& record) {
        values.emplace_back(record.value.value());
      }));
    }
    return values;
  }

  std::size_t count_range_files(int node) {
    return std::ranges::count_if(cluster.get_files(node).list_files(),
                                 [](const std::string& path) { return path.ends_with(".range"); });
  }
};

// Bug 1241.
TEST_F(TransactionOfASurvivor, NeedsNoMarkerIfARangeFileHasItsRecord) {
  EXPECT_THAT(salvage_unmarked_values(true), ElementsAre("open"));
}

TEST_F(TransactionOfASurvivor, StaysUndecidedIfNoRangeFileHasItsRecord) {
  EXPECT_THAT(salvage_unmarked_values(false), testing::IsEmpty());
}

TEST_F(ReplicatedTransaction, MemberThatMissedARemovedMarkerServesTheSameDecision) {
  for (const bool is_commit : {false, true}) {
    write_record("missed", is_commit ? "committed" : "aborted");
    cluster.run_for(1s);
    cluster.stop_nodes({1});
    repeat_request(make_end(is_commit));
    write_record("missed", make_filler(2000, 1));
    repeat_request(make_end(false));
    write_record("later", "value");
    repeat_request(make_end(true));
    const Values expected = is_commit ? Values{"committed", "value"} : Values{"value"};
    ASSERT_EQ(read_compacted_values(2), expected);
    cluster.start_nodes({1});
    cluster.wait_until([&] { return cluster.find_replica(1).at("role") == "primary"; }, "a return");
    EXPECT_EQ(read_compacted_values(1), expected);
  }
}

TEST_F(ReplicatedTransaction, NewMemberEndsATransactionThatWasOpenDuringItsTransfer) {
  write_record("key", "committed");
  repeat_request(make_end(true));
  write_record("key", "aborted");
  cluster.move_partition({4, 2, 3});
  cluster.wait_until([&] { return cluster.find_replica(4).at("role") == "primary"; }, "a handover");
  repeat_request(make_end(false));
  write_record("other", "last");
  repeat_request(make_end(true));
  for (const int node : {1, 2, 3, 4})
    EXPECT_THAT(read_compacted_values(node), ElementsAre("committed", "last"));
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("is_consistent"), true);
}

TEST_F(ReplicatedTransaction, DeposedCoordinatorDecidesNothing) {
  write_record("key", "committed");
  const int deposed_node = cluster.find_coordinator();
  NodeIds other_nodes{1, 2, 3, 4};
  std::erase(other_nodes, deposed_node);
  cluster.cut_links({deposed_node}, other_nodes);
  const auto expect_unknown_outcome = [&](bool is_commit) {
    const auto response = cluster.try_request(deposed_node, make_end(is_commit));
    EXPECT_TRUE(!response || protocol::is_retriable(response->error));
  };
  expect_unknown_outcome(false);
  repeat_request(make_end(true), other_nodes.front());
  expect_unknown_outcome(true);
  cluster.heal_links();
  cluster.wait_until_recovered();
  EXPECT_THAT(read_compacted_values(deposed_node), ElementsAre("committed"));
}

TEST_F(ReplicatedTransaction, MarkerDoesNotReachARecreatedTopic) {
  write_record("key", "deleted");
  cluster.call_admin(1, "topic.delete", {{"name", "events"}});
  cluster.create_topic("events", {{1, 2, 3}});
  repeat_request(make_end(true));
  cluster.run_for(5s);
  EXPECT_EQ(cluster.append_value(1, "first"), 0);
}

// Bug 2206.
TEST_F(ReplicatedTransaction, CoordinatorWithOlderMetadataAddsAGroup) {
  move_coordinators({2, 4, 3});
  cluster.cut_links({4}, {1, 2, 3});
  cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"config", {{"retention.ms", "60d"}}}});
  cluster.run_for(1s);
  cluster.kill_nodes({1, 2});
  cluster.set_partitioned(3, 4, false);
  cluster.run_for(5s);
  ASSERT_EQ(cluster.try_request(4, protocol::FindCoordinatorRequest{.key = "group"})->node_id, 4);
  repeat_request(make_add_offsets());
  repeat_request(make_end(true));
}

// Bug 4213. With one member, the relay has no replica of the partition.
TEST_F(ReplicatedTransaction, UpdatesPassAFailedLinkBetweenTheTwoPrimaries) {
  move_coordinators({2, 3, 4});
  cluster.move_partition({4, 2, 3});
  for (const std::size_t member_count : {3, 1}) {
    cluster.call_admin(1, "topic.alter",
                       {{"name", "events"}, {"replicas", member_count}, {"force", true}});
    cluster.wait_until(
        [&] {
          return cluster.describe_partition(1).at("replicas").size() == member_count &&
                 cluster.find_replica(4).at("role") == "primary";
        },
        "the new members");
    cluster.wait_until_recovered();
    client_node = 3;
    const std::string value = std::to_string(member_count);
    write_record("first", value);
    cluster.cut_links({2}, {4});
    const MonotonicTime start_time = cluster.get_client_loop().get_monotonic_time();
    repeat_request(make_end(true));
    for (int index = 0; index < 20; ++index) {
      write_record("second", index % 2 == 0 ? value : "aborted");
      repeat_request(make_end(index % 2 == 0));
    }
    write_record("third", value);
    repeat_request(make_end(true));
    // Only the first update waits for the direct reply.
    EXPECT_LT(cluster.get_client_loop().get_monotonic_time() - start_time, 5s);
    EXPECT_EQ(read_compacted_values(3), Values(3, value));
    EXPECT_EQ(cluster.find_coordinator(), 2);
    EXPECT_EQ(cluster.find_replica(4).at("role"), "primary");
    cluster.heal_links();
    cluster.wait_until_recovered();
  }
}

TEST_F(ReplicatedTransaction, TopicAtAnOlderFormatIsRefused) {
  cluster.create_topic("audit", {{1, 2, 3}});
  cluster.poll_admin(1, "upgrade.revert", {{"topics", {"audit"}}, {"format_version", 7}});
  kafka::TestConnection connection = cluster.connect_to(client_node);
  protocol::KafkaError error;
  for (int attempt = 0; attempt < 5; ++attempt) {
    cluster.run_for(1s);
    connection.send_request(make_add_partition("audit"),
                            protocol::AddPartitionsToTxnRequest::kApi.max_version);
    error =
        get_error(cluster.read_response<protocol::AddPartitionsToTxnRequest>(connection).value());
  }
  expect_known_bug(5230, [&] { EXPECT_NE(error, protocol::kConcurrentTransactions); });
}

}  // namespace
}  // namespace vrlog::control
