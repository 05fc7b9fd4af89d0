// A primary that gets no append, and whose disk cannot serve its readers.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using environment::DiskFault;
using environment::DiskOperation;
using testing::HasSubstr;

class ReadFailure : public testing::Test {
 protected:
  static FaultClusterOptions make_options() {
    FaultClusterOptions options{.node_count = 6, .members = {4, 5, 6}, .rack_count = 3};
    options.node_options.data_directories = {"/disk-1", "/disk-2"};
    return options;
  }

  // The records leave the memory, and the last checkpoint and digest pass.
  ReadFailure() {
    for (std::uint32_t seed = 0; seed < 20; ++seed)
      cluster.append_value(4, values.emplace_back(make_filler(20'000, seed)));
    cluster.run_for(2min);
    EXPECT_EQ(cluster.find_replica(4).at("role"), "primary");
    directory = cluster.find_replica(4).at("data_directory");
  }

  // Opening a directory as a file fails with an I/O error.
  void make_segments_unopenable() {
    environment::FileSystem& files = cluster.get_files(4);
    for (const std::string& path : files.list_files()) {
      if (path.find("/segments/") == std::string::npos) continue;
      files.remove_tree(path);
      files.create_directories(path + "/entry");
    }
  }

  void fail_operations(std::function<bool(const DiskOperation&)> should_fail) {
    machine.set_disk_hook([=, this](const DiskOperation& operation) {
      return operation.path.starts_with(directory) && should_fail(operation) ? DiskFault::kError
                                                                             : DiskFault::kNone;
    });
  }

  void expect_records_within(Duration timeout) {
    const MonotonicTime start_time = machine.get_monotonic_time();
    EXPECT_TRUE(cluster.read_values(5) == values);
    EXPECT_LT(machine.get_monotonic_time() - start_time, timeout);
  }

  std::string get_status() {
    cluster.run_for(5s);
    return cluster.call_admin(1, "cluster.status").dump();
  }

  FaultCluster cluster{make_options()};
  environment::Machine& machine = cluster.get_node(4).machine;
  Values values;
  std::string directory;
};

// Bug 4206.
TEST_F(ReadFailure, OfAHungDiskMovesThePrimary) {
  machine.stall_disk(25s);
  expect_records_within(1500ms);
  EXPECT_THAT(get_status(), HasSubstr("has not completed"));
  cluster.wait_until_recovered();
  EXPECT_EQ(cluster.find_replica(4).at("role"), "primary");
}

TEST_F(ReadFailure, OfABrieflySlowDiskChangesNothing) {
  const Json replica = cluster.find_replica(4);
  machine.stall_disk(400ms);
  expect_records_within(1s);
  cluster.run_for(5s);
  for (const char* field : {"view", "head_op"})
    EXPECT_EQ(cluster.find_replica(4).at(field), replica.at(field));
}

// Bug 5232.
TEST_F(ReadFailure, OfEveryDiskChangesNoView) {
  const Json view = cluster.find_replica(4).at("view");
  for (const int node : {4, 5, 6}) cluster.get_node(node).machine.stall_disk(3s);
  expect_records_within(4s);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.find_replica(4).at("view"), view);
}

// Bug 4207.
TEST_F(ReadFailure, OfADeadDiskFailsThatDisk) {
  make_segments_unopenable();
  fail_operations([](const DiskOperation& /*operation*/) { return true; });
  expect_records_within(1500ms);
  EXPECT_THAT(get_status(), HasSubstr("has failed"));
}

TEST_F(ReadFailure, OfADiskThatStillWritesMovesThePrimary) {
  fail_operations([](const DiskOperation& operation) {
    return operation.kind == environment::DiskOperationKind::kRead &&
           operation.path.find("/segments/") != std::string_view::npos;
  });
  expect_records_within(3s);
}

// Bug 4208.
TEST_F(ReadFailure, OfOneFileMovesThePrimaryAndIsReported) {
  make_segments_unopenable();
  expect_records_within(3s);
  cluster.run_for(1min);
  EXPECT_THAT(get_status(), HasSubstr("not repaired yet"));
  EXPECT_EQ(cluster.find_replica(4).at("role"), "backup");
}

TEST_F(ReadFailure, OfOneFileIsRepairedFromAPeer) {
  make_segments_unopenable();
  expect_records_within(3s);
  cluster.run_for(10min);
  const std::string status = get_status();
  expect_known_bug(4208, [&] { EXPECT_THAT(status, testing::Not(HasSubstr("not repaired yet"))); });
}

}  // namespace
}  // namespace vrlog::control
