#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/drivers/drivers.h"
#include "bench/load/runner.h"
#include "bench/report/report.h"
#include "fake_cluster.h"

namespace vrlog::bench {
namespace {

using testing::HasSubstr;

// Runs the whole generator against a FakeCluster in simulated time.
struct SimulatedRun : Runtime {
  explicit SimulatedRun(std::uint64_t seed = 1) : world(seed) {
    world.get_fabric().get_options().latency = {1ms, 2ms};
  }

  io::EventLoop& get_main_loop() override { return main_loop; }
  void run_main_loop(Duration duration) override { world.run_for(duration); }
  io::EventLoop& start_worker_loop() override { return machine.start_process().get_loop(); }
  void call_on_loop(io::EventLoop& /*loop*/, absl::FunctionRef<void()> task) override { task(); }
  Duration get_clock_offset() const override { return 400'000h; }
  int get_stop_request_count() const override { return stop_request_count; }
  void print_status(std::string_view /*line*/) override {}

  Result<History> record_history() {
    HistoryWriter writer;
    return run_benchmark(*this, create_kafka_driver, options, writer);
  }

  Json measure_run() {
    const History history = record_history().value();
    return build_report(history, check_history(history).value(), {}).value();
  }

  Json measure_clean_run() {
    Json report = measure_run();
    EXPECT_EQ(report["ok"], true) << report["error"] << report["check"];
    EXPECT_EQ(report["check"]["verified_count"], report["check"]["sent_count"]);
    return report;
  }

  void inject_random_fault() {
    const auto broker = static_cast<std::int32_t>(world.get_random().generate_below(3));
    const std::uint64_t fault = world.get_random().generate_below(4);
    if (fault == 0) world.get_fabric().reset_connections(machine, *cluster.machines[broker]);
    if (fault == 1) world.get_fabric().set_link_blocked(*cluster.machines[broker], machine, true);
    for (std::int32_t index = 0; fault == 2 && index < FakeCluster::kBrokerCount; ++index) {
      cluster.machines[index]->power_off();
      world.schedule_event(100ms, [this, index] { cluster.start_broker(index); });
    }
    cluster.move_leaders(broker);
    world.schedule_event(150ms, [this] { world.get_fabric().heal_partitions(); });
  }

  environment::World world;
  FakeCluster cluster{world, 4};
  environment::Machine& machine = world.add_machine("generator");
  io::EventLoop& main_loop = machine.start_process().get_loop();
  RunOptions options{.client = {.bootstrap = {{"0", FakeCluster::kPort}}, .topic = "topic"},
                     .producers = {.count = 4, .schedule = {{1h, 1000}}},
                     .duration = 2s};
  int stop_request_count = 0;
};

struct RunTest : testing::Test, SimulatedRun {};

TEST_F(RunTest, BackloggedGeneratorSubmitsEveryAppendAtMostOneIntervalLate) {
  options.producers.schedule = {{100ms, 100'000}, {1h, 0}};
  options.producers.has_uniform_arrivals = true;
  const Json report = measure_clean_run();
  EXPECT_EQ(report["total"]["acknowledged_count"], 10'000);
  EXPECT_GT(report["total"]["lateness"]["p50_ms"], 0.25);
  EXPECT_LT(report["total"]["lateness"]["max_ms"], 1.25);
}

TEST_F(RunTest, OpenLoopFollowsItsSchedule) {
  options.producers.schedule = {{500ms, 200}, {500ms, 0}, {500ms, 2000}};
  options.producers.has_uniform_arrivals = true;
  const Json report = measure_clean_run();
  EXPECT_EQ(report["total"]["acknowledged_count"], 100 + 1000 + 100);
  EXPECT_EQ(report["total"]["request_count"], 1200);
  EXPECT_EQ(report["total"]["read_count"], 1200);
  EXPECT_EQ(report["total"]["error_count"], 0);
  EXPECT_EQ(report["timeline"][7]["acknowledged_count"], 0);
  EXPECT_NEAR(report["total"]["append_latency"]["p50_ms"].get<double>(), 3, 0.3);
}

TEST_F(RunTest, ClosedLoopKeepsItsBatchesInFlight) {
  options.producers = {
      .count = 4, .partitions_per_producer = 1, .max_in_flight = 1, .batch_record_count = 3};
  EXPECT_NEAR(measure_clean_run()["total"]["appends_per_second"].get<double>(), 4 * 3 / 0.003, 200);
}

TEST_F(RunTest, ZipfKeysSkewPartitionsAcrossThreads) {
  options.producers.partitions_per_producer = 1;
  options.producers.key_count = 4;
  options.producers.zipf_exponent = 1;
  options.producers.record_sizes = {{20, 3}, {1000, 1}};
  const Json report = measure_clean_run();
  for (int index = 0; index < 4; ++index) {
    EXPECT_NEAR(report["partitions"][index]["appends_per_second"].get<double>(),
                480.0 / (index + 1), 50);
  }
  const Json& total = report["total"];
  EXPECT_NEAR(total["read_bytes"].get<double>() / total["read_count"].get<double>(), 8 + 265, 40);
}

TEST_F(RunTest, LatencyIncludesTheTimeThatAnAppendWaitedToBeSent) {
  options.producers.max_batch_record_count = 100;
  world.schedule_event(500ms, [this] { cluster.machines[1]->kill_processes(); });
  world.schedule_event(2s, [this] { cluster.start_broker(1); });
  const Json partitions = measure_clean_run()["partitions"];
  EXPECT_NEAR(partitions[1]["append_latency"]["p50_ms"].get<double>(), 500, 150);
  EXPECT_NEAR(partitions[1]["longest_stall_ms"].get<double>(), 1500, 60);
  EXPECT_NEAR(partitions[1]["longest_consumer_stall_ms"].get<double>(), 1500, 60);
  EXPECT_LT(partitions[0]["longest_stall_ms"].get<double>(), 5);
}

TEST_F(RunTest, LeavesASilentBrokerBeforeTheRequestTimeout) {
  world.schedule_event(1s, [this] {
    cluster.machines[0]->power_off();
    cluster.move_leaders(0);
  });
  const Json total = measure_clean_run()["total"];
  EXPECT_LT(total["longest_stall_ms"].get<double>(), 1000);
  EXPECT_LT(total["longest_consumer_stall_ms"].get<double>(), 1000);
}

TEST(FaultyRun, RetriesInOrderWithoutDuplicates) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedRun run(seed);
    run.options.client.request_timeout = 400ms;
    run.options.producers.batch_record_count = 1 + (seed % 2);
    run.options.producers.max_batch_record_count = 1 + (seed % 7);
    run.options.consumers.tail_count = seed % 3;
    if (seed % 5 == 0) run.options.producers.schedule.clear();
    for (Duration time = 300ms; time < 2500ms; time += 200ms) {
      run.world.schedule_event(time, [&run] { run.inject_random_fault(); });
    }
    EXPECT_GT(run.measure_clean_run()["total"]["retry_count"], 0);
  }
}

TEST(FaultyRun, FindsEachBrokerBug) {
  const std::map<std::string, BrokerBug> bugs = {{"lost", BrokerBug::kLoss},
                                                 {"duplicate", BrokerBug::kDuplicate},
                                                 {"reordered", BrokerBug::kReordering},
                                                 {"gap", BrokerBug::kGap},
                                                 {"changed", BrokerBug::kChangedBytes}};
  for (const auto& [violation, bug] : bugs) {
    SimulatedRun run;
    run.options.producers.count = 1;
    run.world.schedule_event(1s, [&] { run.cluster.partitions[2].bug = bug; });
    const Json report = run.measure_run();
    EXPECT_EQ(report["ok"], false);
    EXPECT_EQ(report["check"]["violations"][violation], 1) << violation << report["check"];
  }
}

TEST_F(RunTest, SequenceErrorFailsTheRun) {
  world.schedule_event(1s, [this] { cluster.partitions[0].producers.clear(); });
  const Json report = measure_run();
  EXPECT_THAT(report["error"].dump(), HasSubstr("OutOfOrderSequenceNumber"));
  EXPECT_EQ(report["check"]["violation_count"], 0);
}

TEST_F(RunTest, UnacknowledgedAppendsFailAfterTheDrainTimeout) {
  options.drain_timeout = 1s;
  world.schedule_event(1s, [this] { cluster.machines[1]->kill_processes(); });
  const Json report = measure_run();
  EXPECT_EQ(report["ok"], false);
  EXPECT_GT(report["partitions"][1]["failed_count"], 100);
  EXPECT_THAT(report["error"].dump(), HasSubstr("Connection refused"));
}

TEST_F(RunTest, StopRequestEndsAnUnlimitedRun) {
  options.duration = 0s;
  world.schedule_event(3s, [this] { stop_request_count = 1; });
  EXPECT_NEAR(measure_clean_run()["duration_s"].get<double>(), 3, 0.3);
}

TEST_F(RunTest, ReplayConsumerObeysItsRateLimitAndReportsRetention) {
  measure_clean_run();
  options.consumers = {.replay_count = 1, .replay_bytes_per_second = 60'000};
  for (const bool is_retention_allowed : {true, false}) {
    options.consumers.is_retention_allowed = is_retention_allowed;
    for (FakePartition& partition : cluster.partitions) {
      partition.start_offset = 0;
      world.schedule_event(300ms, [&partition] { partition.start_offset = 300; });
    }
    const Json report = measure_run();
    EXPECT_EQ(report["ok"], is_retention_allowed);
    EXPECT_NEAR(report["total"]["replayed_bytes"].get<double>(), 140'000, 40'000);
  }
}

TEST_F(RunTest, UnknownTopicTimesOutWithItsCause) {
  options.client.topic = "missing";
  EXPECT_THAT(record_history().error().message, HasSubstr("UnknownTopicOrPartition"));
}

}  // namespace
}  // namespace vrlog::bench
