#include "test_node.h"

namespace vrlog::storage {
namespace {

using environment::DiskFault;
using environment::DiskImage;

// Group 0 is fresh, and group 1 is not.
class WitnessTest : public testing::Test, protected TestNode {
 protected:
  WitnessTest() {
    options.volatile_memory = &machine.get_memory();
    create_groups(2);
    restart_process();
    host->get_store().witness_replica(
        make_group(0), {.fresh_incarnation = get_recovered(0).state.value().identity.incarnation});
  }

  void restart_process() { ASSERT_TRUE(boot_node()); }

  void restore_image(const DiskImage& image) {
    machine.kill_processes();
    get_files().restore_image(image, environment::RestoreLevel::kBlock);
    restart_process();
  }
};

TEST_F(WitnessTest, KeepsExactlyTheFreshReplicasThroughAKillAtEveryMutation) {
  bool was_killed = true;
  for (std::uint64_t count = 0; was_killed && !HasFailure(); ++count) {
    SCOPED_TRACE(fmt::format("mutation_count={}", count));
    machine.inject_fault_after(count, DiskFault::kKill);
    if (boot_node()) {
      host->advance_view(make_group(0));
      host->create_replica(make_group(2 + count));
      write_entries({0, 1});
      close_store();
    }
    was_killed = !process->is_alive();
    machine.inject_fault_after(0, DiskFault::kNone);
    restart_process();
    EXPECT_TRUE(get_recovered(0).is_fresh);
    EXPECT_FALSE(get_recovered(1).is_fresh);
  }
}

TEST_F(WitnessTest, NoRestartAfterARebootRegainsTheProof) {
  restart_node();
  EXPECT_FALSE(get_recovered(0).is_fresh);
  restart_process();
  EXPECT_FALSE(get_recovered(0).is_fresh);
  EXPECT_FALSE(host->get_store().get_witness().get_founding_proof());
  EXPECT_FALSE(directory.is_restored);
}

TEST_F(WitnessTest, DetectsOneMissingEntryAfterEachRestore) {
  const DiskImage image = get_files().capture_image();
  write_entries({1});
  for (int count = 0; count < 3; ++count) {
    restore_image(image);
    EXPECT_TRUE(get_damage(0).is_restored);
    EXPECT_FALSE(get_recovered(0).is_fresh);
  }
}

TEST_F(WitnessTest, DetectsOneMissingView) {
  const DiskImage image = get_files().capture_image();
  host->advance_view(make_group(0));
  wait_until_idle();
  restore_image(image);
  EXPECT_TRUE(get_damage(0).is_restored);
}

TEST_F(WitnessTest, ProvesNothingAfterAProcessWithoutAWitness) {
  options.volatile_memory = nullptr;
  restart_process();
  options.volatile_memory = &machine.get_memory();
  for (int count = 0; count < 2; ++count) {
    restart_process();
    EXPECT_FALSE(get_recovered(0).is_fresh);
    EXPECT_FALSE(directory.is_restored);
  }
}

}  // namespace
}  // namespace vrlog::storage
