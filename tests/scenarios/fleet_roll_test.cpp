#include "control/policy/roll/fleet_roll.h"

#include <random>

#include "control/policy/permits.h"
#include "control/policy/roll/gates.h"
#include "control/primary/admission.h"
#include "control/roll_order.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

constexpr FormatVersion kFormat = get_first_version(Feature::kFleetRolls);
constexpr ServiceSample kNormalSample{.acknowledged_count = 1000, .p99_us = 5000};
constexpr ServiceSample kSlowSample{.acknowledged_count = 1000, .p99_us = 90'000};

// A cluster whose nodes follow their orders as RollFollower does. An upgrade takes one step.
class RollingCluster : public ModelCluster {
 public:
  RollingCluster(std::uint32_t node_count, std::uint32_t rack_count)
      : ModelCluster(node_count, rack_count) {
    TopicDefinition control_topic = *get_metadata().find_topic(kControlTopic);
    control_topic.format_version = kFormat;
    view.change_metadata(
        {.formats = FormatState{.level = kFormat, .floor = kFormat}, .topics = {control_topic}});
    for (std::uint32_t node = 1; node <= node_count; ++node) restart_node(node, "old");
    create_topic("events", node_count, 3);
  }

  void restart_node(std::uint32_t node, const std::string& build_id) {
    start_node(node, build_id, kFormat.value);
    has_stale_groups_ = true;
  }

  void start_roll(Duration duration = {}, const std::string& release = "new") {
    call_operation("upgrade.start", {{"release", release}, {"duration_ms", duration / 1ms}});
    start_time = view.now;
  }

  // Returns false if the roll-back does not complete.
  bool roll_back() {
    call_operation("upgrade.abort", {{"roll_back", true}});
    return run_until("complete", 1min);
  }

  Json get_roll() { return call_operation("roll.status")["roll"]; }

  void run_for(Duration duration) {
    for (const MonotonicTime end = view.now + duration; view.now < end;) run_step();
  }

  // Returns false if the roll does not reach state within timeout.
  bool run_until(const std::string& state, Duration timeout = 10min) {
    for (const MonotonicTime end = view.now + timeout; view.now < end; run_step()) {
      if (get_roll()["state"] == state) return true;
    }
    return false;
  }

  // A new control primary has only the metadata.
  void fail_over() {
    view.roll_progress = {};
    view.permit_requests.clear();
  }

  std::vector<std::uint32_t> list_nodes_on(const std::string& build_id) const {
    std::vector<std::uint32_t> nodes;
    for (const auto& [id, node] : get_metadata().nodes) {
      if (node->build_id == build_id) nodes.push_back(id.value);
    }
    return nodes;
  }

  Duration step_interval = 500ms;
  std::set<std::uint32_t> nodes_without_release;
  std::function<ServiceSample(const NodeInfo&)> make_sample = [](auto&) { return kNormalSample; };
  MonotonicTime start_time;
  // Each upgrade, with its time since start_time.
  std::vector<std::pair<std::uint32_t, Duration>> upgrades;

 private:
  void run_step() {
    view.now += step_interval;
    for (const auto& node : view.list_nodes()) {
      if (!view.is_up(node->id)) continue;
      view.merge_reports(node->id, {.node = {.load = LoadSample{.service = make_sample(*node)}}});
      follow_order(*node);
    }
    if (std::exchange(has_stale_groups_, false)) report_groups();
    view.permit_window.record_heartbeat_delay({});
    advance_roll(view);
    advance_fleet_roll(view);
  }

  void follow_order(const NodeInfo& node) {
    const auto order = find_roll_order(get_metadata(), node.id, node.process_id);
    if (!order || order->state == StepState::kChecked || order->state == StepState::kUpgraded)
      return;
    const std::string target = order->is_roll_back ? previous_links_.at(node.id) : order->release;
    StepReport report{order->roll_id, "", target, node.build_id == target};
    if (nodes_without_release.contains(node.id.value)) report.problem = "it is not installed";
    if (!order->is_roll_back && !report.is_running && report.problem.empty())
      previous_links_[node.id] = node.build_id;
    if (order->state == StepState::kUnchecked || report.is_running || !report.problem.empty())
      return record_step_report(view, node.id, report);
    if (!acquire_permit(view, node.id, target).empty()) return;
    upgrades.emplace_back(node.id.value, view.now - start_time);
    restart_node(node.id.value, target);
  }

  // The build that "<binary_link>.previous" leads to.
  std::map<NodeId, std::string> previous_links_;
  bool has_stale_groups_ = false;
};

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(FleetRoll, SpreadsTheRacksOverTheDurationAndEndsWithTheControlPrimary) {
  RollingCluster cluster(48, 4);
  cluster.step_interval = 1s;
  cluster.start_roll(1h);
  cluster.run_for(20min);
  EXPECT_NEAR(cluster.get_roll()["remaining_ms"].get<double>(), 40min / 1ms, 20s / 1ms);
  cluster.fail_over();
  ASSERT_TRUE(cluster.run_until("complete", 45min));

  ASSERT_THAT(cluster.upgrades, SizeIs(48));
  EXPECT_NEAR((cluster.upgrades[1].second - cluster.upgrades[0].second) / 1s, 6min / 1s, 5);
  EXPECT_NEAR(cluster.upgrades.back().second / 1s, 1h / 1s, 45);
  for (std::size_t index = 2; index < 48; ++index) {
    const Duration interval = cluster.upgrades[index].second - cluster.upgrades[index - 1].second;
    EXPECT_THAT(interval / 1s, testing::AllOf(testing::Ge(68), testing::Le(102))) << index;
  }
  std::vector<std::uint32_t> racks;
  for (const auto& [node, time] : std::span(cluster.upgrades).first(45)) {
    if (racks.empty() || racks.back() != (node - 1) % 4) racks.push_back((node - 1) % 4);
  }
  EXPECT_THAT(racks, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(cluster.upgrades[45].first + cluster.upgrades[46].first, 2 + 3);
  EXPECT_EQ(cluster.upgrades[47].first, 1);
}

TEST(FleetRoll, WithoutADurationTakesFewerRoundsThanALargeClusterHasRacks) {
  RollingCluster cluster(240, 24);
  cluster.view.restart_waves =
      std::make_shared<const RestartWaves>(plan_restart_waves(cluster.get_metadata()));
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("complete", 2min));
  std::map<Duration, std::size_t> round_sizes;
  for (const auto& [node, time] : cluster.upgrades) ++round_sizes[time];
  RecordProperty("round_sizes", testing::PrintToString(round_sizes));
  EXPECT_LE(round_sizes.size(), 18);
  std::size_t upgraded_count = 0;
  for (const auto& [time, size] : round_sizes) {
    EXPECT_LE(size, std::max<std::size_t>(1, upgraded_count));
    upgraded_count += size;
  }
  EXPECT_EQ(cluster.upgrades.back().first, 1);
}

TEST(FleetRoll, WithoutADurationUpgradesSeveralNodesOfARackAtOnce) {
  RollingCluster cluster(120, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("complete", 50s));
  EXPECT_GE(cluster.upgrades[1].second - cluster.upgrades[0].second, 10s);
}

TEST(FleetRoll, UpgradesNoNodeUnlessEveryRunningOneHasTheRelease) {
  RollingCluster cluster(6, 3);
  cluster.nodes_without_release = {2, 5};
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("refused"));
  cluster.run_for(1min);
  EXPECT_THAT(cluster.upgrades, IsEmpty());
  EXPECT_THAT(cluster.get_roll()["problems"], SizeIs(2));
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.abort", {{"roll_back", true}}),
                        ErrorCode::kFailedPrecondition, "no roll"));
}

