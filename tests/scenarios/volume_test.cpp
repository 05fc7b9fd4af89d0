// Nodes with several data directories, of which one fails, is absent or is old.
#include "history_fixture.h"
#include "known_bug.h"
#include "storage/data_directory.h"
#include "storage/files.h"
#include "storage/move_marker.h"

namespace vrlog::control {
namespace {

using environment::DiskFault;
using environment::RestoreLevel;
using testing::HasSubstr;

node::NodeOptions make_volume_options(vsr::ColdStartQuorum quorum) {
  node::NodeOptions options;
  options.data_directories = {"/disk-1", "/disk-2"};
  options.replica.cold_start_quorum = quorum;
  return options;
}

// The faults are on node 1.
class Volumes : public HistoryFixture {
 protected:
  explicit Volumes(vsr::ColdStartQuorum quorum = vsr::ColdStartQuorum::kStrict)
      : HistoryFixture(5, make_volume_options(quorum)) {
    append_records("first", 1);
    world.run_for(1s);
  }

  std::string find_directory(std::string_view topic = "events") {
    return cluster.find_replica(1, topic).at("data_directory");
  }

  static std::string get_other_directory(const std::string& path) {
    return path == "/disk-1" ? "/disk-2" : "/disk-1";
  }

  void inject_errors(const std::string& path, DiskFault fault = DiskFault::kError) {
    node.machine.set_disk_hook([=](const environment::DiskOperation& operation) {
      return operation.path.starts_with(path) ? fault : DiskFault::kNone;
    });
  }

  // The creation of a topic writes to every volume.
  void fail_volume(const std::string& path) {
    inject_errors(path);
    // The call fails if the volume has the control primary.
    std::ignore = cluster.try_admin(2, "topic.create", {{"name", path.substr(1)}});
    wait_until([&] { return get_disk_state(path) == "failed"; }, "the failure");
  }

  std::string get_disk_state(const std::string& path) {
    return cluster.call_admin(1, "node.status").at("disks").at(path == "/disk-1" ? 0 : 1)["state"];
  }

  // Afterwards, only node 1 is a witness of "last0" among the nodes 1 and 3. All nodes are down.
  void append_without_node_3() {
    cluster.get_node(3).kill_process();
    append_records("last", 1);
    cluster.get_node(2).kill_process();
    node.kill_process();
    world.run_for(100ms);
  }

  void supervise_node_1(Duration duration) {
    for (; duration > Duration{}; duration -= 100ms) {
      world.run_for(100ms);
      if (node.exit_error && node.exit_error->code == ErrorCode::kRestartRequired) start_nodes({1});
    }
  }

  void expect_records(std::string_view values) {
    supervise_node_1(5s);
    cluster.wait_until_healthy(2);
    wait_until([&] { return cluster.find_replica(1).at("role") != "learner"; }, "the refill");
    for (const int index : {1, 2, 3}) EXPECT_EQ(read_replica(index), values);
  }

  void expect_wait_for_node_2() {
    start_nodes({3});
    supervise_node_1(8s);
    for (const int index : {1, 3}) EXPECT_NE(cluster.find_replica(index).at("role"), "primary");
    start_nodes({2});
    expect_records("first0 last0");
  }

