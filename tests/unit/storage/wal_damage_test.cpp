#include "storage/files.h"
#include "storage/shard_recovery.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;
using format::LogDamage;
using testing::ElementsAre;
using testing::IsEmpty;

// No write has a copy, as if each were large or old. WalCopyTest covers the others.
class WalDamageTest : public testing::Test, public TestNode {
 protected:
  WalDamageTest() {
    options.storage.max_copied_write_size = 0;
    create_groups(3);
  }

  // Leaves the shard record as a release without the end file does.
  void clear_end_file_flag() {
    machine.power_off();
    io::Disk& disk = machine.start_process().get_loop().get_disk();
    const DataDirectory inspected = inspect_directory(disk, options).value();
    ShardImage& image = *inspected.shards.at(0).image;
    image.record.wal.reported_damage.clear();
    ASSERT_TRUE(image.table->repair_copies(disk) && write_shard_record(image, WalPhase::kOpen));
  }

  LogDamage make_lost_head(std::uint32_t partition, std::size_t op) {
    return {.lost_heads = {{.id = expected[make_group(partition)].log[op - 1].get_id()}}};
  }
};

TEST_F(WalDamageTest, DiscardsIncompleteWriteAndItsCompleteSuccessor) {
  write_entries({0});
  const Buffer before = get_files().read_file(kWalPath);
  const Buffer previous_end = get_files().read_file(kWalEndPath);
  machine.stall_disk(1ms);
  host->append_entry(make_group(0), 3000);
  world.run_for(500us);
  host->append_entry(make_group(1), 100);
  wait_until_idle();
  constexpr std::size_t kSectorPosition = io::kBlockSize + 1024;
  get_files().overwrite_bytes(kWalPath, kSectorPosition, before.slice(kSectorPosition, 512));
  get_files().overwrite_bytes(kWalEndPath, 0, previous_end);
  restart_node();
  EXPECT_THAT(get_recovered_ops(0), ElementsAre(1));
  EXPECT_THAT(directory.findings, IsEmpty());

  // This write ends where the discarded successor began.
  write_entries({2});
  restart_node();
  EXPECT_THAT(get_recovered_ops(1), IsEmpty());
  EXPECT_THAT(get_recovered_ops(2), ElementsAre(1));
}

TEST_F(WalDamageTest, BadBlockLeavesKnownHolesOnlyInItsGroups) {
  const std::uint64_t position = write_entries({0, 1, 1});
  write_entries({0, 2});
  damage_block(kWalPath, position);
  restart_node();
  EXPECT_EQ(get_damage(0), make_lost_head(0, 1));
  EXPECT_EQ(get_damage(1), make_lost_head(1, 2));
  EXPECT_EQ(get_damage(2), LogDamage{});
  EXPECT_THAT(get_recovered_ops(0), ElementsAre(2));
}

TEST_F(WalDamageTest, KeepsTheOtherEntriesOfADamagedWrite) {
  const std::uint64_t position = write_entries({0, 1, 2}, 2000);
  world.run_for(1s);
  get_files().flip_bit(kWalPath, position + 3500);
  restart_node();
  EXPECT_EQ(get_damage(1), make_lost_head(1, 1));
  for (const std::uint32_t partition : {0, 2}) {
    EXPECT_EQ(get_damage(partition), LogDamage{});
    EXPECT_THAT(get_recovered_ops(partition), ElementsAre(1));
  }
}

