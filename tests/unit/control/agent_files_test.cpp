#include "control/agent/producer_ids.h"
#include "control_model/model_cluster.h"
#include "environment/world.h"

namespace vrlog::control {
namespace {

constexpr NodeId kNode{4};

// Holds each write until complete_writes.
class FakeHost final : public AgentHost, public net::PeerHost {
 public:
  void complete_writes() {
    while (!pending_writes.empty()) {
      for (Task& write : std::exchange(pending_writes, {})) write();
    }
  }

  std::map<std::string_view, Buffer> files;
  std::vector<Task> pending_writes;
  std::size_t written_size = 0;

 private:
  void write_node_file(std::string_view name, Buffer content, Task on_durable) override {
    pending_writes.emplace_back([=, this, on_durable = std::move(on_durable)]() mutable {
      files[name] = content;
      written_size += content.size();
      on_durable();
    });
  }
  void join_cluster(ClusterId /*cluster_id*/, Task on_durable) override {
    pending_writes.push_back(std::move(on_durable));
  }
  std::uint32_t get_max_command_size() override { return UINT32_MAX; }
  NodeReport get_node_report() override { return {}; }
  void publish_metadata(std::shared_ptr<const ClusterMetadata> /*metadata*/) override {}
  void publish_leaders(std::vector<LeaderInfo> /*changes*/) override {}
  void publish_down_nodes(std::set<NodeId> /*down_nodes*/, NodeId /*control_primary*/) override {}
  void publish_missed_revert(MissedRevert /*revert*/) override {}
  void handle_join_refusal(const Error& error) override { FAIL() << error.message; }
  void report_load(const std::vector<NodeId>& /*nodes*/,
                   Function<void(std::string)> /*on_done*/) override {}
  Result<std::string> report_peer_generations() override { return {}; }
  void attest_disk(const std::vector<NodeId>& /*stopped_nodes*/,
                   Function<void(Result<>)> on_done) override {
    on_done({});
  }
  void handle_disk_rollback(const std::string& reason) override { FAIL() << reason; }

  std::optional<io::Address> find_peer_address(NodeId /*node*/) override { return std::nullopt; }
  void pass_peer_socket(std::uint32_t /*index*/, std::unique_ptr<io::Socket> /*socket*/) override {}
  Result<> handle_frame(const net::FrameSource& /*source*/,
                        const format::Frame& /*frame*/) override {
    return {};
  }
  void handle_connected(const net::PeerIdentity& /*peer*/, net::Lane /*lane*/) override {}
  void handle_disconnected(const net::Disconnection& /*disconnection*/) override {}
};

// The parts of an Agent that write files.
struct AgentParts {
  AgentParts(AgentOptions options, io::EventLoop& loop, FakeHost& host)
      : network(net::PeerNetwork::create_network({}, {}, {}, loop, host)),
        transport(kNode, format::kSupportedVersions.max, loop, *network, nullptr),
        context{std::move(options), loop, *network, host, transport} {}

  std::unique_ptr<net::PeerNetwork> network;
  Transport transport;
  AgentContext context;
  MetadataCache cache{context};
  ProducerIdAllocator allocator{context, cache};
};

class AgentFiles : public testing::Test {
 protected:
  AgentFiles() {
    start_agent(*cluster.get_metadata().find_node(kNode));
    send_changes();
    host.complete_writes();
  }

  // Drops the writes of the previous process that were not durable.
  void start_agent(const NodeRegistration& node) {
    host.pending_writes.clear();
    agent.emplace(AgentOptions{.node = node,
                               .cluster_id = cluster.get_metadata().cluster_id,
                               .metadata_file = host.files[kMetadataFileName],
                               .metadata_base_files = {host.files[kMetadataBaseFileNames[0]],
                                                       host.files[kMetadataBaseFileNames[1]]},
                               .producer_id_file = host.files[kProducerIdFileName]},
                  loop, host);
  }

  void send_changes() {
    ASSERT_TRUE(agent->cache.apply_deltas(cluster.view.take_changes(SIZE_MAX)));
  }