  TestNode& node = cluster.get_node(1);
  environment::FileSystem& files = get_files(1);
};

// The weaker setting, so that the freshness rule hides no defect.
class LostVolume : public Volumes {
 protected:
  LostVolume() : Volumes(vsr::ColdStartQuorum::kMajority) {}
};

TEST_F(Volumes, NodeOutlivesTheFailureOfEitherAndTakesItBack) {
  for (const std::string path : {"/disk-1", "/disk-2"}) {
    fail_volume(path);
    append_records(path.substr(1), 1);
    world.run_for(5s);
    cluster.wait_until_healthy();
    const Json status = cluster.call_admin(1, "node.status");
    for (const Json& replica : status.at("replicas")) {
      EXPECT_NE(replica.at("data_directory"), path);
      EXPECT_NE(replica.at("role"), "learner");
    }
    EXPECT_THAT(cluster.call_admin(2, "cluster.status").at("warnings").dump(), HasSubstr(path));
    node.machine.set_disk_hook(nullptr);
    start_nodes({1});
    EXPECT_EQ(get_disk_state(path), "ok");
    world.run_for(3s);
  }
  expect_records("first0 disk-10 disk-20");
  EXPECT_THAT(find_paths(1, ".fork-"), testing::IsEmpty());
}

TEST_F(Volumes, OneBootAddsAVolumeAndChangesTheShardCount) {
  node.kill_process();
  files.create_directories(node.options.data_directories.emplace_back("/disk-3"));
  io::Disk& disk = node.machine.start_process().get_loop().get_disk();
  ASSERT_TRUE(storage::allow_formatting(disk, "/disk-3"));
  node.shard_count = 2;
  start_nodes({1});
  expect_records("first0");
  EXPECT_THAT(find_paths(1, "/shard-1/wal"), testing::SizeIs(3));
}

TEST_F(Volumes, OneThatJoinedNoClusterIsNoSourceOfMetadata) {
  for (const int index : {1, 2, 3}) cluster.get_node(index).machine.power_off();
  const environment::DiskImage image = files.capture_image();
  for (const std::string& path : node.options.data_directories) files.wipe_directory(path);
  // The formatted volumes get a higher boot count than the original.
  for (int count = 0; count < 3; ++count) {
    start_nodes({1});
    node.machine.power_off();
  }
  files.restore_directory(image, "/disk-2", RestoreLevel::kBlock);
  start_nodes({1});
  EXPECT_GT(cluster.call_admin(1, "node.status").at("metadata_version"), 0);
}

TEST_F(Volumes, FailureOfTheLastOneStopsTheNode) {
  fail_volume("/disk-1");
  inject_errors("/disk-2");
  std::ignore = cluster.try_admin(2, "topic.create", {{"name", "other"}});
  wait_until([&] { return node.exit_error.has_value(); }, "the exit");
  EXPECT_EQ(node.exit_error->code, ErrorCode::kIo);
}

TEST_F(Volumes, FullOneDelaysNoMetadataAndIsNoSourceOfIt) {
  node.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.path.starts_with("/disk-2/metadata") ? DiskFault::kNoSpace : DiskFault::kNone;
  });
  cluster.call_admin(1, "topic.create", {{"name", "late"}});
  const Json version = cluster.call_admin(1, "node.status").at("metadata_version");
  for (const int index : {1, 2, 3}) cluster.get_node(index).kill_process();
  node.machine.set_disk_hook(nullptr);
  start_nodes({1});
  EXPECT_GE(cluster.call_admin(1, "node.status").at("metadata_version"), version);
  world.run_for(1s);
  EXPECT_EQ(files.read_file("/disk-1/metadata.frame"), files.read_file("/disk-2/metadata.frame"));
}

TEST_F(LostVolume, FailureAtRunTimeFoundsNothingAgain) {
  const std::string path = find_directory();
  append_without_node_3();
  start_nodes({1});
  inject_errors(path);
  expect_wait_for_node_2();
  EXPECT_EQ(get_disk_state(path), "failed");
}

TEST_F(LostVolume, UnmountedOneIsNeitherFormattedNorFoundedAgain) {
  const std::string path = find_directory();
  append_without_node_3();
  files.wipe_directory(path);
  start_nodes({1});
  expect_wait_for_node_2();
  EXPECT_EQ(get_disk_state(path), "failed");
  EXPECT_THAT(find_paths(1, path), testing::IsEmpty());
}

TEST_F(LostVolume, ReplacedOneFoundsNothingAgain) {
  const std::string path = find_directory();
  append_without_node_3();
  files.wipe_directory(path);
  ASSERT_TRUE(storage::allow_formatting(node.machine.start_process().get_loop().get_disk(), path));
  start_nodes({1});
  expect_wait_for_node_2();
  EXPECT_EQ(get_disk_state(path), "ok");
}

TEST_F(LostVolume, RemovalFromTheConfigurationFoundsNothingAgain) {
  const std::string path = find_directory();
  append_without_node_3();
  node.options.data_directories = {get_other_directory(path)};
  start_nodes({1});
  expect_wait_for_node_2();
}

