#pragma once

#include <map>

#include "node/cluster_view.h"
#include "storage/data_directory.h"
#include "vsr/replica.h"

namespace vrlog::node {

// The replicas of one store that storage::save_witness has vouched for. Each has one arbiter, which
// accepts only one boot from that state of the disk: the control group, or for a replica of the
// control group, one other member.
//
// An attestation bypasses the arbiter. It is given while a member is gone, so a member counts only
// if its process has run since the shutdown. The member may also be paused or cut off, so the proof
// of a control replica expires, and an attestation waits for that.
class SavedProofs {
 public:
  explicit SavedProofs(const storage::RecoveredShard& shard);

  // metadata is the node's stored copy, which precedes this boot.
  void record_shutdown_processes(const control::ClusterMetadata& metadata);
  // Returns true, once, when the arbiter of protocol has accepted this boot. is_registered says
  // that metadata includes the registration of this process.
  bool claim_proof(const vsr::Replica& protocol, const control::ClusterMetadata& metadata,
                   const ClusterView& view, bool is_registered, WallTime now);
  // Returns for how long a copy of this disk can still prove its control replica, at most.
  Duration get_remaining_duration(WallTime now) const;

 private:
  struct Proof {
    format::Member identity;
    MembershipEpoch epoch;
    // NodeId{} for the control group as the arbiter.
    NodeId arbiter;
  };

  std::map<GroupId, Proof> proofs_;
  // That of the control replica.
  std::optional<WallTime> save_time_;
  std::map<NodeId, net::ProcessId> shutdown_processes_;
};

}  // namespace vrlog::node
