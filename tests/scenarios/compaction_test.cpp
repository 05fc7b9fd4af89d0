// A compacted partition whose members fail, return and move.
#include <absl/strings/match.h>

#include "compaction_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Checkpoints carry the records, so none of them has synced the replica's directories.
class CompactionOfCarriedRecords : public Compaction {
 protected:
  CompactionOfCarriedRecords() : Compaction(make_carrying_options()) {}

  static FaultClusterOptions make_carrying_options() {
    FaultClusterOptions options = make_options();
    options.node_options.storage.min_carrying_replica_count = 1;
    return options;
  }
};

TEST_F(CompactionOfCarriedRecords, FirstRangeFileSurvivesAPowerLoss) {
  cluster.create_topic("new", {{1, 2, 3}}, make_options().topic_config);
  append_texts(1, {"a=1", "b=1", "c=1"}, "new");
  // The command that names the file causes a checkpoint, which syncs the directories.
  ASSERT_TRUE(cluster.world.run_until([&] { return !read_range_files(1).empty(); }));
  const std::map<std::string, Buffer> files = read_range_files(1);
  cluster.get_node(1).machine.get_options().power_loss_mode = environment::PowerLossMode::kDropAll;
  cluster.power_off_nodes({1});
  EXPECT_TRUE(read_range_files(1) == files);
}

TEST_F(Compaction, KeepsAKeyDeletedOnAMemberThatMissedItsTombstone) {
  append_texts(1, {"deleted=1", "kept=1", "other=1"});
  cluster.run_for(5s);
  cluster.stop_nodes({1});
  append_texts(2, {"deleted"});
  append_keys(2, 10);
  cluster.run_for(10s);
  const Values expected = read_log(2);
  ASSERT_THAT(expected, SizeIs(12));
  cluster.start_nodes({1});
  cluster.wait_until([&] { return cluster.find_replica(1).at("role") == "primary"; }, "a handover");
  EXPECT_EQ(read_log(1), expected);
  expect_identical_files({1, 2, 3});
}

TEST_F(Compaction, CommitsNoRangeThatOnlyThePrimaryStores) {
  for (const int node : {2, 3}) {
    cluster.get_node(node).machine.set_disk_hook([](const environment::DiskOperation& operation) {
      const bool is_refused = operation.kind == environment::DiskOperationKind::kWrite &&
                              operation.path.find(".range") != std::string_view::npos;
      return is_refused ? environment::DiskFault::kNoSpace : environment::DiskFault::kNone;
    });
  }
  append_texts(1, {"a=1", "a=2", "b=1"});
  cluster.run_for(20s);
  cluster.power_off_nodes({1});
  EXPECT_THAT(read_log(2), ElementsAre("a=1", "a=2", "b=1"));
}

TEST_F(Compaction, RefillsAMemberBeforeItVotes) {
  append_keys(1, 40);
  cluster.run_for(10s);
  cluster.kill_nodes({3});
  cluster.get_node(3).wipe_disk();
  cluster.start_nodes({3});
  const auto is_backup = [&] {
    const Json replica = cluster.find_replica(3);
    EXPECT_TRUE(replica.is_null() || replica.at("is_damaged") == false);
    return !replica.is_null() && replica.at("role") == "backup";
  };
  cluster.run_for(10ms);
  cluster.wait_until(is_backup, "the refill");
  EXPECT_THAT(read_range_files(3), SizeIs(read_range_files(1).size()));
  expect_identical_files({1, 2, 3});
}

// Bug 4996. Node 3 keeps a range file that lacks "b=1", and that the group never commits.
TEST_F(Compaction, RefillsAMemberThatHasOnlyAnUncommittedRangeFile) {
  // The first compaction causes a checkpoint, and leaves no range file.
  append_texts(1, {"a=1", "a=2"});
  cluster.run_for(10s);
  ASSERT_THAT(read_range_files(3), IsEmpty());
  append_texts(1, {"b=1", "b=2", "c=1"});
  ASSERT_TRUE(cluster.world.run_until([&] { return !read_range_files(3).empty(); }));
  cluster.kill_nodes({1, 3});
  cluster.start_nodes({1});
  cluster.poll_admin(
      1, "topic.alter",
      {{"name", "events"}, {"config", {{"cleanup.policy", "delete"}}}, {"force", true}},
      Json::object());
  ASSERT_THAT(read_log(1), ElementsAre("a=2", "b=1", "b=2", "c=1"));
  const std::string range_path = read_range_files(3).begin()->first;
  const std::string replica_path = range_path.substr(0, range_path.rfind("-0/") + 3);
  for (const std::string& path : cluster.get_files(3).list_files()) {
    if (path.starts_with(replica_path) ? path != range_path
                                       : absl::StrContains(path, "/checkpoints/"))
      cluster.get_files(3).remove_tree(path);
  }
  cluster.start_nodes({3});
  cluster.run_for(30s);
  cluster.kill_nodes({1});
  EXPECT_THAT(read_log(3), ElementsAre("a=2", "b=1", "b=2", "c=1"));
}

