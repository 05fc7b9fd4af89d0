// No repair, transfer, refill or restore may remove or overlook the last copy of compacted records.
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "compaction_cluster.h"
#include "known_bug.h"
#include "storage/space_monitor.h"

namespace vrlog::control {
namespace {

using environment::DiskFault;
using environment::DiskOperation;
using environment::DiskOperationKind;
using testing::HasSubstr;
using testing::SizeIs;

constexpr int kKeyCount = 40;
// With so many bytes available, a disk is nearly full and not full.
constexpr std::uint64_t kNearlyFullSize = 2 << 20;

class LastCompactedCopy : public Compaction {
 protected:
  // A returning member needs a state transfer unless its peers cache the entries.
  explicit LastCompactedCopy(std::size_t entry_cache_size = 1024)
      : Compaction(make_paused_options(entry_cache_size)) {}

  static FaultClusterOptions make_paused_options(std::size_t entry_cache_size) {
    FaultClusterOptions options = make_options();
    options.node_count = 5;
    options.control_nodes = {5};
    options.topic_config["min.compaction.lag.ms"] = 3'600'000;
    options.topic_config["max.compaction.lag.ms"] = 3'600'000;
    options.node_options.entry_cache_size = entry_cache_size;
    options.node_options.storage.wal_size = 1 << 20;
    options.node_options.storage.min_available_bytes = 1 << 20;
    options.node_options.storage.reserve_file_size = 64 << 10;
    return options;
  }

  // Each file then lacks some records, and the last batch has a segment of its own.
  void append_table() {
    append_keys(1, kKeyCount);
    for (int index = 0; index < kKeyCount; index += 3)
      append_texts(1, {fmt::format("key{}={}", index, make_filler(500, 1000 + index))});
    cluster.run_for(5s);
  }

  // The second pass frees the first segment.
  void compact_table() {
    cluster.call_admin(5, "topic.alter",
                       {{"name", "events"},
                        {"config", {{"min.compaction.lag.ms", 0}, {"max.compaction.lag.ms", 1}}},
                        {"force", true}});
    cluster.run_for(10s);
    append_texts(1, {"last=1"});
    cluster.run_for(10s);
    ASSERT_GT(read_range_files(1).size(), 3);
  }

  void remove_range_files(int node) {
    for (const auto& [path, bytes] : read_range_files(node))
      cluster.get_files(node).remove_tree(path);
  }

  // The damage exceeds what the block's parity corrects.
  void damage_first_file(int node, std::uint64_t position = 1000) {
    cluster.get_files(node).overwrite_bytes(read_range_files(node).begin()->first, position,
                                            to_bytes(make_filler(700, node)));
  }

  void remove_checkpoints(int node) {
    for (const std::string& path : cluster.get_files(node).list_files()) {
      if (absl::StrContains(path, "checkpoint")) cluster.get_files(node).remove_tree(path);
    }
  }

  void refuse_writes(int node, std::string_view path_part) {
    cluster.get_node(node).machine.set_disk_hook([path_part](const DiskOperation& operation) {
      const bool is_refused = operation.kind == DiskOperationKind::kWrite &&
                              operation.path.find(path_part) != std::string_view::npos;
      return is_refused ? DiskFault::kNoSpace : DiskFault::kNone;
    });
  }

  Json read_replica(int node, std::int64_t offset) {
    return cluster.call_admin(
        5, "partition.read_replica",
        {{"topic", "events"}, {"partition", 0}, {"node_id", node}, {"offset", offset}});
  }

  std::uint64_t measure_record_files(int node) {
    std::uint64_t size = 0;
    for (const std::string& path : cluster.get_files(node).list_files()) {
      if (absl::StrContains(path, "/segments/"))
        size += cluster.get_files(node).get_file_size(path);
    }
    return size;
  }

  bool is_in_sync(int node) {
    return std::ranges::count(cluster.describe_partition(5).at("in_sync_replicas"), Json(node)) > 0;
  }
};

class ReturningMember : public LastCompactedCopy, public testing::WithParamInterface<int> {
 protected:
  ReturningMember() : LastCompactedCopy(GetParam()) {}

