#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;

// Groups 1 to kStalledGroupCount stall. One entry of each exceeds the ring.
constexpr std::uint32_t kStalledGroupCount = 12;
constexpr std::size_t kLargeBodySize = 12'000;

class OverflowNode : public TestNode {
 public:
  OverflowNode() {
    create_groups(kStalledGroupCount + 1);
    host->should_link_entries = true;
    append_large_entries([&](GroupId group) {
      wait_until_idle();
      host->apply_entries(group);
    });
  }

  void append_large_entries(const Function<void(GroupId) const>& on_appended = [](GroupId) {}) {
    for (std::uint32_t index = 1; index <= kStalledGroupCount; ++index) {
      host->append_entry(make_group(index), kLargeBodySize);
      on_appended(make_group(index));
    }
    wait_until_idle();
  }

  void apply_all_entries() {
    for (const auto& [group, replica] : expected) host->apply_entries(group);
  }

  std::vector<std::string> list_overflow_files() {
    std::vector<std::string> paths = get_files().list_files();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/shard-0/overflow-");
    });
    return paths;
  }
};

class WalOverflowTest : public testing::Test, public OverflowNode {};

TEST_F(WalOverflowTest, StalledEntriesOfSeveralRingsBlockNoWriteAndNoViewChange) {
  for (int round = 0; round < 3; ++round)
    append_large_entries([&](GroupId group) { host->advance_view(group); });
  restart_node();
  verify_promises(directory.shards[0], expected, false);
  EXPECT_THAT(get_recovered_ops(1), testing::IsSupersetOf({2, 3, 4}));
}

TEST(WalOverflow, FreesATailThatOldRecordsPutOneRingBehindTheHead) {
  TestNode node;
  node.create_groups(3);
  node.host->should_link_entries = true;
  const WalPosition end = node.host->get_store().get_wal_position() + node.options.storage.wal_size;
  node.write_entries({1}, kLargeBodySize);
  std::map<std::string, Buffer> old_records;
  for (const std::string& path : node.get_files().list_files()) {
    if (path.starts_with("/data/shard-0/records-"))
      old_records[path] = node.get_files().read_file(path);
  }
  // The checkpoint that covers this entry is unknown to the old records.
  node.host->apply_entries(make_group(1));
  while (node.host->get_store().get_wal_position() + (2 * io::kBlockSize) <= end) {
    node.write_entries({0});
    node.host->apply_entries(make_group(0));
  }
  node.machine.power_off();
  for (const auto& [path, content] : old_records)
    node.get_files().overwrite_bytes(path, 0, content);
  ASSERT_TRUE(node.boot_node());
  ASSERT_GE(node.host->get_store().get_wal_position(), end - io::kBlockSize);
  node.host->append_entry(make_group(2), 100);
  EXPECT_TRUE(node.world.run_until([&] { return node.host->is_idle(); }, 10s));
  node.restart_node();
  EXPECT_THAT(node.get_recovered_ops(1), testing::Contains(1));
  EXPECT_THAT(node.get_recovered_ops(2), testing::Contains(1));
}

TEST_F(WalOverflowTest, StalledGroupsStayBackloggedAndOthersResume) {
  ShardStore& store = host->get_store();
  for (std::uint32_t index = 1; !store.is_backlogged(make_group(0)); ++index)
    write_entries({index}, kLargeBodySize);
  world.run_for(300ms);
  EXPECT_THAT(host->resumed_groups, testing::Contains(make_group(0)));
  EXPECT_FALSE(store.is_backlogged(make_group(0)));
  EXPECT_TRUE(store.is_backlogged(make_group(1)));
  host->apply_entries(make_group(1));
  EXPECT_FALSE(store.is_backlogged(make_group(1)));
}

TEST_F(WalOverflowTest, ControlGroupDoesNotWaitForAnOverflow) {
  ShardStore& store = host->get_store();
  host->create_replica(kControlGroup);
  wait_until_idle();
  for (std::uint32_t index = 1; !store.is_backlogged(make_group(kStalledGroupCount)); ++index)
    write_entries({index}, kLargeBodySize);
  EXPECT_FALSE(store.is_backlogged(kControlGroup));
}

TEST_F(WalOverflowTest, FreedSpaceGoesToTheWaitingGroupAndNeedsNoFile) {
  ShardStore& store = host->get_store();
  for (std::uint32_t index = 1; !store.is_backlogged(make_group(0)); ++index)
    write_entries({index}, kLargeBodySize);
  host->apply_entries(make_group(1));
  EXPECT_TRUE(store.is_backlogged(make_group(1)));
  world.run_for(1ms);
  EXPECT_FALSE(store.is_backlogged(make_group(0)));
  apply_all_entries();
  world.run_for(500ms);
  EXPECT_THAT(list_overflow_files(), testing::IsEmpty());
}

