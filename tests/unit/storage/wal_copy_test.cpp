#include "storage/shard_recovery.h"
#include "storage/wal_end_file.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::PowerLossMode;
using format::LogDamage;
using testing::ElementsAre;
using testing::IsEmpty;

// The entry fills every sector of one block.
constexpr std::size_t kFullBlockBodySize = 3500;

std::uint64_t get_copy_position(const TestNode& node, std::uint64_t ring_position) {
  const WalGeometry geometry{.size = node.options.storage.wal_size};
  return kWalCopyAreaPosition + (ring_position % geometry.get_copy_area_size());
}

class WalCopyTest : public testing::Test, public TestNode {
 protected:
  WalCopyTest() { create_groups(3); }

  void expect_no_loss() {
    restart_node();
    verify_promises(directory.shards[0], expected, false);
  }

  void restore_block(std::string_view path, std::uint64_t position, const Buffer& content) {
    get_files().overwrite_bytes(path, position, content.slice(position, io::kBlockSize));
  }

  Duration measure_write(std::size_t body_size) {
    machine.get_options().disk_latency = {.min = 10ms, .max = 10ms};
    const MonotonicTime start_time = machine.get_monotonic_time();
    write_entries({0}, body_size);
    return machine.get_monotonic_time() - start_time;
  }
};

TEST_F(WalCopyTest, OnlyALargeWriteTakesTwoRounds) {
  options.storage.max_copied_write_size = io::kBlockSize;
  restart_node();
  EXPECT_LT(measure_write(100), 11ms);
  EXPECT_GE(measure_write(io::kBlockSize), 20ms);
}

TEST_F(WalCopyTest, RestoresTheLastWriteAndRewritesTheRing) {
  damage_block(kWalPath, write_entries({0, 1}));
  expect_no_loss();
  get_files().mark_unreadable(kWalPath, write_entries({0}, 6000) + io::kBlockSize);
  expect_no_loss();
  const Buffer before = get_files().read_file(kWalPath);
  restore_block(kWalPath, write_entries({0}), before);
  expect_no_loss();
  // Each boot has erased the copies.
  expect_no_loss();
  EXPECT_THAT(get_recovered_ops(0), ElementsAre(1, 2, 3));
}

