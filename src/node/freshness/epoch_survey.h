#pragma once

#include <set>

#include "base/lifetime.h"
#include "control/metadata.h"
#include "node/options.h"
#include "replica/transfer/replica_caller.h"
#include "vsr/replica.h"
#include "vsr/state_machine.h"

namespace vrlog::node {

// A sole member that boots without proof may have committed a move and forgotten it. This asks the
// nodes that a move can have made members.
class EpochSurvey {
 public:
  // Returns whether each such node has no replica of the group, or has told protocol its epoch
  // since the boot. Otherwise it sends the calls that are due.
  bool poll_nodes(replica::ReplicaCaller& caller, const control::ClusterMetadata& metadata,
                  const vsr::Replica& protocol);
  // The nodes that the last poll_nodes had no answer from.
  const std::vector<NodeId>& get_awaited_nodes() const { return awaited_nodes_; }
  // More seeds than nodes can mean that nodes joined after metadata. Returns whether the seeds have
  // ruled that out. Otherwise it sends the probes that are due.
  bool poll_seeds(net::PeerNetwork& network, const control::ClusterMetadata& metadata,
                  const std::vector<io::Address>& seeds);
  // Returns the metadata at the head of a control replica's log, for a node that has lost its
  // metadata file. Only the first call reads the log.
  const control::ClusterMetadata& replay_metadata(const vsr::StateMachine& machine,
                                                  const vsr::Replica& protocol);

 private:
  std::optional<control::ClusterMetadata> replayed_metadata_;
  std::set<NodeId> pending_nodes_;
  std::set<NodeId> nodes_without_replica_;
  std::vector<NodeId> awaited_nodes_;
  std::set<io::Address> pending_seeds_;
  // NodeId{} for a seed that has joined no cluster.
  std::map<io::Address, NodeId> seed_nodes_;
  Lifetime lifetime_;
};

}  // namespace vrlog::node
