// Old disks that no node can tell from current ones.
#include <regex>

#include "fault_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

// Returns the offset of an append through node 1, which may first have to start a view.
std::optional<std::int64_t> try_later_append(FaultCluster& cluster) {
  cluster.run_for(5s);
  return cluster.try_append(1, "later");
}

void attest_node_1(FaultCluster& cluster, int machine) {
  const auto try_attestation = [&] {
    const Result<Json> result = cluster.try_admin(machine, "node.attest_disk", {{"node_ids", {1}}});
    return result && !result->at("attested_nodes").empty();
  };
  cluster.wait_until(try_attestation, "the attestation");
}

auto is_refused_or_after(std::int64_t offset) {
  return testing::AnyOf(testing::Eq(std::nullopt), testing::Optional(testing::Gt(offset)));
}

class GrownCluster : public testing::Test {
 protected:
  // Ends with all nodes down. The backup of node 1 is from when it was the only node.
  GrownCluster() {
    cluster.back_up_nodes({1});
    for (const int node : {2, 3}) {
      node::NodeOptions& options = cluster.add_machine(node).options;
      options.rack = fmt::format("rack-{}", node);
      cluster.get_node(1).options.seeds.push_back(options.peer_advertised_address);
    }
    cluster.start_nodes({1, 2, 3});
    cluster.wait_for_status(1, {{"live_node_count", 3}});
    cluster.poll_admin(1, "cluster.set_control_nodes", {{"control_nodes", {1, 2, 3}}});
    cluster.call_admin(1, "topic.alter", {{"name", "events"}, {"replicas", 3}});
    cluster.wait_until_recovered();
    acknowledged_offset = cluster.append_value(1, "acknowledged");
    cluster.kill_nodes({1, 2, 3});
  }

  FaultCluster cluster{{.node_count = 1, .members = {1}, .control_nodes = {1}}};
  std::int64_t acknowledged_offset = 0;
};

TEST_F(GrownCluster, OldSoleNodeWithNewSeedsReusesNoOffset) {
  cluster.restore_nodes({1}, RestoreLevel::kBlock);
  EXPECT_THAT(try_later_append(cluster), is_refused_or_after(acknowledged_offset));
}

TEST_F(GrownCluster, OldSoleNodeWithOldSeedsReusesNoOffset) {
  cluster.get_node(1).options.seeds.resize(1);
  cluster.restore_nodes({1}, RestoreLevel::kBlock);
  const auto offset = try_later_append(cluster);
  expect_known_bug(114, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

TEST(AttestedClone, ResumedOriginalReusesNoOffset) {
  FaultCluster cluster({.node_count = 4, .control_nodes = {4}});
  cluster.kill_nodes({3});
  cluster.set_paused({1}, true);
  constexpr int kClone = 5;
  cluster.add_machine(1);
  cluster.get_files(kClone).restore_image(cluster.get_files(1).capture_image(),
                                          RestoreLevel::kBlock);
  cluster.start_nodes({kClone});
  attest_node_1(cluster, kClone);
  const std::int64_t acknowledged_offset = cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({2, 4, kClone});
  cluster.set_paused({1}, false);
  cluster.start_nodes({3});
  const auto offset = try_later_append(cluster);
  expect_known_bug(116, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

TEST(SnapshotWithMemory, ResumedMachineReusesNoOffset) {
  FaultCluster cluster;
  cluster.kill_nodes({1, 3});
  TestNode& node = cluster.get_node(1);
  const environment::DiskImage disk = cluster.get_files(1).capture_image();
  const environment::MachineMemory memory = node.machine.get_memory().copy_regions();
  cluster.start_nodes({1});
  const std::int64_t acknowledged_offset = cluster.append_value(2, "acknowledged");
  cluster.kill_nodes({1, 2});
  cluster.get_files(1).restore_image(disk, RestoreLevel::kBlock);
  node.machine.get_memory() = memory;
  cluster.start_nodes({1, 3});
  const auto offset = try_later_append(cluster);
  expect_known_bug(120, [&] { EXPECT_THAT(offset, is_refused_or_after(acknowledged_offset)); });
}

// Node 2 has an acknowledged record that it does not know to be committed. Node 1 forgets it, is
// attested, and serves with node 3. Returns whether node 2 keeps a copy when it rejoins them.
bool is_record_kept_after_wrong_attestation(FormatVersion format_version) {
  const std::string lost_value = "acknowledged before the restore";
  FaultCluster cluster({.node_count = 4,
                        .members = {2, 1, 3},
                        .control_nodes = {4},
                        .format_version = format_version});
  cluster.append_value(1, "shared");
  cluster.wait_until_idle();
  cluster.kill_nodes({3, 4});
  const environment::DiskImage backup = cluster.get_files(1).capture_image();
  cluster.append_value(2, lost_value);
  cluster.power_off_nodes({1, 2});
  // No acknowledgement waits for the commit hints, so a power loss can drop them.
  const std::string hints_path = "/data/shard-0/commits";
  if (cluster.get_files(2).has_path(hints_path)) cluster.get_files(2).remove_tree(hints_path);
  cluster.get_files(1).restore_image(backup, RestoreLevel::kBlock);
  cluster.start_nodes({1, 3, 4});
  attest_node_1(cluster, 1);
  for (const char* value : {"new 0", "new 1"}) cluster.append_value(1, value);
  cluster.start_nodes({2});
  cluster.run_for(5s);
  cluster.call_admin(2, "node.resolve_forks");
  cluster.wait_until([&] { return cluster.find_replica(2)["end_offset"] == 3; }, "the new records");
  return std::ranges::any_of(cluster.get_files(2).list_files(), [&](const std::string& path) {
    const Buffer content = cluster.get_files(2).read_file(path);
    const bool is_in_archive = std::regex_search(path, std::regex(R"(/\d+-0\.)"));
    return is_in_archive && to_string_view(content).find(lost_value) != std::string_view::npos;
  });
}

TEST(WrongAttestation, ReplacedRecordIsArchived) {
  EXPECT_TRUE(is_record_kept_after_wrong_attestation(format::kSupportedVersions.max));
}

TEST(WrongAttestation, ReplacedRecordIsArchivedAtFormat6) {
  const bool is_kept = is_record_kept_after_wrong_attestation(FormatVersion{6});
  expect_known_bug(115, [&] { EXPECT_TRUE(is_kept); });
}

}  // namespace
}  // namespace vrlog::control
