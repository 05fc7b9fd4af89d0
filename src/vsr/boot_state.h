#pragma once

#include <optional>
#include <vector>

#include "format/durable_state.h"
#include "vsr/fork.h"

namespace vrlog::vsr {

// The protocol state that the applied entries determine. It is part of every checkpoint, and equal
// on all replicas at the same op. AppliedState{} belongs to the empty log.
struct AppliedState {
  // The body of the last kReconfigure entry. It has no members before the first one.
  format::Membership membership;
  FormatVersion format_version = format::kFormat1;

  bool operator==(const AppliedState&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("membership", self.membership);
    field("format_version", self.format_version);
  }
};

struct BootState {
  format::DurableState durable;
  // The replica's valid WAL entries, in any order, with duplicates and abandoned branches. It has
  // none from an incomplete or undecidable write, nor from any write after one.
  std::vector<format::Entry> entries;
  // From the checkpoint that durable names.
  AppliedState applied;
  // This process has just created the replica. A founder may still have existed before a rollback.
  bool is_new = false;
  // The host has proof that the disk holds everything that this identity has acknowledged or
  // promised: the disk reaches the last positions of a Replica for which is_fresh() was true, or
  // the replica is a new founder of a group that no earlier process can have heard of.
  bool is_fresh = false;
  // What Replica::is_attested last returned for the Replica that is_fresh refers to.
  bool is_attested = false;
  // LogDamage::is_head_unknown may have another cause than a torn write.
  bool has_lost_writes = false;
  // What Replica::get_commit_id last returned in an earlier boot, if the host knows. The durable
  // record lags behind it, and a fork can replace entries that are not known to be committed.
  format::EntryId known_commit;
  // What Replica::get_fork returned in an earlier boot. The replica then stays stopped.
  std::optional<Fork> fork;
  // Random, and different for each Replica object.
  std::uint64_t boot_id = 0;
};

// Returns the first durable state of identity, a member of epoch 0 and of membership.
format::DurableState make_founder_state(GroupId group, format::Member identity,
                                        const format::Membership& membership,
                                        FormatVersion version);

// Returns the first durable state of a learner. identity has a new incarnation, and membership_hint
// is a membership that the group has or once had.
format::DurableState make_learner_state(GroupId group, format::Member identity,
                                        const format::Membership& membership_hint,
                                        FormatVersion version);

// Returns the state of a learner that keeps only the checkpoint and offset limit of previous.
format::DurableState make_reincarnated_state(const format::DurableState& previous,
                                             Incarnation incarnation);

}  // namespace vrlog::vsr
