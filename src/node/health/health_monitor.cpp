#include "node/health/health_monitor.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::node {
namespace {

// For all peers together in one heartbeat interval. It takes 8 ms at 100 Mbit/s.
constexpr std::size_t kPaddingSize = 96 << 10;
// A control primary that makes this many changes in kChangeWindow counts as loaded.
constexpr std::uint64_t kMinLoadedChangeCount = 5;
constexpr Duration kChangeWindow = 2s;
// Above this traffic, a reported delay can be the node's own queue, which padding would lengthen.
constexpr std::uint64_t kMaxLossTestBytesPerSecond = 10 << 20;

// Most small reports cross a lossy link without delay. A peer on an idle connection measures the
// loss only with padding, so padding cannot wait until a majority reports a delay.
bool should_test_loss(const HealthReport& local_report, const PeerHealthMap& peers,
                      MonotonicTime now) {
  return local_report.bytes_per_second <= kMaxLossTestBytesPerSecond &&
         std::ranges::any_of(peers, [now](const auto& peer) {
           const HealthReport* report = peer.second.find_report(now);
           return report != nullptr && report->is_receiver_delayed;
         });
}

// The delays are those that this node measures. The verdict uses the peers' measurements.
void log_latencies(bool is_slow, const HealthReport& local_report, const PeerHealthMap& peers) {
  std::vector<std::int64_t> delays_us;
  for (const auto& [node, peer] : peers) {
    if (const std::optional<Duration> delay = peer.get_delay()) delays_us.push_back(*delay / 1us);
  }
  std::ranges::sort(delays_us);
  log_info(
      "event=slow_state_changed is_slow={} timer_latency_us={} disk_latency_us={} "
      "peer_delays_us=[{}]",
      is_slow, local_report.timer_latency_us.value_or(0), local_report.disk_latency_us.value_or(0),
      fmt::format("{}", fmt::join(delays_us, ",")));
}

}  // namespace

HealthMonitor::HealthMonitor(const NodeOptions& options, net::ProcessId process_id,
                             const ShardSet& all_shards, const control::Agent& agent,
                             StoredSlowState stored_state, Task on_change)
    : options_(options),
      process_id_(process_id),
      shards_(all_shards),
      agent_(agent),
      on_change_(std::move(on_change)),
      stored_state_(std::move(stored_state)) {}

void HealthMonitor::handle_tick(const net::PeerSender& sender) {
  const MonotonicTime now = shards_.loop.get_monotonic_time();
  meter_.record_tick(now);
  if (tick_count_ == 0 && is_slow()) on_change_();
  if (++tick_count_ * options_.tick_interval % options_.heartbeat_interval >=
      options_.tick_interval)
    return;
  update_peers(now);
  HealthReport report = meter_.make_report(now);
  report.slow_resource = state_.get_slow_resource();
  update_state(report, now);
  stored_state_.save_state(state_, now);
  report.slow_resource = state_.get_slow_resource();
  publish_congested_peers();
  if (sender.format_level < HealthReport::kFirstVersion) return;
  send_reports(sender, report, now);
  meter_.start_sample(should_probe_disk(now));
}

void HealthMonitor::handle_report(const net::FrameSource& source, HealthReport report) {
  const auto peer = peers_.find(source.peer.node_id);
  if (peer == peers_.end()) return;
  if (report.receiver_process_id != process_id_) {
    report.echo_time_us.reset();
    report.is_receiver_delayed = false;
  }
  peer->second.record_report(source.peer, source.lane, std::move(report),
                             shards_.loop.get_monotonic_time());
}

std::string HealthMonitor::describe_problem() const {
  const SlowResource resource = state_.get_slow_resource();
  const char* name = resource == SlowResource::kDisk ? "disk" : "network";
  return fmt::format(
      "its {} is far slower than that of its peers, so it hands over its primaries and clients",
      resource == SlowResource::kProcessor ? "processor" : name);
}

void HealthMonitor::update_peers(MonotonicTime now) {
  std::erase_if(peers_, [&](const auto& peer) { return !meter_.get_peers().contains(peer.first); });
  for (const NodeId node : meter_.get_peers())
    peers_.try_emplace(node, options_.heartbeat_interval).first->second.sample_round_trip(now);
}

