#include "storage/read_errors.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

using environment::DiskFault;

// The parameter is a format version of each segment layout.
class TornPage : public PartitionTest, public testing::WithParamInterface<int> {
 protected:
  TornPage() {
    primary.set_config({});
    primary.set_format(GetParam());
    for (int index = 0; index < 3; ++index) {
      primary.append_batches(1);
      EXPECT_TRUE(primary.write_checkpoint());
    }
    primary.machine.get_options().power_loss_mode = environment::PowerLossMode::kGarbleFirstSector;
  }

  void reboot_and_repair_without_peers() {
    primary.machine.power_off();
    primary.restart_replica();
    for (int attempt = 0; attempt < 5; ++attempt) {
      primary.run_scrub_pass();
      if (const auto range = primary.get_store().find_damaged_range())
        primary.get_store().repair_from_parity(range->start, [](const Result<>& /*result*/) {});
      world.run_for(1s);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Formats, TornPage, testing::Values(1, 4, 6));

TEST_P(TornPage, AppendDestroysNoCheckpointedBatch) {
  primary.append_batches(1);
  world.run_for(1min);
  reboot_and_repair_without_peers();
  EXPECT_GT(primary.cache->get_statistics().damaged_range_count, 0U);
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_P(TornPage, AppendDuringReadOutageDestroysNoCheckpointedBatch) {
  primary.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.kind == environment::DiskOperationKind::kRead ? DiskFault::kError
                                                                   : DiskFault::kNone;
  });
  primary.append_batches(1);
  world.run_for(1min);
  primary.machine.set_disk_hook(nullptr);
  reboot_and_repair_without_peers();
  EXPECT_GT(primary.cache->get_statistics().damaged_range_count, 0U);
  EXPECT_FALSE(primary.get_store().find_damaged_range());
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_P(TornPage, SavedPageFollowsAppendsAcrossPages) {
  environment::Random random(1);
  for (const std::size_t size : {3000, 9000, 10, 2500}) {
    std::string value(size, ' ');
    for (char& character : value) character = static_cast<char>(random.generate_below(256));
    const Record record{.value = value};
    primary.append_batch(build_batch({&record, 1}, {}));
    ASSERT_TRUE(primary.write_checkpoint());
  }
  primary.append_batches(1);
  world.run_for(1min);
  reboot_and_repair_without_peers();
  EXPECT_GT(primary.cache->get_statistics().damaged_range_count, 0U);
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_P(TornPage, RepairDestroysNoOtherBatch) {
  const std::string path = primary.list_files().at(0);
  const vsr::RecordChunk chunk = primary.read_chunk(Offset{2}).value();
  for (const std::string& tail_path : primary.list_files(".tail"))
    primary.file_system.remove_tree(tail_path);
  primary.file_system.truncate_file(path, primary.file_system.get_file_size(path) - 50);
  const environment::DiskImage image = primary.file_system.capture_image();
  bool is_repaired = false;
  for (int mutation_count = 0; !is_repaired; ++mutation_count) {
    ASSERT_LT(mutation_count, 50);
    primary.machine.power_off();
    primary.file_system.restore_image(image, environment::RestoreLevel::kBlock);
    primary.restart_replica();
    primary.run_scrub_pass();
    primary.machine.inject_fault_after(mutation_count, DiskFault::kPowerLoss);
    primary.get_store().repair_chunk(
        chunk, [&](const Result<>& result) { is_repaired = result.has_value(); });
    world.run_for(1s);
    primary.machine.inject_fault_after(0, DiskFault::kNone);
    reboot_and_repair_without_peers();
    EXPECT_TRUE(primary.read_chunk(Offset{0}) && primary.read_chunk(Offset{1})) << mutation_count;
  }
}

TEST_P(TornPage, RepairsUnreadableLastPage) {
  const std::string path = primary.list_files().at(0);
  const vsr::RecordChunk chunk = primary.read_chunk(Offset{0}).value();
  primary.file_system.mark_unreadable(path, 0);
  // Linux reads a page before it writes a part of it.
  primary.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    return operation.path == path && operation.bytes.size() % io::kBlockSize != 0
               ? DiskFault::kError
               : DiskFault::kNone;
  });
  primary.run_scrub_pass();
  EXPECT_TRUE(primary.repair_chunk(chunk));
  primary.machine.set_disk_hook(nullptr);
  primary.restart_replica();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_P(TornPage, RepairsUnreadableBytesThatEqualTheFiller) {
  const std::string value(2000, static_cast<char>(storage::kUnreadableByte));
  const Record record{.value = value};
  primary.append_batch(build_batch({&record, 1}, {}));
  ASSERT_TRUE(primary.write_checkpoint());
  const vsr::RecordChunk chunk = primary.read_chunk(Offset{0}, 1 << 20).value();
  const std::string path = primary.list_files().at(0);
  primary.file_system.mark_unreadable(path, primary.file_system.get_file_size(path) / 2);
  primary.run_scrub_pass();
  EXPECT_TRUE(primary.repair_chunk(chunk));
  primary.restart_replica();
  EXPECT_EQ(primary.read_stored_batches(), primary.get_committed_batches());
}

TEST_P(TornPage, FinishedSegmentKeepsNoSavedPage) {
  ASSERT_EQ(primary.list_files(".tail").size(), 1U);
  primary.set_config({.segment_bytes = 1});
  primary.append_batches(1);
  ASSERT_TRUE(primary.write_checkpoint());
  EXPECT_TRUE(primary.list_files(".tail").empty());
}

TEST_P(TornPage, RetentionRemovesOnlyExpiredSavedPages) {
  const std::string path = primary.list_files().at(0);
  // No segment has this layout.
  const std::string orphaned_path =
      path.substr(0, path.rfind('/')) + "/00000000000000000000.0.patch";
  ASSERT_TRUE(primary.cache->get_loop().get_disk().open_file(
      orphaned_path, {.is_writable = true, .should_create = true}));
  primary.run_tick(20 * 24h);
  primary.restart_replica();
  primary.start_view();
  for (int index = 0; index < 2; ++index) {
    primary.append_batches(1);
    ASSERT_TRUE(primary.write_checkpoint());
  }
  const std::string retained_path = primary.list_files(".tail").at(1);
  primary.run_tick(11 * 24h);
  ASSERT_TRUE(primary.write_checkpoint());
  world.run_for(1s);
  EXPECT_TRUE(primary.list_files(".patch").empty());
  EXPECT_EQ(primary.list_files(".tail"), std::vector{retained_path});
}

}  // namespace
}  // namespace vrlog::partition
