#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "disk_image.h"
#include "vsr/node_monitor.h"
#include "vsr/replica.h"

namespace vrlog::vsr {

class SimulatedGroup;

// The host and the disk of one replica.
class SimulatedNode final : private Effects {
 public:
  SimulatedNode(SimulatedGroup& group, NodeId id) : group_(group), id_(id) {}

  NodeId get_id() const { return id_; }
  // Null while the process is down or the node has no replica.
  Replica* get_replica() const { return replica_.get(); }
  // Change it only while the process is down.
  std::optional<DiskImage>& get_disk() { return disk_; }

  void start_process(bool is_new = false);
  // A random prefix of the incomplete writes becomes durable. Unless keeps_witness, the machine
  // reboots.
  void crash_process(bool keeps_witness = false);
  void discard_witness() { witness_ = {}; }
  void attest_disk() { call_replica(std::mem_fn(&Replica::confirm_freshness)); }
  void pause_process(Duration duration);
  void stall_disk(Duration duration);
  void write_checkpoint();
  // An empty frame stands for a heartbeat bundle without this group.
  void receive_frame(NodeId sender, const format::Frame& frame, bool is_bundled);

  // Calls action with the replica and the time, unless the process is down or paused, and then
  // applies the committed entries.
  void call_replica(absl::FunctionRef<void(Replica&, MonotonicTime)> action);
  // Runs event at time or when a pause ends, unless the replica is destroyed first.
  void schedule_event(MonotonicTime time, std::function<void()> event);

  // The node's metadata precedes the finalize to kPairingVersion.
  bool has_missed_finalize = false;

 private:
  struct StateWrite {
    format::DurableState state;
    // The number of entries that must be durable first.
    std::uint64_t entry_count = 0;
  };

  // What outlives the process, but not the machine.
  struct Witness {
    bool is_fresh = false;
    format::EntryId commit;
  };

  void send_frame(NodeId node, const Buffer& frame) override;
  void write_entry(const format::Entry& entry) override;
  void write_state(const format::DurableState& state) override;
  void request_state_transfer(NodeId donor) override;
  bool has_node_failed(NodeId node) override { return monitor_->has_node_failed(node); }

  MonotonicTime draw_write_time(MonotonicTime earliest, int write_count);
  void confirm_current_epoch();
  void persist_entries(std::uint64_t total_count);
  void persist_state(const format::DurableState& state);
  void handle_tick(std::uint64_t tick_index);
  void supply_metadata(Replica& replica, MonotonicTime now);
  void reconcile_replica();
  void reconcile_membership(Replica& replica, MonotonicTime now);
  void replace_disk(std::optional<DiskImage> disk);

  SimulatedGroup& group_;
  const NodeId id_;
  std::optional<DiskImage> disk_;
  Witness witness_;
  std::unique_ptr<Replica> replica_;
  std::optional<NodeMonitor> monitor_;
  bool is_active_ = false;
  bool is_running_ = false;
  std::uint64_t boot_id_ = 0;
  MonotonicTime resume_time_;
  bool is_transferring_ = false;

  MonotonicTime stall_end_time_;
  MonotonicTime last_entry_time_;
  std::deque<format::Entry> pending_entries_;
  std::uint64_t durable_entry_count_ = 0;
  std::optional<StateWrite> pending_state_;
  std::map<Op, AppliedState> checkpoint_files_;
};

}  // namespace vrlog::vsr