TEST(FleetRoll, RefusesInvalidRequests) {
  RollingCluster cluster(3, 3);
  for (const char* release : {"", ".", "..", "../x", "a/b", "/bin", "-x", "a b", "a\n"}) {
    EXPECT_TRUE(has_error(cluster.try_operation("upgrade.start", {{"release", release}}),
                          ErrorCode::kInvalidArgument, "release_directory"));
  }
  for (const Json& times :
       {Json{{"duration_ms", INT64_MAX}}, Json{{"duration_ms", 5}, {"soak_ms", 5}}}) {
    Json arguments = times;
    arguments["release"] = "1.6.1+a~b";
    EXPECT_TRUE(has_error(cluster.try_operation("upgrade.start", arguments),
                          ErrorCode::kInvalidArgument, "duration_ms"));
  }
  cluster.start_roll();
  const Json roll_id = cluster.get_roll()["roll_id"];
  cluster.start_roll();
  EXPECT_EQ(cluster.get_roll()["roll_id"], roll_id);
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.start", {{"release", "other"}}),
                        ErrorCode::kFailedPrecondition, "in progress"));
  EXPECT_TRUE(has_error(ModelCluster(3, 3).try_operation("upgrade.start", {{"release", "new"}}),
                        ErrorCode::kFailedPrecondition, "vrlog node upgrade"));
}

