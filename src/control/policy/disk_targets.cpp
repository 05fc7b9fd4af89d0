#include "control/policy/disk_targets.h"

namespace vrlog::control {
namespace {

// The used fraction of a node's disks may differ from the mean by this much.
constexpr double kUseTolerance = 0.04;
constexpr double kAutomaticUseTolerance = 0.02;
// A check tolerates this difference between the used fractions of two nodes.
constexpr double kMaxUseGap = 0.08;
// An automatic move leaves at most this fraction of that difference in the other direction.
constexpr double kMaxOvershoot = 0.5;
// A replica of at most this fraction of a node's disks does not affect their balance.
constexpr double kNegligibleFraction = 0.001;
// With less of all disks in replicas, their use depends on other files, which no move evens out.
constexpr double kMinStoredFraction = 0.05;
// A node that is nearly full and has not reported its sizes keeps this fraction of its bytes.
constexpr double kKeptFraction = 0.75;
constexpr double kRoundingError = 1e-9;

}  // namespace

DiskTargets::DiskTargets(const Layout& layout, BalancePass::Mode mode)
    : layout_(layout), mode_(mode) {
  const double tolerance =
      mode == BalancePass::Mode::kManual ? kUseTolerance : kAutomaticUseTolerance;
  double total_size = 1;
  double used_size = 0;
  double stored_size = 0;
  for (const Layout::Node& node : layout.ring) {
    if (!node.capacity.is_known) continue;
    total_size += static_cast<double>(node.capacity.total_size);
    used_size += static_cast<double>(node.capacity.planned_used_size);
    stored_size += static_cast<double>(node.stored_size);
  }
  const double mean_use = used_size / total_size;
  for (const Layout::Node& node : layout.ring) {
    Target& target = targets_.emplace_back();
    const auto size = static_cast<double>(node.stored_size);
    if (!node.capacity.is_known) {
      target.total_size = size + 1;
      if (node.capacity.is_nearly_full) target.max_size = kKeptFraction * size;
      continue;
    }
    target.total_size = static_cast<double>(node.capacity.total_size);
    target.other_size = static_cast<double>(node.capacity.planned_used_size) - size;
    target.max_size = target.size_limit =
        target.total_size - static_cast<double>(node.capacity.reserved_size) - target.other_size;
    if (stored_size < kMinStoredFraction * total_size) continue;
    const double mean_size = (mean_use * target.total_size) - target.other_size;
    target.max_size = std::min(target.max_size, mean_size + (tolerance * target.total_size));
    target.min_size = std::min(target.max_size, mean_size - (tolerance * target.total_size));
  }
}

std::pair<double, double> DiskTargets::get_pressure(std::size_t node) const {
  const Target& target = targets_[node];
  const auto size = static_cast<double>(layout_.ring[node].stored_size);
  return {get_excess(node) / target.total_size, (target.other_size + size) / target.total_size};
}

// The squares make the gain largest for the nodes that are furthest from their ranges.
double DiskTargets::get_gain(std::size_t source, std::size_t sink, double size) const {
  const auto get_node_gain = [this](std::size_t node, double added_size) {
    const double old_excess = get_excess(node);
    const double new_excess = get_excess(node, added_size);
    return (old_excess - new_excess) * (old_excess + new_excess) / targets_[node].total_size;
  };
  return get_node_gain(source, -size) + get_node_gain(sink, size);
}

bool DiskTargets::is_worth_copy(std::size_t source, std::size_t sink, double size) const {
  if (get_gain(source, sink, size) <= kRoundingError) return false;
  if (mode_ == BalancePass::Mode::kManual ||
      static_cast<double>(layout_.ring[source].stored_size) > targets_[source].size_limit)
    return true;
  const double gap = get_use_gap(source, sink, 0);
  return gap > (mode_ == BalancePass::Mode::kCheck ? kMaxUseGap : kAutomaticUseTolerance) &&
         get_use_gap(source, sink, size) >= -kMaxOvershoot * gap;
}

bool DiskTargets::allows_count_move(std::size_t source, std::size_t sink, double size) const {
  if (get_gain(source, sink, size) < 0) return false;
  if (mode_ == BalancePass::Mode::kManual || std::isinf(targets_[sink].min_size) ||
      size <= kNegligibleFraction * targets_[sink].total_size)
    return true;
  const double gap = get_use_gap(source, sink, 0);
  return gap > (mode_ == BalancePass::Mode::kCheck ? kMaxUseGap / 2 : 0) &&
         get_use_gap(source, sink, size) >= -kMaxOvershoot * gap;
}

double DiskTargets::get_use_gap(std::size_t source, std::size_t sink, double size) const {
  return get_pressure(source).second - get_pressure(sink).second -
         (size / targets_[source].total_size) - (size / targets_[sink].total_size);
}

double DiskTargets::get_excess(std::size_t node, double added_size) const {
  const double size = static_cast<double>(layout_.ring[node].stored_size) + added_size;
  return size - std::clamp(size, targets_[node].min_size, targets_[node].max_size);
}

}  // namespace vrlog::control
