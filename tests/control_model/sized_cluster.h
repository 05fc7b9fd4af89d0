#pragma once

#include "control/policy/rebalance.h"
#include "control/policy/repair.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {

inline constexpr std::uint64_t kGiB = std::uint64_t{1} << 30U;
inline constexpr std::uint64_t kReservedSize = 2 * kGiB;

// A ModelCluster whose nodes report disks that hold the replicas of which they are members.
class SizedCluster : public ModelCluster {
 public:
  SizedCluster(const std::vector<std::uint64_t>& sizes_gib, std::uint32_t rack_count)
      : ModelCluster(sizes_gib.size(), rack_count) {
    for (const std::uint64_t size : sizes_gib) disk_sizes.push_back(size * kGiB);
    report_disks();
  }

  void add_node(std::uint64_t size_gib) {
    disk_sizes.push_back(size_gib * kGiB);
    start_node(disk_sizes.size());
    report_disks();
  }

  // Gives each partition of topic the size that get_size returns.
  void fill_topic(std::string_view name, auto get_size) {
    const Topic& topic = *get_metadata().find_topic(name);
    for (std::uint32_t index = 0; index < topic.partitions.size(); ++index)
      stored_sizes[{topic.id, index}] = get_size();
    report_groups();
    report_disks();
  }

  void add_topic(const std::string& name, std::uint32_t partition_count, std::uint64_t size_gib,
                 std::uint32_t replica_count = 3) {
    create_topic(name, partition_count, replica_count);
    fill_topic(name, [&] { return size_gib * kGiB; });
  }

  std::uint64_t get_used_size(std::uint32_t node) {
    std::uint64_t size = other_sizes[node];
    for (const GroupId group : view.list_groups(NodeId{node})) {
      if (get_metadata().find_assignment(group)->membership.find_member(NodeId{node}) != nullptr)
        size += stored_sizes[group];
    }
    return size;
  }

  double get_use(std::uint32_t node) {
    return static_cast<double>(get_used_size(node)) / static_cast<double>(disk_sizes[node - 1]);
  }

  void report_disks() {
    for (std::uint32_t node = 1; node <= disk_sizes.size(); ++node) {
      if (!view.is_up(NodeId{node})) continue;
      const std::uint64_t total_size = disk_sizes[node - 1];
      ASSERT_LE(get_used_size(node), total_size) << "node=" << node;
      const std::uint64_t available_size = total_size - get_used_size(node);
      view.merge_reports(NodeId{node},
                         {.node = {.is_disk_full = available_size < kReservedSize / 2,
                                   .disks = {{total_size, available_size, kReservedSize}},
                                   .load = load_samples[node]}});
    }
  }

  void lose_nodes(std::initializer_list<std::uint32_t> nodes) {
    for (const std::uint32_t node : nodes) stop_node(node);
    view.now += 1h;
  }

  void complete_moves() {
    finish_moves();
    report_disks();
  }

  void run_repairs() {
    while (repair_assignments(view) > 0) complete_moves();
  }

  // Returns the bytes that the plan copies.
  std::uint64_t run_rebalance() {
    const std::uint64_t size = call_operation("rebalance.start")["move_bytes"];
    for (int step = 0; step < 1000 && get_metadata().rebalance.is_running; ++step) {
      apply_rebalance_step(view, plan_rebalance_step(view));
      complete_moves();
    }
    EXPECT_EQ(call_operation("rebalance.status")["is_complete"], true);
    return size;
  }

  // Returns the replicas, or the preferred primaries, of topic on each node.
  std::vector<int> count_targets(std::string_view topic, std::size_t max_slot_count = SIZE_MAX) {
    std::vector<int> counts(disk_sizes.size());
    for (const auto& assignment : get_metadata().find_topic(topic)->partitions) {
      const std::vector<NodeId>& targets = assignment->target_nodes;
      for (std::size_t slot = 0; slot < std::min(max_slot_count, targets.size()); ++slot)
        ++counts[targets[slot].value - 1];
    }
    return counts;
  }

  std::vector<std::uint64_t> disk_sizes;
  // What other programs store on each node's disk.
  std::map<std::uint32_t, std::uint64_t> other_sizes;
  std::map<std::uint32_t, LoadSample> load_samples;
};

auto get_spread(const auto& values) { return std::ranges::max(values) - std::ranges::min(values); }

}  // namespace vrlog::control