TEST_F(LostVolume, WitnessDetectsTheRollbackOfOne) {
  const std::string path = find_directory();
  const environment::DiskImage image = files.capture_image();
  append_without_node_3();
  files.restore_directory(image, path, RestoreLevel::kBlock);
  start_nodes({1});
  expect_wait_for_node_2();
}

TEST_F(LostVolume, OtherVolumeDetectsARollbackAcrossAReboot) {
  const std::string path = find_directory();
  const environment::DiskImage image = files.capture_image();
  node.machine.power_off();
  start_nodes({1});
  expect_records("first0");
  append_without_node_3();
  node.machine.power_off();
  files.restore_directory(image, path, RestoreLevel::kBlock);
  start_nodes({1});
  expect_wait_for_node_2();
}

// "/disk-1" is unchanged, but lacks the record that the node acknowledged on "/disk-2".
TEST_F(Volumes, AlternatingBootsFormNoMajority) {
  const auto boot_without_volume = [&](const std::string& path) {
    node.kill_process();
    inject_errors(path);
    start_nodes({1});
  };
  for (const std::string path : {"/disk-2", "/disk-1"}) {
    boot_without_volume(path);
    world.run_for(5s);
    ASSERT_FALSE(node.exit_error);
    expect_records("first0");
  }
  append_without_node_3();
  boot_without_volume("/disk-2");
  expect_wait_for_node_2();
}

// "/disk-1" lists no other volume, but the boot has seen that "/disk-2" has replaced its DiskId.
TEST_F(Volumes, FailureOfTheNewerOneDuringABootIsNoRollback) {
  for (const std::string path : {"/disk-2", "/disk-1"}) {
    node.kill_process();
    inject_errors(path);
    start_nodes({1});
    expect_records("first0");
  }
  node.kill_process();
  node.machine.set_disk_hook([](const environment::DiskOperation& operation) {
    return operation.path.starts_with("/disk-2") &&
                   operation.kind == environment::DiskOperationKind::kWrite
               ? DiskFault::kError
               : DiskFault::kNone;
  });
  start_nodes({1});
  world.run_for(10s);
  ASSERT_FALSE(node.exit_error);
  EXPECT_EQ(get_disk_state("/disk-2"), "failed");
  expect_records("first0");
}

// The learner that replaced the member for a while stays closed, and cannot be archived.
TEST_F(Volumes, FinalizeWaitsForAStandby) {
  const std::string member_path = find_directory();
  const std::string standby_path = get_other_directory(member_path) + "/shard-0/16-0";
  node.kill_process();
  inject_errors(member_path);
  start_nodes({1});
  for (Json learner; learner.is_null() || learner.at("head_op") == 0; world.run_for(50us)) {
    ASSERT_LT(world.get_elapsed_time(), 60s);
    learner = cluster.find_replica(1);
  }
  for (const int index : {2, 3}) cluster.get_node(index).kill_process();
  world.run_for(1s);
  cluster.stop_node(1);
  node.machine.set_disk_hook(nullptr);
  start_nodes({1});
  inject_errors(standby_path, DiskFault::kNoSpace);
  start_nodes({2, 3});
  for (int poll_count = 0; poll_count < 20; ++poll_count) {
    world.run_for(1s);
    const Result<Json> progress = cluster.try_admin(2, "upgrade.finalize");
    ASSERT_FALSE(progress && progress->at("is_complete") == true);
  }
  ASSERT_EQ(cluster.find_replica(1).at("format_version"), format::kSupportedVersions.max.value);
  node.machine.set_disk_hook(nullptr);
  cluster.poll_admin(2, "upgrade.finalize", {});
  node.options.format_versions.min = format::kSupportedVersions.max;
  start_nodes({1});
  expect_records("first0");
}

