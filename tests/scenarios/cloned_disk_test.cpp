// A block-level copy of node 1's disk serves at its address. Then the original returns, with a
// witness that still matches, beside a restarted member that lacks the copy's last record.
#include "history_fixture.h"

namespace vrlog::control {
namespace {

// The parameter is the format version.
class ClonedDisk : public testing::WithParamInterface<int>, public HistoryFixture {
 protected:
  ClonedDisk() : HistoryFixture(GetParam(), {}) {
    append_records("shared", 1);
    cluster.stop_node(1);
    other_image_ = get_files(1).capture_image();
  }

  // Stops node 1, and starts it with the disk and the volatile memory of the other copy.
  void switch_copy() {
    TestNode& node = cluster.get_node(1);
    node.kill_process();
    world.run_for(100ms);
    get_files(1).restore_image(std::exchange(other_image_, get_files(1).capture_image()),
                               environment::RestoreLevel::kBlock);
    std::swap(node.memory, other_memory_);
    start_nodes({1});
  }

  void wait_for_recovery() {
    wait_until(
        [&] {
          world.run_for(5s);
          if (cluster.get_node(1).exit_error) start_nodes({1});
          const Result<Json> status = cluster.try_admin(2, "cluster.status");
          return status && status->value("is_healthy", false);
        },
        "a healthy cluster");
  }

  void expect_other_copy_refused() {
    cluster.get_node(3).kill_process();
    append_records("last", 1);
    cluster.get_node(2).kill_process();
    switch_copy();
    // No count of restarts may make the disk appear newer.
    for (int count = 0; count < 3; ++count) {
      world.run_for(1s);
      cluster.get_node(1).kill_process();
      start_nodes({1});
    }
    start_nodes({3});
    world.run_for(10s);
    ASSERT_TRUE(cluster.get_node(1).exit_error);
    EXPECT_EQ(cluster.get_node(1).exit_error->code, ErrorCode::kRestartRequired);
    start_nodes({2});
    wait_for_recovery();
    for (const int index : {1, 2, 3}) EXPECT_EQ(read_replica(index), "shared0 last0");
  }

 private:
  environment::DiskImage other_image_;
  io::VolatileMemory* other_memory_ = &world.add_machine("clone").get_memory();
};

TEST_P(ClonedDisk, OriginalIsRefused) {
  switch_copy();
  wait_for_recovery();
  expect_other_copy_refused();
}

TEST_P(ClonedDisk, OriginalIsRefusedByAMemberWithoutTheRegistrationOfTheCopy) {
  const std::string path = find_paths(3, "/metadata").at(0);
  const Buffer metadata = get_files(3).read_file(path);
  switch_copy();
  wait_for_recovery();
  cluster.get_node(3).kill_process();
  world.run_for(100ms);
  get_files(3).overwrite_bytes(path, 0, metadata);
  expect_other_copy_refused();
}

INSTANTIATE_TEST_SUITE_P(Formats, ClonedDisk, testing::Values(3, 4));

}  // namespace
}  // namespace vrlog::control
