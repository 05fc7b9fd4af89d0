#include "partition/compaction/range_inventory.h"

#include <gmock/gmock.h>

#include "test_replica.h"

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

}  // namespace
}  // namespace vrlog::partition
