// Bug 1214: the size of a shard's record table.
#include "storage/shard_recovery.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

class DenseShardTest : public testing::Test, public TestNode {
 protected:
  DenseShardTest() {
    create_groups(2);
    write_entries({0, 1});
  }

  io::Disk& get_disk() { return machine.start_process().get_loop().get_disk(); }

  // Stops the node, and stores what change makes of its shard.
  void change_shard(Function<void(ShardImage&)> change) {
    machine.power_off();
    io::Disk& disk = get_disk();
    const DataDirectory inspected = inspect_directory(disk, options).value();
    ShardImage& image = *inspected.shards.front().image;
    ASSERT_TRUE(image.table->repair_copies(disk));
    change(image);
    ASSERT_TRUE(write_shard_record(image, image.record.wal.phase));
  }

  static void add_slots(ShardImage& image, std::uint32_t slot_count, const auto& make_content) {
    for (std::uint32_t index = image.record.slot_count; index < slot_count; ++index)
      image.table->put_slot(index, make_content(index), format::kFormat1);
    image.record.slot_count = slot_count;
  }

  std::uint32_t read_slot_count() {
    return read_shard_record(get_disk(), options, directory.node, 0).value().slot_count;
  }

  static constexpr std::uint32_t kOversizedSlotCount = kMaxPortableSlotCount + kSlotsPerBlock;
};

TEST_F(DenseShardTest, OversizedTableKeepsItsWalAndShrinks) {
  change_shard([](ShardImage& image) {
    add_slots(image, kOversizedSlotCount, [](std::uint32_t) { return FreeSlot{}; });
  });
  EXPECT_THAT(check_tables_are_portable(get_disk(), options).error().message,
              testing::HasSubstr("slot_count=131080"));
  for (int boot = 0; boot < 2; ++boot) {
    restart_node();
    EXPECT_THAT(directory.findings, testing::IsEmpty());
    EXPECT_THAT(get_recovered_ops(1), testing::ElementsAre(1));
    EXPECT_EQ(read_slot_count(), kMaxPortableSlotCount);
  }
  EXPECT_TRUE(check_tables_are_portable(get_disk(), options));
}

TEST_F(DenseShardTest, TableGrowsOnlyToThePortableSize) {
  change_shard([](ShardImage& image) {
    // Half as many again would exceed the bound.
    add_slots(image, kMaxPortableSlotCount * 3 / 4,
              [](std::uint32_t index) { return ReplicaTombstone{make_group(index), false}; });
  });
  restart_node();
  for (std::uint32_t index = 0; index < kSlotsPerBlock; ++index)
    host->create_replica(make_group(kMaxPortableSlotCount + index));
  wait_until_idle();
  EXPECT_EQ(read_slot_count(), kMaxPortableSlotCount);
}

TEST_F(DenseShardTest, IntactRecordWithAnUnsupportedValueRefusesTheBoot) {
  change_shard([](ShardImage& image) { ++image.record.wal.size; });
  machine.power_off();
  const Checksum checksum = get_files().compute_content_checksum();
  const Result<> result = boot_node();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kRefused);
  EXPECT_THAT(result.error().message, testing::HasSubstr("intact shard record"));
  EXPECT_EQ(get_files().compute_content_checksum(), checksum);
}

}  // namespace
}  // namespace vrlog::storage
