#include "small_disks.h"

#include "base/log.h"
#include "storage/space_monitor.h"

namespace vrlog::simulation {
namespace {

using nlohmann::json;

constexpr std::uint32_t kFillBatchCount = 120;
constexpr std::uint64_t kMaxShardCount = 2;
// Covers the checkpoints and the small appends that follow the filling.
constexpr std::uint64_t kSlackSize = 64 << 10;

class SmallDisks {
 public:
  SmallDisks(environment::World& world, Plan& plan, Cluster& cluster)
      : world_(world), plan_(plan), cluster_(cluster) {}

  void run_phases() {
    world_.run_for(kFillBatchCount * plan_.append_interval);
    plan_.random_padding_size = 0;
    world_.run_for(plan_.node.segments.write_interval + 3s);
    const bool is_balanced_automatically = random_.generate_bool();
    if (is_balanced_automatically) cluster_.poll_admin_call("upgrade.finalize", json::object());
    limit_disks();
    if (is_balanced_automatically) {
      cluster_.request_auto_balance();
      watch_disks(random_.generate_duration({}, 5s));
    }
    for (std::uint32_t index = 0; index < plan_.fault_count; ++index) {
      start_step();
      watch_disks(random_.generate_duration({}, 3s));
    }
    watch_disks(8s);
    for (SimulatedNode& node : cluster_.get_nodes())
      node.get_machine().get_file_system().set_capacity(std::uint64_t{1} << 40U);
  }

 private:
  void limit_disks() {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      environment::FileSystem& files = node.get_machine().get_file_system();
      const std::uint64_t usable_size =
          random_.generate_below(choose_value(random_, {300, 1500}) << 10U);
      log_info("event=simulator_limits_disk node={} usable_size={}", node.get_id(), usable_size);
      files.set_capacity(files.get_used_bytes() + kSlackSize + usable_size +
                         storage::get_nearly_full_threshold(plan_.node.storage, kMaxShardCount));
    }
  }

  void start_step() {
    SimulatedNode& node = cluster_.choose_node();
    switch (random_.generate_below(5)) {
      case 0:
      case 1:
        log_info("event=simulator_injects fault=node_loss node={}", node.get_id());
        node.get_machine().power_off();
        return node.set_downtime(random_.generate_duration({}, 8s));
      case 2:
        return cluster_.post_admin_call("rebalance.start", json::object());
      case 3:
        return cluster_.post_admin_call(
            "partition.move", {{"topic", kTopicName},
                               {"partition", random_.generate_below(plan_.partition_count)},
                               {"from", node.get_id().value},
                               {"to", cluster_.choose_node().get_id().value}});
      default:
        return cluster_.post_admin_call(
            "topic.alter",
            {{"name", kTopicName}, {"replicas", choose_value(random_, {3, 5})}, {"force", true}});
    }
  }

  void watch_disks(Duration duration) {
    for (; duration > Duration{}; duration -= 5ms) {
      world_.run_for(5ms);
      for (SimulatedNode& node : cluster_.get_nodes()) {
        const std::uint64_t available_size =
            node.get_machine().get_file_system().get_space().available_bytes;
        CHECK(available_size >= plan_.node.storage.min_available_bytes,
              "copies have filled the disk of node={}: available_size={}", node.get_id(),
              available_size);
      }
    }
  }

  environment::World& world_;
  environment::Random& random_ = world_.get_random();
  Plan& plan_;
  Cluster& cluster_;
};

}  // namespace

void adapt_plan_to_small_disks(Plan& plan, environment::Random& random) {
  plan.profile = Profile::kCrash;
  plan.node_count = choose_value(random, {4, 5, 6});
  plan.replica_count = 3;
  plan.partition_count = choose_value(random, {4, 8});
  // Some partitions get twice the records of others.
  plan.producer_count = plan.partition_count + 2;
  plan.group_member_count = 0;
  plan.retention_size = 0;
  plan.segment_size = 1 << 20;
  plan.append_interval = 30ms;
  plan.fast_batch_count = kFillBatchCount;
  plan.random_padding_size = 2 << 10;
  plan.fault_count = random.generate_between(2, 8);
  plan.node.data_directories.clear();
  plan.node.format_versions.max = format::kSupportedVersions.max;
  plan.node.control.rereplication_delay = 1s;
  plan.node.storage.min_available_bytes = 256 << 10;
  plan.node.storage.reserve_file_size = 16 << 10;
  // What is in flight or in memory must be small against min_available_bytes, as it is by default.
  plan.node.transfer_chunk_size = 4 << 10;
  plan.node.entry_cache_size = 16 << 10;
  plan.node.segments.write_buffer_size = 4 << 10;
  plan.node.segments.write_size = 512;
  plan.node.storage.min_carrying_replica_count =
      storage::StorageOptions{}.min_carrying_replica_count;
  plan.node.storage.should_always_overflow = false;
}

void exercise_small_disks(environment::World& world, Plan& plan, Cluster& cluster) {
  SmallDisks(world, plan, cluster).run_phases();
}

}  // namespace vrlog::simulation