  static std::uint64_t get_nearly_full_threshold() {
    const FaultClusterOptions options = make_paused_options(0);
    return storage::get_nearly_full_threshold(options.node_options.storage, 1);
  }

  // Stops node 3 before passes that replace its files. Returns the size of the larger copy.
  std::uint64_t miss_passes() {
    append_table();
    compact_table();
    cluster.stop_nodes({3});
    for (int index = 1; index < kKeyCount; index += 2)
      append_texts(1, {fmt::format("key{}={}", index, make_filler(500, 2000 + index))});
    cluster.run_for(10s);
    append_texts(1, {"last=2"});
    cluster.run_for(10s);
    return std::max(measure_record_files(1), measure_record_files(3));
  }

  // Node 3 returns with available_size, and exceeds copy_size by less than one range file.
  void expect_single_copy(std::uint64_t copy_size, std::uint64_t available_size) {
    cluster.get_files(3).set_capacity(cluster.get_files(3).get_used_bytes() + available_size);
    std::uint64_t peak_size = 0;
    cluster.start_nodes({3});
    std::ignore = cluster.world.run_until(
        [&] {
          std::uint64_t file_size = 0;
          for (const auto& [path, bytes] : read_range_files(3)) file_size += bytes.size();
          peak_size = std::max(peak_size, file_size);
          return false;
        },
        5s);
    EXPECT_LT(peak_size, copy_size + 4096);
    expect_identical_files({1, 2, 3});
  }
};

// Bug 1202.
TEST_P(ReturningMember, RestoresTheFilesThatAllOthersHaveLost) {
  append_table();
  cluster.stop_nodes({3});
  compact_table();
  const Values expected = read_log(1);
  for (const int node : {1, 2}) remove_range_files(node);
  cluster.start_nodes({3});
  cluster.run_for(30s);
  EXPECT_EQ(read_log(1), expected);
  cluster.poll_admin(5, "cluster.verify", {}, {{"is_consistent", true}});
  expect_identical_files({1, 2, 3});
}

// Bugs 1203 and 4202. Only the backup of node 3 has the commands, and none has their files.
TEST_P(ReturningMember, LosesNoRecordThatEveryBackupHolds) {
  append_table();
  std::map<int, environment::DiskImage> backups;
  cluster.stop_nodes({1, 2, 3});
  for (const int node : {1, 2}) backups[node] = cluster.get_files(node).capture_image();
  refuse_writes(3, ".range");
  cluster.start_nodes({1, 2, 3});
  compact_table();
  const Values expected = read_log(1);
  cluster.kill_nodes({1, 2, 3});
  cluster.get_node(3).machine.set_disk_hook(nullptr);
  backups[3] = cluster.get_files(3).capture_image();
  cluster.power_off_nodes({1, 2, 3});
  for (const auto& [node, image] : backups)
    cluster.get_files(node).restore_image(image, environment::RestoreLevel::kFile);
  cluster.start_nodes({1, 2, 3});
  cluster.run_for(10s);
  for (const int node : {1, 2, 3}) cluster.call_admin(node, "node.confirm_restore");
  cluster.run_for(30s);
  EXPECT_EQ(read_log(1), expected);
  expect_identical_files({1, 2, 3});
}

// Bug 4201.
TEST_P(ReturningMember, NeedsNoSpaceForASecondCopy) {
  const std::uint64_t copy_size = miss_passes();
  expect_single_copy(copy_size, kNearlyFullSize);
}

// Bug 1240.
TEST_P(ReturningMember, NeedsNoSpaceForASecondCopyThatWouldMakeItsDiskNearlyFull) {
  const std::uint64_t copy_size = miss_passes();
  expect_single_copy(copy_size, get_nearly_full_threshold() + (3 * copy_size / 4));
}

// Bug 1240. Appends and other transfers use the same disk.
TEST_P(ReturningMember, NeedsNoSpaceForASecondCopyWellAboveNearlyFull) {
  const std::uint64_t copy_size = miss_passes();
  expect_single_copy(copy_size, 3 * get_nearly_full_threshold() / 2);
}

INSTANTIATE_TEST_SUITE_P(EntryCacheSizes, ReturningMember, testing::Values(1024, 1 << 20));

// Bug 1204.
TEST_F(LastCompactedCopy, OnAReplicaWithoutItsCheckpointRepairsTheOthers) {
  append_table();
  compact_table();
  const Values expected = read_log(1);
  cluster.stop_nodes({1, 2, 3});
  for (const int node : {1, 2}) damage_first_file(node);
  remove_checkpoints(3);
  cluster.start_nodes({1, 2, 3});
  cluster.run_for(30s);
  EXPECT_EQ(read_log(1), expected);
  expect_identical_files({1, 2, 3});
}

// Bug 1204. A replica that cannot run rebuilds no file.
TEST_F(LastCompactedCopy, InTheSegmentsOfAReplicaWithoutItsCheckpointIsArchived) {
  append_table();
  cluster.stop_nodes({3});
  compact_table();
  for (const int node : {1, 2}) remove_range_files(node);
  remove_checkpoints(3);
  cluster.start_nodes({3});
  cluster.run_for(30s);
  EXPECT_THAT(cluster.get_files(3).list_files(),
              testing::Contains(testing::AllOf(HasSubstr(".unverified-"), HasSubstr(".segment"))));
}

// Bug 1205. Node 3 has copied the files, and loses its peers before its transfer ends.
TEST_F(LastCompactedCopy, OfAnUnfinishedTransferIsSalvaged) {
  append_table();
  cluster.stop_nodes({3});
  for (int index = 0; index < 20; ++index)
    append_texts(1, {fmt::format("later{}={}", index, make_filler(500, index))});
  compact_table();
  const std::size_t file_count = read_range_files(1).size();
  cluster.start_nodes({3});
  ASSERT_TRUE(cluster.world.run_until([&] { return read_range_files(3).size() == file_count; }));
  cluster.cut_links({3}, {1, 2});
  cluster.run_for(5s);
  for (const std::int64_t offset : {0, kKeyCount + 30}) {
    const Json reply = read_replica(3, offset);
    EXPECT_EQ(reply.at("start_offset"), 0);
    EXPECT_NE(reply.at("batches"), "") << "offset=" << offset;
    EXPECT_TRUE(reply.at("damage_end_offset").is_null()) << "offset=" << offset;
  }
}

// Node 3 misses the passes that replace all of its records, and their successors.
class InterruptedTransfer : public LastCompactedCopy {
 protected:
  void SetUp() override {
    append_table();
    compact_table();
    append_texts(1, {"uncompacted=1"});
    cluster.run_for(100ms);
    old_records = read_log(1);
    cluster.stop_nodes({3});
    append_keys(1, kKeyCount, 2000);
    append_texts(1, {"uncompacted=2", "last=2"});
    cluster.run_for(10s);
    append_texts(1, {"next=1"});
    cluster.run_for(10s);
    cluster.call_admin(
        5, "topic.alter",
        {{"name", "events"},
         {"config", {{"min.compaction.lag.ms", 3'600'000}, {"max.compaction.lag.ms", 3'600'000}}}});
    cluster.run_for(5s);
    for (int index = 0; index < 20; ++index)
      append_texts(1, {fmt::format("later{}={}", index, make_filler(500, index))});
    cluster.run_for(5s);
  }

