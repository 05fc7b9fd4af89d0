#include "node/clients/client_distributor.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::node {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr Duration kCoreCountLifetime = 2s;
constexpr Duration kFrontendRetryDelay = 1min;

void report_load(Shard& shard, double load, Duration interval, bool is_node_overloaded) {
  shard.get_pacer().record_load(load, interval);
  if (!is_node_overloaded || shard.get_replicas() == nullptr) return;
  shard.get_replicas()->for_each_set(
      [](replica::ReplicaSet& set) { set.get_segment_cache().report_processor_shortage(); });
}

}  // namespace

ClientDistributor::ClientDistributor(const NodeOptions& options, const ShardSet& all_shards,
                                     LoopPool* loops, Function<void(io::EventLoop&)> add_frontend)
    : options_(options),
      shards_(all_shards),
      loops_(loops),
      add_frontend_(std::move(add_frontend)),
      balancer_(all_shards.shards.size() - options.frontend_count, all_shards.shards.size()),
      states_(all_shards.shards.size()) {
  if (loops != nullptr) timer_->start_timer(kSampleInterval);
}

void ClientDistributor::assign_client(Function<void(Shard&)> adopt) {
  const std::size_t index = balancer_.choose_loop();
  post_adoption(*shards_.shards[index], states_[index], std::move(adopt));
}

void ClientDistributor::post_adoption(Shard& target, LoopState& state,
                                      Function<void(Shard&)> adopt) {
  target.post_task([&state, adopt = std::move(adopt)](Shard& shard) mutable {
    state.may_have_connections = true;
    adopt(shard);
  });
}

void ClientDistributor::stop_moving(Task on_stopped) {
  timer_.reset();
  shards_.run_on_all(
      [](Shard& shard, Task on_shard_done) {
        shard.get_server().cancel_detaching();
        on_shard_done();
      },
      std::move(on_stopped));
}

LatencyHistogram ClientDistributor::sum_iteration_durations() const {
  LatencyHistogram durations;
  for (std::size_t index = 0; loops_ != nullptr && index < states_.size(); ++index)
    durations += loops_->get_load(index).iteration_durations;
  return durations;
}

void ClientDistributor::sample_loads() {
  timer_->start_timer(kSampleInterval);
  const MonotonicTime now = shards_.loop.get_monotonic_time();
  const Duration interval = now - std::exchange(sample_time_, now);
  std::vector<double> loads;
  std::vector<double> client_loads;
  for (LoopState& state : states_) {
    const io::LoopLoad load = loops_->get_load(loads.size());
    client_loads.push_back(compute_client_load(state.load, load, interval));
    loads.push_back(compute_load(std::exchange(state.load, load), load, interval));
  }
  balancer_.record_loads(loads, client_loads);
  const bool is_overloaded = balancer_.is_overloaded() && states_.size() >= core_count_;
  for (std::size_t index = 0; index < balancer_.get_shard_count(); ++index) {
    shards_.shards[index]->post_task([=, load = loads[index]](Shard& shard) {
      report_load(shard, load, interval, is_overloaded);
    });
  }
  if (balancer_.needs_loop() || balancer_.get_active_count() > 1) refresh_core_count();
  add_frontend_if_needed();
  for (const ClientBalancer::Move& move : balancer_.plan_moves()) start_move(move);
}

void ClientDistributor::refresh_core_count() {
  if (!options_.can_add_frontends || sample_time_ < core_count_expiry_) return;
  core_count_expiry_ = sample_time_ + kCoreCountLifetime;
  core_count_ = std::min(loops_->get_core_count(), options_.max_loop_count);
  balancer_.set_max_active_count(core_count_);
}

void ClientDistributor::add_frontend_if_needed() {
  if (!balancer_.needs_loop() || states_.size() >= core_count_) return;
  shards_.loop.post_task([this, broadcast_count = shards_.broadcast_count] {
    // Shard 0 runs a later broadcast after this task, so the frontend would miss it.
    if (!timer_ || broadcast_count != shards_.broadcast_count) return;
    if (const Result<> added = loops_->add_loop(std::ref(add_frontend_)); !added) {
      log_warning("event=frontend_not_added reason={:?}", added.error().message);
      core_count_ = states_.size();
      core_count_expiry_ = sample_time_ + kFrontendRetryDelay;
      return;
    }
    hit_probe<"node.frontend_added">();
    states_.emplace_back();
    balancer_.add_loop();
    log_info("event=frontend_added loop_count={} core_count={}", states_.size(), core_count_);
  });
}

void ClientDistributor::start_move(const ClientBalancer::Move& move) {
  LoopState& source_state = states_[move.source_index];
  if (!source_state.may_have_connections) return;
  const auto pass_connection = [&target = *shards_.shards[move.target_index],
                                &state = states_[move.target_index]](auto connection) {
    post_adoption(target, state, [connection = std::move(connection)](Shard& shard) mutable {
      shard.get_router().record_moved_client();
      shard.get_server().attach_connection(std::move(connection));
    });
  };
  shards_.shards[move.source_index]->post_task([=, &source_state](Shard& source) {
    source_state.may_have_connections = source.get_server().get_statistics().connection_count > 0;
    source.get_server().detach_connections(move.fraction, pass_connection);
  });
}

}  // namespace vrlog::node
