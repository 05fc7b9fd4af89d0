// Whole nodes at format 5, whose checkpoints carry records.
#include "history_fixture.h"

namespace vrlog::control {
namespace {

using testing::IsEmpty;

class CheckpointLog : public HistoryFixture {
 protected:
  static node::NodeOptions make_carrying_options() {
    node::NodeOptions options;
    options.storage.min_carrying_replica_count = 1;
    options.scrub_interval = 2s;
    return options;
  }

  CheckpointLog() : HistoryFixture(5, make_carrying_options()) {
    for (const char* prefix : {"first", "second"}) {
      append_records(prefix, 1);
      world.run_for(1s);
      restart_second_node();
    }
    EXPECT_THAT(find_paths(2, ".segment"), IsEmpty());
  }

  void restart_second_node() {
    cluster.stop_node(2);
    boot_second_node();
  }

  void boot_second_node() {
    cluster.get_node(2).machine.power_off();
    start_nodes({2});
    cluster.wait_until_healthy();
  }

  void damage_first_record() {
    for (const std::string& path : find_paths(2, "/checkpoints/")) {
      const std::size_t position = to_string_view(get_files(2).read_file(path)).find("first0");
      if (position != std::string::npos) get_files(2).flip_bit(path, position);
    }
  }

  void expect_records_without_state_transfer() {
    EXPECT_EQ(read_replica(2), "first0 second0");
    EXPECT_EQ(get_statistics(2).transfers.transferred_bytes, 0);
  }
};

TEST_F(CheckpointLog, HoldsRecordsUntilThePartitionIsIdle) {
  expect_records_without_state_transfer();
  wait_until([&] { return !find_paths(2, ".segment").empty(); }, "a segment");
  boot_second_node();
  expect_records_without_state_transfer();
}

TEST_F(CheckpointLog, DamagedRecordsAreRepairedFromAPeer) {
  damage_first_record();
  boot_second_node();
  wait_until([&] { return get_statistics(2).segments.repaired_bytes > 0; }, "the repair");
  expect_records_without_state_transfer();
}

TEST_F(CheckpointLog, ScrubberRewritesDamagedRecordsFromMemory) {
  // A periodic checkpoint, whose phase is random, would replace the damaged part first.
  cluster.get_node(2).options.checkpoint_interval = 1000h;
  restart_second_node();
  damage_first_record();
  world.run_for(5s);
  EXPECT_EQ(get_statistics(2).storage.damaged_file_count, 1);
  boot_second_node();
  expect_records_without_state_transfer();
  EXPECT_EQ(get_statistics(2).segments.damaged_range_count, 0);
}

TEST_F(CheckpointLog, NewIncarnationOfACopiedDirectoryKeepsTheRecords) {
  cluster.stop_node(2);
  get_files(2).restore_image(get_files(2).capture_image(), environment::RestoreLevel::kFile);
  boot_second_node();
  world.run_for(10s);
  expect_records_without_state_transfer();
  boot_second_node();
  expect_records_without_state_transfer();
}

TEST_F(CheckpointLog, RevertMovesTheRecordsToSegmentsAndDeletesTheLog) {
  cluster.call_admin(1, "upgrade.revert");
  cluster.poll_admin(1, "upgrade.status", {}, {{"format_floor", 4}});
  world.run_for(10s);
  for (const int index : {1, 2, 3}) EXPECT_THAT(find_paths(index, "/checkpoints/"), IsEmpty());
  cluster.get_node(2).options.format_versions.max = FormatVersion{4};
  boot_second_node();
  expect_records_without_state_transfer();
}

}  // namespace
}  // namespace vrlog::control
