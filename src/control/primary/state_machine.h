#pragma once

#include <deque>

#include "control/metadata.h"
#include "control/stored_types.h"
#include "vsr/state_machine.h"

namespace vrlog::control {

// The applied state of a replica of the control group.
class ControlState {
 public:
  const ClusterMetadata& get_metadata() const { return metadata_; }
  // The group's format version changes to version.
  void clear_newer_witnesses(FormatVersion version);
  const std::map<NodeId, WalWitness>& get_witnesses() const { return witnesses_; }

  Result<> apply_command(Command command);
  // Returns what brings a copy at version up to date: recent deltas, or else a snapshot.
  std::vector<MetadataDelta> list_deltas(MetadataVersion version) const;

 private:
  ClusterMetadata metadata_;
  std::map<NodeId, WalWitness> witnesses_;
  // The last deltas. Backups keep them too, so that a failover sends no snapshots.
  std::deque<MetadataDelta> history_;
  std::size_t history_record_count_ = 0;
  // The version that preceded the last revert.
  MetadataVersion last_unreverted_version_;
};

class ControlStateMachine final : public vsr::StateMachine {
 public:
  // The Agent, which runs a Primary between start_primary and stop_primary.
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void start_primary(const ControlState& state, vsr::StateMachineHost& host) = 0;
    virtual void stop_primary() = 0;
    virtual void handle_primary_tick() = 0;
  };

  ControlStateMachine(vsr::StateMachineHost& host, Listener& listener)
      : host_(host), listener_(listener) {}
  ~ControlStateMachine() override { stop_leading(); }

  Result<> apply_entry(const format::Entry& entry) override;
  Buffer save_snapshot(FormatVersion version) const override;
  Result<> load_snapshot(const Buffer& snapshot, FormatVersion version) override;
  std::shared_ptr<const vsr::FrozenState> freeze_state() override;
  std::size_t estimate_snapshot_size(FormatVersion version) const override;
  void start_leading() override;
  void stop_leading() override;
  // Control requests arrive as frames, never through the router.
  void handle_request(vsr::Request request, vsr::ReplyCallback on_reply) override;
  void handle_tick() override { listener_.handle_primary_tick(); }

 private:
  vsr::StateMachineHost& host_;
  Listener& listener_;
  ControlState state_;
  bool is_leading_ = false;
};

}  // namespace vrlog::control
