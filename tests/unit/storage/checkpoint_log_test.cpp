#include <absl/strings/match.h>
#include <nlohmann/json.hpp>

#include "format/features.h"
#include "storage/report.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;
using environment::DiskOperationKind;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kGroupCount = 8;
constexpr std::uint64_t kFileSize = 4 * io::kBlockSize;
constexpr FormatVersion kOlderVersion{3};

class CheckpointLogNode : public TestNode {
 public:
  CheckpointLogNode() { version = get_first_version(Feature::kCheckpointLog); }

  // Appends an entry to each of the first group_count groups, and checkpoints them together.
  void write_checkpoints(std::uint32_t group_count = kGroupCount) {
    for (std::uint32_t index = 0; index < group_count && process->is_alive(); ++index)
      host->append_entry(make_group(index), 10);
    wait_until_idle();
    for (std::uint32_t index = 0; index < group_count && process->is_alive(); ++index) {
      host->apply_entries(make_group(index));
      host->start_checkpoint(make_group(index));
    }
    wait_until_idle();
  }

  void change_version(FormatVersion level) {
    if (!process->is_alive()) return;
    host->version = level;
    host->get_store().set_format_level(level);
    write_checkpoints();
  }

  Result<> purge_newer_formats() {
    std::optional<Result<>> result;
    if (process->is_alive())
      host->get_store().purge_newer_formats(kOlderVersion, [&](Result<> value) { result = value; });
    EXPECT_TRUE(world.run_until([&] { return result || !process->is_alive(); }));
    return result.value_or(make_error(ErrorCode::kUnavailable, "the process has ended"));
  }

  std::vector<std::string> list_log_files() {
    std::vector<std::string> paths = get_files().list_files();
    std::erase_if(paths,
                  [](const auto& path) { return !absl::StrContains(path, "/checkpoints/"); });
    return paths;
  }

  void damage_log_bytes(const Buffer& bytes) {
    for (const std::string& path : list_log_files()) {
      const std::size_t position =
          to_string_view(get_files().read_file(path)).find(to_string_view(bytes));
      if (position != std::string::npos) get_files().flip_bit(path, position);
    }
  }

  void verify_restart() {
    restart_node();
    verify_promises(directory.shards[0], expected, false);
  }
};

class CheckpointLogTest : public testing::Test, public CheckpointLogNode {};

TEST_F(CheckpointLogTest, OneWriteAndOneSyncCoverManyGroups) {
  options.storage.wal_size = 4 << 20;
  create_groups(100);
  write_checkpoints(100);
  std::vector<DiskOperationKind> kinds;
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (absl::StrContains(std::string(operation.path), "/checkpoint") ||
        absl::StrContains(std::string(operation.path), "/16-"))
      kinds.push_back(operation.kind);
    return DiskFault::kNone;
  });
  write_checkpoints(100);
  machine.set_disk_hook(nullptr);
  EXPECT_THAT(kinds, testing::ElementsAre(DiskOperationKind::kWrite, DiskOperationKind::kSyncData));
  verify_restart();
}

TEST_F(CheckpointLogTest, ChainAndRunsContinueAcrossBoots) {
  create_groups(kGroupCount);
  for (int round = 0; round < 3; ++round) {
    write_checkpoints();
    verify_restart();
  }
  EXPECT_EQ(get_recovered(1).checkpoint->predecessors.size(), 2);
  EXPECT_EQ(get_recovered(1).checkpoint->runs.size(), 3);
  options.should_lock = false;
  const nlohmann::json shard =
      dump_directory(inspect_directory(process->get_loop().get_disk(), options).value())
          .at("shards")
          .at(0);
  EXPECT_EQ(shard.at("replicas").at(1).at("checkpoint").at("carried_runs").size(), 3);
  EXPECT_GT(shard.at("checkpoint_log").back().at("live_size"), 0);
}

TEST_F(CheckpointLogTest, BootOpensAStandaloneCheckpointThatEqualsALink) {
  create_groups(1);
  write_checkpoints(1);
  verify_restart();
  // The same link is now in the active file, which is not deleted.
  host->start_checkpoint(make_group(0));
  wait_until_idle();
  format::DurableState state = *get_recovered(0).state;
  const auto write_state = [&](format::CheckpointId id) {
    state.checkpoint = id;
    host->get_store().write_state(state, nullptr);
  };
  host->get_store().write_checkpoint(state.group, state.checkpoint.entry, {},
                                     {get_recovered(0).checkpoint->content, version}, write_state,
                                     {.is_standalone = true});
  world.run_for(1s);
  verify_restart();
  EXPECT_FALSE(host->get_store().is_checkpoint_in_log(state.group));
}