// The disk returns during each refill, so its member stays, and the learner has no record of its
// own.
TEST_F(Volumes, RepeatedReturnsLeaveNoArchive) {
  const std::string member_path = find_directory();
  for (int return_count = 0; return_count < 2; ++return_count) {
    node.kill_process();
    inject_errors(member_path);
    start_nodes({1});
    const Duration deadline = world.get_elapsed_time() + 60s;
    for (Json learner; learner.is_null() || learner.at("head_op") == 0; world.run_for(50us)) {
      ASSERT_LT(world.get_elapsed_time(), deadline);
      learner = cluster.find_replica(1);
    }
    for (const int index : {2, 3}) cluster.set_partitioned(1, index, true);
    world.run_for(1s);
    cluster.stop_node(1);
    node.machine.set_disk_hook(nullptr);
    world.get_fabric().heal_partitions();
    start_nodes({1});
    expect_records("first0");
  }
  const std::vector<std::string> archive_paths = find_paths(1, ".fork-");
  expect_known_bug(529, [&] { EXPECT_THAT(archive_paths, testing::IsEmpty()); });
}

TEST_F(Volumes, UndetectedRollbackOfOneFormsNoMajority) {
  const std::string path = find_directory();
  const environment::DiskImage image = files.capture_image();
  append_without_node_3();
  node.machine.power_off();
  files.restore_directory(image, path, RestoreLevel::kBlock);
  start_nodes({1});
  expect_wait_for_node_2();
}

// A copy of both volumes serves on another machine. The original of the replica's volume then
// returns with its witness, and the other volume is absent or is the copy's.
class ClonedVolume : public Volumes, public testing::WithParamInterface<bool> {};

TEST_P(ClonedVolume, OriginalFormsNoMajority) {
  // A view that the copy has led would expose the original.
  cluster.poll_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {2, 1, 3}}});
  wait_until([&] { return cluster.find_replica(2).at("role") == "primary"; }, "the handover");
  world.run_for(1s);
  const std::string path = find_directory();
  cluster.stop_node(1);
  const environment::DiskImage original = files.capture_image();
  node.memory = &world.add_machine("clone").get_memory();
  start_nodes({1});
  expect_records("first0");
  append_without_node_3();
  node.memory = &node.machine.get_memory();
  files.restore_directory(original, path, RestoreLevel::kBlock);
  if (GetParam()) files.remove_tree(get_other_directory(path));
  start_nodes({1});
  expect_wait_for_node_2();
}

INSTANTIATE_TEST_SUITE_P(IsOtherAbsent, ClonedVolume, testing::Bool());

TEST_F(Volumes, OriginalOfACopyAtAnotherPathFormsNoMajority) {
  const std::string path = find_directory();
  cluster.stop_node(1);
  files.find_inode("/")->change_entries({{"copy", files.find_inode(path)->clone_tree()}});
  node.options.data_directories = {get_other_directory(path), "/copy"};
  start_nodes({1});
  expect_records("first0");
  append_without_node_3();
  node.options.data_directories.back() = path;
  start_nodes({1});
  world.run_for(3s);
  EXPECT_EQ(cluster.find_replica(1).at("role"), "recovering");
  expect_wait_for_node_2();
}

TEST_F(Volumes, RestartKeepsTheProofOfEach) {
  append_without_node_3();
  start_nodes({1, 3});
  append_records("next", 1);
  EXPECT_EQ(read_replica(1).substr(0, 12), "first0 last0");
}

TEST_F(Volumes, OnlyCopiesReturnWithVolumesThatWereMountedLate) {
  std::map<int, std::pair<std::string, environment::DiskImage>> volumes;
  for (const int index : {1, 2, 3})
    volumes[index].first = cluster.find_replica(index).at("data_directory");
  for (auto& [index, volume] : volumes) {
    cluster.get_node(index).machine.power_off();
    volume.second = get_files(index).capture_image();
    get_files(index).wipe_directory(volume.first);
  }
  start_nodes({1, 2, 3});
  world.run_for(5s);
  EXPECT_EQ(cluster.find_replica(1).at("role"), "learner");
  for (const auto& [index, volume] : volumes) {
    cluster.get_node(index).kill_process();
    get_files(index).restore_directory(volume.second, volume.first, RestoreLevel::kBlock);
    start_nodes({index});
  }
  expect_records("first0");
}