TEST(FleetRoll, PassesANodeThatIsDownAndItsPeersAndTakesThemUpLater) {
  RollingCluster cluster(30, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("soaking"));
  cluster.stop_node(29);
  cluster.run_for(5min);
  EXPECT_EQ(cluster.get_roll()["state"], "rolling");
  for (const std::uint32_t node : cluster.list_nodes_on("old"))
    EXPECT_TRUE(node == 29 || !find_restart_blocker(cluster.view, NodeId{node}).empty()) << node;
  cluster.restart_node(29, "old");
  EXPECT_TRUE(cluster.run_until("complete"));
  EXPECT_THAT(cluster.list_nodes_on("old"), IsEmpty());
}

TEST(FleetRoll, MakesUpForNoPause) {
  RollingCluster cluster(12, 3);
  cluster.start_roll(10min);
  cluster.run_for(2min);
  cluster.call_operation("upgrade.pause");
  cluster.run_for(5s);
  const std::size_t upgraded_count = cluster.upgrades.size();
  cluster.run_for(20min);
  cluster.call_operation("upgrade.resume");
  cluster.run_for(30s);
  EXPECT_LE(cluster.upgrades.size(), upgraded_count + 1);
  EXPECT_TRUE(cluster.run_until("complete"));
}

struct Incident {
  const char* name;
  // Empty if the roll must complete.
  std::string expected_reason;
  void (*disturb)(RollingCluster&, std::uint32_t canary);
};

void announce_stop(RollingCluster& cluster, std::uint32_t node) {
  cluster.call_operation(
      "permit.report",
      {{"node_id", node}, {"roll_id", cluster.get_roll()["roll_id"]}, {"is_stopping", true}});
}

// The node's process starts a new session.
void reconnect_node(RollingCluster& cluster, std::uint32_t node) {
  const NodeRegistration registration = *cluster.get_metadata().find_node(NodeId{node});
  register_process(cluster.view, registration);
  cluster.view.set_liveness(NodeId{node}, Liveness::kUp);
  cluster.report_groups();
}

std::vector<Incident> list_pausing_incidents() {
  using Cluster = RollingCluster;
  return {
      {"Crash", "crashed and restarted",
       [](Cluster& cluster, std::uint32_t canary) { cluster.restart_node(canary, "new"); }},
      {"CrashDuringFailover", "crashed and restarted",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.restart_node(canary, "new");
         cluster.fail_over();
       }},
      {"CrashWithoutRestart", "crashed or is unreachable",
       [](Cluster& cluster, std::uint32_t canary) { cluster.stop_node(canary); }},
      {"CrashAfterOrderlyRestart", "crashed and restarted",
       [](Cluster& cluster, std::uint32_t canary) {
         announce_stop(cluster, canary);
         cluster.restart_node(canary, "new");
         cluster.run_for(1s);
         cluster.restart_node(canary, "new");
       }},
      {"CrashAfterUndrain", "crashed and restarted",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.call_operation("node.drain", {{"node_id", canary}});
         cluster.run_for(1s);
         cluster.call_operation("node.undrain", {{"node_id", canary}});
         cluster.restart_node(canary, "new");
       }},
      {"CrashAfterReleasedPermit", "crashed or is unreachable",
       [](Cluster& cluster, std::uint32_t canary) {
         ASSERT_EQ(acquire_permit(cluster.view, NodeId{canary}, ""), "");
         cluster.run_for(1s);
         release_permit(cluster.view, NodeId{canary});
         cluster.stop_node(canary);
       }},
      {"CrashAfterResumedPartition", "crashed and restarted",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.stop_node(canary);
         ASSERT_TRUE(cluster.run_until("paused"));
         reconnect_node(cluster, canary);
         cluster.call_operation("upgrade.resume");
         cluster.restart_node(canary, "new");
       }},
      {"ManualRollback", "has left the release",
       [](Cluster& cluster, std::uint32_t canary) { cluster.restart_node(canary, "old"); }},
      {"DigestMismatch", "state digests",
       [](Cluster& cluster, std::uint32_t) {
         cluster.change_report(kFirstGroup, [](GroupReport& report) {
           report.digest_state = DigestState::kMismatched;
         });
       }},
      {"Latency", "90.0 ms",
       [](Cluster& cluster, std::uint32_t) {
         cluster.make_sample = [](const NodeInfo& node) {
           return node.build_id == "new" ? kSlowSample : kNormalSample;
         };
       }},
  };
}