TEST_F(WalOverflowTest, FileOfAnEarlierBootIsDeletedAfterTheCheckpoints) {
  append_large_entries();
  restart_node();
  world.run_for(5s);
  EXPECT_THAT(list_overflow_files(), testing::Not(testing::IsEmpty()));
  apply_all_entries();
  world.run_for(5s);
  EXPECT_THAT(list_overflow_files(), testing::IsEmpty());
  restart_node();
  verify_promises(directory.shards[0], expected, false);
}

TEST_F(WalOverflowTest, BootRemovesAMarkerWithoutOverflowFiles) {
  append_large_entries();
  machine.kill_processes();
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  ASSERT_TRUE(write_overflow_marker(disk, "/data/shard-7"));
  ASSERT_TRUE(boot_node());
  machine.kill_processes();
  std::vector<std::string> names =
      machine.start_process().get_loop().get_disk().list_directory("/data").value();
  std::erase_if(names, std::not_fn(is_overflow_marker));
  EXPECT_THAT(names, testing::ElementsAre("overflow-needs-release-1.5.0-shard-0.frame"));
}

TEST_F(WalOverflowTest, RecordNamesTheEntriesOfAMissingFile) {
  append_large_entries();
  machine.kill_processes();
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  for (const std::string& path : list_overflow_files()) ASSERT_TRUE(disk.remove_path(path));
  ASSERT_TRUE(boot_node());
  EXPECT_THAT(get_recovered_ops(1), testing::Not(testing::Contains(2)));
  EXPECT_EQ(get_recovered(1).state.value().log_head, expected[make_group(1)].log[1].get_id());
}

TEST_F(WalOverflowTest, UnreadableFileStaysUntilItsGroupsHaveAppliedTheirLogs) {
  append_large_entries();
  const std::string path = list_overflow_files().at(0);
  get_files().mark_unreadable(path, 0);
  restart_node();
  EXPECT_THAT(directory.findings, testing::Contains(testing::HasSubstr("overflow file")));
  world.run_for(5s);
  EXPECT_THAT(list_overflow_files(), testing::Contains(path));
  apply_all_entries();
  world.run_for(5s);
  EXPECT_THAT(list_overflow_files(), testing::IsEmpty());
}

TEST_F(WalOverflowTest, ScrubWritesTheEntriesOfDamagedAndMissingFilesAgain) {
  for (int round = 0; round < 2; ++round) append_large_entries();
  world.run_for(5s);
  const auto scrub_wal = [&] {
    for (std::optional<std::size_t> size; size != 0;) {
      size.reset();
      host->get_store().scrub_wal(kMinWalSize, [&](std::size_t count) { size = count; });
      ASSERT_TRUE(world.run_until([&] { return size.has_value(); }));
    }
    world.run_for(5s);
  };
  const std::vector<std::string> paths = list_overflow_files();
  ASSERT_GE(paths.size(), 2);
  scrub_wal();
  EXPECT_EQ(list_overflow_files(), paths);
  get_files().mark_unreadable(paths[0], 0);
  ASSERT_TRUE(process->get_loop().get_disk().remove_path(paths[1]));
  scrub_wal();
  EXPECT_EQ(host->get_store().get_statistics().damaged_file_count, 2);
  EXPECT_THAT(list_overflow_files(), testing::Not(testing::Contains(paths[0])));
  restart_node();
  verify_promises(directory.shards[0], expected, false);
}

TEST_F(WalOverflowTest, ReplacedReplicaInheritsNoEntry) {
  append_large_entries();
  ASSERT_THAT(list_overflow_files(), testing::Not(testing::IsEmpty()));
  host->create_replica(make_group(1));
  wait_until_idle();
  restart_node();
  EXPECT_THAT(get_recovered_ops(1), testing::IsEmpty());
  verify_promises(directory.shards[0], expected, false);
}

TEST(WalOverflow, KeepsPromisesAfterPowerLossAtEveryMutation) {
  bool has_crashed = true;
  for (std::uint64_t count = 0; has_crashed && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", count));
    OverflowNode node;
    node.machine.get_options().power_loss_mode = environment::PowerLossMode::kTearSectors;
    node.machine.inject_fault_after(count, DiskFault::kPowerLoss);
    node.append_large_entries();
    if (node.process->is_alive()) node.apply_all_entries();
    node.world.run_for(3s);
    has_crashed = !node.process->is_alive();
    node.machine.inject_fault_after(0, DiskFault::kNone);
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, false);
  }
}

}  // namespace
}  // namespace vrlog::storage
