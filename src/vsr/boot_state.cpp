#include "vsr/boot_state.h"

namespace vrlog::vsr {

format::DurableState make_founder_state(GroupId group, format::Member identity,
                                        const format::Membership& membership,
                                        FormatVersion version) {
  CHECK(membership.contains(identity), "group={} epoch={} node={}", group, membership.epoch,
        identity.node);
  return {
      .group = group, .identity = identity, .format_version = version, .membership = membership};
}

format::DurableState make_learner_state(GroupId group, format::Member identity,
                                        const format::Membership& membership_hint,
                                        FormatVersion version) {
  CHECK(!membership_hint.members.empty() && !membership_hint.contains(identity),
        "group={} epoch={} node={}", group, membership_hint.epoch, identity.node);
  return {.group = group,
          .identity = identity,
          .format_version = version,
          .membership = membership_hint};
}

format::DurableState make_reincarnated_state(const format::DurableState& previous,
                                             Incarnation incarnation) {
  format::DurableState state = make_learner_state(
      previous.group, {.node = previous.identity.node, .incarnation = incarnation},
      previous.membership, previous.format_version);
  state.checkpoint = previous.checkpoint;
  state.log_head = previous.checkpoint.entry;
  state.commit = previous.checkpoint.entry.op;
  state.offset_limit = previous.offset_limit;
  state.is_sealed = previous.is_sealed;
  return state;
}

}  // namespace vrlog::vsr
