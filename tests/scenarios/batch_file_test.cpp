// The batches of large entries are written once, to a file that becomes their segment.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

using environment::DiskFault;
using environment::DiskOperation;
using environment::DiskOperationKind;

constexpr std::size_t kValueSize = 70'000;
constexpr std::string_view kBatchFilePattern = "/batches-";

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// The first large entry starts a batch file.
FaultClusterOptions make_options() {
  FaultClusterOptions options;
  options.node_options.storage.batch_file_credit = 1;
  options.node_options.storage.wal_size = 4 << 20;
  options.node_options.checkpoint_interval = 1h;
  return options;
}

FaultClusterOptions make_single_node_options() {
  FaultClusterOptions options = make_options();
  options.node_count = 1;
  options.members = options.control_nodes = {1};
  return options;
}

class BatchFileTest : public testing::Test {
 protected:
  explicit BatchFileTest(const FaultClusterOptions& options = make_options()) : cluster(options) {}

  std::string make_value() { return make_filler(kValueSize, ++value_count); }

  void append_values(int count, int node = 1) {
    for (int index = 0; index < count; ++index)
      cluster.append_value(node, values.emplace_back(make_value()));
  }

  // A failed comparison of the values would print megabytes.
  void expect_values(int node) { EXPECT_TRUE(cluster.read_values(node) == values); }

  std::vector<std::string> list_files(int node, std::string_view pattern) {
    std::vector<std::string> paths = cluster.get_files(node).list_files();
    std::erase_if(paths, [&](const std::string& path) { return !contains_text(path, pattern); });
    return paths;
  }

  bool has_stored_value(int node, std::string_view pattern, const std::string& value) {
    return std::ranges::any_of(list_files(node, pattern), [&](const std::string& path) {
      return contains_text(to_string_view(cluster.get_files(node).read_file(path)),
                           value.substr(0, 100));
    });
  }

  void damage_value(int node, const std::string& value, std::size_t size) {
    const std::string path = list_files(node, kBatchFilePattern).at(0);
    environment::FileSystem& files = cluster.get_files(node);
    const std::size_t position = to_string_view(files.read_file(path)).find(value.substr(0, 100));
    ASSERT_NE(position, std::string::npos);
    files.overwrite_bytes(path, position, to_bytes(std::string(size, '?')));
  }

  void restart_nodes(const NodeIds& nodes) {
    cluster.power_off_nodes(nodes);
    cluster.start_nodes(nodes);
    cluster.wait_until_recovered();
  }

  storage::StorageStatistics get_statistics(int node) {
    return cluster.get_statistics(node).shards.at(0).storage;
  }

  void wait_for_removal_of_names(int node) {
    cluster.wait_until([&] { return list_files(node, kBatchFilePattern).empty(); },
                       "the removal of the batch files");
  }

  FaultCluster cluster;
  Values values;
  std::uint32_t value_count = 0;
};

TEST_F(BatchFileTest, EachReplicaWritesTheValuesOnce) {
  std::size_t segment_size = 0;
  cluster.get_node(2).machine.set_disk_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperationKind::kWrite && operation.path.ends_with(".segment"))
      segment_size += operation.length;
    return DiskFault::kNone;
  });
  append_values(10);
  wait_for_removal_of_names(2);
  EXPECT_EQ(segment_size, 0);
  EXPECT_LT(get_statistics(2).batch_file_written_bytes, 11 * kValueSize * 11 / 10);
  for (const std::string& value : values) {
    EXPECT_FALSE(has_stored_value(2, "/wal", value));
    EXPECT_TRUE(has_stored_value(2, ".segment", value));
  }
  restart_nodes({1, 2, 3});
  expect_values(1);
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
}

TEST_F(BatchFileTest, CompressibleAndSmallEntriesUseTheWal) {
  for (int count = 0; count < 3; ++count) {
    cluster.append_value(1, std::string(kValueSize, 'x'));
    cluster.append_value(1, make_filler(kValueSize / 2, count));
  }
  EXPECT_EQ(get_statistics(1).batch_file_written_bytes, 0);
}

TEST_F(BatchFileTest, SmallEntryBetweenLargeOnesKeepsItsOrder) {
  for (int count = 0; count < 3; ++count) {
    append_values(2);
    cluster.append_value(1, values.emplace_back("small"));
  }
  wait_for_removal_of_names(1);
  restart_nodes({1, 2, 3});
  expect_values(1);
}

