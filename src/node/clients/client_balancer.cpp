#include "node/clients/client_balancer.h"

#include <algorithm>
#include <span>
#include <utility>

namespace vrlog::node {
namespace {

constexpr double kSaturatedLoad = 0.85;
// Only waiting clients take a load beyond 1.
constexpr double kOverloadedLoad = 1.05;
// A loop is deactivated if the others can take its load and stay below this.
constexpr double kMaxConsolidatedLoad = 0.75;
constexpr std::size_t kDeactivationSampleCount = 20;
// A smaller relative difference between two loops is within the variation of their samples.
constexpr double kMinLoadDifference = 0.1;
// Assumed until the next sample, so that a burst of connections does not saturate one loop.
constexpr double kNewConnectionLoad = 0.01;
// Clients that wait this long for a read add 1 to the load.
constexpr std::chrono::duration<double> kWaitTimePerLoad = 2ms;
// The weight of that wait rises from 0 at a utilization of kSaturatedLoad to 1 at this one.
constexpr double kFullUtilization = 0.95;
constexpr double kMaxMoveFraction = 0.5;

double compute_utilization(Duration busy_time, Duration interval) {
  return busy_time / std::chrono::duration<double>(interval);
}

void update_averages(std::vector<double>& averages, const std::vector<double>& samples) {
  std::ranges::transform(averages, samples, averages.begin(),
                         [](double previous, double current) { return (previous + current) / 2; });
}

}  // namespace

double compute_load(const io::LoopLoad& previous, const io::LoopLoad& current, Duration interval) {
  const Duration mean_wait_time =
      (current.client_wait_time - previous.client_wait_time) /
      std::max<std::int64_t>(current.client_read_count - previous.client_read_count, 1);
  const double utilization = compute_utilization(current.busy_time - previous.busy_time, interval);
  const double wait_weight =
      std::clamp((utilization - kSaturatedLoad) / (kFullUtilization - kSaturatedLoad), 0.0, 1.0);
  return utilization + (wait_weight * (mean_wait_time / kWaitTimePerLoad));
}

double compute_client_load(const io::LoopLoad& previous, const io::LoopLoad& current,
                           Duration interval) {
  return compute_utilization(current.client_time - previous.client_time, interval);
}

std::size_t ClientBalancer::find_least_loaded_index() const {
  const std::span active_loads = std::span(loads_).first(active_count_);
  return std::ranges::min_element(active_loads) - active_loads.begin();
}

bool ClientBalancer::is_saturated() const {
  return loads_[find_least_loaded_index()] >= kSaturatedLoad;
}

bool ClientBalancer::is_overloaded() const {
  return active_count_ == std::min(loads_.size(), max_active_count_) &&
         loads_[find_least_loaded_index()] >= kOverloadedLoad;
}

void ClientBalancer::activate_loop_if_saturated() {
  if (is_saturated() && active_count_ < std::min(loads_.size(), max_active_count_)) ++active_count_;
}

bool ClientBalancer::can_deactivate_loop() const {
  double spare_load = 0;
  for (const double load : std::span(loads_).first(active_count_ - 1))
    spare_load += std::max(kMaxConsolidatedLoad - load, 0.0);
  return active_count_ > shard_count_ && loads_[active_count_ - 1] < spare_load;
}

std::size_t ClientBalancer::choose_loop() {
  activate_loop_if_saturated();
  std::size_t index = connection_count_++ % shard_count_;
  if (loads_[index] >= kSaturatedLoad) index = find_least_loaded_index();
  loads_[index] += kNewConnectionLoad;
  return index;
}

void ClientBalancer::record_loads(const std::vector<double>& loads,
                                  const std::vector<double>& client_loads) {
  update_averages(loads_, loads);
  update_averages(client_loads_, client_loads);
  activate_loop_if_saturated();
  underloaded_sample_count_ = can_deactivate_loop() ? underloaded_sample_count_ + 1 : 0;
  if (underloaded_sample_count_ < kDeactivationSampleCount) return;
  underloaded_sample_count_ = 0;
  while (can_deactivate_loop()) {
    const double load = std::exchange(loads_[--active_count_], 0);
    loads_[find_least_loaded_index()] += load;
  }
}

void ClientBalancer::add_loop() {
  loads_.push_back(0);
  activate_loop_if_saturated();
}

void ClientBalancer::set_max_active_count(std::size_t max_count) {
  max_active_count_ = std::max(max_count, shard_count_);
  active_count_ = std::min(active_count_, max_active_count_);
}

// Both fractions are half of what would suffice, because the next sample shows only part of a move.
double ClientBalancer::compute_move_fraction(std::size_t source_index,
                                             std::size_t target_index) const {
  const double equalizing_fraction = (loads_[source_index] - loads_[target_index]) /
                                     loads_[source_index] / static_cast<double>(2 * active_count_);
  if (source_index >= shard_count_) return equalizing_fraction;
  // Clients are a small part of a shard's load, and each delays the replication of all others.
  const double spare_load =
      (kSaturatedLoad - loads_[target_index]) / static_cast<double>(2 * shard_count_);
  const double filling_fraction =
      spare_load / std::max(client_loads_[source_index], kNewConnectionLoad);
  return std::max(equalizing_fraction, std::min(filling_fraction, kMaxMoveFraction));
}

std::vector<ClientBalancer::Move> ClientBalancer::plan_moves() const {
  std::vector<Move> moves;
  const std::size_t target_index = find_least_loaded_index();
  for (std::size_t index = 0; index < loads_.size(); ++index) {
    const double difference = loads_[index] - loads_[target_index];
    if (index >= active_count_) {
      moves.push_back({index, target_index, 1});
    } else if (loads_[index] >= kSaturatedLoad &&
               difference >= kMinLoadDifference * loads_[index]) {
      moves.push_back({index, target_index, compute_move_fraction(index, target_index)});
    }
  }
  return moves;
}

}  // namespace vrlog::node
