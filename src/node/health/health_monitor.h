#pragma once

#include "node/health/peer_comparison.h"
#include "node/health/resource_meter.h"
#include "node/health/stored_slow_state.h"

namespace vrlog::node {

// Exchanges HealthReports, and moves primaries and clients off a node that is far slower than its
// peers (docs/operating/slow-nodes.md). It runs on shard 0. Safety depends on nothing here.
class HealthMonitor {
 public:
  // on_change follows each change of is_slow().
  HealthMonitor(const NodeOptions& options, net::ProcessId process_id, const ShardSet& all_shards,
                const control::Agent& agent, StoredSlowState stored_state, Task on_change);

  // Runs in the shard's tick, so that a report shares a packet with the heartbeats.
  void handle_tick(const net::PeerSender& sender);
  void handle_report(const net::FrameSource& source, HealthReport report);

  // The successor waits for this.
  void release_stored_state() { stored_state_ = {}; }

  bool is_slow() const { return state_.is_slow(); }
  // Requires is_slow().
  std::string describe_problem() const;
  // Returns the slow peers that clients should leave as if they were silent.
  std::set<NodeId> list_avoided_nodes() const;

 private:
  void update_peers(MonotonicTime now);
  // Whether the slow nodes would be a minority both of the peers and of the cluster.
  bool may_be_slow(MonotonicTime now) const;
  // Records the metadata version. Returns whether the changes that this node makes as the control
  // primary explain its latencies. They would slow the next one down as well.
  bool detect_control_load(const HealthReport& local_report, MonotonicTime now);
  void update_state(const HealthReport& local_report, MonotonicTime now);
  void send_reports(const net::PeerSender& sender, const HealthReport& local_report,
                    MonotonicTime now);
  void publish_congested_peers();
  bool should_probe_disk(MonotonicTime now) const;

  const NodeOptions& options_;
  net::ProcessId process_id_;
  const ShardSet& shards_;
  const control::Agent& agent_;
  Task on_change_;
  MonotonicTime boot_time_ = shards_.loop.get_monotonic_time();
  MonotonicTime comparison_time_ = boot_time_;
  std::int64_t tick_count_ = 0;
  ResourceMeter meter_{options_, shards_};
  PeerHealthMap peers_;
  // The recent samples, oldest first.
  std::deque<std::pair<MonotonicTime, control::MetadataVersion>> metadata_versions_;
  // The latest result of find_slow_resource.
  SlowResource suspected_resource_ = SlowResource::kNone;
  StoredSlowState stored_state_;
  SlowState state_ = stored_state_.load_state(boot_time_);
  // As they were last published.
  std::set<NodeId> congested_nodes_;
};

}  // namespace vrlog::node
