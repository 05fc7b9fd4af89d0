#include "storage/record_table.h"

#include "test_node.h"

namespace vrlog::storage {
namespace {

// Each copy holds one of three successive contents (A, B, C), or is damaged (x).
struct CopyCase {
  std::string_view copies;
  char expected_content;
};

class RecordTableTest : public testing::TestWithParam<CopyCase>, public TestNode {
 protected:
  void write_copies(std::string_view copies) {
    RecordTable table("/data/table", 1);
    io::Disk& disk = machine.start_process().get_loop().get_disk();
    ASSERT_TRUE(table.repair_copies(disk) && disk.sync_directory("/data"));
    std::map<char, Buffer> blocks{{'x', Buffer::copy_from(to_bytes("damaged"))}};
    for (const char name : {'A', 'B', 'C'}) {
      table.put_slot(0, ReplicaTombstone{make_group(name)}, format::kFormat1);
      ASSERT_TRUE(table.take_batch().write_copies());
      blocks[name] = get_files().read_file("/data/table-0");
    }
    for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
      get_files().overwrite_bytes(fmt::format("/data/table-{}", copy), 0, blocks[copies[copy]]);
    }
  }

  // Returns the content's name, or 'x' if there is none.
  Result<char> open_table() {
    RecordTable table("/data/table", 1);
    io::Disk& disk = machine.start_process().get_loop().get_disk();
    ReadErrors errors;
    const std::optional<SlotContent> content = TRY(table.read_slots(disk, {}, errors))[0].content;
    TRY(table.repair_copies(disk));
    return content ? static_cast<char>(std::get<ReplicaTombstone>(*content).group.partition) : 'x';
  }
};

TEST_P(RecordTableTest, OpensHighestPairAndRepairsTheOtherCopies) {
  write_copies(GetParam().copies);
  ASSERT_EQ(open_table().value(), GetParam().expected_content) << GetParam().copies;
  if (GetParam().expected_content == 'x') return;
  for (const std::string& path : get_files().list_files()) {
    EXPECT_EQ(get_files().read_file(path), get_files().read_file("/data/table-0"));
  }
}

TEST_P(RecordTableTest, TornRepairNeverDestroysTheLastPair) {
  for (int attempt = 0; attempt < 500; ++attempt) {
    write_copies(GetParam().copies);
    machine.inject_fault_after(kCopyCount + (attempt % 3), environment::DiskFault::kPowerLoss);
    (void)open_table();
    machine.inject_fault_after(0, environment::DiskFault::kNone);
    ASSERT_EQ(open_table().value() == 'x', GetParam().expected_content == 'x') << GetParam().copies;
  }
}

TEST(RecordTable, ConvertsASlotThatIsAlreadyStaged) {
  RecordTable table("/data/table", 1);
  table.put_slot(0, FreeSlot{}, format::kFormat1 + 1);
  table.convert_slots(1, format::kFormat1);
  EXPECT_EQ(format::parse_envelope(table.take_batch().ranges.at(0).bytes).value().version,
            format::kFormat1);
}

INSTANTIATE_TEST_SUITE_P(Copies, RecordTableTest,
                         testing::Values(CopyCase{"xAAA", 'A'}, CopyCase{"BAAA", 'B'},
                                         CopyCase{"BxAA", 'B'}, CopyCase{"xxAA", 'A'},
                                         CopyCase{"BBCA", 'C'}, CopyCase{"ACBB", 'C'},
                                         CopyCase{"BBxA", 'B'}, CopyCase{"BBAA", 'B'},
                                         CopyCase{"BBxC", 'C'}, CopyCase{"BBxx", 'B'},
                                         CopyCase{"xBxB", 'B'}, CopyCase{"ACCB", 'C'},
                                         CopyCase{"BxxA", 'x'}, CopyCase{"xxxB", 'x'},
                                         CopyCase{"CxAA", 'x'}, CopyCase{"xxxx", 'x'}));

TEST(RecordSlotTest, LargestRecordsFitInOneSlot) {
  ReplicaRecord replica;
  replica.state.membership.members.resize(9);
  replica.state.damage.lost_heads.resize(kMaxLostHeadCount);
  ShardRecord shard;
  shard.wal.reported_damage.resize(kMaxReportedDamageCount);
  for (const SlotContent& content : {SlotContent(replica), SlotContent(shard)}) {
    EXPECT_LE(
        format::encode_frame(RecordSlot{.content = content}, format::kSupportedVersions.max).size(),
        kSlotSize);
  }
}

}  // namespace
}  // namespace vrlog::storage