// Node 3 is down, so the partition needs every promise of the replica that moves.
class VolumeMove : public Volumes {
 protected:
  VolumeMove() {
    cluster.get_node(3).kill_process();
    append_records("last", 1);
  }

  // Injects fault at that write of a move, and returns whether the move had so many.
  bool move_with_fault(std::uint64_t write_index, DiskFault fault) {
    const std::string source = find_directory();
    const auto write_count = std::make_shared<std::uint64_t>();
    node.machine.set_disk_hook([=](const environment::DiskOperation& operation) {
      const bool has_started = *write_count > 0 || operation.path.ends_with("/incoming");
      return has_started && operation.kind != environment::DiskOperationKind::kRead &&
                     (*write_count)++ == write_index
                 ? fault
                 : DiskFault::kNone;
    });
    files.limit_reported_space(source, 64 << 20);
    wait_until(
        [&] {
          if (*write_count > write_index) return true;
          // A call to the node would not return after the fault.
          return *write_count > 0 &&
                 std::ranges::none_of(find_paths(1, "/segments/"),
                                      [&](auto& path) { return path.starts_with(source); }) &&
                 !find_paths(1, "/segments/").empty();
        },
        "the move");
    files.limit_reported_space(source, UINT64_MAX);
    node.machine.set_disk_hook(nullptr);
    return *write_count > write_index;
  }
};

TEST_F(VolumeMove, ReplicaKeepsItsMembershipAndProof) {
  const std::string source = find_directory();
  EXPECT_FALSE(move_with_fault(UINT64_MAX, DiskFault::kNone));
  start_nodes({1});
  append_records("moved", 1);
  EXPECT_NE(find_directory(), source);
  EXPECT_EQ(cluster.find_replica(1).at("membership_epoch"), 0);
  EXPECT_THAT(find_paths(1, "/segments/"), testing::Each(testing::Not(HasSubstr(source))));
  start_nodes({3});
  expect_records("first0 last0 moved0");
}

// Bug 4210. Without its proof, the replica would wait for node 3.
TEST(KilledMove, KeepsTheProofAtAnyWrite) {
  struct Scenario : VolumeMove {
    void TestBody() override {}

    bool run_move(std::uint64_t write_index) {
      if (!move_with_fault(write_index, DiskFault::kKill)) return false;
      start_nodes({1});
      world.run_for(5s);
      EXPECT_THAT(cluster.find_replica(1).at("role"), testing::AnyOf("primary", "backup"));
      return true;
    }
  };
  std::uint64_t write_index = 0;
  for (; !HasFailure(); ++write_index) {
    SCOPED_TRACE(fmt::format("write_index={}", write_index));
    if (!Scenario().run_move(write_index)) break;
  }
  EXPECT_GT(write_index, 20);
}

TEST_F(Volumes, MoveLeavesNoCallOfAVerificationUnanswered) {
  // A call reads one file after another, so it outlasts the close of the source.
  cluster.call_admin(1, "topic.alter",
                     {{"name", "events"}, {"config", {{"segment.bytes", "4096"}}}});
  append_records(std::string(3000, 'v'), 30);
  cluster.wait_until_idle();
  const std::string source = find_directory();
  const Duration start = world.get_elapsed_time();
  int started_count = 0;
  int consistent_count = 0;
  bool is_moving = false;
  node.machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    is_moving |= operation.path.ends_with("/incoming");
    return DiskFault::kNone;
  });
  files.limit_reported_space(source, 64 << 20);
  const std::string target_path = get_other_directory(source) + "/shard-0/16-0/segments/";
  while (find_paths(1, target_path).empty()) {
    ASSERT_LT(world.get_elapsed_time() - start, 60s);
    if (is_moving) {
      ++started_count;
      cluster.get_node(2).node->call_admin("cluster.verify", {}, [&](const Result<Json>& result) {
        consistent_count += result && result->at("is_consistent") == true ? 1 : 0;
      });
    }
    world.run_for(2ms);
  }
  world.run_for(30s);
  node.machine.set_disk_hook(nullptr);
  EXPECT_GT(started_count, 0);
  EXPECT_EQ(consistent_count, started_count);
}

class InterruptedMove : public testing::TestWithParam<DiskFault> {};

