#pragma once

#include <map>

#include "control/metadata.h"
#include "storage/data_directory.h"
#include "vsr/replica.h"

namespace vrlog::node {

// The replicas of one store that storage::save_witness has vouched for. Each has one arbiter, which
// accepts only one boot from that state of the disk: the control group, or for a replica of the
// control group, one other member.
class SavedProofs {
 public:
  explicit SavedProofs(const storage::RecoveredShard& shard);

  // Returns true, once, when the arbiter of protocol has accepted this boot. is_registered says
  // that metadata includes the registration of this process.
  bool claim_proof(const vsr::Replica& protocol, const control::ClusterMetadata& metadata,
                   bool is_registered);

 private:
  struct Proof {
    format::Member identity;
    MembershipEpoch epoch;
    // NodeId{} for the control group as the arbiter.
    NodeId arbiter;
  };

  std::map<GroupId, Proof> proofs_;
};

}  // namespace vrlog::node
