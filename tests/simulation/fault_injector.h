#pragma once

#include "cluster.h"
#include "disk_faults.h"

namespace vrlog::simulation {

// Each seed enables a random subset of its profile's kinds of fault, so that rare combinations are
// dense in some seeds.
class FaultInjector {
 public:
  FaultInjector(environment::World& world, const Plan& plan, Cluster& cluster, Task append_batches);

  // Precedes the creation of the topic.
  void delay_founder();
  void inject_fault();
  // Runs the world until every fault has ended.
  void end_faults();
  // Runs the world until a decommission that was requested is complete.
  void finish_decommission();
  bool may_have_sole_replica() const { return may_have_sole_replica_; }

 private:
  void add_fault(std::string_view name, int weight, Function<void(SimulatedNode&)> inject);
  void add_process_faults();
  void add_network_faults();
  void add_disk_faults();
  void add_transient_faults();
  void add_volume_faults();
  void add_damage_faults();
  void add_admin_operations();

  Duration choose_duration();
  // Makes end_faults wait for duration from now, and returns duration.
  Duration extend_faults(Duration duration);
  void set_link_blocked(const environment::Machine& source, const environment::Machine& destination,
                        bool is_blocked);
  void block_links();
  void inject_gray_failure(environment::Machine& machine);
  void set_isolated(const SimulatedNode& node, bool is_isolated);
  void isolate_node(const SimulatedNode& node);
  void damage_only_witness(absl::FunctionRef<void()> inject);
  void schedule_repair(Task repair);
  std::uint32_t choose_member_count();
  void move_partition(std::uint64_t partition);
  void retarget_move(std::uint64_t partition);
  void crash_node(SimulatedNode& node, bool is_power_loss);
  void cut_power_of_all(std::optional<environment::PowerLossMode> special_mode);
  std::vector<std::uint32_t> choose_node_ids(std::size_t count);

  struct Fault {
    std::string_view name;
    Function<void(SimulatedNode&)> inject;
  };

  environment::World& world_;
  environment::Random& random_;
  const Plan& plan_;
  Cluster& cluster_;
  Task append_batches_;
  UnreliableDisk unreliable_disk_;
  std::deque<Fault> faults_;
  // A fault appears as often as its weight.
  std::vector<Fault*> choices_;
  std::map<std::pair<std::string, std::string>, int> block_counts_;
  std::set<std::string> slow_hosts_;
  // When the last temporary fault ends.
  Duration end_time_{};
  std::uint32_t replica_count_;
  bool may_have_sole_replica_ = false;
  SimulatedNode* decommissioned_node_ = nullptr;
};

}  // namespace vrlog::simulation
