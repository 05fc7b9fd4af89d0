#include "cluster.h"

#include "base/checksum.h"
#include "base/log.h"

namespace vrlog::simulation {
namespace {

constexpr std::uint16_t kKafkaPort = 9092;
constexpr std::uint16_t kPeerPort = 9093;

std::string get_host(std::uint32_t node_id) { return fmt::format("n{}", node_id); }

}  // namespace

Cluster::Cluster(environment::World& world, const Plan& plan,
                 std::optional<std::uint64_t> crash_index)
    : world_(world),
      crash_index_(crash_index),
      messages_(logs_, plan.profile == Profile::kRollback) {
  for (std::uint32_t id = 1; id <= plan.node_count; ++id) {
    node::NodeOptions options = plan.node;
    options.node_id = NodeId{id};
    options.rack = fmt::format("rack-{}", id);
    for (std::uint32_t seed = 1; seed <= 3; ++seed)
      options.seeds.push_back({get_host(seed), kPeerPort});
    options.kafka_listen_address = options.kafka_advertised_address = {get_host(id), kKafkaPort};
    options.peer_listen_address = options.peer_advertised_address = {get_host(id), kPeerPort};
    environment::Machine& machine = world.add_machine(get_host(id));
    machine.get_options() = generate_machine_options(plan, world.get_random());
    SimulatedNode& node = nodes_.emplace_back(
        machine, std::move(options), choose_value(world.get_random(), {1, 1, 1, 2}), logs_);
    machine.set_disk_hook([this, &node](const environment::DiskOperation& operation) {
      return observe_disk(node, operation);
    });
  }
  world.get_fabric().set_filter(
      std::bind_front(&MessageFaults::filter_transmission, &message_faults_));
  world.get_fabric().set_tap([this](const environment::Transmission& transmission) {
    add_to_trace(transmission.bytes);
    if (transmission.kind == io::StreamKind::kClient) return;
    const auto sender = std::ranges::find_if(nodes_, [&](const SimulatedNode& node) {
      return node.get_machine().get_host() == transmission.source.host;
    });
    messages_.observe_transmission(sender->get_sender(), transmission);
  });
}

std::vector<io::Address> Cluster::list_kafka_addresses() {
  std::vector<io::Address> addresses;
  addresses.reserve(nodes_.size());
  for (SimulatedNode& node : nodes_) addresses.push_back(node.get_options().kafka_listen_address);
  return addresses;
}

void Cluster::watch_record_writes(std::uint32_t count,
                                  std::function<void(SimulatedNode&)> trigger) {
  trigger_count_ = count;
  trigger_ = std::move(trigger);
}

void Cluster::add_to_trace(Bytes bytes) {
  trace_ = compute_checksum(bytes, trace_ + world_.get_elapsed_time().count());
}

environment::DiskFault Cluster::observe_disk(SimulatedNode& node,
                                             const environment::DiskOperation& operation) {
  if (!node.get_failing_path().empty() && operation.path.starts_with(node.get_failing_path()))
    return environment::DiskFault::kError;
  if (node.get_transient_faults().should_fail(operation)) {
    node.allow_error(ErrorCode::kIo);
    return environment::DiskFault::kError;
  }
  if (operation.kind == environment::DiskOperationKind::kRead) return environment::DiskFault::kNone;
  add_to_trace(operation.bytes.first(std::min<std::size_t>(operation.bytes.size(), 128)));
  if (trigger_count_ > 0 && operation.path.ends_with("/records-3") && !operation.bytes.empty()) {
    --trigger_count_;
    const Duration max_delay = 8 * node.get_machine().get_options().disk_latency.max;
    world_.schedule_event(world_.get_random().generate_duration({}, max_delay), [this, &node] {
      if (trigger_) trigger_(node);
    });
  }
  if (mutation_count_++ != crash_index_) {
    node.get_disk_observer().observe_operation(operation, node.get_machine().get_file_system());
    return environment::DiskFault::kNone;
  }
  log_info("event=simulator_cuts_power node={} path={}", node.get_id(), operation.path);
  if (world_.get_random().generate_bool()) {
    world_.schedule_event({}, [this] {
      for (SimulatedNode& other : nodes_) other.get_machine().power_off();
    });
  }
  return environment::DiskFault::kPowerLoss;
}

void Cluster::post_admin_call(const std::string& operation, const nlohmann::json& arguments,
                              node::Node::AdminCallback on_done) {
  SimulatedNode& target = choose_node();
  std::string call = fmt::format("node={} {} {}", target.get_id(), operation, arguments.dump());
  log_info("event=simulator_calls {}", call);
  auto handle_result = [call = std::move(call),
                        on_done = std::move(on_done)](Result<nlohmann::json> result) mutable {
    log_info("event=simulator_call_returns {} error={:?}", call,
             result ? "" : result.error().message);
    if (result) log_debug("event=simulator_call_result {}", result->dump());
    if (on_done) on_done(std::move(result));
  };
  target.post_call(
      [operation, arguments, handle_result = std::move(handle_result)](node::Node& node) mutable {
        node.call_admin(operation, arguments, std::move(handle_result));
      });
}

void Cluster::repeat_admin_call(const std::string& operation, const nlohmann::json& arguments,
                                absl::FunctionRef<bool(const Result<nlohmann::json>&)> is_done) {
  const Duration deadline = world_.get_elapsed_time() + kProgressTimeout;
  Result<nlohmann::json> last_result = make_error(ErrorCode::kTimeout, "no node answered");
  // A call that outlasts its timeout still supplies the result, as a slow `cluster.verify` does.
  const auto result = std::make_shared<std::optional<Result<nlohmann::json>>>();
  for (Duration delay = 20ms; world_.get_elapsed_time() < deadline;
       delay = std::min<Duration>(2 * delay, 1s)) {
    post_admin_call(operation, arguments,
                    [result](Result<nlohmann::json> value) { result->emplace(std::move(value)); });
    if (!world_.run_until([&] { return result->has_value(); }, 3s)) continue;
    last_result = *std::exchange(*result, std::nullopt);
    if (is_done(last_result)) return;
    world_.run_for(delay);
  }
  CHECK(false, "no progress: {} returns {}", operation,
        last_result ? last_result->dump() : last_result.error().message);
}

void Cluster::poll_admin_call(const std::string& operation, const nlohmann::json& arguments) {
  repeat_admin_call(operation, arguments, [](const Result<nlohmann::json>& result) {
    return result && result->at("is_complete") == true &&
           result->value("down_nodes", nlohmann::json()).empty();
  });
}

void Cluster::request_auto_balance() {
  post_admin_call("cluster.alter",
                  {{"config", {{"auto.balance.enable", true}, {"auto.balance.delay.ms", "1s"}}}});
  post_admin_call("partition.unpin", {{"topic", kTopicName}});
}

}  // namespace vrlog::simulation
