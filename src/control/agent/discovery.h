#pragma once

#include "control/agent/metadata_cache.h"

namespace vrlog::control {

// Finds the addresses of nodes and the members of the control group, from the metadata, the seeds
// and any node that connects.
class Discovery {
 public:
  using SeedCallback = Function<void(Result<std::pair<NodeId, DiscoverReply>>)>;

  Discovery(AgentContext& context, MetadataCache& cache) : context_(context), cache_(cache) {}

  std::optional<io::Address> find_address(NodeId node) const;
  // address holds until the metadata has a registration of node after version.
  void learn_address(NodeId node, const io::Address& address, MetadataVersion version);
  void learn_peer(const net::PeerIdentity& peer);
  void learn_contacts(const Contacts& contacts);
  void handle_unreachable_node(NodeId node);

  // Returns the node to try next as control primary, or NodeId{} if none is known.
  NodeId choose_control_node();
  bool has_primary_hint() const { return contacts_.primary != NodeId{}; }
  Contacts make_contacts(NodeId primary) const;
  // Returns the nodes that have a known address and are not in the local metadata.
  std::vector<NodeId> list_unregistered_nodes() const;

  // Returns the last node of a cluster that has connected before this node had one, or NodeId{}.
  NodeId get_foreign_member() const { return foreign_member_; }

  // Asks the seeds and one other node for contacts, unless it has done so recently.
  void search_cluster();
  // Returns the time over which one node can accept a connection from every node without harm.
  Duration get_connection_period() const;
  // Each learns from the answer, and passes it to on_done unless that is null. query_seed opens a
  // new connection to identify the seed.
  void query_seed(const io::Address& address, SeedCallback on_done,
                  bool includes_candidates = true);
  void query_node(NodeId node, SeedCallback on_done, bool includes_candidates = true);
  // Lets a node that has lost its metadata take version 1 from a peer. Call it only when no later
  // version can exist.
  void accept_founding_snapshot() { accepts_founding_snapshot_ = true; }
  DiscoverReply handle_discover(const DiscoverRequest& request, NodeId primary);

 private:
  struct LearnedAddress {
    io::Address address;
    MetadataVersion version;
  };

  struct Candidate {
    NodeRegistration node;
    MonotonicTime last_heard_time;
  };

  struct SeedSearch {
    bool is_pending = false;
    // The node that answered the last query. It is trusted until next_probe_time.
    NodeId node;
    MonotonicTime next_probe_time;
  };

  // Every node searches at once before `cluster init` and during a control outage. A TLS handshake
  // for each query would then overload the seeds.
  void search_seed(const io::Address& address);
  void learn_reply(const DiscoverReply& reply);
  // node cannot read this node's format. Either its release is too old, or this node has missed a
  // revert, and the control group may need this node's vote before it can tell it.
  void check_missed_revert(NodeId node);

  AgentContext& context_;
  MetadataCache& cache_;
  std::map<NodeId, LearnedAddress> addresses_;
  // The newest contacts from another node. Its primary is cleared once it has been tried.
  Contacts contacts_;
  std::uint64_t attempt_count_ = 0;
  // The last connected peer that belongs to a cluster.
  NodeId joined_peer_;
  NodeId foreign_member_;
  const MonotonicTime start_time_ = context_.get_time();
  MonotonicTime next_search_time_;
  std::map<io::Address, SeedSearch> seed_searches_;
  bool accepts_founding_snapshot_ = false;
  std::set<NodeId> pending_revert_checks_;
  MissedRevert missed_revert_;
  // The nodes that wait for `cluster init`.
  std::map<NodeId, Candidate> candidates_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