  // Ends the transfer of node 3 once it has the files, and has begun to store the segments.
  void interrupt_transfer() {
    const std::int64_t start = read_replica(1, INT64_MAX).at("compacted_end_offset");
    const auto is_imported = [&](const std::string& path) {
      return path.ends_with(".segment") && std::stoll(path.substr(path.rfind('/') + 1)) >= start;
    };
    cluster.start_nodes({3});
    ASSERT_TRUE(cluster.world.run_until(
        [&] { return std::ranges::any_of(cluster.get_files(3).list_files(), is_imported); }));
    cluster.cut_links({3}, {1, 2});
    cluster.run_for(5s);
  }

  // Returns the records that salvage reads from node 3, which must report no damage.
  Values read_surviving_records() {
    Values texts;
    for (std::int64_t offset = 0, previous = -1; std::exchange(previous, offset) < offset;) {
      const Json reply = read_replica(3, offset);
      EXPECT_TRUE(reply.at("damage_end_offset").is_null()) << "offset=" << offset;
      std::string batches;
      EXPECT_TRUE(absl::Base64Unescape(reply.at("batches").get<std::string>(), &batches));
      if (batches.empty())
        offset = std::max<std::int64_t>(offset, reply.at("compacted_end_offset"));
      EXPECT_TRUE(
          partition::for_each_record(to_bytes(batches), [&](const partition::Record& record) {
            texts.push_back(fmt::format("{}={}", record.key.value(), record.value.value()));
            offset = record.offset.value + 1;
          }));
    }
    return texts;
  }

