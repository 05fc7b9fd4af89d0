// Disks that another program fills.
#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

void fill_disks(FaultCluster& cluster, const NodeIds& nodes) {
  for (const int node : nodes)
    cluster.get_files(node).set_capacity(cluster.get_files(node).get_used_bytes());
  for (const int node : nodes) {
    cluster.wait_until(
        [&] {
          return cluster.call_admin(node, "node.status").at("disks").at(0)["state"] == "full";
        },
        "a full disk");
  }
}

FaultClusterOptions make_options() {
  FaultClusterOptions options;
  options.node_options.storage.wal_size = 1 << 20;
  options.node_options.storage.min_available_bytes = 1 << 20;
  options.node_options.storage.reserve_file_size = 64 << 10;
  return options;
}

Result<Json> undelete_after_full_disks(const NodeIds& nodes) {
  FaultCluster cluster(make_options());
  cluster.append_value(1, std::string(10'000, 'x'));
  cluster.wait_until([&] { return cluster.describe_partition(1).at("stored_bytes") > 0; },
                     "the topic's size");
  cluster.call_admin(1, "topic.delete", {{"name", "events"}});
  fill_disks(cluster, nodes);
  cluster.run_for(10s);
  for (const int node : nodes) cluster.get_files(node).set_capacity(1 << 30);
  cluster.run_for(5s);
  return cluster.try_admin(1, "topic.undelete", {{"name", "events"}});
}

TEST(FullDisks, OnePurgesNoDeletedTopic) { require_value(undelete_after_full_disks({3})); }

TEST(FullDisks, TwoPurgeNoDeletedTopic) {
  const Result<Json> result = undelete_after_full_disks({2, 3});
  expect_known_bug(121, [&] { EXPECT_FALSE(has_error(result, ErrorCode::kNotFound)); });
  EXPECT_TRUE(result || has_error(result, ErrorCode::kNotFound)) << result.error().message;
}

Result<Json> undelete_records_after_full_disks(const NodeIds& full_nodes,
                                               const NodeIds& down_nodes) {
  FaultCluster cluster(make_options());
  cluster.append_value(1, "hidden");
  cluster.retry_request(1, make_deletion(1));
  cluster.kill_nodes(down_nodes);
  fill_disks(cluster, full_nodes);
  cluster.run_for(10s);
  cluster.start_nodes(down_nodes);
  cluster.run_for(5s);
  return cluster.try_admin(2, "partition.undelete_records",
                           {{"topic", "events"}, {"partition", 0}});
}

// Bug 1210.
TEST(FullDisks, OneEndsNoDelayOfDeleteRecords) {
  EXPECT_EQ(require_value(undelete_records_after_full_disks({1}, {})).at("start_offset"), 0);
  EXPECT_EQ(require_value(undelete_records_after_full_disks({1}, {3})).at("start_offset"), 0);
  EXPECT_EQ(require_value(undelete_records_after_full_disks({2}, {3})).at("start_offset"), 0);
}

TEST(FullDisks, MajorityEndsDelayOfDeleteRecords) {
  for (const NodeIds& nodes : {NodeIds{1, 2}, NodeIds{2, 3}})
    EXPECT_TRUE(has_error(undelete_records_after_full_disks(nodes, {}), ErrorCode::kNotFound));
}

void remove_indexes(environment::FileSystem& files) {
  for (const std::string& path : files.list_files()) {
    if (path.ends_with(".index")) files.remove_tree(path);
  }
}

void set_retention_size(FaultCluster& cluster, std::int64_t size) {
  cluster.call_admin(1, "topic.alter",
                     {{"name", "events"},
                      {"config", {{"retention.bytes", std::to_string(size)}}},
                      {"force", true}});
}

// Has a single segment of 6 MiB on disks that are full, with 1 MiB available.
class SingleSegmentCluster : public FaultCluster {
 public:
  explicit SingleSegmentCluster(FormatVersion version = format::kSupportedVersions.max)
      : FaultCluster(make_segment_options(version)) {
    for (std::uint32_t seed = 1; seed <= 96; ++seed) append_value(1, make_filler(64 << 10, seed));
    wait_until_recovered();
    for (const int node : {1, 2, 3})
      get_files(node).set_capacity(get_files(node).get_used_bytes() + kAvailableSize);
    run_for(10s);
    EXPECT_FALSE(try_append(1, "refused"));
  }

  void lower_retention(std::int64_t size) {
    set_retention_size(*this, size);
    run_for(60s);
    EXPECT_LT(read_values(1).size(), 90);
  }

 private:
  static constexpr std::uint64_t kAvailableSize = 1 << 20;

  static FaultClusterOptions make_segment_options(FormatVersion version) {
    FaultClusterOptions options = make_options();
    options.format_version = version;
    options.node_options.storage.min_available_bytes = kAvailableSize + (256 << 10);
    return options;
  }
};

TEST(FullDisks, RetentionBelowHalfOfTheAvailableSpaceFreesASingleSegment) {
  SingleSegmentCluster cluster;
  cluster.lower_retention(128 << 10);
  EXPECT_TRUE(cluster.try_append(1, "value"));
}

// Bug 4920. The rest of the segment does not fit even beside the space of its prefix.
TEST(FullDisks, RetentionAboveTheAvailableSpaceFreesASingleSegment) {
  SingleSegmentCluster cluster;
  const Values old_values = cluster.read_values(1);
  cluster.lower_retention(4 << 20);
  const Values values = cluster.read_values(1);
  ASSERT_GE(values.size(), 63);
  EXPECT_TRUE(std::equal(values.rbegin(), values.rend(), old_values.rbegin()));
  // Without its index, a boot must find the retained blocks behind the hole.
  cluster.power_off_nodes({1, 2, 3});
  for (const int node : {1, 2, 3}) remove_indexes(cluster.get_files(node));
  cluster.start_nodes({1, 2, 3});
  EXPECT_TRUE(cluster.read_values(1) == values);
  cluster.append_value(1, "value");
  cluster.wait_for_status(1, {{"is_healthy", true}});
  EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("is_consistent"), true);
  // With room for the copy, a later trim replaces the file.
  cluster.lower_retention(128 << 10);
  for (const std::string& path : cluster.get_files(1).list_files()) {
    if (path.ends_with(".segment")) {
      EXPECT_LT(cluster.get_files(1).get_file_size(path), 1 << 20);
    }
  }
}

TEST(FullDisks, RetentionAboveTheAvailableSpaceFreesASegmentWithoutBlocks) {
  SingleSegmentCluster cluster(get_first_version(Feature::kBlockLayout) - 1);
  cluster.lower_retention(2 << 20);
  const bool can_append = cluster.try_append(1, "value").has_value();
  expect_known_bug(4920, [&] { EXPECT_TRUE(can_append); });
  cluster.lower_retention(128 << 10);
  EXPECT_TRUE(cluster.try_append(1, "value"));
}

// Bug 4951. Each member has a segment of 6 MiB, and a last record whose write finds no space.
class PausedSegmentWriter : public testing::TestWithParam<NodeIds> {
 protected:
  PausedSegmentWriter() {
    for (std::uint32_t seed = 1; seed <= 96; ++seed)
      cluster.append_value(1, make_filler(64 << 10, seed));
    cluster.wait_until_recovered();
  }

  static FaultClusterOptions make_member_options() {
    FaultClusterOptions options = make_options();
    options.members = GetParam();
    options.node_options.control.record_deletion_delay = 0s;
    return options;
  }

  // Writes find space again once missing_size bytes are freed.
  void pause_writers(std::uint64_t missing_size) {
    for (const int node : GetParam())
      cluster.get_files(node).set_capacity(cluster.get_files(node).get_used_bytes() - missing_size);
    ASSERT_TRUE(cluster.try_append(1, make_filler(64 << 10, 97)));
    cluster.run_for(10s);
    ASSERT_FALSE(cluster.try_append(1, "refused"));
    values = cluster.read_values(1);
    ASSERT_EQ(values.size(), 97);
  }

  void expect_last_values(std::size_t min_count, std::size_t max_count) {
    const Values retained_values = cluster.read_values(1);
    ASSERT_THAT(retained_values.size(),
                testing::AllOf(testing::Ge(min_count), testing::Le(max_count)));
    EXPECT_TRUE(std::equal(retained_values.rbegin(), retained_values.rend(), values.rbegin()));
  }

  void expect_healthy_cluster() {
    cluster.append_value(1, "value");
    cluster.wait_for_status(1, {{"is_healthy", true}});
    EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("is_consistent"), true);
  }

  FaultCluster cluster{make_member_options()};
  Values values;
};