  void allocate_ids(int count) {
    for (int index = 0; index < count; ++index) {
      agent->allocator.allocate_id([this](const Result<std::int64_t>& id) {
        error_count += id ? 0 : 1;
        EXPECT_TRUE(!id || issued_ids.insert(*id).second);
      });
    }
    world.run_for(5s);
  }

  ModelCluster cluster{6, 3};
  environment::World world;
  io::EventLoop& loop = world.add_machine("host").start_process().get_loop();
  FakeHost host;
  std::optional<AgentParts> agent;
  std::set<std::int64_t> issued_ids;
  int error_count = 0;
};

TEST_F(AgentFiles, ProducerIdsAreUniqueAcrossCrashesWithNoControlGroup) {
  for (int boot = 0; boot < 4; ++boot) {
    allocate_ids(70'000);
    if (boot % 2 == 1) host.complete_writes();
    start_agent({.id = kNode, .disk_id = DiskId{kNode.value}});
  }
  EXPECT_GE(issued_ids.size(), 140'000);
  EXPECT_EQ(error_count, 0);
}

TEST_F(AgentFiles, ProducerIdsAreUniqueAfterARollbackWithNoControlGroup) {
  allocate_ids(1);
  const auto old_files = host.files;
  for (int boot = 0; boot < 2; ++boot) {
    host.files = old_files;
    start_agent({.id = kNode, .disk_id = DiskId{kNode.value}});
    allocate_ids(10);
    host.complete_writes();
  }
  EXPECT_EQ(issued_ids.size(), 21);
}

TEST_F(AgentFiles, ProducerIdsAreUniqueIfARestoredControlGroupGrantsABlockAgain) {
  allocate_ids(10);
  host.files.erase(kProducerIdFileName);
  start_agent(*cluster.get_metadata().find_node(kNode));
  host.complete_writes();
  allocate_ids(10);
  EXPECT_EQ(issued_ids.size(), 20);
}

TEST_F(AgentFiles, ARestoredDiskIssuesNoProducerIdUntilItRegisters) {
  start_agent({.id = kNode, .disk_id = DiskId{99}});
  allocate_ids(1);
  EXPECT_EQ(error_count, 1);
}

TEST_F(AgentFiles, ALocalAssignmentIsDurableBeforeItIsPublished) {
  cluster.start_node(5);
  send_changes();
  const MetadataVersion version = cluster.get_metadata().version;
  EXPECT_EQ(agent->cache.get_published()->version, version);
  EXPECT_TRUE(host.pending_writes.empty());

  cluster.create_topic("events", 2, 3);
  send_changes();
  EXPECT_EQ(agent->cache.get_published()->version, version);
  host.complete_writes();
  EXPECT_NE(agent->cache.get_published()->find_topic("events"), nullptr);
  start_agent({.id = kNode});
  EXPECT_NE(agent->cache.get_published()->find_topic("events"), nullptr);
}

TEST_F(AgentFiles, MovesShareTheWritesOfALargeFile) {
  const auto run_writes = [&] {
    world.run_for(1ms);
    const std::size_t write_count = host.pending_writes.size();
    host.complete_writes();
    return write_count;
  };
  cluster.create_topic("events", 2000, 3);
  send_changes();
  ASSERT_EQ(run_writes(), 1);

  std::size_t write_count = 0;
  for (std::uint32_t index = 0; index < 110; ++index) {
    cluster.view.change_targets({{{kFirstUserTopic, index}, {}, {kNode, NodeId(5), NodeId(6)}}});
    send_changes();
    EXPECT_LT(agent->cache.get_published()->version, cluster.get_metadata().version);
    write_count += run_writes();
  }
  EXPECT_EQ(write_count, 3);

  agent->cache.expedite_version(cluster.get_metadata().version);
  EXPECT_EQ(run_writes(), 1);
  EXPECT_EQ(agent->cache.get_published()->version, cluster.get_metadata().version);
  cluster.create_topic("orders", 1, 3);
  send_changes();
  EXPECT_EQ(run_writes(), 1);
  start_agent({.id = kNode});
  EXPECT_EQ(agent->cache.get_published()->version, cluster.get_metadata().version);
}

class MetadataBase : public AgentFiles {
 protected:
  MetadataBase() {
    set_level(5);
    cluster.create_topic("events", 2000, 3);
    store_changes();
  }

  void set_level(std::uint16_t level) {
    cluster.view.change_metadata(
        {.formats = FormatState{.level = FormatVersion{level}, .floor = FormatVersion{5}}});
  }

  void move_partition(std::uint32_t index) {
    cluster.view.change_targets({{{kFirstUserTopic, index}, {}, {kNode, NodeId(5), NodeId(6)}}});
  }

  void store_changes(int max_write_count = 4) {
    send_changes();
    for (int count = 0; count < max_write_count; ++count) {
      world.run_for(60ms);
      for (Task& write : std::exchange(host.pending_writes, {})) write();
    }
  }

  static Buffer encode_metadata(const ClusterMetadata& metadata) {
    return format::encode_value(metadata.make_snapshot(), format::kSupportedVersions.max);
  }

  Buffer read_after_restart() {
    start_agent({.id = kNode, .format_versions = format::kSupportedVersions});
    host.complete_writes();
    return encode_metadata(*agent->cache.get_published());
  }

  std::size_t count_bases() {
    return std::ranges::count_if(kMetadataBaseFileNames,
                                 [&](std::string_view name) { return !host.files[name].empty(); });
  }
};

TEST_F(MetadataBase, MovesWriteOnlyTheChangedRecords) {
  const std::size_t snapshot_size = std::exchange(host.written_size, 0);
  for (std::uint32_t index = 0; index < 100; ++index) {
    move_partition(index);
    if (index % 10 == 0) cluster.start_node(5 + (index % 3));
    store_changes();
    ASSERT_EQ(agent->cache.get_published()->version, cluster.get_metadata().version);
    if (index % 90 == 9) {
      ASSERT_TRUE(read_after_restart() == encode_metadata(cluster.get_metadata()));
    }
  }
  EXPECT_LT(host.written_size, 4 * snapshot_size);
  EXPECT_TRUE(host.files[kMetadataBaseFileNames[0]].empty());
  EXPECT_EQ(count_bases(), 1);
}

TEST_F(MetadataBase, ACrashAtAnyWriteLeavesTheOldOrTheNewVersion) {
  move_partition(0);
  store_changes();
  const auto old_files = host.files;
  const ClusterView old_view = cluster.view;
  for (const std::uint16_t level : {5, 4}) {
    for (int write_count = 0; write_count <= 3; ++write_count) {
      SCOPED_TRACE(fmt::format("level={} write_count={}", level, write_count));
      host.files = old_files;
      cluster.view = ClusterView(old_view);
      read_after_restart();
      set_level(level);
      store_changes(write_count);
      const bool is_committed = write_count >= (level == 5 ? 2 : 1);
      EXPECT_TRUE(is_committed ||
                  agent->cache.get_published()->version == old_view.get_metadata().version);
      EXPECT_TRUE(read_after_restart() ==
                  encode_metadata((is_committed ? cluster.view : old_view).get_metadata()));
      EXPECT_EQ(count_bases(), is_committed && level == 4 ? 0 : 1);
    }
  }
}

TEST_F(MetadataBase, TheLossOfEitherFileNeverYieldsAnOlderVersion) {
  move_partition(0);
  store_changes();
  const auto intact_files = host.files;
  for (const std::string_view name : {kMetadataFileName, kMetadataBaseFileNames[0]}) {
    host.files = intact_files;
    host.files.erase(name);
    read_after_restart();
    EXPECT_EQ(agent->cache.get_published()->version, MetadataVersion{});
    EXPECT_EQ(count_bases(), 0);
  }
}

}  // namespace
}  // namespace vrlog::control