TEST_F(WalCopyTest, RestoresAWriteThatWrapsAroundTheCopyArea) {
  for (int count = 0; count < 4; ++count) {
    const std::uint64_t position = write_entries({0}, 10'000);
    for (std::size_t index = 0; index < 3; ++index)
      damage_block(kWalPath, position + (index * io::kBlockSize));
    expect_no_loss();
  }
}

TEST(WalCopy, WriteOfMostOfTheCopyAreaTakesOneRoundAndIsRestored) {
  TestNode node;
  node.options.storage.wal_size = 4 << 20;
  node.create_groups(1);
  node.machine.get_options().disk_latency = {.min = 10ms, .max = 10ms};
  const MonotonicTime start_time = node.machine.get_monotonic_time();
  const std::uint64_t position = node.write_entries({0}, 120'000);
  EXPECT_LT(node.machine.get_monotonic_time() - start_time, 15ms);
  node.damage_block(kWalPath, position + (25 * io::kBlockSize));
  node.restart_node();
  verify_promises(node.directory.shards[0], node.expected, false);
  EXPECT_THAT(node.get_recovered_ops(0), ElementsAre(1));
}

TEST(WalCopy, SurvivesTheLossOfAnySectorOfEachCopy) {
  for (std::size_t index = 0; index < kSectorsPerBlock * kSectorsPerBlock; ++index) {
    SCOPED_TRACE(fmt::format("index={}", index));
    TestNode node;
    node.create_groups(1);
    const std::uint64_t position = node.write_entries({0}, kFullBlockBodySize);
    node.get_files().flip_bit(kWalPath, position + (index / kSectorsPerBlock * kSectorSize) + 20);
    node.get_files().flip_bit(kWalEndPath, get_copy_position(node, position) +
                                               (index % kSectorsPerBlock * kSectorSize) + 20);
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, false);
  }
}

TEST_F(WalCopyTest, DamageInBothCopiesOfTheLastWriteIsNoTornWrite) {
  const std::uint64_t position = write_entries({0}, kFullBlockBodySize);
  for (const std::size_t start : {(2 * kSectorSize) + 20, (3 * kSectorSize) + 20}) {
    get_files().flip_bit(kWalPath, position + start);
    get_files().flip_bit(kWalEndPath, get_copy_position(*this, position) + start);
  }
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
  EXPECT_EQ(get_damage(1), LogDamage{});
}

// The old copies that follow the gap say nothing about the write at its start.
TEST_F(WalCopyTest, DamageThatExtendsPastTheLastWriteIsNoTornWrite) {
  const std::uint64_t position = write_entries({0});
  damage_block(kWalPath, position);
  damage_block(kWalPath, position + io::kBlockSize);
  damage_block(kWalEndPath, get_copy_position(*this, position));
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST_F(WalCopyTest, DestroyedBlockWithAnOldCopyIsATornWrite) {
  damage_block(kWalPath, write_entries({0}) + io::kBlockSize);
  expect_no_loss();
}

TEST_F(WalCopyTest, DestroyedCopyOfAnOldBlockIsATornWrite) {
  damage_block(kWalEndPath, get_copy_position(*this, write_entries({0}) + io::kBlockSize));
  expect_no_loss();
}

TEST_F(WalCopyTest, CopiesRevealARingThatWasRolledBack) {
  const Buffer before = get_files().read_file(kWalPath);
  for (int count = 0; count < 12; ++count) write_entries({0});
  get_files().overwrite_bytes(kWalPath, 0, before);
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST_F(WalCopyTest, CopyOfADiscardedWriteNeverReturns) {
  const Buffer ring = get_files().read_file(kWalPath);
  const Buffer copies = get_files().read_file(kWalEndPath);
  machine.stall_disk(1ms);
  host->append_entry(make_group(0), 100);
  world.run_for(500us);
  host->append_entry(make_group(1), 100);
  wait_until_idle();
  restore_block(kWalPath, 0, ring);
  restore_block(kWalEndPath, get_copy_position(*this, 0), copies);
  options.storage.max_copied_write_size = 0;
  restart_node();
  ASSERT_THAT(get_recovered_ops(1), IsEmpty());

  damage_block(kWalPath, write_entries({2}, 6000) + io::kBlockSize);
  restart_node();
  EXPECT_THAT(get_recovered_ops(1), IsEmpty());
  EXPECT_NE(get_damage(2), LogDamage{});
}

TEST_F(WalCopyTest, ReleaseWithoutCopiesFindsTheEndPositionInexact) {
  write_entries({0});
  machine.power_off();
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  const std::uint32_t salt =
      inspect_directory(disk, options).value().shards.at(0).image->record.wal.salt;
  ReadErrors errors;
  EXPECT_FALSE(read_wal_end(disk, "/data/shard-0", {.salt = salt}, errors).value().is_exact);
}

TEST_F(WalCopyTest, BootWithoutSpaceForCopiesUsesEndBlocks) {
  close_store();
  get_files().truncate_file(kWalEndPath, kWalCopyAreaPosition);
  get_files().set_capacity(get_files().get_used_bytes());
  restart_node();
  damage_block(kWalPath, write_entries({0}));
  EXPECT_EQ(host->get_store().get_statistics().wal_copied_write_count, 0);
  restart_node();
  EXPECT_TRUE(get_damage(0).has_unknown_lost_writes());
}

TEST(WalCopy, WriteThatOvertakesALargeOneProvesNoLoss) {
  TestNode node;
  node.options.storage.wal_size = 2 << 20;
  node.machine.get_options().power_loss_mode = PowerLossMode::kDropAll;
  node.create_groups(1);
  for (const auto& [body_size, latency] : {std::pair(150'000, 1000ms), std::pair(100, 1ms)}) {
    node.machine.get_options().disk_latency = {.min = latency, .max = latency};
    node.host->append_entry(make_group(0), body_size);
    node.world.run_for(5ms);
  }
  node.restart_node();
  verify_promises(node.directory.shards[0], node.expected, false);
}

// Starts overlapping writes with and without a copy, and cuts the power at a random time.
void interrupt_writes(TestNode& node, PowerLossMode mode) {
  environment::Random& random = node.world.get_random();
  node.options.storage.wal_size = 2 << 20;
  node.options.storage.max_wal_writes_in_flight = 4;
  node.machine.get_options().power_loss_mode = mode;
  node.create_groups(1);
  for (std::uint64_t count = random.generate_between(1, 6); count > 0; --count) {
    const std::array body_sizes{100, 100, 3500, 9000, 150'000};
    node.host->append_entry(make_group(0), random.choose_element(body_sizes));
    node.world.run_for(random.generate_duration(20us, 500us));
  }
  node.machine.power_off();
}

TEST(WalCopy, PowerLossAloneReportsNoLoss) {
  const std::array modes{PowerLossMode::kDropAll, PowerLossMode::kTearWholeSector,
                         PowerLossMode::kGarbleFirstSector, PowerLossMode::kGarbleAnySector};
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestNode node(seed);
    interrupt_writes(node, modes.at(seed % modes.size()));
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, false);
  }
}

TEST(WalCopy, DamageAfterAPowerLossIsNeverSilent) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestNode node(seed);
    interrupt_writes(node, PowerLossMode::kDropAll);
    node.get_files().overwrite_bytes(kWalPath, 0, std::vector<std::uint8_t>(1 << 20));
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, true);
  }
}

}  // namespace
}  // namespace vrlog::storage