TEST_P(InterruptedMove, LosesNoRecordAtAnyWrite) {
  struct Scenario : VolumeMove {
    void TestBody() override {}

    bool run_move(std::uint64_t write_index, DiskFault fault) {
      node.machine.get_options().power_loss_mode = environment::PowerLossMode::kTearSectors;
      if (!move_with_fault(write_index, fault)) return false;
      cluster.get_node(2).kill_process();
      world.run_for(300ms);
      start_nodes({1});
      world.run_for(2s);
      // No peer runs, so the records are this node's own.
      EXPECT_EQ(cluster.find_replica(1).at("is_damaged"), false);
      EXPECT_NE(cluster.find_replica(1).at("role"), "learner");
      start_nodes({3});
      cluster.call_admin(1, "node.attest_disk", {{"node_ids", {1}}});
      wait_until([&] { return cluster.find_replica(3).at("end_offset") == 2; }, "a primary");
      EXPECT_EQ(read_replica(3), "first0 last0");
      return true;
    }
  };
  std::uint64_t write_index = 0;
  for (; !HasFailure(); ++write_index) {
    SCOPED_TRACE(fmt::format("write_index={}", write_index));
    if (!Scenario().run_move(write_index, GetParam())) break;
  }
  EXPECT_GT(write_index, 20);
}

INSTANTIATE_TEST_SUITE_P(Volumes, InterruptedMove,
                         testing::Values(DiskFault::kPowerLoss, DiskFault::kError));

// The parameter is whether the source disk fails, or else the target.
class MoveOnFailingDisk : public testing::TestWithParam<bool> {};

TEST_P(MoveOnFailingDisk, LeavesOneCopyThatCanRunAtAnyWrite) {
  struct Scenario : Volumes {
    void TestBody() override {}

    // Returns whether the replica runs as a member if only the disks in paths are present.
    bool boot_as_member(const environment::DiskImage& image, std::vector<std::string> paths) {
      node.machine.power_off();
      files.restore_image(image, RestoreLevel::kBlock);
      node.options.data_directories = std::move(paths);
      start_nodes({1});
      world.run_for(2s);
      const Json replica = cluster.find_replica(1);
      return !replica.is_null() && replica.at("role") != "learner";
    }

    bool run_move(std::uint64_t write_index, bool does_source_fail) {
      const std::string source = find_directory();
      const std::string target = get_other_directory(source);
      const std::string failing_path = does_source_fail ? source : target;
      const auto write_count = std::make_shared<std::optional<std::uint64_t>>();
      cluster.get_node(3).kill_process();
      node.machine.set_disk_hook([=, this](const environment::DiskOperation& operation) {
        if (!*write_count && operation.path.ends_with("/incoming")) *write_count = 0;
        if (!*write_count || !operation.path.starts_with(failing_path) ||
            operation.kind == environment::DiskOperationKind::kRead ||
            (**write_count)++ < write_index)
          return DiskFault::kNone;
        // Otherwise a primary would refill the replica.
        cluster.set_partitioned(1, 2, true);
        return DiskFault::kError;
      });
      files.limit_reported_space(source, 64 << 20);
      wait_until(
          [&] {
            return *write_count > write_index ||
                   (*write_count && find_paths(1, source + "/shard-0/16-0/").empty());
          },
          "the move");
      world.run_for(1s);
      for (const int index : {1, 2}) cluster.get_node(index).machine.power_off();
      files.limit_reported_space(source, UINT64_MAX);
      node.machine.set_disk_hook(nullptr);
      const environment::DiskImage image = files.capture_image();
      EXPECT_FALSE(boot_as_member(image, {source}) && boot_as_member(image, {target}));
      EXPECT_TRUE(boot_as_member(image, {source, target}));
      EXPECT_EQ(read_replica(1), "first0");
      return *write_count > write_index;
    }
  };
  std::uint64_t write_index = 0;
  for (; !HasFailure(); ++write_index) {
    SCOPED_TRACE(fmt::format("write_index={}", write_index));
    if (!Scenario().run_move(write_index, GetParam())) break;
  }
  EXPECT_GT(write_index, 10);
}

