#pragma once

#include "safety_checker.h"
#include "scheduler.h"
#include "simulated_node.h"

namespace vrlog::vsr {

inline constexpr GroupId kTestGroup{.topic = kFirstUserTopic, .partition = 7};
inline constexpr FormatVersion kPairingVersion = get_first_version(Feature::kPairings);

struct GroupOptions {
  std::uint64_t seed = 1;
  // Nodes 1 to member_count found the group, and node 1 leads view 0.
  std::uint32_t member_count = 3;
  std::uint32_t spare_count = 0;
  // The protocol's layouts are equal in both versions, which is enough to exercise kSetFormat.
  ReplicaOptions replica{.readable_versions = {.max = FormatVersion{2}}};
  std::size_t cache_size = 1 << 20;
  std::uint32_t apply_pause_percent = 0;
  Duration min_write_time = 200us;
  Duration max_write_time = 200us;
  Duration min_network_delay = 50us;
  Duration max_network_delay = 50us;
  std::uint32_t loss_percent = 0;
  // Such a frame is delayed by up to two seconds, and later frames overtake it.
  std::uint32_t reorder_percent = 0;
  std::uint32_t duplicate_percent = 0;
};

// The nodes of one group, the network between them, and the control group's assignment.
// Set VRLOG_VSR_TRACE to print the replicas' log lines.
class SimulatedGroup : public Scheduler {
 public:
  explicit SimulatedGroup(const GroupOptions& initial_options);
  ~SimulatedGroup();

  SimulatedNode& get_node(NodeId id) { return nodes.at(id.value - 1); }
  Replica& get_replica(NodeId id) { return *get_node(id).get_replica(); }
  // Returns the node that leads the highest view, or NodeId{}.
  NodeId find_leader() const;
  // Only the target nodes have replicas, and each is a member that has applied every entry.
  bool is_converged();
  std::string describe_replicas() const;

  void run_for(Duration duration);
  // Returns nothing if the replica on node cannot propose.
  std::optional<format::EntryId> propose_command(NodeId node, std::uint32_t offset_count = 1);
  // Proposes entries on the leader until one is committed.
  bool commit_command(Duration timeout);

  // Crashes the process and resets its connections. The machine stays up.
  void kill_process(NodeId id);
  void isolate_node(NodeId id);
  void send_frame(NodeId sender, NodeId receiver, const format::Frame& frame,
                  bool is_bundled = false);

  void set_current_node(NodeId id) { current_node_ = id; }
  void suspend_trimming(MonotonicTime end_time) { trim_time_ = std::max(trim_time_, end_time); }
  bool supports_pairings() const {
    return options.replica.readable_versions.max == kPairingVersion;
  }
  bool is_transferring() const { return get_time() < trim_time_; }

  GroupOptions options;
  format::Membership reported_membership;
  std::vector<NodeId> target_nodes;
  bool allows_new_incarnations = true;
  // The part of the control group's metadata that a pairing depends on.
  FormatVersion target_version = kPairingVersion;
  std::map<NodeId, std::uint64_t> registration_versions;
  // No node has any registration, its own included.
  bool has_outdated_metadata = false;
  SafetyChecker checker;
  std::deque<SimulatedNode> nodes;
  // Pairs of (sender, receiver) whose frames are lost.
  std::set<std::pair<NodeId, NodeId>> blocked_links;
  std::set<format::FrameType> blocked_frame_types;
  // It runs inside a Replica's call, so it may only schedule events.
  std::function<void(NodeId, const format::DurableState&)> on_state_write;

 private:
  MonotonicTime draw_delivery_time(NodeId sender, NodeId receiver);

  std::map<std::pair<NodeId, NodeId>, MonotonicTime> last_delivery_times_;
  MonotonicTime trim_time_;
  NodeId current_node_;
};

}  // namespace vrlog::vsr
