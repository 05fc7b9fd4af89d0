#pragma once

#include "disk_observer.h"
#include "message_checker.h"
#include "node/node.h"
#include "simulated_loop_pool.h"
#include "storage/volume_set.h"
#include "transient_faults.h"

namespace vrlog::simulation {

// The old build lacks the plan's highest format version, and the next build has no other.
enum class Build : std::uint8_t { kOld, kNew, kNext };

// Returns the highest version of the old build, which must support the node's data directories.
FormatVersion get_old_version(const node::NodeOptions& new_build_options);

// A machine, and the supervisor that restarts its node whenever the process has ended.
class SimulatedNode final : private node::NodeEnvironment {
 public:
  SimulatedNode(environment::Machine& machine, node::NodeOptions options, std::size_t shard_count,
                LogChecker& logs);
  ~SimulatedNode() override { machine_.kill_processes(); }

  NodeId get_id() const { return options_.node_id; }
  Sender get_sender() const { return {get_id(), boot_number_, restore_count_}; }
  void count_restore() {
    ++restore_count_;
    disk_observer_.observe_restore();
  }
  environment::Machine& get_machine() const { return machine_; }
  DiskObserver& get_disk_observer() { return disk_observer_; }
  TransientFaults& get_transient_faults() { return transient_faults_; }
  // Changes apply from the next boot.
  node::NodeOptions& get_options() { return options_; }
  bool is_running() const { return node_ != nullptr && process_->is_alive(); }
  // Returns the replicas that a boot could open now, except those whose checkpoint the last boot
  // could not read. Requires is_running().
  std::map<GroupId, storage::RecoveredReplica> read_usable_replicas();
  // Whether the running build lacks the format level on the disk of peer. Both nodes must run.
  bool lacks_format_level(SimulatedNode& peer) const;

  // Runs call on the node's first event loop, unless the process ends first.
  void post_call(Function<void(node::Node&)> call);
  // Boots the node if it is down and its downtime is over.
  void supervise_process();
  void set_downtime(Duration downtime);
  void pause_process(Duration duration);
  // SIGTERM.
  void stop_gracefully(Duration downtime);
  // As `vrlog node upgrade` does: a new process takes over the disk and the client connections.
  void replace_process();

  // Every disk operation below this data directory fails, unless it is empty.
  const std::string& get_failing_path() const { return failing_path_; }
  void set_failing_path(std::string path) { failing_path_ = std::move(path); }
  void wipe_directories();
  // As `vrlog node add-disk` on a new disk. The node must not be using the old one.
  void replace_volume(const std::string& path);
  // Those that the last inspection could not read.
  const storage::VolumeFailures& get_volume_failures() const { return volume_failures_; }

  // These apply from the next boot.
  void set_shard_count(std::size_t shard_count);
  void install_build(Build build);
  // While allowed, an old build that is refused is replaced by the new one.
  void allow_rollback_refusal(bool is_allowed) { is_rollback_refusal_allowed_ = is_allowed; }
  // From now on the node may stop or fail to boot with this error. Any other stop is a failure.
  void allow_error(ErrorCode code) { allowed_errors_.insert(code); }
  // From now on a refusal keeps the node down.
  void mark_decommissioning() { is_decommissioning_ = true; }

 private:
  // Returns the first volume, with the shards of all. It reads with the build of the last boot.
  Result<storage::DataDirectory> inspect_directory();
  void check_witnesses(const storage::DataDirectory& directory) const;
  void record_lost_checkpoints(const storage::DataDirectory& directory);
  void record_booted_volumes(const storage::DataDirectory& directory);
  void boot_process();
  void accept_clients();
  void release_storage(bool has_successor, Function<void(node::Node&)> on_released);
  void stop_node(const Error& error) override;
  node::LoopPool* get_loop_pool() override { return loop_pool_; }
  io::VolatileMemory& get_volatile_memory() override { return machine_.get_memory(); }

  environment::Machine& machine_;
  environment::Scheduler& scheduler_;
  node::NodeOptions options_;
  std::size_t shard_count_;
  DiskObserver disk_observer_;
  TransientFaults transient_faults_;
  environment::Process* process_ = nullptr;
  // The process that the last takeover has replaced.
  environment::Process* predecessor_ = nullptr;
  SimulatedLoopPool* loop_pool_ = nullptr;
  node::Node* node_ = nullptr;
  std::uint32_t boot_number_ = 0;
  std::uint32_t restore_count_ = 0;
  format::VersionRange booted_versions_;
  format::VersionRange new_build_versions_ = options_.format_versions;
  FormatVersion old_version_ = get_old_version(options_);
  std::string failing_path_;
  storage::VolumeFailures volume_failures_;
  InactiveReplicas inactive_replicas_;
  // How many fallbacks have been chosen since the last successful boot or set_shard_count.
  std::size_t fallback_count_ = 0;
  // The working data directories of the last completed boot.
  std::set<std::string> booted_paths_;
  Duration restart_time_{};
  std::set<ErrorCode> allowed_errors_;
  std::set<std::pair<GroupId, format::Member>> checkpoints_lost_at_boot_;
  bool has_booted_since_power_on_ = false;
  // Allows one stop with kRestartRequired.
  bool has_replaced_disk_id_ = false;
  bool is_accepting_ = false;
  bool is_stopping_ = false;
  bool is_decommissioning_ = false;
  bool is_rollback_refusal_allowed_ = false;
  bool is_retired_ = false;
};

}  // namespace vrlog::simulation