INSTANTIATE_TEST_SUITE_P(DoesSourceFail, MoveOnFailingDisk, testing::Bool());

// Release 1.4.0 deletes the placeholder, and runs the source with its marker.
TEST_F(Volumes, MoveMarkerOfAnEarlierViewIsVoid) {
  const std::string path = find_directory() + "/shard-0/16-0";
  start_nodes({1, 2, 3});
  append_records("next", 1);
  expect_records("first0 next0");
  node.kill_process();
  ASSERT_TRUE(storage::write_move_marker(node.machine.start_process().get_loop().get_disk(), path,
                                         {Incarnation{1}}));
  start_nodes({1});
  EXPECT_FALSE(cluster.find_replica(1).is_null());
  EXPECT_THAT(find_paths(1, "/moved-"), testing::IsEmpty());
}

// Bug 1953. The backup has the copy from before the move, which serves while the target is absent.
TEST_F(LostVolume, ReturningTargetOfAMoveDoesNotReplaceANewerRestoredSource) {
  const std::string source = find_directory();
  const environment::DiskImage image = files.capture_image();
  files.limit_reported_space(source, 64 << 20);
  world.run_for(20s);
  ASSERT_NE(find_directory(), source);
  files.limit_reported_space(source, UINT64_MAX);
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    node.machine.power_off();
    start_nodes({1});
    expect_records("first0");
  }
  node.machine.power_off();
  files.restore_directory(image, source, RestoreLevel::kFile);
  inject_errors(get_other_directory(source));
  start_nodes({1});
  expect_records("first0");
  append_without_node_3();
  node.machine.power_off();
  node.machine.set_disk_hook(nullptr);
  start_nodes({1});
  expect_wait_for_node_2();
  EXPECT_EQ(find_directory(), source);
}

// Bug 1990. A restored sole member raises its view at each replica timeout, and starts none.
TEST_F(Volumes, RestoredSourceThatStartedNoViewDoesNotReplaceTheTargetOfAMove) {
  cluster.poll_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 1}, {"force", true}},
                     Json::object());
  cluster.poll_admin(1, "partition.move", {{"topic", "events"}, {"partition", 0}, {"nodes", {1}}});
  const std::string source = find_directory();
  const std::string target = get_other_directory(source);
  const environment::DiskImage image = files.capture_image();
  files.limit_reported_space(source, 64 << 20);
  world.run_for(20s);
  ASSERT_EQ(find_directory(), target);
  files.limit_reported_space(source, UINT64_MAX);
  append_records("moved", 1);
  node.kill_process();
  files.restore_directory(image, source, RestoreLevel::kFile);
  inject_errors(target);
  start_nodes({1});
  supervise_node_1(60s);
  ASSERT_NE(cluster.find_replica(1).at("role"), "primary");
  node.kill_process();
  node.machine.set_disk_hook(nullptr);
  start_nodes({1});
  supervise_node_1(8s);
  ASSERT_EQ(find_directory(), target);
  EXPECT_EQ(read_replica(1), "first0 moved0");
}

// Bug 1991. The copy on second_path is ahead of that on first_path, and behind third_path's.
TEST_F(Volumes, RestoredSourceThatIsAheadOfAThirdCopyDoesNotReplaceTheTargetOfAMove) {
  cluster.poll_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 1}, {"force", true}},
                     Json::object());
  cluster.poll_admin(1, "partition.move", {{"topic", "events"}, {"partition", 0}, {"nodes", {1}}});
  node.kill_process();
  files.create_directories(node.options.data_directories.emplace_back("/disk-3"));
  io::Disk& disk = node.machine.start_process().get_loop().get_disk();
  ASSERT_TRUE(storage::allow_formatting(disk, "/disk-3"));
  start_nodes({1});
  supervise_node_1(5s);
  const std::string first_path = find_directory();
  const environment::DiskImage first_image = files.capture_image();
  files.limit_reported_space(first_path, 64 << 20);
  world.run_for(30s);
  const std::string second_path = find_directory();
  append_records("second", 1);
  const environment::DiskImage second_image = files.capture_image();
  // A full first_path is not the target of the second move.
  files.limit_subtree(first_path, 16 << 20);
  files.limit_reported_space(second_path, 64 << 20);
  world.run_for(30s);
  const std::string third_path = find_directory();
  ASSERT_THAT((std::set{first_path, second_path, third_path}), testing::SizeIs(3));
  append_records("third", 1);
  files.limit_reported_space(second_path, UINT64_MAX);
  node.kill_process();
  files.restore_directory(second_image, second_path, RestoreLevel::kFile);
  inject_errors(third_path);
  start_nodes({1});
  supervise_node_1(60s);
  ASSERT_NE(cluster.find_replica(1).at("role"), "primary");
  node.kill_process();
  files.restore_directory(first_image, first_path, RestoreLevel::kFile);
  node.machine.set_disk_hook(nullptr);
  start_nodes({1});
  supervise_node_1(8s);
  ASSERT_EQ(find_directory(), third_path);
  EXPECT_EQ(read_replica(1), "first0 second0 third0");
}

