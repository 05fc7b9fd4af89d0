#include "control/admin/capacity_status.h"

#include "base/byte_size.h"
#include "control/policy/capacity.h"
#include "control/policy/layout.h"

namespace vrlog::control {
namespace {

constexpr std::chrono::seconds kFullDiskWarningTime = 72h;

void add_node_disks(const NodeReport& report, Json& node) {
  std::uint64_t total_size = 0;
  std::uint64_t available_size = 0;
  std::optional<std::uint32_t> seconds_until_full;
  for (const DiskReport& disk : report.disks) {
    total_size += disk.total_size;
    available_size += disk.available_size;
    if (disk.seconds_until_full)
      seconds_until_full =
          std::min(*disk.seconds_until_full, seconds_until_full.value_or(UINT32_MAX));
  }
  node["disk_bytes"] = report.disks.empty() ? Json() : Json(total_size);
  node["available_bytes"] = report.disks.empty() ? Json() : Json(available_size);
  node["seconds_until_full"] = seconds_until_full ? Json(*seconds_until_full) : Json();
}

void add_full_disk_warning(Json& status) {
  std::set<std::pair<std::uint32_t, std::uint32_t>> filling_nodes;
  for (const Json& node : status.at("nodes")) {
    const Json& seconds = node.at("seconds_until_full");
    if (!seconds.is_null() && seconds < kFullDiskWarningTime.count() && !node.at("is_disk_full"))
      filling_nodes.emplace(seconds, node.at("node_id"));
  }
  if (filling_nodes.empty()) return;
  const auto [seconds, node] = *filling_nodes.begin();
  std::string warning = fmt::format("at the present rate a disk of node {} is full in {:.1f} h",
                                    node, seconds / 3600.0);
  if (filling_nodes.size() > 1) {
    warning += fmt::format(", and those of {} more nodes within {} h", filling_nodes.size() - 1,
                           kFullDiskWarningTime / 1h);
  }
  status["warnings"].push_back(warning);
}

void add_repair_shortfall(const ClusterView& view, Json& status) {
  const SpaceShortfall& shortfall = view.repair_shortfall;
  status["rebuild_shortfall_bytes"] = shortfall.size;
  if (shortfall.replica_count == 0 ||
      view.get_metadata().find_assignment(shortfall.first_group) == nullptr)
    return;
  status["warnings"].push_back(fmt::format(
      "{} replicas, first that of {}, cannot be rebuilt without {} more disk space; add nodes or "
      "disks, lower a retention or delete a topic",
      shortfall.replica_count, view.format_group(shortfall.first_group),
      format_bytes(shortfall.size)));
}

// The largest node and the largest rack are those with the most stored bytes.
void add_loss_shortfalls(const ClusterView& view, Json& status) {
  status["node_loss_shortfall_bytes"] = status["rack_loss_shortfall_bytes"] = Json();
  std::map<NodeId, NodeCapacity> capacities;
  for (const NodeId node : list_data_nodes(view.get_metadata())) {
    if (view.is_down(node)) continue;
    capacities[node] = measure_capacity(view, node);
    if (!capacities[node].is_known) return;
  }
  if (capacities.empty()) return;
  std::pair<std::uint64_t, NodeId> largest_node;
  std::map<std::string, std::pair<std::uint64_t, std::set<NodeId>>> racks;
  for (const Json& node : status.at("nodes")) {
    const NodeId id{node.at("node_id").get<std::uint32_t>()};
    const std::uint64_t size = node.at("stored_bytes");
    if (!capacities.contains(id)) continue;
    largest_node = std::max(largest_node, {size, id});
    auto& [rack_size, rack_nodes] = racks[node.at("rack")];
    rack_size += size;
    rack_nodes.insert(id);
  }
  const auto largest_rack =
      std::ranges::max_element(racks, {}, [](const auto& rack) { return rack.second.first; });
  const std::uint64_t node_shortfall =
      estimate_loss_shortfall(view, capacities, {largest_node.second});
  status["node_loss_shortfall_bytes"] = node_shortfall;
  status["rack_loss_shortfall_bytes"] =
      estimate_loss_shortfall(view, capacities, largest_rack->second.second);
  if (node_shortfall == 0) return;
  status["warnings"].push_back(fmt::format(
      "if node {} failed, the others would lack {} of disk space to rebuild its replicas",
      largest_node.second, format_bytes(node_shortfall)));
}

}  // namespace

void add_capacity_status(const ClusterView& view, Json& status) {
  for (Json& node : status.at("nodes")) {
    const NodeId id{node.at("node_id").get<std::uint32_t>()};
    add_node_disks(view.get_observation(id).report, node);
  }
  add_full_disk_warning(status);
  add_repair_shortfall(view, status);
  add_loss_shortfalls(view, status);
}

}  // namespace vrlog::control