std::vector<Incident> list_harmless_incidents() {
  using Cluster = RollingCluster;
  return {
      {"OrderlyRestart", "",
       [](Cluster& cluster, std::uint32_t canary) {
         announce_stop(cluster, canary);
         cluster.stop_node(canary);
         cluster.run_for(30s);
         cluster.restart_node(canary, "new");
       }},
      {"DrainAndReboot", "",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.call_operation("node.drain", {{"node_id", canary}});
         cluster.run_for(1s);
         cluster.restart_node(canary, "new");
       }},
      {"DrainAndLongShutdown", "",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.call_operation("node.drain", {{"node_id", canary}});
         cluster.stop_node(canary);
         cluster.run_for(30s);
         cluster.call_operation("upgrade.resume");
         cluster.run_for(30s);
         cluster.restart_node(canary, "new");
       }},
      {"OrderlyRestartAfterNewSession", "",
       [](Cluster& cluster, std::uint32_t canary) {
         announce_stop(cluster, canary);
         reconnect_node(cluster, canary);
         cluster.restart_node(canary, "new");
       }},
      {"InterruptedSession", "",
       [](Cluster& cluster, std::uint32_t canary) {
         cluster.stop_node(canary);
         cluster.run_for(8s);
         reconnect_node(cluster, canary);
       }},
      {"CrashOfOldNode", "",
       [](Cluster& cluster, std::uint32_t) { cluster.restart_node(2, "old"); }},
      {"LatencyOfAllNodes", "",
       [](Cluster& cluster, std::uint32_t) {
         cluster.make_sample = [](const NodeInfo&) { return kSlowSample; };
       }},
  };
}

class FleetRollIncident : public testing::TestWithParam<Incident> {};

TEST_P(FleetRollIncident, PausesOnlyForADefect) {
  RollingCluster cluster(9, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("soaking"));
  cluster.run_for(5s);
  GetParam().disturb(cluster, cluster.upgrades.front().first);
  if (GetParam().expected_reason.empty()) {
    EXPECT_TRUE(cluster.run_until("complete")) << cluster.get_roll();
    return;
  }
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_roll()["state"], "paused");
  EXPECT_THAT(cluster.get_roll()["waiting_for"], ContainsText(GetParam().expected_reason));
  EXPECT_THAT(cluster.upgrades, SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(Pausing, FleetRollIncident, testing::ValuesIn(list_pausing_incidents()),
                         [](const auto& test) { return test.param.name; });
INSTANTIATE_TEST_SUITE_P(Harmless, FleetRollIncident, testing::ValuesIn(list_harmless_incidents()),
                         [](const auto& test) { return test.param.name; });

// A fifth of all samples are outliers in latency, and as many in errors, in bursts of each node.
TEST(FleetRoll, NoiseDoesNotPauseALongRoll) {
  RollingCluster cluster(12, 3);
  cluster.step_interval = 2s;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be repeatable.
  std::map<NodeId, ServiceSample> samples;
  cluster.make_sample = [&](const NodeInfo& node) {
    ServiceSample& sample = samples.try_emplace(node.id, kNormalSample).first->second;
    if (random() % 2 == 0) return sample;
    sample.p99_us = random() % 5 == 0 ? 500'000 : 2000 + (random() % 8000);
    sample.refused_count = random() % 5 == 0 ? 200 : 0;
    return sample;
  };
  cluster.start_roll(6h);
  EXPECT_TRUE(cluster.run_until("complete", 7h)) << cluster.get_roll();
}

TEST(FleetRoll, ResumeCanAcceptWorseService) {
  RollingCluster cluster(9, 3);
  cluster.make_sample = [](const NodeInfo& node) {
    return node.build_id == "new" ? kSlowSample : kNormalSample;
  };
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("paused"));
  cluster.call_operation("upgrade.resume");
  ASSERT_TRUE(cluster.run_until("paused"));
  cluster.call_operation("upgrade.resume", {{"skip_comparison", true}});
  EXPECT_TRUE(cluster.run_until("complete"));
}

