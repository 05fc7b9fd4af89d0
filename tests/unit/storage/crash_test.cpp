#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;
using environment::PowerLossMode;

constexpr std::uint32_t kGroupCount = 10;

// Group 0 applies nothing, so its entries are rewritten on every lap.
void run_random_step(TestNode& node, environment::Random& random) {
  TestHost& host = *node.host;
  const GroupId group = make_group(random.generate_below(kGroupCount));
  const std::uint64_t choice = random.generate_below(100);
  if (choice == 0 || !node.expected.contains(group)) {
    host.create_replica(group);
  } else if (choice == 1) {
    host.remove_replica(group);
  } else if (!host.has_replica(group)) {
    node.world.run_for(300us);
  } else if (choice < 8) {
    host.advance_view(group);
  } else if (choice < 10) {
    host.start_checkpoint(group);
  } else if (!host.get_store().is_backlogged(group)) {
    host.append_entry(group, random.generate_below(choice < 16 ? 12'000 : 300));
  }
  if (group.partition != 0 && host.has_replica(group)) host.apply_entries(group);
  if (random.generate_bool()) node.world.run_for(random.generate_duration(0us, 600us));
}

void run_workload(TestNode& node, std::uint64_t seed, int step_count) {
  environment::Random random(seed);
  for (int step = 0; step < step_count && node.process->is_alive(); ++step) {
    run_random_step(node, random);
  }
  node.wait_until_idle();
}

// Continues each log at its recovered head, and replaces the replicas that are not whole.
void resume_workload(TestNode& node) {
  std::erase_if(node.expected, [](const auto& item) { return !item.second.must_exist; });
  for (const RecoveredReplica& replica : node.directory.shards[0].replicas) {
    if (!node.expected.contains(replica.group) || replica.state->damage != format::LogDamage{}) {
      node.host->create_replica(replica.group);
      continue;
    }
    Op head = replica.state->checkpoint.entry.op;
    for (const format::Entry& entry : replica.entries) head = std::max(head, entry.op);
    ExpectedReplica& expected = node.expected[replica.group];
    expected.log.resize(head.value);
    // A replica acts on whatever boot returns, so all of it is promised from now on.
    expected.durable_op = head;
    expected.durable_view = replica.state->view;
  }
}

// The parameters are the mode, the format version and the first seed.
class CrashTest : public testing::TestWithParam<std::tuple<PowerLossMode, int, std::uint64_t>> {
 protected:
  static void configure_node(TestNode& node) {
    node.machine.get_options().power_loss_mode = std::get<PowerLossMode>(GetParam());
    node.version = FormatVersion(std::get<int>(GetParam()));
  }

  static void verify_boot(const TestNode& node) {
    EXPECT_FALSE(node.directory.is_restored);
    verify_promises(node.directory.shards[0], node.expected, false);
  }
};

TEST_P(CrashTest, KeepsPromisesAfterPowerLossAtEveryMutation) {
  bool has_crashed = true;
  for (std::uint64_t count = 0; has_crashed && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", count));
    TestNode node;
    configure_node(node);
    node.machine.inject_fault_after(count, DiskFault::kPowerLoss);
    if (node.boot_node()) {
      run_workload(node, std::get<std::uint64_t>(GetParam()), 440);
      node.close_store();
    }
    has_crashed = !node.process->is_alive();
    if (!has_crashed) {
      const StorageStatistics& statistics = node.host->get_store().get_statistics();
      EXPECT_GT(statistics.wal_written_bytes, 2 * kMinWalSize);
      EXPECT_GT(statistics.wal_relocated_entry_count, 0);
    }
    node.machine.inject_fault_after(0, DiskFault::kNone);
    node.restart_node();
    verify_boot(node);
  }
}

class RepeatedCrashTest : public CrashTest {};

TEST_P(RepeatedCrashTest, KeepsPromisesAcrossRepeatedCrashesDuringBoot) {
  const auto first_seed = std::get<std::uint64_t>(GetParam());
  for (std::uint64_t seed = first_seed; seed < first_seed + 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestNode node(seed);
    environment::Random& random = node.world.get_random();
    node.options.storage.max_wal_writes_in_flight = 1 + (seed % 4);
    configure_node(node);
    const auto choose_fault = [&] {
      return random.generate_bool(0.3) ? DiskFault::kKill : DiskFault::kPowerLoss;
    };
    WalPosition reported_position = 0;
    for (int round = 0; round < 10 && !HasFailure(); ++round) {
      do {
        node.machine.inject_fault_after(random.generate_below(round == 0 ? 200 : 30),
                                        choose_fault());
      } while (!node.boot_node() && !node.process->is_alive());
      ASSERT_TRUE(node.host) << "the boot was refused";
      verify_boot(node);
      EXPECT_GE(node.directory.shards[0].wal_position, reported_position);
      resume_workload(node);
      node.machine.inject_fault_after(random.generate_below(600), choose_fault());
      run_workload(node, random.generate_bits(), 300);
      reported_position = node.host->get_store().get_wal_position();
    }
  }
}

auto combine_parameters(const std::vector<std::uint64_t>& first_seeds) {
  return testing::Combine(testing::Values(PowerLossMode::kDropAll, PowerLossMode::kTearSectors,
                                          PowerLossMode::kTearBytes),
                          testing::Values(1, 5), testing::ValuesIn(first_seeds));
}

INSTANTIATE_TEST_SUITE_P(Modes, CrashTest, combine_parameters({7}));
// The shards of the tests share the 150 seeds.
INSTANTIATE_TEST_SUITE_P(Modes, RepeatedCrashTest, combine_parameters({1, 51, 101}));

class CorruptionTest : public testing::TestWithParam<std::tuple<bool, int>> {};

TEST_P(CorruptionTest, ReportsEveryLossAfterDamageToAnySectorOrBlock) {
  TestNode node;
  node.version = FormatVersion(std::get<int>(GetParam()));
  node.restart_node();
  run_workload(node, 11, 400);
  if (std::get<bool>(GetParam())) node.close_store();
  node.machine.kill_processes();
  environment::FileSystem& files = node.get_files();
  const environment::DiskImage image = files.capture_image();
  const auto verify_damaged_boot = [&] {
    node.restart_node();
    EXPECT_FALSE(node.directory.is_restored);
    verify_promises(node.directory.shards[0], node.expected, true);
    node.restart_node();
    verify_promises(node.directory.shards[0], node.expected, true);
    node.machine.kill_processes();
    files.restore_image(image, environment::RestoreLevel::kBlock);
  };
  for (const std::string& path : files.list_files()) {
    const std::uint64_t size = files.get_file_size(path);
    for (std::uint64_t start = 0; start < size && !HasFailure(); start += 512) {
      SCOPED_TRACE(fmt::format("path={} position={}", path, start));
      files.flip_bit(
          path, node.world.get_random().generate_between(start, std::min(size, start + 512) - 1));
      verify_damaged_boot();
      if (start % io::kBlockSize != 0) continue;
      files.mark_unreadable(path, start);
      verify_damaged_boot();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(IsClosed, CorruptionTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 5)));

}  // namespace
}  // namespace vrlog::storage
