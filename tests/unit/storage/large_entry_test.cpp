#include "format/entry_limits.h"
#include "format/features.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

constexpr std::size_t kLargeBodySize = 11 << 20;

class LargeEntryTest : public testing::Test, public TestNode {
 protected:
  void create_store(std::uint64_t wal_size) {
    options.storage.wal_size = wal_size;
    version = get_first_version(Feature::kLargeEntries);
    create_groups(2);
  }
};

TEST_F(LargeEntryTest, RegularLimitIsThatOfOneWindow) {
  create_store(64 << 20);
  EXPECT_EQ(host->get_store().get_max_entry_size(), format::kMaxRegularEntrySize);
}

TEST_F(LargeEntryTest, SmallWriteInFlightLeavesTheHugePageToALargeOne) {
  create_store(64 << 20);
  std::vector<const std::uint8_t*> large_buffers;
  machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.path == kWalPath && operation.bytes.size() > 200'000)
      large_buffers.push_back(operation.bytes.data());
    return environment::DiskFault::kNone;
  });
  write_entries({0}, 200'000);
  const StorageStatistics& statistics = host->get_store().get_statistics();
  const std::uint64_t write_count = statistics.wal_write_count;
  host->append_entry(make_group(0), 20'000);
  ASSERT_TRUE(world.run_until([&] { return statistics.wal_write_count > write_count; }));
  write_entries({1}, 200'000);
  ASSERT_EQ(large_buffers.size(), 2);
  EXPECT_EQ(large_buffers[0], large_buffers[1]);
}

TEST_F(LargeEntryTest, UnappliedEntrySurvivesLapOfRing) {
  create_store(96 << 20);
  write_entries({0}, kLargeBodySize);
  for (int index = 0; index < 9; ++index) {
    write_entries({1}, kLargeBodySize);
    host->apply_entries(make_group(1));
  }
  EXPECT_GT(host->get_store().get_statistics().wal_relocated_entry_count, 0);
  restart_node();
  verify_promises(directory.shards[0], expected, false);
  EXPECT_THAT(get_recovered_ops(0), testing::Contains(1));
}

TEST_F(LargeEntryTest, BootErasesTornWriteThatLeftOnlyItsEnd) {
  constexpr std::size_t kLostSize = 10 << 20;
  create_store(96 << 20);
  const Buffer before = get_files().read_file(kWalPath);
  const Buffer previous_end = get_files().read_file(kWalEndPath);
  const std::uint64_t position = write_entries({0}, kLargeBodySize);
  const auto read_write_position = [&] {
    return peek_sector(get_files().read_file(kWalPath).slice(position + kLostSize, kSectorSize))
        .write_position;
  };
  const WalPosition torn_position = read_write_position();
  get_files().overwrite_bytes(kWalPath, position, before.slice(position, kLostSize));
  get_files().overwrite_bytes(kWalEndPath, 0, previous_end);
  restart_node();
  EXPECT_THAT(get_recovered_ops(0), testing::IsEmpty());
  EXPECT_EQ(get_damage(0), format::LogDamage{});
  EXPECT_LT(read_write_position(), torn_position);
}

}  // namespace
}  // namespace vrlog::storage
