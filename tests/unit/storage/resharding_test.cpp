#include "storage/files.h"
#include "storage/sharding.h"
#include "storage/volume_set.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;

constexpr std::uint32_t kGroupCount = 4;

// Each group has a view, a checkpoint, entries above it and a file in its directory.
class ReshardedNode : public TestNode {
 public:
  explicit ReshardedNode(FormatVersion format_version, std::uint64_t seed = 1) : TestNode(seed) {
    version = format_version;
    options.volatile_memory = &machine.get_memory();
    create_groups(kGroupCount);
    write_entries({0, 1, 2, 3});
    for (std::uint32_t partition = 0; partition < kGroupCount; ++partition) {
      const GroupId group = make_group(partition);
      host->apply_entries(group);
      host->start_checkpoint(group);
      host->advance_view(group);
      wait_until_idle();
      for (const std::string& path :
           {std::string("/data/shard-0"), host->get_store().get_replica_directory(group)})
        CHECK(process->get_loop().get_disk().sync_directory(path));
      CHECK(replace_file(process->get_loop().get_disk(),
                         host->get_store().get_segment_directory(group), "file", to_bytes("x")));
    }
    write_entries({0, 1, 2, 3}, 3000);
    write_entries({0, 1, 2, 3}, 3000);
  }

  Result<VolumeSet> start_with(std::uint32_t shard_count) {
    machine.kill_processes();
    host.reset();
    directory = {};
    process = &machine.start_process();
    options.shard_count = shard_count;
    return start_volumes(process->get_loop(), options, {options.path},
                         [](const DataDirectory&) { return Result<>(); });
  }

  void expect_all_replicas(const Result<VolumeSet>& volumes) {
    ASSERT_TRUE(volumes) << volumes.error().message;
    const DataDirectory& started = volumes->directories.front();
    ASSERT_EQ(started.shards.size(), options.shard_count);
    EXPECT_FALSE(started.is_restored);
    EXPECT_FALSE(get_files().has_path("/data/resharding"));
    EXPECT_FALSE(get_files().has_path(get_shard_path("/data", options.shard_count)));
    RecoveredShard all;
    for (std::uint32_t index = 0; index < options.shard_count; ++index) {
      for (const RecoveredReplica& replica : started.shards[index].replicas) {
        EXPECT_EQ(get_shard_index(replica.group, options.shard_count), index);
        const std::string path = get_replica_path(get_shard_path("/data", index), replica.group);
        EXPECT_TRUE(get_files().has_path(get_segment_path(path) + "/file"));
        all.replicas.push_back(replica);
      }
    }
    verify_promises(all, expected, false);
  }
};

class Resharding : public testing::TestWithParam<std::tuple<int, DiskFault, bool>> {};

TEST_P(Resharding, SurvivesACrashAtEveryWrite) {
  const auto [version, fault, is_raised] = GetParam();
  const std::uint32_t old_count = is_raised ? 1 : 3;
  for (std::uint64_t mutation_count = 0; !HasFailure(); ++mutation_count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", mutation_count));
    ReshardedNode node(FormatVersion(version), mutation_count);
    ASSERT_TRUE(node.start_with(old_count));
    node.machine.inject_fault_after(mutation_count, fault);
    const bool is_complete = node.start_with(2).has_value();
    node.machine.inject_fault_after(0, DiskFault::kNone);
    if (is_complete) node.machine.power_off();
    // The operator may have put the setting back.
    node.expect_all_replicas(node.start_with(mutation_count % 2 == 0 ? 2 : old_count));
    if (is_complete) break;
  }
}

INSTANTIATE_TEST_SUITE_P(All, Resharding,
                         testing::Values(std::tuple(3, DiskFault::kPowerLoss, true),
                                         std::tuple(5, DiskFault::kPowerLoss, false),
                                         std::tuple(5, DiskFault::kKill, true)));

