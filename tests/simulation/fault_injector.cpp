#include "fault_injector.h"

#include "attesting_operator.h"
#include "base/log.h"
#include "environment/gray_failure.h"

namespace vrlog::simulation {

using environment::DiskFault;
using nlohmann::json;

FaultInjector::FaultInjector(environment::World& world, const Plan& plan, Cluster& cluster,
                             Task append_batches)
    : world_(world),
      random_(world.get_random()),
      plan_(plan),
      cluster_(cluster),
      append_batches_(std::move(append_batches)),
      unreliable_disk_(cluster.choose_node(), random_),
      replica_count_(plan.replica_count) {
  while (choices_.empty()) {
    add_process_faults();
    add_network_faults();
    add_disk_faults();
    add_transient_faults();
    add_volume_faults();
    add_damage_faults();
    add_admin_operations();
  }
}

void FaultInjector::add_fault(std::string_view name, int weight,
                              Function<void(SimulatedNode&)> inject) {
  if (random_.generate_bool()) return;
  faults_.push_back({name, std::move(inject)});
  choices_.insert(choices_.end(), weight, &faults_.back());
}

void FaultInjector::inject_fault() {
  // Most faults should find appends in flight.
  append_batches_();
  world_.run_for(random_.generate_duration({}, 1ms + (3 * plan_.network.latency.max)));
  Fault& fault = *random_.choose_element(choices_);
  SimulatedNode& node = cluster_.choose_node();
  log_info("event=simulator_injects fault={} node={}", fault.name, node.get_id());
  fault.inject(node);
}

Duration FaultInjector::choose_duration() {
  return extend_faults(
      random_.generate_duration({}, choose_value<Duration>(random_, {10ms, 700ms, 3s})));
}

Duration FaultInjector::extend_faults(Duration duration) {
  end_time_ = std::max(end_time_, world_.get_elapsed_time() + duration);
  return duration;
}

void FaultInjector::schedule_repair(Task repair) {
  const Duration duration = choose_duration();
  log_info("event=simulator_schedules_repair delay_ms={}", duration / 1ms);
  world_.schedule_event(duration, std::move(repair));
}

void FaultInjector::crash_node(SimulatedNode& node, bool is_power_loss) {
  if (is_power_loss) node.get_machine().power_off();
  node.get_machine().kill_processes();
  node.set_downtime(choose_duration());
}

void FaultInjector::cut_power_of_all(std::optional<environment::PowerLossMode> special_mode) {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    environment::PowerLossMode& mode = node.get_machine().get_options().power_loss_mode;
    const environment::PowerLossMode usual_mode = std::exchange(mode, special_mode.value_or(mode));
    crash_node(node, true);
    mode = usual_mode;
  }
}

// A link stays blocked until every fault that blocked it has ended.
void FaultInjector::set_link_blocked(const environment::Machine& source,
                                     const environment::Machine& destination, bool is_blocked) {
  int& count = block_counts_[{source.get_host(), destination.get_host()}];
  count += is_blocked ? 1 : -1;
  world_.get_fabric().set_link_blocked(source, destination, count > 0);
}

// Clients still reach an isolated node, and so can reach a deposed primary.
void FaultInjector::set_isolated(const SimulatedNode& node, bool is_isolated) {
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    if (&other == &node) continue;
    set_link_blocked(node.get_machine(), other.get_machine(), is_isolated);
    set_link_blocked(other.get_machine(), node.get_machine(), is_isolated);
  }
}

void FaultInjector::isolate_node(const SimulatedNode& node) {
  set_isolated(node, true);
  schedule_repair([this, &node] { set_isolated(node, false); });
}

