#include <nlohmann/json.hpp>

#include "storage/report.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::RestoreLevel;
using format::kFormat1;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr FormatVersion kNextFormat{2};

class DataDirectoryTest : public testing::Test, public TestNode {
 protected:
  DataDirectoryTest() {
    options.support = {.versions = {kFormat1, kNextFormat},
                       .fingerprints = {{kFormat1, Checksum{1}}, {kNextFormat, Checksum{2}}}};
    create_groups(2);
    write_checkpoint();
    write_entries({0});
  }

  void write_checkpoint() {
    write_entries({0});
    host->apply_entries(make_group(0));
    host->start_checkpoint(make_group(0));
    wait_until_idle();
  }

  void set_format_levels(FormatVersion level, FormatVersion floor) {
    host->get_node_store().set_format_levels(level, floor, nullptr);
    host->get_store().set_format_level(level);
    world.run_for(1s);
  }

  Result<> purge_newer_formats() {
    std::optional<Result<>> result;
    host->get_store().purge_newer_formats(kFormat1, [&](Result<> value) { result = value; });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  void damage_slot(std::uint32_t index) {
    for (int copy = 0; copy < 3; ++copy) {
      get_files().flip_bit(fmt::format("/data/shard-0/records-{}", copy), (index * kSlotSize) + 30);
    }
  }

  // Also adds repairable damage, which a refused boot must leave as it is.
  void expect_refusal(ErrorCode code, const std::string& text) {
    machine.power_off();
    get_files().flip_bit("/data/node-3", 40);
    const Checksum before = get_files().compute_content_checksum();
    const Result<> result = boot_node();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code);
    EXPECT_THAT(result.error().message, HasSubstr(text));
    EXPECT_EQ(get_files().compute_content_checksum(), before);
  }
};

TEST_F(DataDirectoryTest, RefusesMissingAndLockedDirectories) {
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  EXPECT_THAT(inspect_directory(disk, options).error().message, HasSubstr("in use"));
  options.path = "/unmounted";
  EXPECT_EQ(inspect_directory(disk, options).error().code, ErrorCode::kRefused);
  EXPECT_FALSE(get_files().has_path(options.path));
}

TEST_F(DataDirectoryTest, RefusesAnotherNodesDirectory) {
  options.node_id = NodeId{2};
  expect_refusal(ErrorCode::kRefused, "belongs to node_id=1, not node_id=2");
}

TEST_F(DataDirectoryTest, RefusesAShardOfAnotherDirectory) {
  TestNode other(2);
  other.create_groups(1);
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const std::string path = fmt::format("/data/shard-0/records-{}", copy);
    get_files().overwrite_bytes(path, 0, other.get_files().read_file(path));
  }
  expect_refusal(ErrorCode::kRefused, "another data directory");
}

TEST_F(DataDirectoryTest, NeverFormatsADirectoryThatLostItsNodeRecord) {
  for (int copy = 0; copy < 3; ++copy) get_files().remove_tree(fmt::format("/data/node-{}", copy));
  expect_refusal(ErrorCode::kRefused, "all four copies");
}

TEST_F(DataDirectoryTest, ReportsTheReadErrorOfTheLastCopyOfTheNodeRecord) {
  using environment::DiskFault;
  for (const int copy : {1, 2}) get_files().remove_tree(fmt::format("/data/node-{}", copy));
  // The read of node-0 fails, and so does its repetition for the first block.
  machine.set_disk_hook([read_count = 0](const environment::DiskOperation& operation) mutable {
    const bool is_read = operation.kind == environment::DiskOperationKind::kRead;
    return is_read && read_count++ < 2 ? DiskFault::kError : DiskFault::kNone;
  });
  expect_refusal(ErrorCode::kIo, "a later read of position=0 succeeded");
}

TEST_F(DataDirectoryTest, RefusesAChangedSchema) {
  options.support.fingerprints[kFormat1] = Checksum{9};
  expect_refusal(ErrorCode::kUnsupportedVersion, "fingerprint");
}