TEST_F(Compaction, MovesWhileTheDonorCompacts) {
  append_keys(1, 40);
  cluster.call_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {4, 2, 3}}});
  for (std::uint32_t round = 2; round < 6; ++round) {
    append_keys(2, 40, round * 100);
    cluster.run_for(400ms);
  }
  cluster.move_partition({4, 2, 3});
  expect_identical_files({2, 3, 4});
  EXPECT_THAT(read_log(4), SizeIs(40));
}

TEST_F(Compaction, KeepsTheRateOfARebalance) {
  constexpr std::size_t kRate = 1024;
  for (const char* name : {"second", "third", "fourth"}) cluster.create_topic(name, {{1, 2, 3}});
  append_keys(1, 200);
  cluster.run_for(10s);
  cluster.call_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {1, 2, 4}}});
  cluster.call_admin(1, "rebalance.start", {{"bytes_per_second", kRate}});
  cluster.run_for(1s);
  const Duration start_time = cluster.world.get_elapsed_time();
  const std::map<std::string, Buffer> old_files = read_range_files(4);
  ASSERT_LT(old_files.size(), read_range_files(1).size() / 2);
  append_keys(1, 200, 1000);
  cluster.run_for(5s);
  std::size_t size = 0;
  for (const auto& [path, bytes] : read_range_files(4))
    size += old_files.contains(path) ? 0 : bytes.size();
  const std::size_t limit = 2 * kRate * ((cluster.world.get_elapsed_time() - start_time) / 1s);
  expect_known_bug(5201, [&] { EXPECT_LT(size, limit); });
}

TEST_F(Compaction, RepairsADifferentFileOnEachMember) {
  append_keys(1, 40);
  cluster.run_for(10s);
  const Values expected = read_log(1);
  cluster.stop_nodes({1, 2, 3});
  for (const int node : {1, 2, 3}) {
    const std::string path = std::next(read_range_files(node).begin(), node)->first;
    node == 1 ? cluster.get_files(node).remove_tree(path)
              : cluster.get_files(node).truncate_file(path, 100);
  }
  cluster.start_nodes({1, 2, 3});
  EXPECT_EQ(read_log(1), expected);
  cluster.poll_admin(1, "cluster.verify", {}, {{"is_consistent", true}});
  expect_identical_files({1, 2, 3});
}

// Bug 2234. Opening a directory as a file fails with an I/O error.
TEST_F(Compaction, ReportsAFileThatThePrimaryCannotOpen) {
  append_keys(1, 10);
  cluster.run_for(10s);
  append_texts(1, {"last=1"});
  cluster.run_for(10s);
  const Values expected = read_log(1);
  const std::string path = read_range_files(1).begin()->first;
  cluster.get_files(1).remove_tree(path);
  cluster.get_files(1).create_directories(path + "/entry");
  EXPECT_EQ(read_log(2), expected);
  cluster.run_for(1min);
  EXPECT_THAT(cluster.call_admin(1, "cluster.status").dump(),
              testing::HasSubstr("not repaired yet"));
}

TEST_F(Compaction, ReportsARangeThatEveryMemberHasLost) {
  append_keys(1, 10);
  cluster.run_for(10s);
  // The next pass frees the first segment, from which a member would rebuild the file.
  append_texts(1, {"last=1"});
  cluster.run_for(10s);
  for (const int node : {1, 2, 3})
    cluster.get_files(node).remove_tree(read_range_files(node).begin()->first);
  const Json result = cluster.call_admin(1, "cluster.verify");
  EXPECT_THAT(result.at("differences").dump(), testing::HasSubstr("compacted offsets [0, "));
  const auto response = cluster.try_request(1, make_fetch(0), kFetchVersion).value();
  EXPECT_NE(kafka::get_first_partition(response).error, protocol::kNoError);
  const Json salvaged =
      cluster.call_admin(1, "partition.read_replica",
                         {{"topic", "events"}, {"partition", 0}, {"node_id", 1}, {"offset", 0}});
  EXPECT_GT(salvaged.at("damage_end_offset"), 0);

  // Bug 2651.
  cluster.run_for(10s);
  const Json status = cluster.call_admin(1, "cluster.status");
  EXPECT_EQ(status.at("is_healthy"), false);
  EXPECT_EQ(status.at("is_restart_safe"), true);
  EXPECT_THAT(status.at("warnings").dump(),
              testing::HasSubstr("no member of events/0 can read its records at offset=0"));
  alter_topic("events", {{"cleanup.policy", "delete"}});
  cluster.retry_request(1, make_deletion(10));
  cluster.wait_for_status(1, {{"is_healthy", true}});
}

