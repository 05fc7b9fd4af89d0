// Node 1 forgets what it committed with node 2, and continues with node 3. Then node 2 returns.
#include "history_fixture.h"

namespace vrlog::control {
namespace {

using environment::RestoreLevel;

enum class Absence : std::uint8_t { kStopped, kKilled, kPoweredOff, kPaused, kCopied };

struct Scenario {
  std::string name;
  Absence absence = Absence::kStopped;
  int lost_count = 3;
  int new_count = 20;
  int format_version = 4;
};

class Fork : public HistoryFixture {
 protected:
  explicit Fork(Scenario initial_scenario = {})
      : HistoryFixture(initial_scenario.format_version, make_carrying_options()),
        scenario(std::move(initial_scenario)) {}

  // It changes nothing below format 5.
  static node::NodeOptions make_carrying_options() {
    node::NodeOptions options = make_options();
    options.storage.min_carrying_replica_count = 1;
    return options;
  }

  void fork_history() {
    append_records("shared", 2);
    commit_offset("readers", 1);
    cluster.stop_node(3);
    cluster.stop_node(1);
    const environment::DiskImage backup = get_files(1).capture_image();
    start_nodes({1});
    extend_history("lost", scenario.lost_count);
    lost_history = read_replica(2);
    remove_second_node();
    cluster.get_node(1).machine.power_off();
    get_files(1).restore_image(backup, RestoreLevel::kBlock);
    start_nodes({1, 3});
    extend_history("fork", scenario.new_count);
    new_history = read_replica(3);
    ASSERT_THAT(new_history, testing::StartsWith("shared0 shared1 fork0"));
  }

  void return_second_node() {
    if (scenario.absence != Absence::kPaused) return start_nodes({2});
    cluster.get_node(2).process->set_paused(false);
    // Node 2 proves the rollback to node 1, whose process then restarts itself.
    world.run_for(2s);
    if (cluster.get_node(1).exit_error) start_nodes({1});
  }

  bool is_forked(int index, std::string_view topic = "events") {
    const Json replica = cluster.find_replica(index, topic);
    return !replica.is_null() && replica.at("is_forked");
  }

  void wait_until_fork_is_reported() {
    wait_until([&] { return is_forked(2); }, "the stop of node 2");
    wait_until(
        [&] {
          const std::string status = cluster.call_admin(3, "cluster.status").dump();
          return status.find("node 2: it has stopped at a fork") != std::string::npos;
        },
        "the cluster status");
  }

  void resolve_forks(std::initializer_list<int> indexes) {
    wait_until(
        [&] {
          for (const int index : indexes) cluster.call_admin(index, "node.resolve_forks");
          // It is refused unless the control group lacks metadata that node 2 has.
          (void)cluster.try_admin(2, "cluster.recover_metadata");
          world.run_for(5s);
          return cluster.call_admin(3, "cluster.status").at("is_healthy").get<bool>();
        },
        "a healthy cluster");
    EXPECT_EQ(cluster.call_admin(1, "cluster.verify").at("differences"), Json::array());
    EXPECT_TRUE(std::ranges::any_of(find_paths(2, ".fork-"), [&](const std::string& path) {
      return to_string_view(get_files(2).read_file(path)).find("lost2") != std::string::npos;
    }));
  }

  Scenario scenario;
  std::string lost_history;
  std::string new_history;

 private:
  void extend_history(const std::string& name, int count) {
    append_records(name, count);
    for (int index = 0; index < count; ++index) commit_offset("readers", index, name);
    wait_until([&] { return cluster.try_admin(1, "upgrade.pause").has_value(); },
               "a control primary");
    world.run_for(scenario.absence == Absence::kPoweredOff ? 1500ms : 200ms);
  }

