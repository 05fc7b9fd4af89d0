#include "fault_injector.h"

#include "base/log.h"

namespace vrlog::vsr {

GroupOptions draw_group_options(std::uint64_t seed, ColdStartQuorum quorum) {
  Scheduler random(~seed);
  GroupOptions options{.seed = seed,
                       .member_count = random.draw_element({1U, 3U, 3U, 3U, 3U, 5U, 5U})};
  options.spare_count = random.draw_percent(50) ? 6 - options.member_count : 0;
  options.replica.cold_start_quorum = quorum;
  options.replica.boot_wait = random.draw_element<Duration>({0s, 0s, 300ms, 2s});
  options.replica.offset_block_size = random.draw_element({64, 1 << 20});
  options.replica.max_pipeline_size = random.draw_element({500, 4000, 1 << 20});
  options.replica.fetch_window_size = random.draw_element({300, 2000, 1 << 20});
  options.cache_size = random.draw_element({0, 2000, 1 << 20});
  options.apply_pause_percent = random.draw_element({0, 0, 40});
  options.max_write_time = random.draw_element<Duration>({400us, 2ms, 10ms});
  options.max_network_delay = random.draw_element<Duration>({100us, 2ms, 10ms});
  return options;
}

DiskFaultProfile FaultInjector::draw_recoverable_profile() {
  using enum DiskFaultProfile;
  if (is_strict() && group_.draw_percent(50)) return kUndetectedRollback;
  return group_.draw_element({kNone, kMinority, kMinority, kUndecidableTails, kScatteredHoles});
}

std::vector<NodeId> FaultInjector::draw_nodes(std::size_t count) {
  std::vector<NodeId> ids;
  while (ids.size() < count) {
    const NodeId id = group_.nodes[group_.draw_integer(group_.nodes.size())].get_id();
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  return ids;
}

NodeId FaultInjector::draw_node() {
  const NodeId leader = group_.find_leader();
  if (leader != NodeId{} && group_.draw_percent(30)) return leader;
  if (!faulty_nodes_.empty() && group_.draw_percent(20)) return faulty_nodes_.front();
  return draw_nodes(1).front();
}

void FaultInjector::plan_round() {
  using enum DiskFaultProfile;
  // A group without an intact majority needs every member, so none may give up its identity.
  group_.allows_new_incarnations = profile_ != kUndecidableTails;
  has_reboots_ = profile_ == kUndetectedRollback || group_.draw_percent(50);
  std::size_t min_member_count = group_.target_nodes.size();
  if (group_.options.spare_count > 0 && profile_ != kScatteredHoles) {
    const std::vector<NodeId> targets = draw_nodes(group_.draw_element({1, 3, 3, 3, 3, 5, 5}));
    min_member_count = std::min(min_member_count, targets.size());
    group_.schedule_event(group_.get_time() + group_.draw_duration(1ms, 1s),
                          [this, targets] { group_.target_nodes = targets; });
  }
  const std::size_t max_count = profile_ == kUndetectedRollback ? 1 : 2;
  faulty_nodes_ = draw_nodes(std::min(min_member_count / 2, max_count));
  // A backup of an earlier incarnation has the effect of a wipe.
  if (profile_ != kMinority) backups_.clear();
  for (const NodeId id : faulty_nodes_) {
    if (const auto& disk = group_.get_node(id).get_disk()) backups_.try_emplace(id, *disk);
  }
}

void FaultInjector::run_round(DiskFaultProfile profile) {
  log_info("event=round_started profile={}", static_cast<int>(profile));
  profile_ = profile;
  is_injecting_ = true;
  plan_round();
  if (group_.supports_pairings() && group_.find_leader() != NodeId{}) {
    group_.get_node(group_.find_leader()).call_replica([](Replica& replica, MonotonicTime now) {
      (void)replica.propose_format(kPairingVersion, now);
    });
    group_.run_for(100ms);
    group_.isolate_node(draw_nodes(1).front());
    group_.run_for(group_.draw_duration(500ms, 1500ms));
  }
  generate_load(++load_generation_);
  // Most protocol states last only for one write, so some faults are timed by the writes.
  const int write_fault_percent = group_.draw_element({0, 5, 20, 40});
  group_.on_state_write = [=, this](NodeId id, const format::DurableState& state) {
    const format::DurableState& previous = group_.get_node(id).get_disk()->state;
    if (state.view == previous.view && state.log_view == previous.log_view) return;
    if (!group_.draw_percent(write_fault_percent)) return;
    const Duration delay = group_.draw_duration(200us, 10 * group_.options.max_write_time);
    group_.schedule_event(group_.get_time() + delay, [this, id] { inject_fault(id); });
  };
  const MonotonicTime end_time = group_.get_time() + group_.draw_duration(1100ms, 6s);
  while (group_.get_time() < end_time) {
    group_.run_for(group_.draw_duration(200us, 800ms));
    inject_fault(draw_node());
  }
  stop_faults();
}

// Every node that believes that it leads gets requests.
void FaultInjector::generate_load(std::uint64_t generation) {
  if (generation != load_generation_) return;
  for (const SimulatedNode& node : group_.nodes) {
    group_.propose_command(node.get_id(), group_.draw_percent(2) ? 200 : group_.draw_integer(4));
  }
  if (group_.draw_percent(5)) group_.get_node(draw_node()).write_checkpoint();
  // A long gap lets the replicas become quiescent.
  const Duration gap = group_.draw_integer(200) == 0 ? 1s : group_.draw_duration(100us, 100ms);
  group_.schedule_event(group_.get_time() + gap, [=, this] { generate_load(generation); });
}

void FaultInjector::inject_fault(NodeId id) {
  if (!is_injecting_) return;
  SimulatedNode& node = group_.get_node(id);
  const std::uint64_t choice = group_.draw_integer(100);
  log_info("event=fault_injected target={} choice={}", id, choice);
  if (choice < 30) {
    crash_node(id);
  } else if (choice < 33) {
    for (const SimulatedNode& other : group_.nodes) crash_node(other.get_id());
  } else if (choice < 39) {
    node.pause_process(group_.draw_duration(10ms, 2s));
  } else if (choice < 45) {
    node.stall_disk(group_.draw_duration(10ms, 2s));
  } else if (choice < 50) {
    if (node.get_disk()) backups_.insert_or_assign(id, *node.get_disk());
  } else if (choice < 75) {
    inject_network_fault(id);
  } else {
    perform_operation(id);
  }
}

void FaultInjector::inject_network_fault(NodeId id) {
  GroupOptions& options = group_.options;
  switch (group_.draw_integer(8)) {
    case 0:
      group_.isolate_node(id);
      break;
    case 1:
      for (int count = 0; count < 3; ++count)
        group_.blocked_links.insert({draw_node(), draw_node()});
      break;
    case 2:
      options.loss_percent = group_.draw_element({0, 2, 20});
      options.reorder_percent = group_.draw_element({0, 5, 40});
      options.duplicate_percent = group_.draw_element({0, 5, 40});
      break;
    case 3:
      group_.blocked_frame_types = {
          group_.draw_element({Prepare::kFrameType, PrepareOk::kFrameType, Entries::kFrameType})};
      break;
    case 4:
      // The peers suspect the node at once while it continues in its view.
      group_.isolate_node(id);
      if (group_.draw_percent(50)) group_.get_node(id).pause_process(group_.draw_duration(1s, 4s));
      for (SimulatedNode& node : group_.nodes) {
        node.call_replica(
            [&](Replica& replica, MonotonicTime now) { replica.handle_peer_reset(id, now); });
      }
      break;
    default:
      group_.blocked_links.clear();
      group_.blocked_frame_types.clear();
  }
}

void FaultInjector::perform_operation(NodeId id) {
  const NodeId leader = group_.find_leader();
  if (leader == NodeId{} || group_.draw_percent(25)) {
    group_.get_node(id).call_replica([&](Replica& replica, MonotonicTime now) {
      replica.set_willing_to_lead(group_.draw_percent(50), now);
    });
    return;
  }
  group_.get_node(leader).call_replica([&](Replica& replica, MonotonicTime now) {
    if (group_.draw_percent(60)) {
      replica.start_handover(id, now);
    } else {
      const FormatVersion highest = group_.options.replica.readable_versions.max;
      (void)replica.propose_format(highest - 1 + group_.draw_integer(2), now);
    }
  });
}

void FaultInjector::crash_node(NodeId id) {
  SimulatedNode& node = group_.get_node(id);
  if (group_.draw_percent(70)) {
    group_.kill_process(id);
  } else {
    node.crash_process(/*keeps_witness=*/!has_reboots_);
  }
  if (group_.supports_pairings() && group_.draw_percent(20)) ++group_.registration_versions[id];
  if (node.get_disk() && group_.draw_percent(70)) damage_disk(id, node.get_disk());
  group_.schedule_event(group_.get_time() + group_.draw_duration(200us, 1500ms),
                        [&node] { node.start_process(); });
}

void FaultInjector::damage_disk(NodeId id, std::optional<DiskImage>& disk) {
  using enum DiskFaultProfile;
  const bool is_faulty = std::ranges::count(faulty_nodes_, id) > 0;
  const bool is_destructive =
      profile_ == kUnlimited || (profile_ == kMinority && is_faulty && group_.draw_percent(50));
  if (is_destructive && group_.draw_percent(30)) {
    log_info("event=disk_wiped target={}", id);
    disk.reset();
  } else if (is_destructive) {
    const int percent = group_.draw_element({5, 50, 100});
    disk->damage_entries([&](const format::Entry&) { return group_.draw_percent(percent); });
  } else if (profile_ == kScatteredHoles && group_.target_nodes.size() > 1) {
    disk->damage_entries([&](const format::Entry& entry) {
      return entry.op.value % group_.nodes.size() == id.value - 1 &&
             group_.checker.is_committed(entry.get_id());
    });
  } else if (profile_ == kUndetectedRollback && is_faulty) {
    restore_disk(id, disk);
  } else if (profile_ == kUndetectedRollback && group_.draw_percent(20)) {
    disk->damage_tail(0);
  } else if (profile_ == kUndecidableTails || (profile_ == kMinority && is_faulty)) {
    std::size_t max_count = is_faulty ? 20 : 0;
    if (profile_ == kUndecidableTails) {
      // Such a group would also wait for a lost entry that only one durable record names.
      const auto recorded = std::find_if(
          disk->wal.rbegin(), disk->wal.rend(),
          [&](const format::Entry& entry) { return entry.op <= disk->state.log_head.op; });
      max_count = std::min<std::size_t>(max_count, recorded - disk->wal.rbegin());
    }
    disk->damage_tail(group_.draw_integer(max_count + 1));
    if (is_faulty && group_.draw_percent(50)) restore_disk(id, disk);
  }
}

void FaultInjector::restore_disk(NodeId id, std::optional<DiskImage>& disk) {
  const auto backup = backups_.find(id);
  if (backup == backups_.end()) return;
  // No other member can tell a group of one what it has forgotten, so it must never resume.
  const format::Membership& old_membership = backup->second.state.membership;
  const bool can_rejoin = profile_ == DiskFaultProfile::kMinority &&
                          old_membership.epoch < disk->state.membership.epoch;
  if ((old_membership.members.size() == 1 && !can_rejoin) ||
      (profile_ != DiskFaultProfile::kMinority &&
       backup->second.state.identity != disk->state.identity)) {
    return;
  }
  log_info("event=disk_restored target={} view={}", id, backup->second.get_view());
  std::vector<format::Entry> wal = std::move(disk->wal);
  disk = backup->second;
  // Only the durable record and the checkpoint are old.
  if (profile_ == DiskFaultProfile::kMinority && group_.draw_percent(30))
    disk->wal = std::move(wal);
  group_.get_node(id).discard_witness();
  group_.checker.forget_acted_view(disk->state.identity);
  if (profile_ != DiskFaultProfile::kUndetectedRollback) disk->state.damage.is_restored = true;
}

void FaultInjector::stop_faults() {
  log_info("event=faults_stopped");
  is_injecting_ = false;
  group_.on_state_write = nullptr;
  group_.blocked_links.clear();
  group_.blocked_frame_types.clear();
  GroupOptions& options = group_.options;
  options.loss_percent = options.reorder_percent = options.duplicate_percent = 0;
  const int percent = group_.draw_element({25, 50, 100});
  for (SimulatedNode& node : group_.nodes) {
    node.start_process();
    for (const NodeId id : faulty_nodes_) {
      if (group_.draw_percent(percent)) group_.blocked_links.insert({id, node.get_id()});
      if (group_.draw_percent(percent)) group_.blocked_links.insert({node.get_id(), id});
    }
  }
  attest_waiting_disks(load_generation_);
}

bool FaultInjector::has_intact_majority() const {
  return profile_ == DiskFaultProfile::kNone || profile_ == DiskFaultProfile::kMinority;
}

// The operator acts only where a machine has rebooted or a pairing can exist, no disk is old, and
// the status asks for it.
void FaultInjector::attest_waiting_disks(std::uint64_t generation) {
  if (generation != load_generation_ || !(has_reboots_ || group_.supports_pairings()) ||
      !has_intact_majority())
    return;
  for (SimulatedNode& node : group_.nodes) {
    const Replica* replica = node.get_replica();
    if (replica != nullptr && replica->get_status().awaits_freshness) node.attest_disk();
  }
  group_.schedule_event(group_.get_time() + 1s, [=, this] { attest_waiting_disks(generation); });
}

}  // namespace vrlog::vsr