TEST_F(BatchFileTest, BootRestoresTheEntriesAboveTheCheckpointTwice) {
  append_values(3);
  restart_nodes({1, 2, 3});
  restart_nodes({1, 2, 3});
  expect_values(1);
}

TEST_F(BatchFileTest, PeersRepairAnEntryThatParityCannot) {
  append_values(3);
  cluster.power_off_nodes({1, 2, 3});
  for (const int node : {1, 2}) damage_value(node, values.back(), kValueSize / 2);
  cluster.start_nodes({1, 2});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.try_append(1, "at a used offset"), std::nullopt);
  cluster.kill_nodes({1, 2});
  cluster.start_nodes({1, 2, 3});
  cluster.wait_until_recovered();
  expect_values(1);
}

TEST_F(BatchFileTest, FilesOutliveTheirReferences) {
  cluster.cut_links({1}, {2, 3});
  const std::string uncommitted_value = make_value();
  kafka::TestConnection connection = cluster.connect_to(1);
  connection.send_request(make_append(uncommitted_value));
  cluster.run_for(4 * cluster.get_node(1).options.storage.batch_file_idle_timeout);
  EXPECT_TRUE(has_stored_value(1, kBatchFilePattern, uncommitted_value));
}

TEST_F(BatchFileTest, CheckpointsBoundWhatBootReads) {
  append_values(100);
  const std::uint64_t written_size = get_statistics(2).batch_file_written_bytes;
  EXPECT_GT(written_size, 100 * kValueSize);
  std::size_t read_size = 0;
  cluster.get_node(2).machine.set_disk_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperationKind::kRead &&
        contains_text(operation.path, kBatchFilePattern))
      read_size += operation.length;
    return DiskFault::kNone;
  });
  cluster.power_off_nodes({2});
  cluster.start_nodes({2});
  EXPECT_LT(read_size, cluster.get_node(2).options.storage.wal_size);
}

TEST_F(BatchFileTest, RevertLeavesOnlySegments) {
  append_values(3);
  ASSERT_FALSE(list_files(1, kBatchFilePattern).empty());
  cluster.poll_admin(1, "upgrade.revert", {{"format_version", 7}});
  append_values(2);
  cluster.power_off_nodes({1, 2, 3});
  for (const int node : {1, 2, 3}) cluster.get_node(node).options.format_versions.max.value = 7;
  restart_nodes({1, 2, 3});
  for (const int node : {1, 2, 3}) EXPECT_TRUE(list_files(node, kBatchFilePattern).empty());
  expect_values(1);
}

// Node 1 has one committed value in its batch file, and then several that no peer has received.
// A later view has abandoned those.
class AbandonedBatches : public BatchFileTest {
 protected:
  AbandonedBatches() {
    append_values(1);
    cluster.cut_links({1}, {2, 3});
    std::deque<kafka::TestConnection> connections;
    for (int count = 0; count < 8; ++count) {
      connections.emplace_back(cluster.world, cluster.get_client_loop(),
                               cluster.get_node(1).options.kafka_advertised_address);
      connections.back().send_request(make_append(abandoned_values.emplace_back(make_value())));
      cluster.run_for(5ms);
    }
    EXPECT_TRUE(has_stored_value(1, kBatchFilePattern, abandoned_values.back()));
    connections.clear();
    cluster.run_for(2s);
    cluster.heal_links();
    cluster.wait_until_recovered();
  }

  Values abandoned_values;
};

TEST_F(AbandonedBatches, AreNeverServedAndLeaveTheSegment) {
  append_values(10);
  expect_values(1);
  wait_for_removal_of_names(1);
  EXPECT_FALSE(has_stored_value(1, ".segment", abandoned_values.front()));
  restart_nodes({1, 2, 3});
  expect_values(1);
}

TEST_F(AbandonedBatches, DoNotReplaceAMissingSegment) {
  append_values(1);
  cluster.stop_nodes({1});
  const std::vector<std::string> segments = list_files(1, ".3.segment");
  ASSERT_EQ(segments.size(), 2);
  ASSERT_TRUE(has_stored_value(1, segments[0], abandoned_values.front()));
  cluster.get_files(1).remove_tree(segments[1]);
  restart_nodes({1});
  cluster.wait_until([&] { return cluster.describe_partition(1).at("leader") == 1; }, "node 1");
  expect_values(1);
}