TEST_F(WalDamageTest, DamageInTheLastDurableWriteIsNoTornWrite) {
  get_files().flip_bit(kWalPath, write_entries({0, 1}, 1500) + 1000);
  restart_node();
  EXPECT_EQ(get_damage(0), make_lost_head(0, 1));
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(WalDamageTest, DamageInTheLastWriteAndTheEndFileIsNoTornWrite) {
  damage_block(kWalPath, write_entries({0}));
  damage_block(kWalEndPath, 0);
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST_F(WalDamageTest, EndFileRevealsALostLastWrite) {
  machine.inject_fault_after(0, DiskFault::kLostWrite);
  write_entries({0});
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST_F(WalDamageTest, TornWriteOfEitherFileLeavesTheHeadKnown) {
  machine.get_options().power_loss_mode = environment::PowerLossMode::kGarbleFirstSector;
  for (const std::uint32_t mutation_count : {0U, 1U}) {
    write_entries({2});
    machine.inject_fault_after(mutation_count, DiskFault::kPowerLoss);
    write_entries({mutation_count});
    restart_node();
    verify_promises(directory.shards[0], expected, false);
  }
}

TEST_F(WalDamageTest, WithoutEndFileDamageInTheLastWriteIsUndecidableForItsGroups) {
  write_entries({1});
  const std::uint64_t position = write_entries({0}, 2000);
  const WalPosition reported_position = host->get_store().get_wal_position();
  clear_end_file_flag();
  get_files().flip_bit(kWalPath, position + 1500);
  restart_node();
  EXPECT_EQ(get_damage(0), LogDamage{.is_head_unknown = true});
  EXPECT_EQ(get_damage(1), LogDamage{});
  EXPECT_EQ(directory.shards[0].wal_position, reported_position);
  restart_node();
  EXPECT_TRUE(get_damage(0).is_head_unknown);
}

TEST_F(WalDamageTest, UnreadableLastWriteIsUndecidableForAllGroups) {
  get_files().mark_unreadable(kWalPath, write_entries({0}));
  restart_node();
  EXPECT_TRUE(get_damage(0).is_head_unknown);
  EXPECT_TRUE(get_damage(2).is_head_unknown);
}

TEST_F(WalDamageTest, UnreadableLastWriteReturnsOnceItIsReadable) {
  const std::uint64_t position = write_entries({0}, 6000) + io::kBlockSize;
  get_files().mark_unreadable(kWalPath, position);
  restart_node();
  write_entries({1});
  close_store();
  get_files().find_inode(kWalPath)->unreadable_sectors.clear();
  machine.power_off();
  const DataDirectory inspected =
      inspect_directory(machine.start_process().get_loop().get_disk(), options).value();
  EXPECT_EQ(inspected.shards.at(0).replicas.at(0).entries.size(), 1U);
}

TEST_F(WalDamageTest, HeadIsKnownAgainOnlyIfEveryLostWriteIsReadable) {
  for (const bool has_other_damage : {false, true}) {
    for (int count = 0; count < 2; ++count)
      get_files().mark_unreadable(kWalPath, write_entries({0}));
    for (int count = 0; count < 2 && has_other_damage; ++count)
      damage_block(kWalPath, write_entries({1}));
    restart_node();
    EXPECT_TRUE(get_damage(2).has_unknown_lost_writes());
    restart_node();
    get_files().find_inode(kWalPath)->unreadable_sectors.clear();
    restart_node();
    EXPECT_EQ(get_damage(2) != LogDamage{}, has_other_damage);
    verify_promises(directory.shards[0], expected, has_other_damage);
  }
}

TEST_F(WalDamageTest, CommitHintsAreGivenUpOnlyForABadBlock) {
  const std::string path = "/data/shard-0/commits";
  ASSERT_TRUE(replace_file(process->get_loop().get_disk(), "/data/shard-0", "commits",
                           to_bytes("0123456789abcdef")));
  int read_count = 0;
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    const bool is_read =
        operation.kind == environment::DiskOperationKind::kRead && operation.path == path;
    return is_read && ++read_count <= 2 ? DiskFault::kError : DiskFault::kNone;
  });
  const Result<> result = boot_node();
  machine.set_disk_hook(nullptr);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kIo);
  get_files().mark_unreadable(path, 0);
  EXPECT_TRUE(boot_node());
}

TEST_F(WalDamageTest, UnreadableBlockBeyondTheEndPositionLosesNothing) {
  get_files().mark_unreadable(kWalPath, write_entries({0}) + io::kBlockSize);
  restart_node();
  verify_promises(directory.shards[0], expected, false);
}

