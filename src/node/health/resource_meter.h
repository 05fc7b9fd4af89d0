#pragma once

#include <deque>

#include "node/health/latency_window.h"
#include "node/health/messages.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Measures this node's disk latency, timer latency and traffic. It runs on shard 0.
class ResourceMeter {
 public:
  ResourceMeter(const NodeOptions& options, const ShardSet& all_shards)
      : options_(options), shards_(all_shards) {}

  void record_tick(MonotonicTime now);
  // Call it once in each heartbeat interval. If should_probe_disk, an idle disk gets a write.
  void start_sample(bool should_probe_disk);

  // Returns a report with the fields that describe this node's resources.
  HealthReport make_report(MonotonicTime now) const;
  // The nodes that any shard sends heartbeats to.
  const std::set<NodeId>& get_peers() const { return peers_; }

 private:
  // Cumulative, of one shard or of all.
  struct Counters {
    MonotonicTime time;
    std::uint64_t transferred_bytes = 0;
    std::int64_t write_count = 0;
    Duration write_duration{};
    std::vector<NodeId> peers;
  };

  static Counters read_counters(Shard& shard);
  void finish_sample(const std::vector<Counters>& shards, bool should_probe_disk);
  void probe_disk();
  void record_disk_latency(Duration latency);

  const NodeOptions& options_;
  const ShardSet& shards_;
  std::optional<MonotonicTime> tick_time_;
  Duration max_timer_latency_{};
  LatencyWindow timer_latencies_;
  LatencyWindow disk_latencies_;
  MonotonicTime disk_sample_time_;
  // The latest samples, oldest first.
  std::deque<Counters> totals_;
  std::set<NodeId> peers_;
  bool is_sampling_ = false;
  bool is_probing_ = false;
  std::size_t probe_count_ = 0;
  std::unique_ptr<io::DiskQueue> probe_queue_ =
      shards_.loop.create_disk_queue(io::DiskPriority::kRead);
};

}  // namespace vrlog::node