TEST(FleetRoll, RollBackReturnsOnlyTheNodesThatItsRollHasUpgraded) {
  RollingCluster cluster(12, 3);
  cluster.restart_node(12, "new");
  cluster.start_roll(10min);
  cluster.run_for(5min);
  const std::size_t upgraded_count = cluster.upgrades.size();
  ASSERT_GT(upgraded_count, 3);
  cluster.restart_node(cluster.upgrades.front().first, "new");
  ASSERT_TRUE(cluster.run_until("paused"));
  for (int count = 0; count < 2; ++count)
    cluster.call_operation("upgrade.abort", {{"roll_back", true}});
  ASSERT_TRUE(cluster.run_until("complete", 30s));
  EXPECT_EQ(cluster.get_roll()["node_count"], upgraded_count);
  EXPECT_THAT(cluster.list_nodes_on("new"), ElementsAre(12));
}

TEST(FleetRoll, RollBackReturnsACheckedNodeThatWasUpgradedManually) {
  for (const bool is_complete : {false, true}) {
    RollingCluster cluster(6, 3);
    cluster.start_roll();
    ASSERT_TRUE(cluster.run_until("soaking"));
    cluster.restart_node(2, "new");
    ASSERT_TRUE(cluster.run_until(is_complete ? "complete" : "soaking"));
    EXPECT_TRUE(cluster.roll_back()) << cluster.get_roll();
    EXPECT_THAT(cluster.list_nodes_on("old"), SizeIs(6));
  }
}

TEST(FleetRoll, RollBackReturnsANodeToTheBuildThatItGotManuallyDuringTheRoll) {
  RollingCluster cluster(6, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("soaking"));
  const std::uint32_t canary = cluster.upgrades.front().first;
  cluster.restart_node(2, "patched");
  cluster.restart_node(canary, "patched");
  ASSERT_TRUE(cluster.run_until("paused"));
  cluster.call_operation("upgrade.resume");
  ASSERT_TRUE(cluster.run_until("complete"));
  EXPECT_TRUE(cluster.roll_back()) << cluster.get_roll();
  EXPECT_THAT(cluster.list_nodes_on("patched"), ElementsAre(2, canary));
  EXPECT_THAT(cluster.list_nodes_on("old"), SizeIs(4));
}

TEST(FleetRoll, RollBackCoversEarlierRollsToTheSameRelease) {
  for (const char* state : {"soaking", "complete"}) {
    RollingCluster cluster(6, 3);
    for (int count = 0; count < 2; ++count) {
      cluster.start_roll();
      ASSERT_TRUE(cluster.run_until(state));
      cluster.call_operation("upgrade.abort");
    }
    cluster.nodes_without_release = {1, 2, 3, 4, 5, 6};
    cluster.start_roll({}, "misspelled");
    ASSERT_TRUE(cluster.run_until("refused"));
    cluster.nodes_without_release.clear();
    cluster.start_roll();
    ASSERT_TRUE(cluster.run_until("complete"));
    EXPECT_TRUE(cluster.roll_back()) << cluster.get_roll();
    EXPECT_THAT(cluster.list_nodes_on("old"), SizeIs(6)) << state;
  }
}

TEST(FleetRoll, RollBackTakesUpANodeThatWasDownDuringTheRepeatedRoll) {
  RollingCluster cluster(6, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("complete"));
  cluster.stop_node(5);
  cluster.start_roll();
  cluster.run_for(1min);
  EXPECT_FALSE(cluster.roll_back());
  cluster.restart_node(5, "new");
  EXPECT_TRUE(cluster.run_until("complete"));
  EXPECT_THAT(cluster.list_nodes_on("old"), SizeIs(6));
}

TEST(FleetRoll, RollBackUndoesNoRollToAnotherRelease) {
  RollingCluster cluster(6, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("complete"));
  cluster.restart_node(2, "newer");
  cluster.start_roll({}, "newer");
  ASSERT_TRUE(cluster.run_until("soaking"));
  EXPECT_TRUE(cluster.roll_back());
  EXPECT_THAT(cluster.list_nodes_on("newer"), ElementsAre(2));
  EXPECT_THAT(cluster.list_nodes_on("new"), SizeIs(5));
}