TEST_F(WalDamageTest, TornWriteThatBecomesReadableHidesNoLaterWrite) {
  constexpr std::size_t kLostSize = 3 * io::kBlockSize;
  const Buffer before = get_files().read_file(kWalPath);
  const std::uint64_t position = write_entries({0}, 12'000);
  clear_end_file_flag();
  get_files().overwrite_bytes(kWalPath, position + io::kBlockSize,
                              before.slice(position + io::kBlockSize, kLostSize));
  get_files().mark_unreadable(kWalPath, position);
  restart_node();
  write_entries({1});
  get_files().find_inode(kWalPath)->unreadable_sectors.clear();
  restart_node();
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(WalDamageTest, IdleMarkerMakesTheLastWriteDecidable) {
  const std::uint64_t position = write_entries({0});
  world.run_for(10s);
  EXPECT_EQ(host->get_store().get_statistics().wal_write_count, 2);
  damage_block(kWalPath, position);
  restart_node();
  EXPECT_EQ(get_damage(0), make_lost_head(0, 1));
  EXPECT_EQ(get_damage(1), LogDamage{});
}

TEST_F(WalDamageTest, DamagedMarkerAndPaddingLoseNothing) {
  const std::uint64_t position = write_entries({0});
  world.run_for(1s);
  get_files().flip_bit(kWalPath, position + 4000);
  get_files().flip_bit(kWalPath, position + io::kBlockSize + 30);
  restart_node();
  verify_promises(directory.shards[0], expected, false);
}

TEST_F(WalDamageTest, TwoAdjacentBadWritesHaveUnknownExtent) {
  damage_block(kWalPath, write_entries({0}));
  damage_block(kWalPath, write_entries({1}));
  write_entries({1});
  restart_node();
  EXPECT_TRUE(get_damage(0).is_head_unknown);
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(2));
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST_F(WalDamageTest, LostWriteIsDamageOnceALaterWriteDeclaresIt) {
  machine.inject_fault_after(0, DiskFault::kLostWrite);
  write_entries({0}, 12'000);
  write_entries({1});
  restart_node();
  EXPECT_EQ(get_damage(0), make_lost_head(0, 1));
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(WalDamageTest, MisdirectedWriteDamagesTheWriteThatItReplaces) {
  const std::uint64_t target = write_entries({0});
  const std::uint64_t source = write_entries({1});
  get_files().overwrite_bytes(kWalPath, target,
                              get_files().read_file(kWalPath).slice(source, io::kBlockSize));
  restart_node();
  EXPECT_EQ(get_damage(0), make_lost_head(0, 1));
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(WalDamageTest, RepairedDamageIsNotReportedAgain) {
  damage_block(kWalPath, write_entries({0}));
  write_entries({1});
  restart_node();
  ASSERT_NE(get_damage(0), LogDamage{});
  host->advance_view(make_group(0));
  wait_until_idle();
  restart_node();
  EXPECT_EQ(get_damage(0), LogDamage{});
}

TEST_F(WalDamageTest, TruncatedFileIsRewrittenAndUsable) {
  write_entries({0});
  get_files().truncate_file(kWalPath, 0);
  restart_node();
  EXPECT_TRUE(get_damage(0).is_head_unknown);
  EXPECT_EQ(get_files().get_file_size(kWalPath), kMinWalSize);
  host->advance_view(make_group(1));
  write_entries({1});
  restart_node();
  EXPECT_EQ(get_damage(1), LogDamage{});
  EXPECT_THAT(get_recovered_ops(1), ElementsAre(1));
}

TEST_F(WalDamageTest, TruncationBeyondTheScannedRangeIsRewritten) {
  write_entries({0});
  get_files().truncate_file(kWalPath, kMinWalSize - io::kBlockSize - 1);
  restart_node();
  EXPECT_EQ(get_damage(0), LogDamage{});
  EXPECT_EQ(get_files().get_file_size(kWalPath), kMinWalSize);
}

TEST_F(WalDamageTest, AnyDamageExtendsTheRepairToTheWholeRing) {
  write_entries({0});
  constexpr std::uint64_t kLastSector = kMinWalSize - kSectorSize;
  get_files().flip_bit(kWalPath, io::kBlockSize - 1);
  get_files().overwrite_bytes(kWalPath, kLastSector, std::vector<std::uint8_t>(kSectorSize));
  restart_node();
  const Buffer content = get_files().read_file(kWalPath);
  EXPECT_LT(std::ranges::count(Bytes(content).subspan(kLastSector), 0), kSectorSize);
}

}  // namespace
}  // namespace vrlog::storage
