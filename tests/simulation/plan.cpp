#include "plan.h"

#include "format/features.h"

namespace vrlog::simulation {
namespace {

using environment::Random;

// Small limits make checkpoints, state transfers and back-pressure frequent.
node::NodeOptions generate_node_options(Profile profile, Random& random) {
  node::NodeOptions options;
  options.data_directory = "/data";
  options.build_version = "simulated";
  options.build_id = "new";
  options.format_versions.max = FormatVersion(random.generate_between(
      format::kSupportedVersions.min.value + 1, format::kSupportedVersions.max.value));
  options.checkpoint_interval = choose_value<Duration>(random, {200ms, 2s, 60s});
  options.request_hold_timeout = choose_value<Duration>(random, {300ms, 5s});
  options.entry_cache_size = choose_value(random, {1 << 10, 16 << 10, 16 << 20});
  options.transfer_chunk_size = choose_value(random, {512, 4 << 10, 1 << 20});
  options.transfer_rate = choose_value(random, {256 << 10, 256 << 20});
  options.scrub_interval = 3s;
  options.slow_node_grace_period = {};
  options.control.consumer_group_partition_count = 1;
  if (options.entry_cache_size != 16 << 10) options.max_inline_snapshot_size = 64;
  if (options.transfer_chunk_size == 4 << 10) options.replica_batch_size = 1;
  options.digest_interval = choose_value<Duration>(random, {500ms, 60s});

  options.replica.boot_wait = choose_value<Duration>(random, {100ms, 2s});
  if (options.digest_interval < 1s) options.replica.pairing_delay = 200ms;
  options.replica.offset_block_size = choose_value(random, {16, 256, 1 << 20});
  options.replica.max_pipeline_size = choose_value(random, {2 << 10, 8 << 20});
  options.replica.fetch_window_size = choose_value(random, {256, 4 << 10});
  if (profile != Profile::kRollback && random.generate_bool(0.25))
    options.replica.cold_start_quorum = vsr::ColdStartQuorum::kMajority;

  options.storage.wal_size = choose_value(random, {256 << 10, 512 << 10});
  options.storage.max_wal_writes_in_flight = choose_value(random, {1, 2, 4});
  options.storage.min_overlapping_write_size = 0;
  options.storage.max_copied_write_size = choose_value(random, {0, 4 << 10, 32 << 10, 128 << 10});
  if (options.storage.max_wal_writes_in_flight == 2) options.storage.min_batching_group_count = 2;
  if (options.storage.max_wal_writes_in_flight > 1) options.storage.min_carrying_replica_count = 1;
  options.storage.min_available_bytes = 1 << 20;
  options.storage.reserve_file_size = 64 << 10;

  options.segments.tail_cache_size = choose_value(random, {1 << 10, 16 << 20});
  options.segments.write_buffer_size = choose_value(random, {4 << 10, 64 << 20});
  options.segments.write_size = choose_value(random, {512, 512 << 10});
  options.segments.sync_size = choose_value(random, {2 << 10, 8 << 20});
  options.segments.index_interval = choose_value(random, {512, 128 << 10});
  options.segments.max_small_read_size = options.segments.index_interval;
  options.segments.overload_compression_count = options.segments.sync_size < (1 << 20) ? 0 : 1;
  options.segments.max_open_files = choose_value(random, {1, 128});
  return options;
}

}  // namespace

Plan generate_plan(std::uint64_t seed, Random& random) {
  Plan plan;
  plan.profile = choose_value(random, {Profile::kCrash, Profile::kCrash, Profile::kRollback,
                                       Profile::kDamage, Profile::kDamage, Profile::kRollback});
  plan.node_count = choose_value(random, {3, 3, 3, 4, 4, 5, 6});
  plan.partition_count = choose_value(random, {1, 1, 2, 3});
  plan.replica_count = plan.node_count >= 5 && random.generate_bool() ? 5 : 3;
  plan.producer_count = plan.partition_count + random.generate_below(2);
  plan.group_member_count = choose_value(random, {0, 0, 2, 3});
  plan.segment_size = choose_value(random, {4 << 10, 1 << 20});
  plan.retention_size = random.generate_bool(0.15) ? 8 << 10 : 0;
  plan.fault_count = random.generate_between(2, 20);
  plan.max_fault_interval = choose_value<Duration>(random, {20ms, 300ms, 1500ms});
  plan.append_interval = plan.max_fault_interval / choose_value(random, {1, 2, 6});
  plan.fast_batch_count = random.generate_bool(0.1) ? INT32_MAX : 25;
  plan.network.latency = {.min = 20us,
                          .max = choose_value<Duration>(random, {100us, 1ms, 10ms}),
                          .spike_probability = choose_value(random, {0.0, 0.01}),
                          .spike_max = 150ms};
  plan.network.fragment_probability = choose_value(random, {0.0, 0.0, 0.1});
  plan.network.reset_probability = choose_value(random, {0.0, 0.0, 0.002});
  plan.node = generate_node_options(plan.profile, random);
  plan.changes_shard_counts = seed % 3 != 1;
  plan.has_idle_phases = seed % 7 == 3;
  // The audit would hide an event that fails to activate an idle replica.
  if (plan.has_idle_phases || seed % 5 < 3) plan.node.idle_audit_rate = 0;
  if (seed % 8 == 2) {
    plan.node.storage.should_always_overflow = true;
    plan.node.storage.stall_timeout = seed % 16 == 2 ? 1ms : 30ms;
  }
  if (seed % 3 == 0) {
    plan.node.data_directories = {"/disk-1", "/disk-2"};
    if (random.generate_bool(0.3)) plan.node.data_directories.emplace_back("/disk-3");
    plan.node.format_versions.max = format::kSupportedVersions.max;
  }
  // With the first format that has a feature, a revert races with its use.
  const auto require_feature = [&](Feature feature) {
    plan.node.format_versions.max =
        seed % 3 == 1 ? get_first_version(feature) : format::kSupportedVersions.max;
  };
  // A seed that is a multiple of 4 ends with a revert, which transactional records block.
  if (seed % 4 == 1) {
    plan.transactional_producer_count = random.generate_between(1, 3);
    require_feature(Feature::kTransactions);
  }
  if (seed % 5 == 3) {
    plan.is_compacted = true;
    require_feature(Feature::kCompaction);
    plan.node.segments.compaction_memory_size = choose_value(random, {512, 1 << 20});
    plan.node.segments.range_file_size = choose_value(random, {1 << 10, 8 << 10, 1 << 20});
    // A pass starts at most twice a second.
    plan.max_fault_interval = std::max<Duration>(plan.max_fault_interval, 300ms);
    plan.fast_batch_count = std::max(plan.fast_batch_count, 60U);
  }
  return plan;
}

environment::MachineOptions generate_machine_options(const Plan& plan, Random& random) {
  environment::MachineOptions options;
  options.disk_latency = {.min = 50us,
                          .max = choose_value<Duration>(random, {200us, 2ms, 10ms}),
                          .spike_probability = choose_value(random, {0.0, 0.01}),
                          .spike_max = 80ms};
  // A tear inside a sector can cost a copy of a record, which adds to the damage of the others.
  options.power_loss_mode = plan.profile == Profile::kCrash
                                ? environment::PowerLossMode::kTearWholeSector
                                : environment::PowerLossMode::kTearSectors;
  return options;
}

std::string describe_plan(const Plan& plan) {
  constexpr std::array kProfileNames{"crash", "damage", "rollback"};
  return fmt::format(
      "profile={} node_count={} partition_count={} replica_count={} retention_size={} "
      "fault_count={} entry_cache_size={} volume_count={} is_compacted={}",
      kProfileNames.at(static_cast<std::size_t>(plan.profile)), plan.node_count,
      plan.partition_count, plan.replica_count, plan.retention_size, plan.fault_count,
      plan.node.entry_cache_size, plan.node.list_data_directories().size(), plan.is_compacted);
}

}  // namespace vrlog::simulation
