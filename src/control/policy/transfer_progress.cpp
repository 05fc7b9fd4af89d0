#include "control/policy/transfer_progress.h"

#include <algorithm>

namespace vrlog::control {

std::optional<Duration> TransferProgress::estimate_remaining_time() const {
  // A longer time would overflow Duration.
  constexpr std::chrono::duration<double> kMaxTime = 3650 * 24h;
  if (bytes_per_second == 0) return std::nullopt;
  const std::chrono::duration<double> time(static_cast<double>(remaining_size) /
                                           static_cast<double>(bytes_per_second));
  return std::chrono::duration_cast<Duration>(std::min(time, kMaxTime));
}

bool is_transferring(const ClusterView& view, NodeId node) {
  const std::optional<LoadSample>& load = view.get_observation(node).report.load;
  return load && load->transfer_bytes_per_second > 0;
}

TransferProgress get_transfer_progress(const ClusterView& view, NodeId node) {
  std::uint64_t missing_size = 0;
  for (const GroupId group : view.list_groups(node)) {
    const GroupObservation* report = view.find_last_report(group);
    if (report != nullptr && std::ranges::count(report->in_sync_nodes, node) == 0)
      missing_size += report->stored_size;
  }
  const LoadSample load = view.get_observation(node).report.load.value_or(LoadSample{});
  return {.remaining_size = missing_size - std::min(missing_size, load.transferred_size),
          .bytes_per_second = load.transfer_bytes_per_second};
}

std::optional<Duration> estimate_longest_transfer(const std::map<NodeId, TransferProgress>& nodes) {
  std::uint64_t total_rate = 0;
  std::uint64_t copying_count = 0;
  for (const auto& [node, progress] : nodes) {
    total_rate += progress.bytes_per_second;
    if (progress.bytes_per_second > 0) ++copying_count;
  }
  if (copying_count == 0) return std::nullopt;
  std::optional<Duration> longest;
  for (auto [node, progress] : nodes) {
    if (progress.bytes_per_second == 0) progress.bytes_per_second = total_rate / copying_count;
    longest = std::max(longest, progress.estimate_remaining_time());
  }
  return longest;
}

}  // namespace vrlog::control