TEST_P(PausedSegmentWriter, LowerRetentionFreesTheExpiredPrefix) {
  pause_writers(1 << 20);
  set_retention_size(cluster, 2 << 20);
  cluster.run_for(30s);
  expect_last_values(31, 48);
  ASSERT_TRUE(cluster.try_append(1, "value"));
  expect_healthy_cluster();
}

TEST_P(PausedSegmentWriter, DeletionUpToTheUnwrittenRecordFreesTheFile) {
  pause_writers(1 << 20);
  cluster.retry_request(1, make_deletion(96));
  cluster.run_for(30s);
  expect_last_values(1, 1);
  ASSERT_TRUE(cluster.try_append(1, "value"));
  expect_healthy_cluster();
}

TEST_P(PausedSegmentWriter, BootFromACheckpointInsideTheHoleKeepsTheRetainedRecords) {
  pause_writers(5 << 20);
  const std::uint64_t used_size = cluster.get_files(1).get_used_bytes();
  set_retention_size(cluster, 2 << 20);
  cluster.run_for(30s);
  ASSERT_LT(cluster.get_files(1).get_used_bytes(), used_size - (3 << 20));
  // The writer still finds no space, so no checkpoint has the new start.
  ASSERT_FALSE(cluster.try_append(1, "refused"));
  cluster.kill_nodes(GetParam());
  for (const int node : GetParam()) {
    remove_indexes(cluster.get_files(node));
    cluster.get_files(node).set_capacity(1 << 30);
  }
  cluster.start_nodes(GetParam());
  cluster.wait_until_recovered();
  expect_last_values(31, 48);
  expect_healthy_cluster();
}