TEST_F(CheckpointLogTest, CompactionBoundsTheSizeAndKeepsIdleGroups) {
  create_groups(kGroupCount);
  for (std::uint32_t round = 0; round < 400; ++round) write_checkpoints(kGroupCount - (round / 50));
  world.run_for(1s);
  EXPECT_GT(host->get_store().get_statistics().checkpoint_log_written_bytes, 100 * kFileSize);
  EXPECT_LE(list_log_files().size(), 2);
  verify_restart();
}

TEST_F(CheckpointLogTest, DamageCostsOnlyTheRunOrChainThatItHits) {
  create_groups(kGroupCount);
  for (int round = 0; round < 2; ++round) write_checkpoints();
  for (int round = 0; round < 2; ++round) write_checkpoints(1);
  damage_log_bytes(make_run_content({Offset{2}, Offset{3}}));
  damage_log_bytes(make_checkpoint_content(expected[make_group(1)].log[0].get_id()));
  restart_node();
  EXPECT_THAT(directory.findings,
              testing::ElementsAre(HasSubstr("offsets [2, 3) of group=16-0"),
                                   HasSubstr("group=16-1 lost its checkpoint")));
  for (const RecordRun& run : get_recovered(0).checkpoint.value().runs)
    EXPECT_EQ(run.batches.empty(), run.start == Offset{2});
  EXPECT_EQ(host->get_store().pin_carried_records(make_group(0), version), std::nullopt);
  verify_promises(directory.shards[0], expected, true);
}

TEST_F(CheckpointLogTest, RolledBackFileIsALostCheckpointAndNotAnOlderOne) {
  create_groups(1);
  write_checkpoints(1);
  const std::string path = list_log_files().at(0);
  const std::uint64_t old_size = get_files().get_file_size(path);
  write_checkpoints(1);
  ASSERT_TRUE(process->get_loop()
                  .get_disk()
                  .open_file(path, {.is_writable = true})
                  .value()
                  ->set_size(old_size));
  ASSERT_TRUE(boot_node());
  EXPECT_TRUE(get_recovered(0).is_checkpoint_lost);
}

TEST_F(CheckpointLogTest, ScrubReportsOnlyTheDamagedGroup) {
  create_groups(kGroupCount);
  write_checkpoints();
  damage_log_bytes(make_checkpoint_content(expected[make_group(1)].log[0].get_id()));
  for (std::size_t size = 1; size > 0; world.run_for(1s))
    host->get_store().scrub_checkpoint_log([&](std::size_t value) { size = value; });
  std::vector<std::uint32_t> damaged_indexes;
  for (std::uint32_t index = 0; index < kGroupCount; ++index) {
    host->get_store().scrub_checkpoint(make_group(index), [&, index](bool is_intact) {
      if (!is_intact) damaged_indexes.push_back(index);
    });
  }
  EXPECT_THAT(damaged_indexes, testing::ElementsAre(1));
  write_checkpoints();
  verify_restart();
  EXPECT_THAT(get_recovered(1).checkpoint->predecessors, IsEmpty());
}

TEST_F(CheckpointLogTest, BootIgnoresTheCachedPagesOfAFailedSync) {
  machine.get_options().power_loss_mode = environment::PowerLossMode::kDropAll;
  create_groups(kGroupCount);
  write_checkpoints();
  // Only a compaction writes the checkpoint of the last group again.
  const Buffer moved_content =
      make_checkpoint_content(expected[make_group(kGroupCount - 1)].log[0].get_id());
  bool is_moved = false;
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.path.find("/checkpoints/") == std::string_view::npos) return DiskFault::kNone;
    is_moved |= !std::ranges::search(operation.bytes, moved_content).empty();
    return is_moved && operation.kind == DiskOperationKind::kSyncData ? DiskFault::kError
                                                                      : DiskFault::kNone;
  });
  for (std::uint32_t round = 0; !is_moved; ++round) {
    ASSERT_LT(round, 100);
    const GroupId group = make_group(round / 5 % (kGroupCount - 1));
    host->append_entry(group, 10);
    world.run_for(1s);
    host->apply_entries(group);
    host->start_checkpoint(group);
    world.run_for(1s);
  }
  machine.set_disk_hook(nullptr);
  ASSERT_TRUE(boot_node());
  world.run_for(1s);
  verify_restart();
}

TEST_F(CheckpointLogTest, RunThatMayBeUnreadableIsNotGivenUp) {
  create_groups(1);
  for (int count = 0; count < 2; ++count) write_checkpoints(1);
  verify_restart();
  damage_log_bytes(get_recovered(0).checkpoint->runs.at(0).batches);
  const std::string path = list_log_files().at(0);
  const std::uint64_t size = get_files().get_file_size(path);
  damage_block(path, size);
  get_files().mark_unreadable(path, size);
  restart_node();
  EXPECT_TRUE(get_recovered(0).is_checkpoint_lost);
}