TEST_F(DataDirectoryTest, RefusesABuildThatIsTooNew) {
  options.support.versions.min = kNextFormat;
  expect_refusal(ErrorCode::kUnsupportedVersion, "upgrade finalize");
}

TEST_F(DataDirectoryTest, FloorRefusesAnOlderBuild) {
  set_format_levels(kFormat1, kNextFormat);
  options.support.versions.max = kFormat1;
  expect_refusal(ErrorCode::kUnsupportedVersion, "upgrade revert");
}

TEST_F(DataDirectoryTest, UnknownVersionInOneCopyIsNotOutvoted) {
  host->version = kNextFormat;
  world.run_for(1s);
  machine.inject_fault_after(1, environment::DiskFault::kKill);
  host->advance_view(make_group(1));
  wait_until_idle();
  options.support.versions.max = kFormat1;
  expect_refusal(ErrorCode::kUnsupportedVersion, "records-0: format version=2 is outside");
}

TEST_F(DataDirectoryTest, UnknownVersionInTheWalIsNotDamage) {
  host->version = kNextFormat;
  write_entries({1});
  options.support.versions.max = kFormat1;
  expect_refusal(ErrorCode::kUnsupportedVersion, "wal: format version=2 is outside");
}

TEST_F(DataDirectoryTest, OlderBuildBootsAfterAPurge) {
  set_format_levels(kNextFormat, kNextFormat);
  write_entries({1});
  host->version = kNextFormat;
  write_checkpoint();
  EXPECT_THAT(purge_newer_formats().error().message, HasSubstr("group=16-0 has a checkpoint"));

  write_entries({0});
  host->apply_entries(make_group(0));
  host->version = kFormat1;
  ASSERT_TRUE(purge_newer_formats());
  set_format_levels(kFormat1, kFormat1);
  options.support.versions.max = kFormat1;
  restart_node();
  verify_promises(directory.shards[0], expected, false);
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(DataDirectoryTest, NewerWalEntryIsReportedAfterACrash) {
  host->version = kNextFormat;
  write_entries({1});
  restart_node();
  EXPECT_EQ(host->get_store().get_newest_version(), kNextFormat);
}

TEST_F(DataDirectoryTest, OlderWalWritesAreReportedAfterACrash) {
  set_format_levels(kNextFormat, kNextFormat);
  restart_node();
  EXPECT_TRUE(host->get_store().has_writes_below(kNextFormat));
  EXPECT_FALSE(host->get_store().has_writes_below(kFormat1));
}

TEST_F(DataDirectoryTest, CopiedDirectoryStaysRestoredAcrossCrashesAtEveryMutation) {
  const DiskId original_disk_id = directory.node.disk_id;
  machine.power_off();
  const environment::DiskImage image = get_files().capture_image();
  bool has_crashed = true;
  for (std::uint64_t count = 0; has_crashed; ++count) {
    machine.power_off();
    get_files().restore_image(image, RestoreLevel::kFile);
    machine.inject_fault_after(count, environment::DiskFault::kPowerLoss);
    has_crashed = !boot_node();
    machine.inject_fault_after(0, environment::DiskFault::kNone);
    restart_node();
    EXPECT_NE(directory.node.disk_id, original_disk_id);
    EXPECT_TRUE(get_damage(0).is_restored && get_damage(1).is_restored);
    EXPECT_THAT(get_recovered_ops(0), ElementsAre(2));
  }
  EXPECT_FALSE(directory.is_restored);
}

TEST_F(DataDirectoryTest, DetectsRecordsThatAreOlderThanTheWal) {
  for (const int entry_count : {1, 100}) {
    const Buffer old_records = get_files().read_file("/data/shard-0/records-0");
    host->advance_view(make_group(1));
    wait_until_idle();
    for (int index = 0; index < entry_count; ++index) {
      write_entries({1});
      host->apply_entries(make_group(1));
    }
    machine.power_off();
    for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
      get_files().overwrite_bytes(fmt::format("/data/shard-0/records-{}", copy), 0, old_records);
    }
    restart_node();
    EXPECT_TRUE(get_damage(1).is_restored) << "entry_count=" << entry_count;
  }
}