// Some nodes miss the appends that the others commit. Then the damage occurs and those others stop,
// so that the damaged disk is the only witness of the appends among the running nodes.
void FaultInjector::damage_only_witness(absl::FunctionRef<void()> inject) {
  SimulatedNode& witness = unreliable_disk_.get_node();
  std::vector<SimulatedNode*> others;
  for (const std::uint32_t id : choose_node_ids(plan_.node_count)) {
    if (id != witness.get_id().value) others.push_back(&cluster_.get_nodes()[id - 1]);
  }
  const std::span lagging_nodes = std::span(others).first(others.size() / 2);
  log_info("event=simulator_injects fault=only_witness first_lagging_node={}", others[0]->get_id());
  unreliable_disk_.capture_image();
  for (const SimulatedNode* node : lagging_nodes) set_isolated(*node, true);
  world_.run_for(choose_value<Duration>(random_, {0ms, 700ms}));
  append_batches_();
  world_.run_for(random_.generate_duration(5ms, 120ms));
  for (SimulatedNode* node : std::span(others).subspan(lagging_nodes.size())) {
    node->get_machine().kill_processes();
    node->set_downtime(extend_faults(plan_.node.replica.boot_wait + 1500ms));
  }
  inject();
  unreliable_disk_.stop_node();
  witness.set_downtime({});
  for (SimulatedNode* node : lagging_nodes) {
    // Without this, the connections would deliver what they withheld.
    node->get_machine().kill_processes();
    set_isolated(*node, false);
  }
  world_.run_for(plan_.node.replica.boot_wait + 1s);
}

void FaultInjector::inject_gray_failure(environment::Machine& machine) {
  if (!slow_hosts_.insert(machine.get_host()).second) return;
  const environment::GrayFailure& failure = random_.choose_element(environment::kGrayFailures);
  log_info("event=simulator_injects fault={} host={}", failure.name, machine.get_host());
  world_.schedule_event(extend_faults(random_.generate_duration(1s, 5s)),
                        [this, &machine, options = machine.get_options()] {
                          machine.get_options() = options;
                          slow_hosts_.erase(machine.get_host());
                        });
  failure.change_options(machine.get_options());
}

void FaultInjector::add_process_faults() {
  add_fault("kill", 4, [this](SimulatedNode& node) { crash_node(node, false); });
  add_fault("power_loss", 4, [this](SimulatedNode& node) { crash_node(node, true); });
  add_fault("crash_of_all", 2, [this](SimulatedNode&) {
    const bool is_power_loss = random_.generate_bool(0.7);
    for (SimulatedNode& node : cluster_.get_nodes()) crash_node(node, is_power_loss);
  });
  add_fault("torn_sectors_on_all", 2, [this](SimulatedNode&) {
    cut_power_of_all(choose_value(random_, {environment::PowerLossMode::kGarbleFirstSector,
                                            environment::PowerLossMode::kGarbleAnySector}));
  });
  add_fault("power_loss_of_all_during_writes", 2, [this](SimulatedNode&) {
    const Duration delay = 1ms + (3 * plan_.network.latency.max);
    for (SimulatedNode& node : cluster_.get_nodes()) node.get_machine().stall_disk(delay + 1ms);
    append_batches_();
    world_.run_for(delay);
    // This leaves an undecidable tail on every disk.
    const bool should_garble = plan_.profile == Profile::kCrash && random_.generate_bool();
    cut_power_of_all(should_garble ? std::optional(environment::PowerLossMode::kGarbleFirstByte)
                                   : std::nullopt);
  });
  add_fault("crash_during_write", 4, [this](SimulatedNode& node) {
    const std::uint64_t mutation_count = random_.generate_below(30);
    node.get_machine().inject_fault_after(
        mutation_count,
        choose_value(random_, {DiskFault::kKill, DiskFault::kPowerLoss, DiskFault::kPowerLoss}));
  });
  add_fault("interrupted_view_changes", 5, [this](SimulatedNode& first_node) {
    isolate_node(first_node);
    cluster_.watch_record_writes(20, [this](SimulatedNode& node) {
      if (!random_.generate_bool(0.25)) return;
      log_info("event=simulator_injects fault=interruption node={}", node.get_id());
      if (random_.generate_bool()) {
        isolate_node(node);
      } else {
        crash_node(node, random_.generate_bool());
      }
    });
  });
  add_fault("pause", 2, [this](SimulatedNode& node) { node.pause_process(choose_duration()); });
  add_fault("gray_failure", 3,
            [this](SimulatedNode& node) { inject_gray_failure(node.get_machine()); });
  add_fault("stop", 2, [this](SimulatedNode& node) { node.stop_gracefully(choose_duration()); });
  add_fault("upgrade", 2, [this](SimulatedNode& node) {
    node.install_build(choose_value(random_, {Build::kOld, Build::kNew}));
    node.allow_rollback_refusal(true);
    node.replace_process();
  });
  add_fault("clock_jump", 1, [this](SimulatedNode& node) {
    node.get_machine().shift_wall_clock(random_.generate_duration({}, 48h) - 24h);
  });
}

