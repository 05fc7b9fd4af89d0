#include "partition/compaction/range_inventory.h"

#include <gmock/gmock.h>

#include "compaction_fixture.h"

namespace vrlog::partition {
namespace {

using format::RangeFile;

RangeFile make_file(std::int64_t start, std::int64_t end, std::uint64_t revision) {
  RangeFile file;
  file.start = Offset{start};
  file.end = Offset{end};
  file.revision = revision;
  return file;
}

class TransferredRanges : public PartitionTest {};

// Bug 1234. The donor's first file lacks the keys whose later values are in its second.
TEST_F(TransferredRanges, OldValuesStayUntilTheirSuccessorsHaveArrived) {
  const RangeFile old_file = make_file(0, 10, 1);
  const std::vector new_files{make_file(0, 10, 2), make_file(10, 20, 3)};
  LogState log;
  log.end_offset = log.compaction.end_offset = old_file.end;
  log.compaction.revision = old_file.revision;
  log.compaction.ranges = {{.file = old_file}};
  const storage::SegmentTable segments({}, "/segments", *primary.cache);
  RangeInventory inventory(log, segments);
  inventory.add_found_file(old_file, RangeInventory::FileState::kIntact);
  vsr::CommittedRanges donor_ranges;
  donor_ranges.files = new_files;
  donor_ranges.end = new_files.back().end;
  donor_ranges.revision = new_files.back().revision;
  ASSERT_TRUE(inventory.adopt_donor_ranges(donor_ranges));
  inventory.update_absent_files();
  ASSERT_THAT(inventory.list_deletable_files(), testing::IsEmpty());

  inventory.start_import(new_files.front());
  ASSERT_TRUE(inventory.finish_import(new_files.front()));
  inventory.update_absent_files();
  EXPECT_TRUE(inventory.list_deletable_files().empty());
  EXPECT_EQ(inventory.find_kept_segment_start(), old_file.end);

  inventory.set_space_shortage(true);
  EXPECT_TRUE(inventory.list_deletable_files() == std::vector{old_file});
}

// Bug 4254. The backup has applied a pass, and lacks its files.
class RangeImport : public CompactionTest {
 protected:
  // A full disk recovers at half of kReservedSize.
  static constexpr std::uint64_t kMinAvailableSize = 3 << 20;
  static constexpr std::uint64_t kMargin = (kReservedSize / 2) - kMinAvailableSize;

  void SetUp() override {
    append_updates(60, 40);
    compact_log();
    backup.options.reserved_disk_size = kReservedSize;
    backup.options.min_available_size = kMinAvailableSize;
    backup.restart_replica();
    backup.copy_entries_from(primary);
    ASSERT_TRUE(backup.write_checkpoint());
  }

  bool import_next_file(std::uint64_t available_size) {
    backup.file_system.set_capacity(backup.file_system.get_used_bytes() + available_size);
    vsr::RangeStore& store = backup.get_store().get_range_store();
    const RangeFile file = store.list_missing_files().at(0);
    const Result<Buffer> blocks = primary.wait_for_value<Result<Buffer>>([&](auto on_done) {
      primary.get_store().get_range_store().export_blocks(file, 0, file.size, on_done);
    });
    return backup
        .wait_for_value<Result<>>(
            [&](auto on_done) { store.import_blocks(file, 0, blocks.value(), on_done); })
        .has_value();
  }
};

TEST_F(RangeImport, LeavesHalfOfTheMarginOfADiskThatHasNotBeenFull) {
  EXPECT_FALSE(import_next_file(kMinAvailableSize + kMargin));
  run_for(20s);
  EXPECT_FALSE(import_next_file(kMinAvailableSize + (kMargin / 2)));
  EXPECT_TRUE(import_next_file(kMinAvailableSize + kMargin));
}

TEST_F(RangeImport, ContinuesAfterAFullDiskHasRecovered) {
  backup.host.is_full = true;
  EXPECT_TRUE(import_next_file(kMinAvailableSize / 2));
  backup.host.is_full = false;
  EXPECT_FALSE(import_next_file(kMinAvailableSize));
  run_for(20s);
  EXPECT_TRUE(import_next_file(kMinAvailableSize));
}

TEST_F(RangeImport, OfAMoveEndsAtANearlyFullDisk) {
  backup.host.is_move_short_of_space = true;
  EXPECT_FALSE(import_next_file(kReservedSize - 1));
  backup.host.is_move_short_of_space = false;
  EXPECT_TRUE(import_next_file(kReservedSize - 1));
}

}  // namespace
}  // namespace vrlog::partition