TEST_F(DataDirectoryTest, RollbackReportedByAPeerMarksReplicas) {
  restart_node();
  EXPECT_FALSE(get_damage(0).is_restored);
  host->get_node_store().mark_restored(generate_disk_id(process->get_loop()), nullptr);
  world.run_for(1s);
  restart_node();
  EXPECT_TRUE(get_damage(0).is_restored);
}

TEST_F(DataDirectoryTest, MissingReplicaDirectoryDamagesOnlyThatReplica) {
  get_files().remove_tree("/data/shard-0/16-0");
  restart_node();
  restart_node();
  EXPECT_TRUE(get_recovered(0).is_checkpoint_lost);
  EXPECT_FALSE(get_recovered(1).is_checkpoint_lost);
  EXPECT_TRUE(get_files().has_path(host->get_store().get_segment_directory(make_group(0))));
}

TEST_F(DataDirectoryTest, LostRecordIsRememberedUntilTheReplicaIsCreatedAgain) {
  const DiskId disk_id = directory.node.disk_id;
  damage_slot(1);
  restart_node();
  restart_node();
  EXPECT_FALSE(get_recovered(0).state);
  EXPECT_EQ(get_damage(1), format::LogDamage{});
  EXPECT_EQ(directory.node.disk_id, disk_id);
  host->create_replica(make_group(0));
  wait_until_idle();
  restart_node();
  verify_promises(directory.shards[0], expected, false);
}

TEST_F(DataDirectoryTest, ForgottenReplicaChangesTheDiskId) {
  const DiskId disk_id = directory.node.disk_id;
  damage_slot(1);
  get_files().remove_tree("/data/shard-0/16-0");
  restart_node();
  EXPECT_NE(directory.node.disk_id, disk_id);
}

TEST_F(DataDirectoryTest, LostShardRecordOrDirectoryCountsAsRestored) {
  damage_slot(0);
  restart_node();
  EXPECT_EQ(get_damage(1), (format::LogDamage{.is_head_unknown = true, .is_restored = true}));
  write_entries({1});
  restart_node();
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
  get_files().remove_tree("/data/shard-0");
  restart_node();
  EXPECT_TRUE(directory.is_restored);
}

TEST_F(DataDirectoryTest, ReturnsNodeRecordAndIntactNodeFiles) {
  const Buffer content = Buffer::copy_from(to_bytes("content"));
  host->get_node_store().set_cluster_id(ClusterId{7}, nullptr);
  host->get_node_store().write_file("first", {content, kFormat1}, nullptr);
  host->get_node_store().write_file("second", {content, kFormat1}, nullptr);
  world.run_for(1s);
  get_files().flip_bit("/data/second.frame", 25);
  restart_node();
  EXPECT_EQ(directory.node.cluster_id, ClusterId{7});
  EXPECT_EQ(directory.files.size(), 1);
  EXPECT_EQ(directory.files["first"].content, content);
}

TEST_F(DataDirectoryTest, ReportsOnARunningNodeWithoutChangingIt) {
  get_files().flip_bit("/data/node-1", 40);
  const Checksum before = get_files().compute_content_checksum();
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  options.should_lock = false;
  const DataDirectory directory = inspect_directory(disk, options).value();
  const nlohmann::json check = summarize_directory(directory);
  EXPECT_EQ(check["replica_count"], 2);
  EXPECT_EQ(check["findings"].size(), 1);
  const nlohmann::json dump = dump_directory(directory);
  EXPECT_EQ(dump["shards"][0]["replicas"][0]["entries"][0]["op"], 2);
  EXPECT_EQ(get_files().compute_content_checksum(), before);
}

}  // namespace
}  // namespace vrlog::storage