void FaultInjector::block_links() {
  for (std::uint64_t count = random_.generate_between(1, plan_.node_count); count > 0; --count) {
    const environment::Machine& source = cluster_.choose_node().get_machine();
    const environment::Machine& destination = cluster_.choose_node().get_machine();
    if (&source == &destination) continue;
    log_info("event=simulator_blocks source={} destination={}", source.get_host(),
             destination.get_host());
    set_link_blocked(source, destination, true);
    schedule_repair([&] { set_link_blocked(source, destination, false); });
  }
}

void FaultInjector::add_network_faults() {
  environment::Fabric& fabric = world_.get_fabric();
  add_fault("isolation", 3, [this](SimulatedNode& node) { isolate_node(node); });
  add_fault("blocked_links", 3, [this](SimulatedNode&) { block_links(); });
  add_fault("unreliable_messages", 4, [this](SimulatedNode&) {
    cluster_.get_message_faults().set_probability(choose_value(random_, {0.01, 0.05, 0.15}));
  });
  add_fault("connection_reset", 2, [this, &fabric](SimulatedNode&) {
    for (const std::uint64_t connection : fabric.list_open_connections()) {
      if (random_.generate_bool(0.3)) fabric.reset_connection(connection);
    }
  });
}

void FaultInjector::add_disk_faults() {
  add_fault("disk_stall", 2,
            [this](SimulatedNode& node) { node.get_machine().stall_disk(choose_duration()); });
  add_fault("io_error", 1, [this](SimulatedNode& chosen_node) {
    // The error costs a node with several volumes one of them, and only one node may lose data.
    SimulatedNode& node = plan_.has_several_volumes() ? unreliable_disk_.get_node() : chosen_node;
    if (plan_.has_several_volumes()) node.get_disk_observer().mark_damaged();
    node.allow_error(ErrorCode::kIo);
    node.get_machine().inject_fault_after(random_.generate_below(30), DiskFault::kError);
  });
  add_fault("full_disk", 1, [this](SimulatedNode& node) {
    environment::FileSystem& files = node.get_machine().get_file_system();
    files.set_capacity(files.get_used_bytes() + choose_value(random_, {0, 512 << 10}));
    schedule_repair([&files] { files.set_capacity(std::uint64_t{1} << 40U); });
  });
}

// These lose no durable byte, so they hit any number of nodes.
void FaultInjector::add_transient_faults() {
  // An error costs a node with several volumes one of them.
  if (plan_.has_several_volumes()) return;
  add_fault("read_outage", 3, [this](SimulatedNode&) {
    const bool should_crash = random_.generate_bool(0.7);
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (random_.generate_bool(0.3)) continue;
      const std::uint64_t skipped_count = random_.generate_below(40);
      node.get_transient_faults().fail_reads(skipped_count, choose_value(random_, {2, 5, 20, 200}));
      if (should_crash) crash_node(node, random_.generate_bool());
    }
  });
  add_fault("failed_compaction", 3, [this](SimulatedNode&) {
    for (SimulatedNode& node : cluster_.get_nodes())
      node.get_transient_faults().fail_next_compaction();
  });
}

