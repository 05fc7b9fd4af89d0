#include "simulated_node.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "format/features.h"
#include "node/schemas.h"
#include "storage/superseded_replicas.h"

namespace vrlog::simulation {
namespace {

// The supervisor kills a process that takes longer to stop.
constexpr Duration kStopTimeout = 3s;

bool has_unreadable_sector(const environment::FileSystem& files) {
  return std::ranges::any_of(files.list_files(), [&](const std::string& path) {
    return !files.find_inode(path)->unreadable_sectors.empty();
  });
}

}  // namespace

FormatVersion get_old_version(const node::NodeOptions& new_build_options) {
  const FormatVersion version = new_build_options.format_versions.max - 1;
  return new_build_options.data_directories.empty()
             ? version
             : std::max(version, get_first_version(Feature::kVolumes));
}

SimulatedNode::SimulatedNode(environment::Machine& machine, node::NodeOptions options,
                             std::size_t shard_count, LogChecker& logs)
    : machine_(machine),
      scheduler_(machine.get_scheduler()),
      options_(std::move(options)),
      shard_count_(shard_count),
      disk_observer_(options_.node_id, logs) {
  for (const std::string& path : options_.list_data_directories())
    machine_.get_file_system().create_directories(path);
  options_.frontend_count = options_.node_id.value % 2;
  options_.can_add_frontends = true;
  install_build(Build::kNew);
}

// This replaces a fallback that no boot has tried yet. As in node::NodeRuntime, the configured
// count is followed by all fallbacks.
void SimulatedNode::set_shard_count(std::size_t shard_count) {
  shard_count_ = shard_count;
  fallback_count_ = 0;
  options_.may_omit_volumes = false;
}

void SimulatedNode::install_build(Build build) {
  options_.build_id = build == Build::kOld ? "old" : "new";
  options_.format_versions.min =
      build == Build::kNext ? new_build_versions_.max : new_build_versions_.min;
  options_.format_versions.max = build == Build::kOld ? old_version_ : new_build_versions_.max;
}

void SimulatedNode::post_call(Function<void(node::Node&)> call) {
  if (!is_running()) return;
  process_->get_loop().post_task([node = node_, call = std::move(call)]() mutable { call(*node); });
}

void SimulatedNode::supervise_process() {
  // A predecessor can reach kStopTimeout before it has passed on its connections.
  if (is_running() && predecessor_ != nullptr && !predecessor_->is_alive()) accept_clients();
  if (is_running() || is_retired_ || scheduler_.get_elapsed_time() < restart_time_) return;
  machine_.kill_processes();
  boot_process();
  accept_clients();
}

void SimulatedNode::set_downtime(Duration downtime) {
  restart_time_ = scheduler_.get_elapsed_time() + downtime;
  scheduler_.schedule_event(downtime, [this] { supervise_process(); });
}

Result<storage::DataDirectory> SimulatedNode::inspect_directory() {
  const absl::Cleanup resume_faults = [this, faults = std::exchange(transient_faults_, {})] {
    transient_faults_ = faults;
  };
  storage::VolumeSet volumes =
      TRY(storage::inspect_volumes(process_->get_loop().get_disk(),
                                   {.support = node::make_format_support(booted_versions_),
                                    .should_lock = false,
                                    .volatile_memory = &get_volatile_memory()},
                                   options_.list_data_directories()));
  volume_failures_ = volumes.failures;
  inactive_replicas_.clear();
  storage::SupersededReplicas superseded = storage::find_superseded_replicas(volumes.directories);
  std::vector<storage::RecoveredShard> shards;
  for (storage::DataDirectory& directory : volumes.directories) {
    for (storage::RecoveredShard& shard : directory.shards) {
      const auto is_superseded = [&](const storage::RecoveredReplica& replica) {
        return std::ranges::count(superseded[directory.options.path], replica.group,
                                  &storage::SupersededReplica::group) > 0;
      };
      for (const storage::RecoveredReplica& replica : shard.replicas) {
        if (is_superseded(replica) && replica.is_usable())
          inactive_replicas_[{directory.options.path, replica.group}] = replica;
      }
      std::erase_if(shard.replicas, is_superseded);
      shards.push_back(std::move(shard));
    }
  }
  volumes.directories.front().shards = std::move(shards);
  return std::move(volumes.directories.front());
}

void SimulatedNode::replace_volume(const std::string& path) {
  environment::FileSystem& files = machine_.get_file_system();
  files.wipe_directory(path);
  files.create_inode(files.find_location(path + "/formatting"), false);
}

void SimulatedNode::wipe_directories() {
  for (const std::string& path : options_.list_data_directories())
    machine_.get_file_system().wipe_directory(path);
  failing_path_.clear();
}

std::map<GroupId, storage::RecoveredReplica> SimulatedNode::read_usable_replicas() {
  std::map<GroupId, storage::RecoveredReplica> replicas;
  const storage::DataDirectory directory = inspect_directory().value_or(storage::DataDirectory{});
  for (const storage::RecoveredShard& shard : directory.shards) {
    for (const storage::RecoveredReplica& replica : shard.replicas) {
      if (replica.is_usable() &&
          !checkpoints_lost_at_boot_.contains({replica.group, replica.state->identity})) {
        replicas[replica.group] = replica;
      }
    }
  }
  return replicas;
}

bool SimulatedNode::lacks_format_level(SimulatedNode& peer) const {
  const Result<storage::DataDirectory> directory = peer.inspect_directory();
  return directory && directory->node.format_level > booted_versions_.max;
}

void SimulatedNode::record_lost_checkpoints(const storage::DataDirectory& directory) {
  checkpoints_lost_at_boot_.clear();
  for (const storage::RecoveredShard& shard : directory.shards) {
    for (const storage::RecoveredReplica& replica : shard.replicas) {
      if (replica.state && replica.is_checkpoint_lost)
        checkpoints_lost_at_boot_.emplace(replica.group, replica.state->identity);
    }
  }
}

// Boots with only volume A, only B, and only A again roll the node back: B has replaced the DiskId
// of A, and A lists no absent volume, so only a peer can detect it.
void SimulatedNode::record_booted_volumes(const storage::DataDirectory& directory) {
  std::set<std::string> paths;
  for (const std::string& path : options_.list_data_directories()) {
    if (!volume_failures_.contains(path)) paths.insert(path);
  }
  if (paths == booted_paths_) return;
  has_replaced_disk_id_ =
      !booted_paths_.empty() && directory.node.volumes.records.size() <= paths.size() &&
      std::ranges::none_of(paths, [&](const auto& path) { return booted_paths_.contains(path); });
  booted_paths_ = std::move(paths);
}

void SimulatedNode::check_witnesses(const storage::DataDirectory& directory) const {
  CHECK(!has_booted_since_power_on_ || !disk_observer_.is_intact() ||
            std::ranges::all_of(directory.shards, &storage::RecoveredShard::is_current),
        "node={} has no proof for an intact disk, although its machine stayed up", get_id());
}

void SimulatedNode::boot_process() {
  has_booted_since_power_on_ &= machine_.is_powered();
  log_info("event=simulator_boots node={} is_reboot={}", get_id(), !machine_.is_powered());
  const std::size_t loop_count = shard_count_ + options_.frontend_count;
  process_ = &machine_.start_process(loop_count + 1);
  loop_pool_ = &process_->own_object(
      std::make_unique<SimulatedLoopPool>(scheduler_, process_->get_loops(), loop_count));
  node_ = nullptr;
  is_stopping_ = is_accepting_ = false;
  ++boot_number_;
  booted_versions_ = options_.format_versions;
  const Result<storage::DataDirectory> directory = inspect_directory();
  if (directory) {
    disk_observer_.observe_boot(*directory, inactive_replicas_);
    check_witnesses(*directory);
    record_lost_checkpoints(*directory);
    // A change of the shard count keeps the proofs only if it is not interrupted.
    has_booted_since_power_on_ &= directory->node.shard_count == shard_count_;
  } else if (directory.error().code != ErrorCode::kUnsupportedVersion) {
    // The operator follows the advice of the error.
    const ErrorCode code = directory.error().code;
    const bool has_read_fault =
        !failing_path_.empty() || has_unreadable_sector(machine_.get_file_system());
    CHECK(!disk_observer_.is_intact() &&
              (code == ErrorCode::kRefused || (code == ErrorCode::kIo && has_read_fault)),
          "node={} cannot boot: {}", get_id(), directory.error().message);
    wipe_directories();
  }
  const std::uint64_t mutation_count = machine_.get_mutation_count();
  auto node = node::Node::boot_node(options_, loop_pool_->list_started_loops(), *this);
  if (!process_->is_alive()) return;
  if (node) {
    if (directory) {
      disk_observer_.observe_boot_end(*directory);
      record_booted_volumes(*directory);
    }
    has_booted_since_power_on_ = true;
    fallback_count_ = 0;
    options_.may_omit_volumes = false;
    node_ = &process_->own_object(*std::move(node));
  } else if (node.error().code == ErrorCode::kFailedPrecondition) {
    // node::NodeRuntime tries the same fallbacks, and exits after the last one.
    const auto faults = std::exchange(transient_faults_, {});
    const auto fallbacks = storage::list_shard_count_fallbacks(
        process_->get_loop().get_disk(),
        {.support = node::make_format_support(options_.format_versions)},
        options_.list_data_directories());
    transient_faults_ = faults;
    CHECK(fallback_count_ < fallbacks.size(), "node={} cannot boot: {}", get_id(),
          node.error().message);
    shard_count_ = fallbacks[fallback_count_].shard_count;
    options_.may_omit_volumes = fallbacks[fallback_count_++].may_omit_volumes;
    process_->interrupt_process();
  } else {
    const ErrorCode code = node.error().code;
    CHECK(code == ErrorCode::kIo || code == ErrorCode::kNoSpace ||
              machine_.get_mutation_count() == mutation_count,
          "promise 4: node={} changed its disk in a refused boot", get_id());
    stop_node(node.error());
  }
}

void SimulatedNode::accept_clients() {
  if (std::exchange(is_accepting_, true)) return;
  post_call([this](node::Node& node) {
    const Result<> result = node.start_accepting_clients();
    CHECK(result, "node={}: {}", get_id(), result.error().message);
  });
}

void SimulatedNode::stop_node(const Error& error) {
  if (!process_->is_alive()) return;
  log_info("event=simulator_sees_exit node={} reason={:?}", get_id(), error.message);
  is_retired_ = is_decommissioning_ && error.code == ErrorCode::kRefused;
  const bool is_rollback_refused = is_rollback_refusal_allowed_ &&
                                   error.code == ErrorCode::kUnsupportedVersion &&
                                   booted_versions_ != new_build_versions_;
  if (is_rollback_refused) install_build(Build::kNew);
  // An empty or truncated directory needs space to boot.
  const bool needs_space =
      error.code == ErrorCode::kNoSpace && node_ == nullptr && !disk_observer_.is_intact();
  const bool needs_restart =
      error.code == ErrorCode::kRestartRequired && std::exchange(has_replaced_disk_id_, false);
  CHECK(is_retired_ || is_rollback_refused || needs_space || needs_restart ||
            allowed_errors_.contains(error.code),
        "node={} stopped: {}", get_id(), error.message);
  process_->interrupt_process();
}

void SimulatedNode::pause_process(Duration duration) {
  if (!is_running()) return;
  process_->set_paused(true);
  scheduler_.schedule_event(duration, [process = process_] { process->set_paused(false); });
}

void SimulatedNode::release_storage(bool has_successor, Function<void(node::Node&)> on_released) {
  if (!is_accepting_ || std::exchange(is_stopping_, true)) return;
  if (options_.replica.cold_start_quorum == vsr::ColdStartQuorum::kStrict)
    scheduler_.schedule_event(kStopTimeout, [process = process_] { process->kill_process(); });
  post_call([has_successor, on_released = std::move(on_released)](node::Node& node) mutable {
    node.prepare_forwarding([] {});
    node.drain_primaries(
        1s, [&node, has_successor, on_released = std::move(on_released)](const Result<>&) mutable {
          if (!has_successor) node.redirect_clients();
          node.release_storage(
              [&node, on_released = std::move(on_released)]() mutable { on_released(node); });
        });
  });
}

void SimulatedNode::stop_gracefully(Duration downtime) {
  release_storage(false, [this, downtime](node::Node& node) {
    node.export_connections([](node::ExportedConnection) {},
                            [this, downtime, process = process_] {
                              process->kill_process();
                              set_downtime(downtime);
                            });
  });
}

void SimulatedNode::replace_process() {
  environment::Process* predecessor = process_;
  auto pass_connection = [this](node::ExportedConnection connection) {
    if (!is_running()) return;
    process_->adopt_socket(*connection.socket);
    post_call([connection = std::move(connection)](node::Node& successor) mutable {
      successor.import_connection(std::move(connection));
    });
  };
  release_storage(true, [this, predecessor, pass_connection](node::Node& node) {
    scheduler_.schedule_event(1ms, [this, predecessor, pass_connection, &node] {
      if (!predecessor->is_alive()) return;
      predecessor_ = predecessor;
      boot_process();
      predecessor->get_loop().post_task([this, predecessor, pass_connection, &node] {
        node.export_connections(pass_connection, [this, predecessor] {
          predecessor->kill_process();
          accept_clients();
        });
      });
    });
  });
}

}  // namespace vrlog::simulation