TEST_F(AbandonedBatches, AreNotSalvaged) {
  cluster.stop_nodes({1});
  cluster.kill_nodes({2, 3});
  ASSERT_TRUE(has_stored_value(1, ".segment", abandoned_values.front()));
  cluster.start_nodes({1});
  cluster.run_for(1s);
  const Json response =
      cluster.call_admin(1, "partition.read_replica",
                         {{"topic", "events"}, {"partition", 0}, {"node_id", 1}, {"offset", 1}});
  EXPECT_TRUE(response.at("batches").get<std::string>().empty());
}

class SingleBatchFile : public BatchFileTest {
 protected:
  SingleBatchFile() : BatchFileTest(make_single_node_options()) {}

  void set_fault(DiskOperationKind kind, std::string_view pattern, DiskFault fault) {
    cluster.get_node(1).machine.set_disk_hook([=](const DiskOperation& operation) {
      return operation.kind == kind && contains_text(operation.path, pattern) ? fault
                                                                              : DiskFault::kNone;
    });
  }
};

TEST_F(SingleBatchFile, ParityCorrectsAReferencedEntry) {
  append_values(3);
  cluster.power_off_nodes({1});
  damage_value(1, values[1], 2000);
  restart_nodes({1});
  expect_values(1);
}

TEST_F(SingleBatchFile, BootReadsTheSegmentIfTheOtherNameIsMissing) {
  append_values(5);
  cluster.run_for(3s);
  cluster.kill_nodes({1});
  cluster.get_files(1).remove_tree(list_files(1, kBatchFilePattern).at(0));
  cluster.start_nodes({1});
  expect_values(1);
  EXPECT_EQ(list_files(1, kBatchFilePattern).size(), 1);
  restart_nodes({1});
  expect_values(1);
}

TEST_F(SingleBatchFile, LostWriteIsNotSilent) {
  append_values(2);
  set_fault(DiskOperationKind::kWrite, kBatchFilePattern, DiskFault::kLostWrite);
  append_values(1);
  cluster.power_off_nodes({1});
  cluster.start_nodes({1});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.try_append(1, "at a used offset"), std::nullopt);
}

TEST_F(SingleBatchFile, EntryWithoutSpaceGoesToTheWal) {
  append_values(2);
  set_fault(DiskOperationKind::kWrite, kBatchFilePattern, DiskFault::kNoSpace);
  append_values(1);
  cluster.get_node(1).machine.set_disk_hook({});
  append_values(1);
  restart_nodes({1});
  expect_values(1);
}

TEST_F(SingleBatchFile, DeletionFreesTheSpaceOfTheFile) {
  append_values(10);
  cluster.retry_request(1, make_deletion(10));
  cluster.wait_until([&] { return !has_stored_value(1, "/data/", values.front()); }, "the deletion",
                     1h);
}

// The parameter is the disk mutation at which the power fails.
class BatchFilePowerLoss : public SingleBatchFile, public testing::WithParamInterface<int> {};

TEST_P(BatchFilePowerLoss, NeedsNoOperatorAndKeepsTheAcknowledgedValues) {
  environment::Machine& machine = cluster.get_node(1).machine;
  machine.get_options().power_loss_mode = GetParam() % 2 == 0
                                              ? environment::PowerLossMode::kDropAll
                                              : environment::PowerLossMode::kTearWholeSector;
  machine.inject_fault_after(GetParam(), DiskFault::kPowerLoss);
  std::size_t acknowledged_count = 0;
  while (machine.is_powered()) {
    kafka::TestConnection connection = cluster.connect_to(1);
    connection.send_request(make_append(values.emplace_back(make_value())));
    cluster.wait_until([&] { return !connection.frames.empty() || !machine.is_powered(); },
                       "a response");
    if (!connection.frames.empty()) acknowledged_count = values.size();
  }
  restart_nodes({1});
  const Values stored_values = cluster.read_values(1);
  ASSERT_GE(stored_values.size(), acknowledged_count);
  values.resize(stored_values.size());
  append_values(1);
  expect_values(1);
}

INSTANTIATE_TEST_SUITE_P(, BatchFilePowerLoss, testing::Range(0, 24));

}  // namespace
}  // namespace vrlog::control