void FaultInjector::add_volume_faults() {
  if (plan_.changes_shard_counts) {
    add_fault("shard_count_change", 4, [this](SimulatedNode& node) {
      node.set_shard_count(random_.generate_between(1, 3));
      if (random_.generate_bool()) return node.replace_process();
      crash_node(node, random_.generate_bool());
      const std::uint64_t mutation_count = random_.generate_below(250);
      node.get_machine().inject_fault_after(
          mutation_count, choose_value(random_, {DiskFault::kKill, DiskFault::kPowerLoss}));
    });
  }
  if (!plan_.has_several_volumes()) return;
  // The nodes move their replicas off that volume, amid the other faults.
  add_fault("low_space", 10, [this](SimulatedNode&) {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      environment::FileSystem& files = node.get_machine().get_file_system();
      files.limit_reported_space(unreliable_disk_.choose_volume(), 64 << 20);
    }
    // Until the next search for a move.
    world_.run_for(random_.generate_duration({}, 2s));
  });
  add_fault("volume_outage", 8, [this](SimulatedNode&) {
    SimulatedNode& node = unreliable_disk_.get_node();
    node.get_disk_observer().mark_damaged();
    node.allow_error(ErrorCode::kIo);
    node.set_failing_path(unreliable_disk_.choose_volume());
    log_info("event=simulator_fails_volume node={} path={}", node.get_id(),
             node.get_failing_path());
    schedule_repair([&node] { node.set_failing_path({}); });
  });
}

void FaultInjector::add_damage_faults() {
  if (plan_.profile == Profile::kCrash) return;
  const auto add_damage = [this](int weight, auto inject) {
    add_fault("disk_damage", weight, [this, inject](SimulatedNode&) {
      if (random_.generate_bool(0.15)) {
        damage_only_witness([&] { inject(unreliable_disk_); });
        return;
      }
      inject(unreliable_disk_);
      SimulatedNode& node = unreliable_disk_.get_node();
      if (!node.is_running() || random_.generate_bool())
        crash_node(node, random_.generate_bool(0.7));
    });
  };
  add_damage(8, [](UnreliableDisk& disk) { disk.damage_file(); });
  if (plan_.has_several_volumes()) {
    add_damage(5, [](UnreliableDisk& disk) { disk.replace_volume(); });
    if (plan_.profile == Profile::kRollback)
      add_damage(5, [this](UnreliableDisk& disk) { schedule_repair(disk.unmount_volume()); });
  }
  if (plan_.profile == Profile::kDamage) {
    add_damage(3, [](UnreliableDisk& disk) { disk.remove_file(); });
    add_damage(3, [](UnreliableDisk& disk) { disk.wipe_directory(); });
    add_damage(6,
               [](UnreliableDisk& disk) { disk.restore_image(environment::RestoreLevel::kFile); });
  } else {
    add_damage(6, [](UnreliableDisk& disk) { disk.misplace_write(); });
    add_damage(6, [](UnreliableDisk& disk) { disk.restore_records(); });
    add_damage(10,
               [](UnreliableDisk& disk) { disk.restore_image(environment::RestoreLevel::kBlock); });
  }
}

std::vector<std::uint32_t> FaultInjector::choose_node_ids(std::size_t count) {
  std::vector<std::uint32_t> ids;
  while (ids.size() < count) {
    const std::uint32_t id = cluster_.choose_node().get_id().value;
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  return ids;
}

// A group of one member survives crashes, but no damaged disk.
std::uint32_t FaultInjector::choose_member_count() {
  if (plan_.profile == Profile::kCrash && random_.generate_bool(0.4)) return 1;
  return plan_.node_count >= 5 && random_.generate_bool() ? 5 : 3;
}

void FaultInjector::move_partition(std::uint64_t partition) {
  cluster_.post_admin_call("partition.move", {{"topic", kTopicName},
                                              {"partition", partition},
                                              {"nodes", choose_node_ids(replica_count_)}});
}

// Only some nodes learn of the new targets, and then some learn nothing for several seconds.
void FaultInjector::retarget_move(std::uint64_t partition) {
  world_.run_for(random_.generate_duration({}, 80ms));
  block_links();
  block_links();
  move_partition(partition);
  world_.run_for(random_.generate_duration({}, 40ms));
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (!random_.generate_bool(0.4)) continue;
    set_isolated(node, true);
    world_.schedule_event(extend_faults(4s), [this, &node] { set_isolated(node, false); });
  }
}