TEST(FleetRoll, RefusesTheRollBackOfACompleteRollThatHasUpgradedNoNode) {
  RollingCluster cluster(3, 3);
  cluster.start_roll({}, "old");
  ASSERT_TRUE(cluster.run_until("complete"));
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.abort", {{"roll_back", true}}),
                        ErrorCode::kFailedPrecondition, "no roll"));
}

TEST(FleetRoll, AbortEndsItsOwnPauseButNotAnOperators) {
  for (const bool is_operator_pause : {false, true}) {
    RollingCluster cluster(6, 3);
    cluster.start_roll();
    ASSERT_TRUE(cluster.run_until("soaking"));
    if (is_operator_pause) cluster.call_operation("upgrade.pause");
    cluster.restart_node(cluster.upgrades.front().first, "new");
    cluster.run_for(1s);
    EXPECT_EQ(cluster.call_operation("upgrade.abort")["is_paused"], is_operator_pause);
    cluster.run_for(1min);
    EXPECT_THAT(cluster.upgrades, SizeIs(1));
  }
}

TEST(FleetRoll, FailedUpgradePausesWithTheNodesReason) {
  RollingCluster cluster(6, 3);
  cluster.start_roll();
  ASSERT_TRUE(cluster.run_until("soaking"));
  cluster.nodes_without_release = {5};
  ASSERT_TRUE(cluster.run_until("paused"));
  EXPECT_THAT(cluster.get_roll()["waiting_for"], ContainsText("node 5 has failed: it is not"));
  cluster.nodes_without_release.clear();
  cluster.call_operation("upgrade.resume");
  EXPECT_TRUE(cluster.run_until("complete"));
}

TEST(FleetRoll, ComparesServiceWithTheOthersAndWithTheBaseline) {
  constexpr ServiceSample kIdle;
  constexpr ServiceSample kRefusing{1000, 50, 5000};
  struct Case {
    const char* name;
    std::vector<ServiceSample> upgraded;
    ServiceSample baseline;
    std::vector<ServiceSample> others;
    bool is_regression;
  };
  const std::vector<Case> cases{
      {"latency", {kSlowSample}, kNormalSample, {kNormalSample}, true},
      {"errors", {kRefusing}, kNormalSample, {kNormalSample}, true},
      {"only errors", {{0, 20, 0}}, kNormalSample, {kNormalSample}, true},
      {"idle others", {kSlowSample}, kNormalSample, {kIdle}, true},
      {"idle baseline", {kSlowSample}, kIdle, {kNormalSample}, true},
      {"one slow other", {kSlowSample}, kIdle, {kNormalSample, kSlowSample, kNormalSample}, true},
      {"idle upgraded nodes", {kSlowSample, kIdle, kIdle}, kIdle, {kNormalSample}, true},
      {"no reference", {kSlowSample}, kIdle, {kIdle}, false},
      {"always slow", {kSlowSample}, kSlowSample, {kNormalSample}, false},
      {"a faulty client", {kRefusing}, kRefusing, {kNormalSample}, false},
      {"slow others", {kSlowSample}, kNormalSample, {kSlowSample}, false},
      {"a minority", {kSlowSample, kNormalSample}, kNormalSample, {kNormalSample}, false},
      {"a small increase", {{1000, 0, 24'000}}, kNormalSample, {kNormalSample}, false},
      {"a small factor", {{1000, 0, 200'000}}, kSlowSample, {kSlowSample}, false},
      {"few errors", {{1000, 9, 5000}}, kNormalSample, {kNormalSample}, false},
      {"few batches", {{2, 2, 900'000}}, kNormalSample, {kNormalSample}, false},
  };
  for (const Case& test : cases) {
    std::vector<UpgradedSample> upgraded;
    upgraded.reserve(test.upgraded.size());
    for (const ServiceSample& sample : test.upgraded)
      upgraded.push_back({NodeId{1}, sample, test.baseline});
    EXPECT_EQ(!find_service_regression(upgraded, test.others).empty(), test.is_regression)
        << test.name;
  }
}

}  // namespace
}  // namespace vrlog::control
