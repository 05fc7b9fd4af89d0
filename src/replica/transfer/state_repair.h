#pragma once

#include "base/lifetime.h"
#include "replica/replica_context.h"
#include "vsr/replica.h"

namespace vrlog::replica {

// Finds the peer whose state replaces one that another build derived differently.
//
// The running build defines what the log means. So after a digest mismatch, a replica whose state
// comes in part from another build copies that of a member on which only the running build has
// applied entries since the digests last matched. Majorities play no part.
class StateRepair {
 public:
  // on_donor must start a state transfer from the node, or else it is called again later.
  StateRepair(ReplicaContext& context, const vsr::Replica& protocol,
              Function<void(NodeId)> on_donor)
      : context_(context), protocol_(protocol), on_donor_(std::move(on_donor)) {}

  StateOrigin get_origin() const { return {context_.options.build_id, has_other_build_}; }
  void adopt_origin(const StateOrigin& origin) { has_other_build_ = !is_own_build(origin); }
  void review_digests();
  // Whether review_digests has found no donor yet for a state that needs one.
  bool is_pending() const;

 private:
  bool is_own_build(const StateOrigin& origin) const {
    return origin == StateOrigin{.build_id = context_.options.build_id};
  }

  ReplicaContext& context_;
  const vsr::Replica& protocol_;
  Function<void(NodeId)> on_donor_;
  bool has_other_build_ = false;
  bool is_calling_ = false;
  std::size_t call_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::replica