TEST_F(CheckpointLogTest, ScrubDeletesNoFileThatItCannotRead) {
  create_groups(kGroupCount);
  write_checkpoints();
  verify_restart();
  machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.kind == DiskOperationKind::kRead ? DiskFault::kError : DiskFault::kNone;
  });
  for (std::size_t size = 1; size > 0; world.run_for(1s))
    host->get_store().scrub_checkpoint_log([&](std::size_t value) { size = value; });
  machine.set_disk_hook(nullptr);
  // A batch makes the log look for unused files.
  write_checkpoints(1);
  world.run_for(1s);
  verify_restart();
}

TEST_F(CheckpointLogTest, NoOutageOfReadsDuringBootLosesAnything) {
  create_groups(kGroupCount);
  write_checkpoints();
  write_entries({0, 1});
  for (int first_index = 0, read_count = 1; first_index < read_count; ++first_index) {
    for (const int failure_count : {1, 2, 3, 5, 8, 13, 21, 1000}) {
      SCOPED_TRACE(fmt::format("first_index={} failure_count={}", first_index, failure_count));
      read_count = 0;
      machine.set_disk_hook([&](const environment::DiskOperation& operation) {
        if (operation.kind != DiskOperationKind::kRead) return DiskFault::kNone;
        const int index = read_count++ - first_index;
        return index >= 0 && index < failure_count ? DiskFault::kError : DiskFault::kNone;
      });
      const Result<> result = boot_node();
      EXPECT_TRUE(result || result.error().code == ErrorCode::kIo);
      world.run_for(1s);
      machine.set_disk_hook(nullptr);
      verify_restart();
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST_F(CheckpointLogTest, FullDiskKeepsWritingCheckpointsInASmallReserve) {
  options.storage.wal_size = 16 << 20;
  options.storage.min_available_bytes = 1 << 20;
  options.storage.reserve_file_size = 4 * kFileSize;
  create_groups(kGroupCount);
  write_checkpoints();
  world.run_for(1s);
  get_files().set_capacity(get_files().get_used_bytes());
  verify_restart();
  for (int round = 0; round < 100; ++round) write_checkpoints(2);
  EXPECT_TRUE(host->get_store().is_disk_full());
  EXPECT_EQ(expected[make_group(0)].durable_checkpoint, Op{101});
  get_files().set_capacity(0);
  verify_restart();
  for (std::uint32_t index = 0; index < kGroupCount; ++index)
    host->remove_replica(make_group(index));
  EXPECT_TRUE(world.run_until([&] { return list_log_files().empty(); }));
}

TEST_F(CheckpointLogTest, PurgeIsRefusedWhileAGroupUsesTheLog) {
  create_groups(kGroupCount);
  write_checkpoints();
  host->version = kOlderVersion;
  write_checkpoints(kGroupCount - 1);
  host->advance_view(make_group(kGroupCount - 1));
  EXPECT_THAT(purge_newer_formats().error().message, HasSubstr("group=16-7 has a checkpoint"));
  verify_restart();
}

TEST(CheckpointLogConversion, SurvivesPowerLossAtEveryMutationInBothDirections) {
  bool has_crashed = true;
  for (std::uint64_t count = 0; has_crashed && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", count));
    CheckpointLogNode node;
    node.version = kOlderVersion;
    node.machine.get_options().power_loss_mode = environment::PowerLossMode::kTearSectors;
    node.create_groups(kGroupCount);
    node.write_checkpoints();
    node.machine.inject_fault_after(count, DiskFault::kPowerLoss);
    node.change_version(get_first_version(Feature::kCheckpointLog));
    for (int round = 0; round < 10; ++round) node.write_checkpoints(round < 5 ? 2 : 1);
    node.change_version(kOlderVersion);
    has_crashed = !node.purge_newer_formats();
    ASSERT_EQ(has_crashed, !node.process->is_alive());
    node.machine.inject_fault_after(0, DiskFault::kNone);
    node.verify_restart();

    for (const RecoveredReplica& replica : node.directory.shards[0].replicas) {
      const Op head =
          replica.entries.empty() ? replica.state->checkpoint.entry.op : replica.entries.back().op;
      node.expected[replica.group].log.resize(head.value);
    }
    node.change_version(kOlderVersion);
    ASSERT_TRUE(node.purge_newer_formats());
    node.options.support.versions.max = kOlderVersion;
    node.verify_restart();
    EXPECT_THAT(node.list_log_files(), IsEmpty());
  }
}

}  // namespace
}  // namespace vrlog::storage
