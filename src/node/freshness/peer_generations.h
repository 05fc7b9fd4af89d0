// A node stores the generation of a peer's disk before its replicas hear that peer, and refuses an
// earlier one from then on. See journal/design/cloned-disks.md.
#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "control/agent.h"
#include "control/metadata.h"
#include "format/features.h"
#include "net/peer_network.h"
#include "net/process_id.h"
#include "storage/mirrored_node_store.h"
#include "vsr/replica.h"

namespace vrlog::node {

// The content of a node file, which releases before 1.3.0 keep and do not decode.
struct PeerGenerations {
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kPeerGenerations);

  // NodeId{} marks a file that replaces a lost one. Its keys are the IDs of the merged nodes.
  std::map<NodeId, std::map<DiskId, DiskGeneration>> nodes;

  std::optional<DiskGeneration> find_generation(NodeId node, DiskId disk) const;
  // Whether the file was lost once, and node may have generations that are still missing here.
  bool needs_merge(NodeId node) const;

  static void visit_fields(auto& self, auto& field) { field("nodes", self.nodes); }
};

// A majority of the members, not counting a clone, has stored its generation. Returns the members
// that have not reported theirs, unless those that have must include one of that majority.
std::vector<NodeId> list_unmerged_members(const vsr::Replica& protocol,
                                          const PeerGenerations& generations);

// A missing file is empty. One that is intact and does not decode is kUnsupportedVersion.
Result<PeerGenerations> read_peer_generations(const storage::DataDirectory& directory);

// A node that has lost the file could count the original of a cloned disk, so its replicas must
// hear the other members before they are fresh again. Returns whether it is lost.
bool check_peer_generations(std::span<storage::DataDirectory> directories);

// Writes the file, on shard 0. After a loss, it merges the file of each peer before it records that
// peer.
class PeerGenerationStore {
 public:
  using Publisher = Function<void(std::shared_ptr<const PeerGenerations>)>;

  // publish receives each content once it is durable.
  PeerGenerationStore(const storage::DataDirectory& directory, bool is_file_lost,
                      storage::MirroredNodeStore& store, io::EventLoop& loop, control::Agent& agent,
                      Publisher publish);

  // Includes changes that are not durable yet.
  const PeerGenerations& get_generations() const { return generations_; }
  void record_peer(const net::PeerIdentity& peer);
  // See control::AgentHost::report_peer_generations.
  std::string encode_report() const;

 private:
  void request_report(NodeId node);
  Result<> merge_report(NodeId node, const std::string& report);
  void write_file();

  storage::MirroredNodeStore& store_;
  control::Agent& agent_;
  Publisher publish_;
  PeerGenerations generations_;
  std::shared_ptr<const PeerGenerations> durable_generations_;
  std::set<NodeId> requested_nodes_;
  std::unique_ptr<io::Timer> retry_timer_;
  bool is_retry_scheduled_ = false;
  bool is_changed_ = false;
  bool is_writing_ = false;
  Lifetime lifetime_;
};

// Holds the replication frames that one shard receives until their sender's generation is durable.
class PeerGenerationFilter {
 public:
  using FrameHandler = Function<void(const net::FrameSource&, const format::Frame&)>;

  // Whether the disk of peer is retired, or another copy of it has booted.
  bool is_disk_replaced(const net::PeerIdentity& peer,
                        const control::ClusterMetadata& metadata) const;
  bool is_recorded(const net::PeerIdentity& peer) const;
  // Whether peer is recorded and its disk is not replaced. Every replication frame needs this, so a
  // positive result is cached until clear_cache, which must follow each change of metadata.
  bool is_admitted(const net::PeerIdentity& peer, const control::ClusterMetadata& metadata) {
    CachedPeer& cached = admitted_peers_[peer.node_id.value % admitted_peers_.size()];
    const CachedPeer key{{peer.node_id, peer.disk_id, peer.process_id}};
    if (cached != key && is_recorded(peer) && !is_disk_replaced(peer, metadata)) cached = key;
    return cached == key;
  }
  void clear_cache() { admitted_peers_ = {}; }

  // Returns true for the first held frame of a process.
  bool hold_frame(const net::FrameSource& source, const format::Frame& frame);
  void copy_generations(const PeerGenerationFilter& source) { generations_ = source.generations_; }
  void drop_frames(NodeId node) { held_.erase(node); }
  // Passes every held frame to handle_frame, which may hold it again.
  void set_generations(std::shared_ptr<const PeerGenerations> generations,
                       FrameHandler handle_frame);

 private:
  using CachedPeer = std::optional<std::tuple<NodeId, DiskId, net::ProcessId>>;

  struct HeldFrames {
    net::PeerIdentity peer;
    std::vector<format::Frame> frames;
    std::size_t size = 0;
  };

  std::shared_ptr<const PeerGenerations> generations_;
  std::map<NodeId, HeldFrames> held_;
  // Direct-mapped by node ID.
  std::array<CachedPeer, 64> admitted_peers_;
};

}  // namespace vrlog::node