TEST(ShardCountChange, KeepsProofsAndLowersNoWalPosition) {
  ReshardedNode node(FormatVersion{5});
  node.host->get_store().witness_replica(make_group(1), {Incarnation{2}});
  const WalPosition position = node.host->get_store().get_wal_position();
  for (const std::uint32_t shard_count : {3, 3, 1, 2, 2}) {
    const VolumeSet volumes = node.start_with(shard_count).value();
    for (const RecoveredShard& shard : volumes.directories[0].shards) {
      EXPECT_TRUE(shard.is_current);
      EXPECT_GE(shard.wal_position, position);
      for (const RecoveredReplica& replica : shard.replicas)
        EXPECT_EQ(replica.is_fresh, replica.group.partition == 1);
    }
  }
}

TEST(ShardCountChange, CreatesNoProofAfterAReboot) {
  ReshardedNode node(FormatVersion{5});
  node.machine.power_off();
  EXPECT_FALSE(node.start_with(2).value().directories[0].has_proof());
}

TEST(ShardCountChange, WitnessDetectsARestoreOfTheEarlierLayout) {
  ReshardedNode node(FormatVersion{5});
  const environment::DiskImage image = node.get_files().capture_image();
  ASSERT_TRUE(node.start_with(2));
  node.machine.kill_processes();
  node.get_files().restore_image(image, environment::RestoreLevel::kBlock);
  const VolumeSet volumes = node.start_with(2).value();
  for (const RecoveredShard& shard : volumes.directories[0].shards)
    EXPECT_TRUE(shard.replicas.at(0).state->damage.is_restored);
}

TEST(ShardCountChange, RecordsOfTheEarlierLayoutAreRefused) {
  ReshardedNode node(FormatVersion{5});
  const Buffer records = node.get_files().read_file("/data/shard-0/records-0");
  ASSERT_TRUE(node.start_with(2));
  for (std::size_t copy = 0; copy < kCopyCount; ++copy)
    node.get_files().overwrite_bytes(fmt::format("/data/shard-0/records-{}", copy), 0, records);
  const Result<VolumeSet> volumes = node.start_with(2);
  ASSERT_FALSE(volumes);
  EXPECT_EQ(volumes.error().code, ErrorCode::kRefused);
}

TEST(ShardCountChange, FullDiskKeepsTheOldCount) {
  ReshardedNode node(FormatVersion{5});
  node.get_files().set_capacity(node.get_files().get_used_bytes() + (2 * kMinWalSize));
  EXPECT_EQ(node.start_with(2).error().code, ErrorCode::kFailedPrecondition);
  node.expect_all_replicas(node.start_with(1));
}

class UnfinishedShardCountChange : public testing::Test, public ReshardedNode {
 protected:
  UnfinishedShardCountChange() : ReshardedNode(FormatVersion{3}) {
    machine.set_disk_hook([](const environment::DiskOperation& operation) {
      return operation.kind == environment::DiskOperationKind::kRename ? DiskFault::kKill
                                                                       : DiskFault::kNone;
    });
    CHECK(!start_with(2));
    machine.set_disk_hook(nullptr);
  }

  void expect_refusal(ErrorCode code) {
    const Checksum checksum = get_files().compute_content_checksum();
    const Result<VolumeSet> volumes = start_with(2);
    ASSERT_FALSE(volumes);
    EXPECT_EQ(volumes.error().code, code);
    EXPECT_EQ(get_files().compute_content_checksum(), checksum);
  }
};

TEST_F(UnfinishedShardCountChange, OlderBuildOpensOnlyTheFinishedOne) {
  const FormatVersion max_version = std::exchange(options.support.versions.max, FormatVersion{4});
  expect_refusal(ErrorCode::kUnsupportedVersion);
  options.support.versions.max = max_version;
  ASSERT_TRUE(start_with(2));
  options.support.versions.max = FormatVersion{4};
  expect_all_replicas(start_with(2));
}

TEST_F(UnfinishedShardCountChange, OldShardNeverStandsInForAMissingNewOne) {
  get_files().remove_tree("/data/resharding/shard-0");
  expect_refusal(ErrorCode::kRefused);
}

}  // namespace
}  // namespace vrlog::storage