TEST_F(LostVolume, SoleMemberMoves) {
  cluster.poll_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 1}, {"force", true}},
                     Json::object());
  cluster.poll_admin(1, "partition.move", {{"topic", "events"}, {"partition", 0}, {"nodes", {1}}});
  const std::string source = find_directory();
  files.limit_reported_space(source, 64 << 20);
  world.run_for(10s);
  append_records("moved", 1);
  EXPECT_NE(find_directory(), source);
  EXPECT_EQ(read_replica(1), "first0 moved0");
}

TEST_F(Volumes, RevertNamesTheDirectories) {
  const Result<Json> result = cluster.try_admin(1, "upgrade.revert", {{"format_version", 4}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("several data_directories"));
}

class RefusedVolumes : public Volumes {
 protected:
  RefusedVolumes() { cluster.stop_node(1); }

  void expect_refusal(ErrorCode code, const std::string& text) {
    const Checksum checksum = files.compute_content_checksum();
    node.start_process();
    ASSERT_TRUE(node.exit_error);
    EXPECT_EQ(node.exit_error->code, code);
    EXPECT_THAT(node.exit_error->message, HasSubstr(text));
    EXPECT_EQ(files.compute_content_checksum(), checksum);
  }
};

TEST_F(RefusedVolumes, OneOfAnotherNode) {
  files.restore_directory(get_files(2).capture_image(), "/disk-2", RestoreLevel::kBlock);
  expect_refusal(ErrorCode::kRefused, "belongs to node_id=2");
}

TEST_F(RefusedVolumes, OneEmptyAndOneMissing) {
  files.wipe_directory("/disk-1");
  files.remove_tree("/disk-2");
  expect_refusal(ErrorCode::kRefused, "/disk-2 does not exist");
}

TEST_F(RefusedVolumes, IntactPeerGenerationsThatDoNotDecode) {
  const storage::NodeFile file{"peer-generations", Buffer::copy_from(to_bytes("?"))};
  ASSERT_TRUE(storage::replace_file(node.machine.start_process().get_loop().get_disk(), "/disk-1",
                                    "peer-generations.frame",
                                    format::encode_frame(file, FormatVersion{5})));
  expect_refusal(ErrorCode::kUnsupportedVersion, "peer-generations.frame");
}

TEST(VolumeCount, MostFitInTheNodeRecordAndShareTheReplicas) {
  node::NodeOptions options;
  for (std::size_t index = 0; index < storage::kMaxVolumeCount; ++index)
    options.data_directories.push_back(fmt::format("/disk-{}", index));
  NodeCluster cluster(3, 3, options);
  cluster.call_admin(1, "cluster.init", {{"control_nodes", {1, 2, 3}}});
  cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 3}});
  cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 23}});
  cluster.wait_until_healthy();
  const std::vector<replica::VolumeStatus> volumes = cluster.get_statistics(1).volumes;
  EXPECT_EQ(volumes.size(), storage::kMaxVolumeCount);
  for (const replica::VolumeStatus& volume : volumes)
    EXPECT_EQ(volume.replica_count, 1) << volume.path;
}

}  // namespace
}  // namespace vrlog::control
