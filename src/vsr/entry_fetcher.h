#pragma once

#include <absl/functional/function_ref.h>

#include "vsr/peer_table.h"

namespace vrlog::vsr {

// Decides whom a replica asks for missing entries, and when. At most one GetEntries is in flight,
// and each request that makes no progress moves on to the next source.
class EntryFetcher {
 public:
  // peers must outlive the EntryFetcher.
  EntryFetcher(const PeerTable& peers, Duration reply_timeout)
      : peers_(peers), reply_timeout_(reply_timeout) {}

  // The peer that has not answered the last request yet, or NodeId{}.
  NodeId get_pending_source() const { return source_; }
  // How often every peer has failed to supply an entry.
  std::size_t get_failed_round_count() const { return failure_count_ / get_round_size(); }
  bool is_request_due(MonotonicTime now) const { return now >= retry_time_; }
  // Returns a connected peer that is suitable, or NodeId{}. The rotation starts at preferred.
  NodeId choose_source(NodeId preferred, absl::FunctionRef<bool(const Peer&)> is_suitable) const;

  // Like choose_source, for a state transfer. A peer that cannot acknowledge may have a hung disk,
  // whose reads hold the shard's transfer permits until they time out, so it comes last.
  NodeId choose_donor(NodeId preferred, Op first_op) const;
  // Whether donor can no longer acknowledge, and choose_donor has one that can.
  bool should_replace_donor(NodeId donor, Op first_op) const;
  // Such a peer can also have the only intact records, so every other attempt admits it.
  void record_transfer_failure() { admits_any_donor_ = !admits_any_donor_; }

  // Returns the request_id.
  std::uint64_t start_request(NodeId source, MonotonicTime now);
  // Ignores the reply to an earlier request.
  void complete_request(NodeId sender, std::uint64_t request_id, bool has_progress,
                        MonotonicTime now);
  // Fails the pending request if it has timed out, or if its source is no longer connected.
  void expire_request(MonotonicTime now);

  // No peer caches the missing entries.
  bool needs_state_transfer() const { return needs_state_transfer_; }
  void set_needs_state_transfer(bool is_needed) { needs_state_transfer_ = is_needed; }
  // The next request is due after a heartbeat interval, and goes to the next donor.
  void rotate_donor(MonotonicTime now);
  // Returns whether to ask the host for a transfer now. A full disk needs one only rarely.
  bool admit_state_transfer(bool is_disk_full, MonotonicTime now);

  // The log was replaced, so earlier requests and their failures no longer matter.
  void reset_requests();

 private:
  std::size_t get_round_size() const { return peers_.size() + 1; }
  NodeId choose_acknowledging_donor(NodeId preferred, Op first_op) const;

  const PeerTable& peers_;
  const Duration reply_timeout_;
  std::uint64_t request_id_ = 0;
  NodeId source_;
  MonotonicTime retry_time_;
  MonotonicTime full_disk_retry_time_;
  std::size_t failure_count_ = 0;
  bool needs_state_transfer_ = false;
  bool admits_any_donor_ = false;
};

}  // namespace vrlog::vsr