// Bug 2652. The partition remembers only the last five batches of a producer.
TEST_F(Compaction, FindsTheOriginalOfAnOldRetryAmongItsRemainingRecords) {
  const auto make_request = [](std::int32_t sequence, const Values& keys) {
    std::vector<partition::Record> records;
    for (const std::string& key : keys) records.push_back({.key = key, .value = "old"});
    const partition::BatchOptions options{
        .producer_id = 1, .producer_epoch = 0, .base_sequence = sequence};
    return protocol::ProduceRequest{
        .topics = {{"events", {{0, partition::build_batch(records, options)}}}}};
  };
  const auto send_retry = [&](std::int32_t sequence, const Values& keys) {
    return kafka::get_first_partition(cluster.try_request(1, make_request(sequence, keys)).value());
  };
  const std::vector<Values> batches{{"x", "a"}, {"b", "x"}, {"x", "x"}};
  for (const int index : {0, 1, 2})
    cluster.retry_request(1, make_request(2 * index, batches[index]));
  for (int sequence = 6; sequence < 11; ++sequence)
    cluster.retry_request(1, make_request(sequence, {"y"}));
  append_texts(1, {"x"});
  cluster.run_for(10s);
  for (const int index : {0, 1}) {
    const auto result = send_retry(2 * index, batches[index]);
    EXPECT_EQ(result.error, protocol::kNoError);
    EXPECT_EQ(result.base_offset, 2 * index);
  }
  EXPECT_NE(send_retry(0, {"x", "other"}).error, protocol::kNoError);
  EXPECT_TRUE(protocol::is_retriable(send_retry(4, batches[2]).error));
  EXPECT_THAT(read_log(1), ElementsAre("a=old", "b=old", "y=old", "x"));
}

TEST_F(Compaction, StartsOnlyAfterTheUndoDelay) {
  cluster.create_topic("plain", {{1, 2, 3}}, {{"max.compaction.lag.ms", 1}});
  append_texts(1, {"a=1", "a=2"}, "plain");
  for (const char* policy : {"compact", "delete", " delete, compact"}) {
    alter_topic("plain", {{"cleanup.policy", policy}});
    cluster.run_for(15s);
    EXPECT_THAT(read_log(1, "plain"), SizeIs(2));
  }
  cluster.run_for(10s);
  EXPECT_THAT(read_log(1, "plain"), ElementsAre("a=2"));
}

TEST_F(Compaction, AppliesRetentionOnlyWithTheDeletePolicyAndAfterTheDelay) {
  alter_topic("events", {{"retention.ms", 1000}});
  append_texts(1, {"a=1"});
  EXPECT_EQ(kafka::get_first_partition(cluster.try_request(1, make_deletion(1)).value()).error,
            protocol::kPolicyViolation);
  cluster.run_for(10s);
  alter_topic("events", {{"cleanup.policy", "delete"}});
  cluster.run_for(15s);
  EXPECT_THAT(cluster.read_values(1), SizeIs(1));
  cluster.run_for(10s);
  EXPECT_THAT(cluster.read_values(1), IsEmpty());
}

TEST_F(Compaction, RefusesARecordWithoutAKeyOrOutsideTheTimestampLimits) {
  const auto get_error = [&](const protocol::ProduceRequest& request) {
    return kafka::get_first_partition(cluster.try_request(1, request).value()).error.value;
  };
  EXPECT_EQ(get_error(make_append("value")), 87);
  alter_topic("events", {{"message.timestamp.before.max.ms", "1h"}});
  cluster.run_for(1s);
  EXPECT_EQ(get_error(make_keyed_append("a=1")), 32);
}

TEST_F(Compaction, BlocksARevertAndNamesTheRemedy) {
  const Result<Json> result = cluster.try_admin(1, "upgrade.revert", {{"format_version", 7}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("cleanup.policy of topic \"events\""));
}

}  // namespace
}  // namespace vrlog::control