// One node first hears of the topic after its groups have had time to change their members.
void FaultInjector::delay_founder() {
  const SimulatedNode& node = cluster_.choose_node();
  log_info("event=simulator_injects fault=late_founder node={}", node.get_id());
  set_isolated(node, true);
  for (std::uint32_t partition = 0; partition < plan_.partition_count; ++partition) {
    world_.schedule_event(random_.generate_duration(100ms, 400ms),
                          [this, partition] { move_partition(partition); });
  }
  world_.schedule_event(extend_faults(random_.generate_duration(700ms, 2s)), [this, &node] {
    // Without this, the connections would deliver the first metadata.
    node.get_machine().kill_processes();
    set_isolated(node, false);
  });
}

void FaultInjector::add_admin_operations() {
  add_fault("partition_move", 5, [this](SimulatedNode&) {
    const std::uint64_t partition = random_.generate_below(plan_.partition_count);
    move_partition(partition);
    if (plan_.node_count > replica_count_ && random_.generate_bool()) retarget_move(partition);
  });
  add_fault("other_topic", 1, [this](SimulatedNode&) {
    if (random_.generate_bool()) {
      cluster_.post_admin_call("topic.delete",
                               {{"name", "other"}, {"purge", random_.generate_bool()}});
    } else if (random_.generate_below(4) == 0) {
      cluster_.post_admin_call("topic.undelete", {{"name", "other"}});
    } else {
      cluster_.post_admin_call(
          "topic.create", {{"name", "other"}, {"partitions", choose_value(random_, {1, 1, 7})}});
    }
  });
  add_fault("format_change", 5, [this](SimulatedNode&) {
    cluster_.post_admin_call(choose_value(random_, {"upgrade.finalize", "upgrade.revert"}),
                             json::object());
  });
  if (plan_.node_count == 3) return;
  add_fault("control_move", 2, [this](SimulatedNode&) {
    const std::size_t count = choose_member_count();
    cluster_.post_admin_call("cluster.set_control_nodes",
                             {{"control_nodes", choose_node_ids(count)}, {"force", true}});
  });
  add_fault("rebalance", 1, [this](SimulatedNode&) {
    cluster_.post_admin_call("rebalance.start", json::object());
  });
  add_fault("auto_balance", 2, [this](SimulatedNode&) { cluster_.request_auto_balance(); });
  add_fault("replica_count", 3, [this](SimulatedNode&) {
    replica_count_ = choose_member_count();
    may_have_sole_replica_ |= replica_count_ == 1;
    cluster_.post_admin_call("topic.alter",
                             {{"name", kTopicName}, {"replicas", replica_count_}, {"force", true}});
  });
  if (plan_.node_count == 5) return;
  add_fault("decommission", 1, [this](SimulatedNode& node) {
    if (decommissioned_node_ == nullptr) decommissioned_node_ = &node;
    decommissioned_node_->mark_decommissioning();
    cluster_.post_admin_call("node.decommission",
                             {{"node_id", decommissioned_node_->get_id().value}});
  });
}

void FaultInjector::end_faults() {
  cluster_.watch_record_writes(0, nullptr);
  world_.run_for(std::max(Duration{}, end_time_ - world_.get_elapsed_time()));
  world_.get_fabric().get_options().reset_probability = 0;
  cluster_.get_message_faults().set_probability(0);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.get_machine().inject_fault_after(0, DiskFault::kNone);
    node.get_transient_faults() = {};
  }
  log_info("event=simulator_ends_faults");
  SimulatedNode& damaged_node = unreliable_disk_.get_node();
  if (damaged_node.get_disk_observer().is_intact()) return;
  // A repaired volume returns with the next boot. A sole replica can wait for nothing else.
  if (plan_.has_several_volumes() && (plan_.profile == Profile::kCrash || random_.generate_bool()))
    damaged_node.get_machine().kill_processes();
  schedule_attestations(world_, cluster_, damaged_node);
}

void FaultInjector::finish_decommission() {
  if (decommissioned_node_ == nullptr) return;
  const NodeId node = std::exchange(decommissioned_node_, nullptr)->get_id();
  cluster_.poll_admin_call("node.decommission", {{"node_id", node.value}});
}

}  // namespace vrlog::simulation
