#include "node/health/peer_comparison.h"

#include <ranges>

namespace vrlog::node {
namespace {

constexpr int kSlowFactor = 4;
// No working link, disk or core is saturated by less traffic.
constexpr std::uint64_t kMinSaturatingBytesPerSecond = 10 << 20;

std::ptrdiff_t get_majority_size(const PeerHealthMap& peers) {
  return ((std::ssize(peers) + 1) / 2) + 1;
}

// A reference above threshold is slow itself, and may be the cause of latency. A node that is slow
// stays so at half of the latency that made it slow.
bool is_far_slower(Duration latency, Duration reference, Duration threshold, SlowResource state) {
  const Duration limit = std::max(threshold, kSlowFactor * reference);
  return state == SlowResource::kNone ? latency > limit && reference < threshold
                                      : latency > limit / 2;
}

// The load that saturates a node would also saturate the one that took it over.
bool may_be_saturated(const HealthReport& local, const HealthReport& peer) {
  return local.slow_resource == SlowResource::kNone &&
         local.bytes_per_second >
             std::max(kMinSaturatingBytesPerSecond, peer.bytes_per_second * 3 / 2);
}

bool is_peer_faster(SlowResource resource, const HealthReport& local, const HealthReport& peer,
                    Duration threshold) {
  // The round trips that a starved peer measures depend on when each process runs.
  if (local.slow_resource == SlowResource::kNone &&
      peer.timer_latency_us.value_or(0) * 1us >= threshold)
    return false;
  if (resource == SlowResource::kNetwork) return peer.is_receiver_delayed;
  const auto field = resource == SlowResource::kDisk ? &HealthReport::disk_latency_us
                                                     : &HealthReport::timer_latency_us;
  const std::optional<std::uint32_t> local_us = local.*field;
  const std::optional<std::uint32_t> peer_us = peer.*field;
  return local_us && peer_us &&
         is_far_slower(*local_us * 1us, *peer_us * 1us, threshold, local.slow_resource);
}

}  // namespace

std::set<NodeId> list_delayed_peers(const PeerHealthMap& peers, Duration threshold,
                                    MonotonicTime now) {
  std::vector<Duration> delays{Duration{}};
  for (const PeerHealth& peer : std::views::values(peers)) {
    if (const std::optional<Duration> delay = peer.get_delay()) delays.push_back(*delay);
  }
  if (std::ssize(delays) < get_majority_size(peers)) return {};
  std::ranges::sort(delays);
  const Duration reference = delays[get_majority_size(peers) - 1];
  std::set<NodeId> nodes;
  for (const auto& [node, peer] : peers) {
    const Duration delay = peer.get_delay().value_or(0s);
    if (is_far_slower(delay, reference, threshold, peer.get_slow_resource(now))) nodes.insert(node);
  }
  return nodes;
}

SlowResource find_slow_resource(const HealthReport& local_report, const PeerHealthMap& peers,
                                Duration threshold, MonotonicTime now) {
  using enum SlowResource;
  // A slow processor also lengthens round trips and writes.
  for (const SlowResource resource : {kProcessor, kNetwork, kDisk}) {
    const auto is_faster = [&](const PeerHealth& peer) {
      const HealthReport* report = peer.find_report(now);
      return report != nullptr && !may_be_saturated(local_report, *report) &&
             is_peer_faster(resource, local_report, *report, threshold);
    };
    if (std::ranges::count_if(std::views::values(peers), is_faster) >= get_majority_size(peers))
      return resource;
  }
  return kNone;
}

bool is_within_minority(NodeId local_node, bool is_slow, const std::set<NodeId>& slow_nodes,
                        std::ptrdiff_t node_count) {
  const auto other_count = std::ranges::count_if(
      slow_nodes, [&](NodeId node) { return is_slow ? node < local_node : node != local_node; });
  return 2 * (other_count + 1) < node_count;
}

}  // namespace vrlog::node
