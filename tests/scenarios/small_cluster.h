#pragma once

#include <random>

#include "fault_cluster.h"

namespace vrlog::control {

inline constexpr std::uint64_t kMiB = 1 << 20;
inline constexpr std::size_t kValueSize = 32 << 10;

inline FaultClusterOptions make_small_options(std::uint32_t node_count, std::uint32_t rack_count,
                                              FormatVersion version) {
  FaultClusterOptions options{
      .node_count = node_count, .rack_count = rack_count, .format_version = version};
  options.node_options.storage.wal_size = kMiB;
  options.node_options.storage.min_available_bytes = kMiB;
  options.node_options.storage.reserve_file_size = 64 << 10;
  // The chunks and cached entries in flight must be small against min_available_bytes, as they are
  // by default.
  options.node_options.transfer_chunk_size = kValueSize;
  options.node_options.entry_cache_size = 2 * kValueSize;
  options.node_options.control.rereplication_delay = 5s;
  return options;
}

// The records go to the topic "bulk". A disk is full with 1 MiB left, and nearly full with 2.5 MiB.
class SmallCluster : public FaultCluster {
 public:
  SmallCluster(const std::vector<std::uint64_t>& sizes_mib, std::uint32_t rack_count,
               int partition_count, FormatVersion version = format::kSupportedVersions.max)
      : FaultCluster(make_small_options(sizes_mib.size(), rack_count, version)),
        partition_count_(partition_count) {
    call_admin(1, "topic.create", {{"name", "bulk"}, {"partitions", partition_count}});
    for (int node = 1; node <= count_nodes(); ++node)
      get_files(node).set_capacity(sizes_mib[node - 1] * kMiB);
    wait_until_recovered();
  }

  // The value does not compress.
  bool try_large_append(int partition) {
    std::string value(kValueSize, 0);
    std::ranges::generate(value, [this] { return static_cast<char>(random_()); });
    const auto response = try_request(1, make_append(value, "bulk", partition));
    run_for(5ms);
    return response && kafka::get_first_partition(*response).error == protocol::kNoError;
  }

  void fill_partitions(std::uint64_t size) {
    for (std::uint64_t index = 0; index < size / kValueSize * partition_count_; ++index)
      wait_until([&] { return try_large_append(index % partition_count_); }, "an append");
    wait_until_recovered();
    run_for(3s);
  }

  void fill_disks(const NodeIds& nodes) {
    const auto is_full = [&](int node) { return is_disk_full(node); };
    for (int index = 0; !std::ranges::all_of(nodes, is_full); ++index) {
      ASSERT_LT(index, 200);
      for (int partition = 0; partition < partition_count_; ++partition)
        try_large_append(partition);
    }
    run_for(3s);
  }

  bool is_disk_full(int node) {
    return std::ranges::all_of(call_admin(node, "node.status").at("disks"),
                               [](const Json& disk) { return disk.at("state") == "full"; });
  }

  int count_refusing_partitions() {
    int refusing_count = 0;
    for (int partition = 0; partition < partition_count_; ++partition) {
      const auto response = try_request(1, make_append("x", "bulk", partition));
      if (!response || kafka::get_first_partition(*response).error != protocol::kNoError)
        ++refusing_count;
    }
    return refusing_count;
  }

  void wait_until_writable() {
    wait_until([&] { return count_refusing_partitions() == 0; }, "appends to every partition");
    wait_until_recovered();
  }

  void add_node(std::uint64_t size_mib) {
    const int node = count_nodes() + 1;
    add_machine(node).machine.get_file_system().set_capacity(size_mib * kMiB);
    start_nodes({node});
    wait_for_status(1, {{"node_count", node}});
    run_for(2s);
  }

  Json run_rebalance() {
    Json plan = call_admin(1, "rebalance.start");
    poll_admin(1, "rebalance.status", {});
    return plan;
  }

  // Runs the cluster, and fails the test if a disk of nodes becomes full.
  void watch_disks(const NodeIds& nodes, Duration duration) {
    for (; duration > Duration{}; duration -= 50ms) {
      run_for(50ms);
      for (const int node : nodes)
        ASSERT_GT(get_files(node).get_space().available_bytes, kMiB) << "node=" << node;
    }
  }

 private:
  int partition_count_;
  std::mt19937 random_;
};

}  // namespace vrlog::control
