// Random fault schedules. VRLOG_VSR_FIRST_SEED and VRLOG_VSR_SEED_COUNT select other seeds.
#include <gtest/gtest.h>

#include <cstdlib>

#include "base/probe.h"
#include "fault_injector.h"

namespace vrlog::vsr {
namespace {

constexpr Duration kRecoveryTimeout = 30s;
constexpr int kRoundCount = 3;
constexpr std::uint64_t kDefaultSeedCount = 1000;

std::uint64_t read_environment_integer(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void check_recovery(SimulatedGroup& group, FaultInjector& injector) {
  const auto require_progress = [&](bool has_progress, std::string_view description) {
    if (!has_progress) throw std::logic_error(std::string(description));
  };
  if (injector.has_intact_majority()) {
    require_progress(group.commit_command(kRecoveryTimeout), "an intact majority commits nothing");
  }
  group.blocked_links.clear();
  require_progress(group.commit_command(kRecoveryTimeout), "no entry commits after the faults");
  group.allows_new_incarnations = true;
  const auto has_caught_up = [&, commit = group.checker.get_commit()](NodeId id) {
    const Replica* replica = group.get_node(id).get_replica();
    return replica != nullptr && replica->get_applied_id().op >= commit &&
           replica->get_role() <= Role::kBackup;
  };
  require_progress(
      group.run_until([&] { return std::ranges::all_of(group.target_nodes, has_caught_up); },
                      kRecoveryTimeout),
      "a replica does not catch up under load");
  injector.stop_load();
  require_progress(group.run_until([&] { return group.is_converged(); }, kRecoveryTimeout),
                   "the replicas do not converge");
}

testing::AssertionResult run_group(const GroupOptions& options) {
  SimulatedGroup group(options);
  FaultInjector injector(group);
  try {
    for (int round = 0; round < kRoundCount; ++round) {
      injector.run_round(injector.draw_recoverable_profile());
      check_recovery(group, injector);
    }
    if (group.draw_percent(30)) {
      injector.run_round(DiskFaultProfile::kUnlimited);
      group.run_for(3s);
    }
  } catch (const std::logic_error& error) {
    return testing::AssertionFailure()
           << "seed=" << options.seed
           << " is_strict=" << (options.replica.cold_start_quorum == ColdStartQuorum::kStrict)
           << ": " << error.what() << group.describe_replicas();
  }
  return testing::AssertionSuccess();
}

testing::AssertionResult run_seed(std::uint64_t seed) {
  const testing::AssertionResult result =
      run_group(draw_group_options(seed, ColdStartQuorum::kStrict));
  return result ? run_group(draw_group_options(seed, ColdStartQuorum::kMajority)) : result;
}

constexpr std::uint64_t kSeedStride = 4;

// The parameter selects every kSeedStride-th seed, so that shards of the tests share the seeds.
class SeedSimulation : public testing::TestWithParam<std::uint64_t> {
 protected:
  static std::vector<std::uint64_t> list_seeds() {
    const std::uint64_t first_seed = read_environment_integer("VRLOG_VSR_FIRST_SEED", 1);
    const std::uint64_t count = read_environment_integer("VRLOG_VSR_SEED_COUNT", kDefaultSeedCount);
    std::vector<std::uint64_t> seeds;
    for (std::uint64_t index = GetParam(); index < count; index += kSeedStride)
      seeds.push_back(first_seed + index);
    return seeds;
  }
};

TEST_P(SeedSimulation, StaysSafeAndRecoversUnderRandomFaults) {
  for (const std::uint64_t seed : list_seeds()) ASSERT_TRUE(run_seed(seed));
}

TEST_P(SeedSimulation, StaysSafeAndRecoversWithPairings) {
  for (const std::uint64_t seed : list_seeds()) {
    GroupOptions options = draw_group_options(seed, ColdStartQuorum::kStrict);
    options.member_count = 3;
    options.spare_count = seed % 4 == 0 ? 3 : 0;
    options.replica.readable_versions.max = kPairingVersion;
    options.replica.pairing_delay = 20ms;
    ASSERT_TRUE(run_group(options));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeedSimulation, testing::Range<std::uint64_t>(0, kSeedStride));

TEST(Simulation, ReplaysSeedsThatOnceFailed) {
  // A primary that heard no backup kept them from requesting a view change.
  EXPECT_TRUE(run_seed(29163));
  // Each new primary selected the log of a member that could not hear its GetEntries.
  EXPECT_TRUE(run_seed(68990));
  // One member always chose a candidate whose majority included a recovering replica.
  EXPECT_TRUE(run_seed(113160));
  EXPECT_TRUE(run_seed(137424));
  // A primary that could not commit kept its view because its only backup was unwilling.
  EXPECT_TRUE(run_seed(149342));
  EXPECT_TRUE(run_seed(366322));
}

// The seeds and the scenarios together must reach every rare branch of the protocol.
class ProbeCoverage final : public testing::Environment {
  void TearDown() override {
    const testing::UnitTest& tests = *testing::UnitTest::GetInstance();
    if (tests.test_to_run_count() < tests.total_test_count()) return;
    for (const auto& [name, hit_count] : get_probe_counts()) EXPECT_GT(hit_count, 0) << name;
  }
};

[[maybe_unused]] const auto* const kProbeCoverage =
    testing::AddGlobalTestEnvironment(new ProbeCoverage);

}  // namespace
}  // namespace vrlog::vsr