INSTANTIATE_TEST_SUITE_P(Members, PausedSegmentWriter,
                         testing::Values(NodeIds{1}, NodeIds{1, 2, 3}));

// Has a segment of 8 MiB whose first half is a hole. Its records compress to about a half.
class SegmentWithHole : public testing::Test {
 protected:
  SegmentWithHole() {
    for (std::uint32_t seed = 1; seed <= 256; ++seed) {
      std::string value = make_filler(64 << 10, seed);
      for (char& byte : value) byte = static_cast<char>(byte & 0x0F);
      cluster.append_value(1, value);
    }
    cluster.wait_until_recovered();
    files.set_capacity(files.get_used_bytes() + (1 << 19));
    cluster.run_for(10s);
    set_retention_size(cluster, 8 << 20);
    cluster.run_for(60s);
    files.set_capacity(1 << 30);
  }

  static FaultClusterOptions make_volume_options() {
    FaultClusterOptions options = make_options();
    options.members = {1};
    options.node_options.data_directories = {"/disk-1", "/disk-2"};
    return options;
  }

  FaultCluster cluster{make_volume_options()};
  environment::FileSystem& files = cluster.get_files(1);
};

TEST_F(SegmentWithHole, StoredSizeExcludesTheHole) {
  const auto expect_stored_size = [&] {
    cluster.run_for(20s);
    const std::uint64_t size = cluster.describe_partition(1).at("stored_bytes");
    EXPECT_THAT(size, testing::AllOf(testing::Gt(4 << 20), testing::Lt(6 << 20)));
  };
  expect_stored_size();
  // The boot finds no space for a trim.
  files.set_capacity(files.get_used_bytes() + (4 << 20));
  cluster.kill_nodes({1});
  cluster.start_nodes({1});
  expect_stored_size();
}

