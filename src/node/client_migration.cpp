#include "node/client_migration.h"

#include "base/log.h"
#include "control/rate_limit.h"
#include "node/health/health_monitor.h"

namespace vrlog::node {
namespace {

constexpr std::uint64_t kTicksPerSelection = 4;
// Each notice costs every node about ten messages, so the false ones of an overload would prolong
// it. The burst covers two reporters for each node of a rack.
constexpr Duration kNoticeInterval = 500ms;
constexpr int kMaxNoticeBurstCount = 128;

}  // namespace

ClientMigration::ClientMigration(const NodeOptions& options, net::ProcessId process_id,
                                 const ShardSet& shards)
    : options_(options), process_id_(process_id), shards_(shards) {
  first_shard_.get_silence_detector().set_notice_callback(
      [this](SilenceNotice notice) { pass_on_notice(notice); });
  timer_->start_timer(options_.tick_interval);
}

void ClientMigration::handle_tick() {
  // A process that has released its storage hears no heartbeats.
  if (first_shard_.get_replicas() == nullptr) return;
  timer_->start_timer(options_.tick_interval);
  if (tick_count_++ % kTicksPerSelection == 0) select_watched_nodes();
  const bool has_control_primary =
      first_shard_.get_backend().get_metadata_state() == kafka::MetadataState::kCurrent;
  const std::vector<NodeId> idle_nodes = first_shard_.get_silence_detector().handle_tick(
      has_control_primary ? &first_shard_.get_view().down_nodes : nullptr);
  for (const NodeId node : idle_nodes) {
    first_shard_.get_router().get_liveness_checker().send_keepalive_probe(node);
  }
  publish_state();
}

void ClientMigration::select_watched_nodes() {
  SilenceDetector& detector = first_shard_.get_silence_detector();
  const ClusterView& view = first_shard_.get_view();
  std::set<NodeId> nodes = detector.get_silent_nodes();
  for (const NodeId node : first_shard_.list_checked_peers()) {
    detector.watch_peer(node);
    nodes.insert(node);
  }
  // The first report names nodes that failed before this process had clients.
  const bool is_booting =
      shards_.loop.get_monotonic_time() < boot_time_ + 2 * options_.control.session_timeout;
  const bool has_notices =
      first_shard_.get_peer_sender().format_level >= SilenceNotice::kFirstVersion;
  for (const NodeId node : view.down_nodes) {
    nodes.insert(node);
    if (has_notices) continue;
    // A node with a restart permit is reported as down while its successor boots.
    const control::NodeInfo* info = view.metadata->find_node(node);
    detector.watch_down_node(node, !is_booting && info != nullptr && !info->permit);
  }
  std::erase_if(nodes, [&](NodeId node) {
    const control::NodeInfo* info = view.metadata->find_node(node);
    return info == nullptr || info->state == control::NodeState::kDecommissioned;
  });
  detector.retain_nodes(nodes);
}

// The receivers are 1, 2, 4, ... positions ahead, so each node gets a notice on several paths.
// They are the same for every notice, so that notices share their connections.
void ClientMigration::pass_on_notice(SilenceNotice notice) {
  const ClusterView& view = first_shard_.get_view();
  const net::PeerSender& peers = first_shard_.get_peer_sender();
  if (view.metadata->nodes.size() <= kMaxFullyCheckedNodeCount ||
      peers.format_level < SilenceNotice::kFirstVersion) {
    return;
  }
  const MonotonicTime now = shards_.loop.get_monotonic_time();
  if (now < next_notice_time_) return;
  control::charge_event(next_notice_time_, now, kNoticeInterval, kMaxNoticeBurstCount);
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : view.metadata->nodes) {
    if (id != options_.node_id && node->state != control::NodeState::kDecommissioned)
      nodes.push_back(id);
  }
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, options_.node_id));
  for (std::size_t distance = 1; distance <= nodes.size(); distance *= 2) {
    const NodeId receiver = nodes[distance - 1];
    if (receiver != notice.node && !view.down_nodes.contains(receiver))
      peers.send_message(receiver, net::Lane::kRequest, notice);
  }
}

void ClientMigration::publish_state() {
  std::set<NodeId> nodes = first_shard_.get_silence_detector().get_silent_nodes();
  if (nodes != silent_nodes_) {
    silent_nodes_ = nodes;
    shards_.post_to_all([nodes](Shard& shard) { shard.get_backend().set_silent_nodes(nodes); });
  }
  if (const std::set<NodeId> lost = first_shard_.get_silence_detector().list_lost_majority();
      std::exchange(lost_majority_, lost) != lost) {
    shards_.post_to_all([lost](Shard& shard) { shard.get_backend().set_lost_majority(lost); });
  }
  const HealthMonitor& health = *first_shard_.get_health_monitor();
  nodes.merge(health.list_avoided_nodes());
  const control::NodeInfo* info = first_shard_.get_view().metadata->find_node(options_.node_id);
  const bool should_shed =
      health.is_slow() || (info != nullptr && info->process_id == process_id_ && !info->can_lead());
  if (nodes == avoided_nodes_ && should_shed == is_shedding_) return;
  log_info("event=client_migration avoided_nodes=[{}] is_shedding={}",
           fmt::format("{}", fmt::join(nodes, ",")), should_shed);
  avoided_nodes_ = nodes;
  is_shedding_ = should_shed;
  shards_.post_to_all(
      [nodes, should_shed](Shard& shard) { shard.move_clients(nodes, should_shed); });
}

}  // namespace vrlog::node
