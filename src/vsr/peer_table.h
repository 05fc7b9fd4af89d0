#pragma once

#include <vector>

#include "base/time.h"
#include "format/membership.h"
#include "vsr/messages.h"

namespace vrlog::vsr {

// The primary's state of replication to one peer in the current view.
struct ReplicationStream {
  // The next Prepare is sent only if it follows this op. Otherwise the peer fetches the gap first.
  Op sent;
  std::optional<Op> acknowledged;
  // The log position from which unacknowledged bytes are counted.
  std::uint64_t window_start = 0;
  // The primary's head at sample_time. A new sample is taken when the peer acknowledges it.
  Op sample_op;
  MonotonicTime sample_time;
};

// What a replica knows about the replica of its group on another node.
struct Peer {
  NodeId node;
  // The incarnation of the member on node, if the current epoch has one there.
  std::optional<Incarnation> member_incarnation;
  // The latest heartbeat. Its sequence is 0 until one arrives.
  Heartbeat heartbeat;
  // Heartbeats carry nonce. The echo of any value from first_nonce to nonce is valid.
  std::uint64_t nonce = 0;
  std::uint64_t first_nonce = 0;
  MonotonicTime receive_time;
  // The same on the host's clock, which continues while the replica has no events.
  MonotonicTime receive_host_time;
  // The last time that the peer reported that it cannot acknowledge.
  std::optional<MonotonicTime> stall_time;
  // The connection was reset, or the peer or its node has timed out.
  bool has_failed = false;
  // This incarnation has echoed a nonce since this replica booted.
  bool has_reported_view = false;
  // This boot of the peer has committed an entry that contradicts one committed here.
  bool has_forked = false;
  // This boot of the peer has had VoteScope::kMajority, so its disk is not what lowers its scope.
  bool was_fresh = false;
  Op commit;
  // The last commit point of the peer for which this replica gave up leading.
  format::EntryId deposing_commit;
  // A lower bound, from the peer's last Entries message.
  Op first_cached_op;
  // This replica's head at its last reply to the peer, if that reply ended below the head.
  std::optional<Op> head_at_partial_reply;
  ReplicationStream stream;

  bool has_heartbeat() const { return heartbeat.sequence != 0; }
  bool is_member() const { return has_heartbeat() && member_incarnation == heartbeat.incarnation; }
  bool echoes_nonce() const {
    return heartbeat.echoed_nonce != 0 &&
           heartbeat.echoed_nonce - first_nonce <= nonce - first_nonce;
  }
  bool is_heard() const { return has_heartbeat() && !has_failed; }
  // Messages pass in both directions, and may be used.
  bool is_connected() const {
    return !has_failed && !has_forked && echoes_nonce() && heartbeat.hears_receiver;
  }
  bool is_connected_member() const { return is_member() && is_connected(); }
  bool is_fresh() const {
    return heartbeat.vote_scope == VoteScope::kMajority && !heartbeat.is_covered;
  }
  bool is_stopped() const { return heartbeat.digest == kForkDigest; }
  // A connected peer's vote belongs to its present boot, and its log can be fetched.
  const DoViewChange* find_vote(format::EpochView view) const {
    return heartbeat.view == view && is_connected_member() ? heartbeat.find_message<DoViewChange>()
                                                           : nullptr;
  }
};

// The other members, the nodes of a membership hint, and every node that sends heartbeats.
// Adding a peer or expiring peers invalidates all references.
class PeerTable {
 public:
  PeerTable(NodeId local_node, std::uint64_t first_nonce)
      : local_node_(local_node), next_nonce_(first_nonce) {}

  auto begin() { return peers_.begin(); }
  auto end() { return peers_.end(); }
  auto begin() const { return peers_.begin(); }
  auto end() const { return peers_.end(); }
  std::size_t size() const { return peers_.size(); }

  const Peer* find_peer(NodeId node) const {
    const auto found = std::ranges::find(peers_, node, &Peer::node);
    return found == peers_.end() ? nullptr : &*found;
  }
  Peer* find_peer(NodeId node) { return const_cast<Peer*>(std::as_const(*this).find_peer(node)); }

  std::size_t count_peers(auto predicate) const { return std::ranges::count_if(peers_, predicate); }
  // A member that has stopped at a fork has acknowledged and promised nothing in this history since
  // the fork, so nobody waits for its report or its vote. At most a minority is counted.
  std::size_t count_stopped_members(const format::Membership& membership) const;

  Peer& add_peer(NodeId node, MonotonicTime now);
  void add_peers(const format::Membership& membership, MonotonicTime now);
  void set_membership(const format::Membership& membership, MonotonicTime now);

  struct Update {
    Peer* peer = nullptr;
    // The peer does not know yet that it is heard, or its nonce has not been echoed.
    bool needs_reply = false;
    bool has_rebooted = false;
  };
  // Stores heartbeat. The result has no peer if a later heartbeat has already arrived.
  Update record_heartbeat(NodeId sender, const Heartbeat& heartbeat, MonotonicTime now);

  // Discards all that peer has sent, and treats it as failed.
  void forget_peer(Peer& peer);

  // Afterwards only heartbeats that were sent later echo the nonce.
  void renew_nonces();
  // Gives each peer a new nonce to echo. Its earlier echoes stay valid.
  void advance_nonces();
  std::uint64_t get_renewal_count() const { return renewal_count_; }

  // Removes the silent peers that neither the membership nor hint names.
  void expire_peers(MonotonicTime silent_since, const format::Membership& hint);

 private:
  std::uint64_t allocate_nonce();

  NodeId local_node_;
  std::uint64_t next_nonce_;
  std::uint64_t renewal_count_ = 0;
  std::vector<Peer> peers_;
};

}  // namespace vrlog::vsr
