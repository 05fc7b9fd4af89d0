#include "node/assignment/lost_epochs.h"

#include "base/epoch_clock.h"
#include "partition/command.h"

namespace vrlog::node {
namespace {}  // namespace

View choose_view_after_loss(LeaderEpoch known_epoch, FormatVersion version, WallTime now) {
  LeaderEpoch epoch = known_epoch;
  // Only the clock tells two restores of a whole cluster from the same backup apart.
  if (version >= partition::RaiseEpochCommand::kFirstVersion)
    epoch = std::max(epoch, get_clock_epoch(now));
  // The margin covers the view changes that a restored control group has forgotten too.
  return View{static_cast<std::uint32_t>(epoch.value) + kLostEpochMargin};
}

bool has_skipped_epochs(LeaderEpoch epoch, LeaderEpoch later_epoch) {
  return is_distance_of_loss(epoch.value, later_epoch.value);
}

}  // namespace vrlog::node