bool HealthMonitor::may_be_slow(MonotonicTime now) const {
  std::set<NodeId> slow_peers;
  for (const auto& [node, peer] : peers_) {
    if (peer.get_slow_resource(now) != SlowResource::kNone) slow_peers.insert(node);
  }
  if (!is_within_minority(options_.node_id, is_slow(), slow_peers, std::ssize(peers_) + 1))
    return false;
  if (agent_.get_slow_nodes().empty()) return true;
  const auto node_count = static_cast<std::int64_t>(agent_.get_metadata()->node_summary.node_count);
  return is_within_minority(options_.node_id, is_slow(), agent_.get_slow_nodes(), node_count);
}

bool HealthMonitor::detect_control_load(const HealthReport& local_report, MonotonicTime now) {
  const control::MetadataVersion version = agent_.get_metadata()->version;
  metadata_versions_.emplace_back(now, version);
  // One sample precedes the window, so that a stall of the loop hides no change.
  while (metadata_versions_.size() > 1 && metadata_versions_[1].first < now - kChangeWindow)
    metadata_versions_.pop_front();
  return agent_.get_control_primary() == options_.node_id &&
         version >= metadata_versions_.front().second + kMinLoadedChangeCount &&
         local_report.timer_latency_us.value_or(0) * 1us >= options_.slow_node_threshold / 2;
}

void HealthMonitor::update_state(const HealthReport& local_report, MonotonicTime now) {
  const Duration elapsed = std::min(now - std::exchange(comparison_time_, now),
                                    LatencyWindow::kOutlierCount * options_.heartbeat_interval);
  if (now < boot_time_ + options_.slow_node_grace_period) return;
  const bool was_slow = is_slow();
  suspected_resource_ = find_slow_resource(local_report, peers_, options_.slow_node_threshold, now);
  if (detect_control_load(local_report, now) && !was_slow)
    suspected_resource_ = SlowResource::kNone;
  if (may_be_slow(now)) {
    state_.record_comparison(suspected_resource_, elapsed);
  } else {
    state_.clear_slow_resource();
  }
  if (is_slow() == was_slow) return;
  log_latencies(is_slow(), local_report, peers_);
  if (is_slow()) hit_probe<"node.slow_node_detected">();
  on_change_();
}

void HealthMonitor::send_reports(const net::PeerSender& sender, const HealthReport& local_report,
                                 MonotonicTime now) {
  const std::set<NodeId> delayed_nodes =
      list_delayed_peers(peers_, options_.slow_node_threshold, now);
  const bool should_pad = is_slow() ? state_.should_test_bandwidth()
                                    : suspected_resource_ == SlowResource::kNetwork ||
                                          should_test_loss(local_report, peers_, now);
  for (auto& [node, peer] : peers_) {
    HealthReport report = local_report;
    report.is_receiver_delayed = delayed_nodes.contains(node);
    peer.add_echo(report, now);
    if (peer.is_backlogged() && sender.network.is_connected(node, net::Lane::kReplication))
      sender.send_message(node, net::Lane::kRequest, report);
    if (should_pad && !peer.is_backlogged()) report.padding.resize(kPaddingSize / peers_.size());
    sender.send_message(node, net::Lane::kReplication, report);
  }
}

std::set<NodeId> HealthMonitor::list_avoided_nodes() const {
  const MonotonicTime now = shards_.loop.get_monotonic_time();
  std::set<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    // A node with a slow disk reaches its clients and its backups without delay.
    const SlowResource resource = peer.get_slow_resource(now);
    if (resource != SlowResource::kNone && resource != SlowResource::kDisk) nodes.insert(node);
  }
  return nodes;
}

void HealthMonitor::publish_congested_peers() {
  std::set<NodeId> congested_nodes = list_avoided_nodes();
  // At this delay none of its backups counts as caught up, so it starts no handover.
  std::erase_if(congested_nodes, [this](NodeId node) {
    return !congested_nodes_.contains(node) &&
           peers_.at(node).get_delay() < options_.replica.failure_timeout / 2;
  });
  if (std::exchange(congested_nodes_, congested_nodes) == congested_nodes) return;
  shards_.post_to_all([congested_nodes](Shard& shard) {
    if (shard.get_replicas() == nullptr) return;
    shard.get_replicas()->for_each_set(
        [&](replica::ReplicaSet& set) { set.set_congested_nodes(congested_nodes); });
  });
}

bool HealthMonitor::should_probe_disk(MonotonicTime now) const {
  return suspected_resource_ == SlowResource::kDisk ||
         state_.get_slow_resource() == SlowResource::kDisk ||
         std::ranges::any_of(peers_, [now](const auto& peer) {
           return peer.second.get_slow_resource(now) == SlowResource::kDisk;
         });
}

}  // namespace vrlog::node
