#pragma once

#include <absl/functional/function_ref.h>

#include "vsr/boot_state.h"
#include "vsr/effects.h"
#include "vsr/messages.h"
#include "vsr/options.h"
#include "vsr/status.h"

namespace vrlog::vsr {

// One replica of one group: events in, Effects out. docs/protocol.md describes the protocol.
//
// Any call that takes `now` may commit entries and change what the getters return. Afterwards the
// host applies take_committed_entry() until it returns null, and then reads get_leading_view().
class Replica {
 public:
  // Produces no effect. effects must outlive the Replica.
  Replica(const ReplicaOptions& options, Effects& effects, BootState boot);
  // Precedes every other call that takes `now`.
  void start_protocol(MonotonicTime now);

  // Events.

  // Returns an error, and changes nothing, if the frame or an entry in it does not decode.
  Result<> handle_frame(NodeId sender, const format::Frame& frame, MonotonicTime now);
  void handle_heartbeat(NodeId sender, const Heartbeat& heartbeat, MonotonicTime now);
  // Calls add_heartbeat once for each peer.
  void collect_heartbeats(MonotonicTime now,
                          absl::FunctionRef<void(NodeId, const Heartbeat&)> add_heartbeat);
  void handle_tick(MonotonicTime now);
  // The oldest entry_count incomplete Effects::write_entry calls are durable. One PrepareOk
  // acknowledges them all.
  void handle_entries_durable(std::size_t entry_count, MonotonicTime now);
  void handle_state_durable(MonotonicTime now);
  // The process of node closed or refused a connection. Both calls ignore a node that is no peer.
  void handle_peer_reset(NodeId node, MonotonicTime now);
  void handle_peer_connected(NodeId node, MonotonicTime now);

  // Leading.

  // Returns the view if this replica is its primary and the host has taken its kViewStart entry.
  // A view that has stopped leading never leads again.
  std::optional<format::EpochView> get_leading_view() const;
  // False unless leading, while the pipeline is full, and from the proposal of a kReconfigure or
  // kSetFormat entry until the host has taken it.
  bool can_propose() const;
  // Returns whether offset_count more offsets fit below the durable limit. If not, it raises the
  // limit, and the host asks again after handle_state_durable.
  bool reserve_offsets(std::uint64_t offset_count, MonotonicTime now);
  // Appends a kCommand, kBarrier or kDigest entry. It requires reserved offsets and can_propose(),
  // except that the pipeline may be full: one check covers a series of calls.
  format::EntryId propose_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count,
                                MonotonicTime now);
  // Ends the membership epoch. The next one is led by this replica if it is in members, and by
  // members[0] otherwise. Fails unless can_propose() and a majority of members is caught up.
  Result<format::EntryId> propose_reconfiguration(std::vector<format::Member> members,
                                                  MonotonicTime now);
  // Raises or lowers the format version. Fails unless can_propose() and version is readable.
  Result<format::EntryId> propose_format(FormatVersion version, MonotonicTime now);
  // Starts a view change to the next view that target leads. Returns false, and does nothing,
  // unless this replica leads and target is a caught-up member that is willing to lead.
  bool start_handover(NodeId target, MonotonicTime now);
  // While false, view changes prefer other members, and a primary hands over as soon as it can.
  void set_willing_to_lead(bool is_willing, MonotonicTime now);
  // On the primary, returns every member, itself included, and every learner. Otherwise empty.
  std::vector<ReplicaProgress> get_progress() const;

  // Applying and checkpoints.

  // Returns the next committed entry, which now counts as applied, or null. The entry may not be
  // in the local WAL yet. The pointer is valid until trim_cache or install_checkpoint.
  const format::Entry* take_committed_entry();
  format::EntryId get_applied_id() const;
  Offset get_applied_end_offset() const;
  const AppliedState& get_applied_state() const;
  // The bytes of applied entries that are kept in memory for peers that catch up.
  std::size_t get_cache_size() const;
  void trim_cache(std::size_t max_size);
  // Names a durable checkpoint file of applied state in the next Effects::write_state.
  void record_checkpoint(const format::CheckpointId& checkpoint, MonotonicTime now);
  // Continues from a peer's checkpoint, whose file and records are durable here. Requires
  // checkpoint.entry.op > get_applied_id().op, so the host applies nothing during a transfer.
  void install_checkpoint(const format::CheckpointId& checkpoint, const AppliedState& applied,
                          MonotonicTime now);
  // Publishes the digest that the host computed after applying a kDigest entry.
  void report_digest(StateDigest digest, MonotonicTime now);
  std::optional<DigestComparison> compare_digests() const;

  // Membership and recovery.

  // Names more nodes to ask for the log, in case all members that this replica knows have left.
  void add_membership_hint(const format::Membership& membership, MonotonicTime now);
  // A peer has proved that this disk is an old copy.
  void mark_restored(MonotonicTime now);
  // The disk is restored and the group serves without this replica. The host replaces it with a
  // Replica built from make_reincarnated_state.
  bool needs_new_incarnation() const;

  // Status.

  // Returns the primary of the current view, which may not have started yet, or NodeId{} if it is
  // believed to have failed.
  NodeId get_primary() const;
  format::EpochView get_view() const;
  Role get_role() const;
  // The membership and format version as of the last committed entry.
  const format::Membership& get_membership() const;
  FormatVersion get_format_version() const;
  // The last state that is known to be durable.
  const format::DurableState& get_durable_state() const;
  ReplicaStatus get_status() const;
  const ReplicaStatistics& get_statistics() const;
};

}  // namespace vrlog::vsr