  void remove_second_node() {
    TestNode& node = cluster.get_node(2);
    if (scenario.absence == Absence::kPaused) return node.process->set_paused(true);
    if (scenario.absence == Absence::kKilled) return node.kill_process();
    if (scenario.absence == Absence::kPoweredOff) return node.machine.power_off();
    cluster.stop_node(2);
    if (scenario.absence == Absence::kCopied) {
      get_files(2).restore_image(get_files(2).capture_image(), RestoreLevel::kFile);
    }
  }
};

class ForkScenario : public testing::WithParamInterface<Scenario>, public Fork {
 protected:
  ForkScenario() : Fork(GetParam()) {}
};

TEST_P(ForkScenario, StopsTheMinorityUntilAnOperatorResolvesIt) {
  fork_history();
  return_second_node();
  wait_until_fork_is_reported();
  append_records("later", 1);
  world.run_for(10s);
  const std::uint64_t forked_count = get_statistics(2).replicas.forked_replica_count;
  EXPECT_EQ(forked_count, cluster.call_admin(2, "node.status").at("replicas").size());
  for (const int index : {1, 3}) EXPECT_EQ(get_statistics(index).replicas.forked_replica_count, 0);
  EXPECT_THAT(cluster.call_admin(1, "cluster.verify").dump(),
              testing::HasSubstr("stopped at a fork"));

  cluster.get_node(2).machine.power_off();
  start_nodes({2});
  EXPECT_EQ(get_statistics(2).replicas.forked_replica_count, forked_count);
  world.run_for(10s);
  EXPECT_EQ(read_replica(2), lost_history);

  resolve_forks({2});
  for (const int index : {1, 2, 3}) EXPECT_EQ(read_replica(index), new_history + " later0");
}

INSTANTIATE_TEST_SUITE_P(
    , ForkScenario,
    testing::Values(Scenario{"Stopped"}, Scenario{"Killed", Absence::kKilled},
                    Scenario{"PoweredOff", Absence::kPoweredOff},
                    Scenario{"Paused", Absence::kPaused}, Scenario{"Copied", Absence::kCopied},
                    Scenario{"EqualLength", Absence::kStopped, 5, 5},
                    Scenario{"MinorityIsAhead", Absence::kStopped, 40, 2},
                    Scenario{"PausedMinorityIsAhead", Absence::kPaused, 40, 2},
                    Scenario{.name = "WithCarriedRecords", .format_version = 5},
                    Scenario{.name = "BeforeFinalize", .format_version = 3}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_F(Fork, IsFoundAfterTheMajorityRestartsAndDeletesItsRecords) {
  fork_history();
  call_broker(protocol::DeleteRecordsRequest{.topics = {{"events", {{.offset = 15}}}}});
  for (const int index : {1, 3}) {
    cluster.stop_node(index);
    start_nodes({index});
    append_records("later", 1);
  }
  return_second_node();
  wait_until_fork_is_reported();
  EXPECT_EQ(read_replica(2), lost_history);
}

// The parameter says whether the replica was moved away meanwhile.
class ForkWithoutCheckpoint : public testing::WithParamInterface<bool>, public Fork {};

TEST_P(ForkWithoutCheckpoint, IsArchived) {
  fork_history();
  if (GetParam()) {
    cluster.add_machine(5).start_process();
    cluster.poll_admin(1, "partition.move",
                       {{"topic", "events"}, {"partition", 0}, {"nodes", {1, 3, 5}}});
  }
  for (const std::string& path : find_paths(2, "/checkpoint")) get_files(2).flip_bit(path, 40);
  return_second_node();
  world.run_for(20s);
  resolve_forks({});
}

INSTANTIATE_TEST_SUITE_P(, ForkWithoutCheckpoint, testing::Bool());

TEST_F(Fork, KeepsAReplicaThatWasMovedAwayMeanwhile) {
  fork_history();
  cluster.add_machine(5).start_process();
  cluster.poll_admin(1, "partition.move",
                     {{"topic", "events"}, {"partition", 0}, {"nodes", {1, 3, 5}}});
  return_second_node();
  world.run_for(60s);
  EXPECT_TRUE(is_forked(2));
  EXPECT_THAT(cluster.call_admin(1, "topic.describe", {{"name", "events"}}).dump(),
              testing::HasSubstr("stopped at a fork"));
  EXPECT_EQ(read_replica(2), lost_history);
  resolve_forks({2});
  EXPECT_TRUE(cluster.find_replica(2).is_null());
}

TEST_F(Fork, WithoutAMajorityStopsBothSidesAndLaterResumesOne) {
  fork_history();
  cluster.stop_node(3);
  return_second_node();
  wait_until([&] { return is_forked(1) && is_forked(2); }, "the stop of both sides");
  start_nodes({3});
  resolve_forks({2, 1});
  for (const int index : {1, 2, 3}) EXPECT_EQ(read_replica(index), new_history);
}

TEST_F(Fork, NeverRepairsRecordsFromTheOtherHistory) {
  scenario.lost_count = 40;
  fork_history();
  for (const int index : {3, 1}) cluster.stop_node(index);
  const std::string path = find_paths(1, ".segment").back();
  get_files(1).flip_bit(path, to_string_view(get_files(1).read_file(path)).find("fork1"));
  start_nodes({1, 2});
  EXPECT_EQ(read_replica(1), "shared0 shared1 fork0");
  world.run_for(20s);
  EXPECT_EQ(read_replica(1), "shared0 shared1 fork0");
  start_nodes({3});
  resolve_forks({1, 2});
  EXPECT_EQ(read_replica(1), new_history);
}

// Release 1.2.4 could leave a replica with the log of one history and the records of another.
TEST_F(Fork, OfTheStoredRecordsAloneIsFoundByTheScrubber) {
  scenario.new_count = scenario.lost_count;
  fork_history();
  const std::string path = find_paths(2, ".segment").back();
  const Buffer lost_segment = get_files(2).read_file(path);
  return_second_node();
  wait_until_fork_is_reported();
  resolve_forks({2});

  cluster.stop_node(3);
  get_files(3).remove_tree(find_paths(3, ".segment").back());
  get_files(3).overwrite_bytes(path, 0, lost_segment);
  cluster.get_node(3).options.scrub_interval = 5s;
  start_nodes({3});
  ASSERT_EQ(read_replica(3), lost_history);
  wait_until([&] { return is_forked(3); }, "the stop of node 3");
  resolve_forks({3});
  EXPECT_EQ(read_replica(3), new_history);
}

}  // namespace
}  // namespace vrlog::control
