#include "history_fixture.h"

namespace vrlog::control {
namespace {

using ReleaseStorage = HistoryFixture;

// A successor process writes to the directory as soon as it is released.
TEST_F(ReleaseStorage, WaitsForTheSegmentWriteOfAReplicaThatIsBeingRemoved) {
  TestNode& node = cluster.add_machine(4);
  node.start_process();
  cluster.poll_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {2, 3, 4}}});
  std::size_t write_count = 0;
  node.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.kind == environment::DiskOperationKind::kWrite &&
        operation.path.ends_with(".segment"))
      ++write_count;
    return environment::DiskFault::kNone;
  });
  append_records("first", 1);
  wait_until([&] { return write_count == 1; }, "the first segment write");

  // The next periodic segment write is the only job that starts while the disk is slow.
  append_records("second", 1);
  world.run_for(1s);
  const auto latency =
      std::exchange(node.machine.get_options().disk_latency, {.min = 30s, .max = 30s});
  world.run_for(node.options.segments.write_interval);
  node.machine.get_options().disk_latency = latency;
  cluster.call_admin(1, "topic.delete", {{"name", "events"}, {"purge", true}});
  wait_until([&] { return cluster.call_admin(4, "node.status").at("replicas").empty(); },
             "the removal");
  ASSERT_EQ(write_count, 1);

  bool is_released = false;
  node.process->get_loop().post_task(
      [&] { node.node->release_storage([&] { is_released = true; }); });
  wait_until([&] { return is_released; }, "the release");
  EXPECT_EQ(write_count, 2);
}

TEST_F(ReleaseStorage, WaitsForTheWriteOfANodeFile) {
  TestNode& node = cluster.add_machine(4);
  node.start_process();
  world.run_for(10s);
  std::size_t rename_count = 0;
  node.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.kind == environment::DiskOperationKind::kRename) ++rename_count;
    return environment::DiskFault::kNone;
  });
  // The write of the new metadata starts while the disk is slow.
  const auto latency =
      std::exchange(node.machine.get_options().disk_latency, {.min = 30s, .max = 30s});
  cluster.call_admin(1, "topic.delete", {{"name", "events"}});
  world.run_for(10s);
  node.machine.get_options().disk_latency = latency;
  ASSERT_EQ(rename_count, 0);

  bool is_released = false;
  node.process->get_loop().post_task(
      [&] { node.node->release_storage([&] { is_released = true; }); });
  wait_until([&] { return is_released; }, "the release");
  EXPECT_EQ(rename_count, 1);
  world.run_for(1min);
  EXPECT_EQ(rename_count, 1);
}

}  // namespace
}  // namespace vrlog::control
