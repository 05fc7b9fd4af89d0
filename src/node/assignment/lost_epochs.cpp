#include "node/assignment/lost_epochs.h"

#include "partition/command.h"
#include "replica/host/min_leader_epoch.h"

namespace vrlog::node {
namespace {

constexpr std::chrono::sys_days kClockOrigin = std::chrono::year(2026) / 1 / 1;
// The highest format of the first release that derives a leader epoch from the view.
constexpr FormatVersion kFirstSkippingVersion{7};

}  // namespace

View choose_view_after_loss(LeaderEpoch known_epoch, FormatVersion version, WallTime now) {
  std::int64_t epoch = known_epoch.value;
  // Only the clock tells two restores of a whole cluster from the same backup apart.
  if (version >= partition::RaiseEpochCommand::kFirstVersion)
    epoch = std::max(epoch,
                     std::min<std::int64_t>((now - kClockOrigin) / 1s, replica::kMaxMinEpoch / 2));
  return View{static_cast<std::uint32_t>(epoch) + replica::kLostEpochMargin};
}

std::set<NodeId> list_members_without_epoch_skip(const control::ClusterMetadata& metadata,
                                                 const format::Membership& membership) {
  std::set<NodeId> nodes;
  for (const format::Member& member : membership.members) {
    const control::NodeInfo* node = metadata.find_node(member.node);
    if (node != nullptr && node->format_versions.max < kFirstSkippingVersion)
      nodes.insert(member.node);
  }
  return nodes;
}

bool has_skipped_epochs(LeaderEpoch epoch, LeaderEpoch later_epoch) {
  return std::cmp_greater_equal(later_epoch.value, replica::kLostEpochMargin) &&
         std::cmp_greater(later_epoch - epoch, replica::kLostEpochMargin / 10);
}

}  // namespace vrlog::node