  void expect_old_and_new_records() {
    const Values records = read_surviving_records();
    EXPECT_THAT(records, testing::IsSupersetOf(old_records));
    EXPECT_THAT(records, testing::Contains("uncompacted=2"));
  }

  void expect_completed_transfer() {
    cluster.heal_links();
    cluster.wait_until([&] { return is_in_sync(3); }, "the transfer");
    expect_identical_files({1, 2, 3});
    EXPECT_LT(measure_record_files(3), measure_record_files(1) + 4096);
  }

  Values old_records;
};

// Bug 1234.
TEST_F(InterruptedTransfer, KeepsTheRecordsOfTheAppliedState) {
  interrupt_transfer();
  expect_old_and_new_records();
  expect_completed_transfer();
}

TEST_F(InterruptedTransfer, KeepsThemThroughAReboot) {
  interrupt_transfer();
  cluster.power_off_nodes({3});
  cluster.start_nodes({3});
  cluster.run_for(5s);
  expect_old_and_new_records();
  expect_completed_transfer();
}

// Bug 1240.
TEST_F(InterruptedTransfer, KeepsNoExpiredRecords) {
  std::vector<std::string> old_paths = cluster.get_files(3).list_files();
  std::erase_if(old_paths, [](const std::string& path) {
    return !path.ends_with(".segment") && !path.ends_with(".range");
  });
  ASSERT_THAT(old_paths, testing::Contains(testing::EndsWith(".segment")));
  ASSERT_THAT(old_paths, testing::Contains(testing::EndsWith(".range")));
  cluster.call_admin(
      5, "topic.alter",
      {{"name", "events"},
       {"config", {{"cleanup.policy", "compact,delete"}, {"retention.bytes", 20'000}}},
       {"force", true}});
  cluster.run_for(60s);
  ASSERT_GT(read_replica(1, INT64_MAX).at("start_offset"), old_records.size());
  ASSERT_THAT(read_range_files(1), testing::Not(testing::IsEmpty()));
  interrupt_transfer();
  EXPECT_THAT(cluster.get_files(3).list_files(),
              testing::Each(testing::Not(testing::AnyOfArray(old_paths))));
  expect_completed_transfer();
}

TEST_F(InterruptedTransfer, OnANearlyFullDiskNamesTheRevisionThatItHasNotApplied) {
  cluster.get_files(3).set_capacity(cluster.get_files(3).get_used_bytes() + kNearlyFullSize);
  interrupt_transfer();
  EXPECT_THAT(read_surviving_records(), testing::Not(testing::Contains(old_records.front())));
  EXPECT_GT(read_replica(3, old_records.size() * 2).at("revision"),
            read_replica(3, INT64_MAX).at("revision"));
  expect_completed_transfer();
}

// Bug 1206.
TEST_F(LastCompactedCopy, IsNotHiddenByTheMissingFileOfAReplicaWithoutItsCheckpoint) {
  append_table();
  compact_table();
  cluster.stop_nodes({1, 2, 3});
  const std::string path = std::next(read_range_files(3).begin())->first;
  const std::string name = path.substr(path.rfind('/') + 1);
  cluster.get_files(3).remove_tree(path);
  remove_checkpoints(3);
  cluster.start_nodes({3});
  cluster.run_for(5s);
  EXPECT_EQ(read_replica(3, std::stoll(name)).at("damage_end_offset"), std::stoll(name.substr(21)));
}

// Bug 1207.
TEST_F(LastCompactedCopy, IsCombinedFromDifferentlyDamagedBlocks) {
  append_table();
  compact_table();
  const Values expected = read_log(1);
  for (const int node : {1, 2, 3}) damage_first_file(node, (node * 800) - 600);
  EXPECT_EQ(read_log(1), expected);
  cluster.poll_admin(5, "cluster.verify", {}, {{"is_consistent", true}});
  expect_identical_files({1, 2, 3});
}

// Bug 2201.
TEST_F(LastCompactedCopy, RemembersItsDamageAfterARestart) {
  append_table();
  compact_table();
  refuse_writes(3, ".range");
  damage_first_file(3);
  ASSERT_EQ(cluster.call_admin(5, "cluster.verify").at("is_consistent"), false);
  cluster.power_off_nodes({3});
  cluster.get_node(3).machine.set_disk_hook(nullptr);
  cluster.start_nodes({3});
  cluster.run_for(5s);
  EXPECT_TRUE(read_range_files(3).begin()->second == read_range_files(1).begin()->second);
  EXPECT_THAT(cluster.get_files(3).list_files(), testing::Each(testing::Not(HasSubstr("damaged"))));
}

// Bug 2202.
TEST_F(LastCompactedCopy, IsAwaitedByAMemberThatBootsBeforeItsPeers) {
  append_table();
  compact_table();
  cluster.stop_nodes({1, 2, 3});
  cluster.get_files(3).remove_tree(read_range_files(3).begin()->first);
  refuse_writes(3, ".range");
  cluster.start_nodes({3});
  cluster.run_for(60s);
  cluster.start_nodes({1, 2});
  cluster.run_for(10s);
  EXPECT_FALSE(is_in_sync(3));
  cluster.get_node(3).machine.set_disk_hook(nullptr);
  cluster.wait_until([&] { return is_in_sync(3); }, "the repair");
}

TEST_F(LastCompactedCopy, ThatEveryMemberHasLostDelaysNoRestartBesideAFailedMember) {
  cluster.call_admin(5, "topic.alter", {{"name", "events"}, {"replicas", 5}, {"force", true}});
  cluster.move_partition({1, 2, 3, 4, 5});
  append_table();
  compact_table();
  for (const int node : {1, 2, 3, 4, 5})
    cluster.get_files(node).remove_tree(read_range_files(node).begin()->first);
  ASSERT_EQ(cluster.call_admin(5, "cluster.verify").at("is_consistent"), false);
  cluster.run_for(30s);
  ASSERT_TRUE(is_in_sync(3));
  cluster.kill_nodes({4});
  cluster.stop_nodes({3});
  cluster.start_nodes({3});
  cluster.run_for(30s);
  expect_known_bug(4255, [&] { EXPECT_TRUE(is_in_sync(3)); });
}

// Bug 4203.
TEST_F(LastCompactedCopy, ExpiresOnABackupWithAFullDisk) {
  append_table();
  compact_table();
  cluster.get_files(3).set_capacity(cluster.get_files(3).get_used_bytes());
  cluster.run_for(10s);
  for (int index = 0; index < 10; ++index) append_texts(1, {"last=" + make_filler(500, index)});
  cluster.call_admin(5, "topic.alter",
                     {{"name", "events"},
                      {"config", {{"cleanup.policy", "compact,delete"}, {"retention.ms", 1000}}},
                      {"force", true}});
  cluster.run_for(60s);
  ASSERT_THAT(read_range_files(1), testing::IsEmpty());
  EXPECT_THAT(read_range_files(3), SizeIs(0));
}

}  // namespace
}  // namespace vrlog::control