TEST_F(SegmentWithHole, MoveToAnotherDiskDoesNotWriteTheHole) {
  const Values values = cluster.read_values(1);
  const std::string source = cluster.find_replica(1).at("data_directory");
  std::uint64_t first_position = UINT64_MAX;
  cluster.get_node(1).machine.set_disk_hook([&](const environment::DiskOperation& operation) {
    if (operation.kind == environment::DiskOperationKind::kWrite &&
        operation.path.find("/incoming/") != std::string::npos &&
        operation.path.ends_with(".segment"))
      first_position = std::min(first_position, operation.position);
    return environment::DiskFault::kNone;
  });
  files.limit_reported_space(source, 64 << 20);
  cluster.run_for(30s);
  cluster.get_node(1).machine.set_disk_hook(nullptr);
  EXPECT_NE(cluster.find_replica(1).at("data_directory"), source);
  EXPECT_THAT(first_position, testing::AllOf(testing::Gt(3 << 20), testing::Lt(5 << 20)));
  EXPECT_TRUE(cluster.read_values(1) == values);
}

TEST(FullDisks, PartitionsWithUncommittedEntriesServeReadsAfterRestart) {
  constexpr int kPartitionCount = 25;
  const NodeIds nodes{1, 2, 3, 4, 5};
  FaultClusterOptions options = make_options();
  options.node_count = 5;
  options.node_options.replica.failure_timeout = 10s;
  FaultCluster cluster(options);
  std::vector<NodeIds> assignments(kPartitionCount, nodes);
  for (int index = 0; index < kPartitionCount; ++index)
    std::ranges::rotate(assignments[index], assignments[index].begin() + (index % 5));
  cluster.create_topic("bulk", assignments);

  for (const int node : nodes)
    cluster.cut_links({node}, NodeIds(nodes.begin() + node, nodes.end()));
  std::deque<kafka::TestConnection> connections;
  for (int index = 0; index < kPartitionCount; ++index) {
    connections
        .emplace_back(cluster.world, cluster.get_client_loop(),
                      cluster.get_node(assignments[index].front()).options.kafka_advertised_address)
        .send_request(make_append(make_filler(90'000), "bulk", index));
  }
  const auto has_uncommitted_entries = [&](int node) {
    return std::ranges::count_if(cluster.call_admin(node, "node.status").at("replicas"),
                                 [](const Json& replica) {
                                   return replica.at("topic") == "bulk" &&
                                          replica.at("head_op") > replica.at("commit_op");
                                 }) >= 4;
  };
  cluster.wait_until([&] { return std::ranges::all_of(nodes, has_uncommitted_entries); },
                     "uncommitted entries");
  fill_disks(cluster, nodes);
  cluster.kill_nodes(nodes);
  cluster.heal_links();
  cluster.start_nodes(nodes);
  cluster.retry_request(1, make_fetch(0), kFetchVersion);
  cluster.run_for(10s);

  protocol::FetchRequest fetch{.topics = {{.name = "bulk"}}};
  for (int index = 0; index < kPartitionCount; ++index)
    fetch.topics[0].partitions.push_back({.index = index});
  const protocol::FetchResponse response = cluster.try_request(1, fetch, kFetchVersion).value();
  std::vector<int> failed_partitions;
  for (const auto& partition : response.topics.at(0).partitions) {
    if (partition.error != protocol::kNoError) failed_partitions.push_back(partition.index);
  }
  expect_known_bug(455, [&] { EXPECT_THAT(failed_partitions, testing::IsEmpty()); });
}

}  // namespace
}  // namespace vrlog::control
