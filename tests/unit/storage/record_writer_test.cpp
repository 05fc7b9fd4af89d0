#include "storage/record_table.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;
using environment::DiskOperation;

std::string get_copy_path(std::size_t copy) {
  return fmt::format("/data/shard-0/records-{}", copy);
}

std::size_t count_copies_equal_to(TestNode& node, const Buffer& content) {
  std::size_t count = 0;
  for (std::size_t copy = 0; copy < kCopyCount; ++copy)
    count += node.get_files().read_file(get_copy_path(copy)) == content ? 1 : 0;
  return count;
}

class RecordWriterTest : public testing::Test, public TestNode {
 protected:
  RecordWriterTest() {
    create_groups(3);
    world.run_for(1s);
  }

  void change_all_views() {
    for (std::uint32_t index = 0; index < 3; ++index) host->advance_view(make_group(index));
    wait_until_idle();
  }
};

TEST_F(RecordWriterTest, EachWriteOfAViewChangeTakesOneRound) {
  // A simulated job takes this latency once, and once more for its write.
  machine.get_options().disk_latency = {.min = 10ms, .max = 10ms};
  const std::uint64_t mutation_count = machine.get_mutation_count();
  const MonotonicTime start_time = machine.get_monotonic_time();
  change_all_views();
  change_all_views();
  EXPECT_LT(machine.get_monotonic_time() - start_time, 41ms);
  EXPECT_EQ(machine.get_mutation_count() - mutation_count, 2 * kPairSize);
}

TEST_F(RecordWriterTest, OtherPairFollowsWithoutAnotherBatch) {
  const Buffer before = get_files().read_file(get_copy_path(0));
  change_all_views();
  EXPECT_EQ(count_copies_equal_to(*this, before), kPairSize);
  world.run_for(5ms);
  EXPECT_EQ(count_copies_equal_to(*this, before), 0);
  EXPECT_EQ(count_copies_equal_to(*this, get_files().read_file(get_copy_path(0))), kCopyCount);
}

TEST_F(RecordWriterTest, OtherWritesCompleteWithAllCopies) {
  host->create_replica(make_group(3));
  wait_until_idle();
  close_store();
  EXPECT_EQ(count_copies_equal_to(*this, get_files().read_file(get_copy_path(0))), kCopyCount);
}

TEST(RecordWriter, ViewSurvivesTheLossOfAnyCopyRightAfterItsRound) {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    TestNode node;
    node.create_groups(1);
    node.host->advance_view(make_group(0));
    node.wait_until_idle();
    node.machine.power_off();
    node.damage_block(get_copy_path(copy), 0);
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, false);
  }
}

// The simulated disk runs one job at a time, so the test tears the concurrent write itself.
TEST(RecordWriter, PowerLossThatDestroysBothCopiesOfARoundLosesNothing) {
  constexpr std::uint32_t kGroupCount = 2 * kSlotsPerBlock;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestNode node(seed);
    environment::Random& random = node.world.get_random();
    node.create_groups(kGroupCount);
    std::uint64_t remaining_write_count = seed;
    DiskOperation torn_write;
    std::size_t torn_copy = 0;
    node.machine.set_disk_hook([&](const DiskOperation& operation) {
      if (operation.path.find("/records-") == std::string::npos || --remaining_write_count > 0)
        return DiskFault::kNone;
      torn_write = {.position = operation.position, .length = operation.length};
      torn_copy = operation.path.back() - '0';
      return DiskFault::kPowerLoss;
    });
    while (node.process->is_alive()) {
      node.host->advance_view(make_group(random.generate_below(kGroupCount)));
      node.world.run_for(random.generate_duration(100us, 3ms));
    }
    node.machine.set_disk_hook(nullptr);
    for (std::size_t start = 0; start < torn_write.length; start += io::kBlockSize) {
      for (const std::size_t copy : {torn_copy, torn_copy ^ 1U})
        node.damage_block(get_copy_path(copy), torn_write.position + start);
    }
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, false);
  }
}

}  // namespace
}  // namespace vrlog::storage
