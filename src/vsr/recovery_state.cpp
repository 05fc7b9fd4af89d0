#include "vsr/recovery_state.h"

#include "base/probe.h"

namespace vrlog::vsr {

RecoveryState::RecoveryState(const format::LogDamage& damage, bool is_fresh,
                             std::optional<Fork> fork, format::EpochView boot_view)
    : freshness_(damage.is_restored ? Freshness::kRestored : Freshness::kUnproven),
      is_head_unknown_(damage.is_head_unknown),
      view_floor_(boot_view),
      fork_(fork),
      were_writes_completed_(damage.has_unknown_lost_writes()) {
  if (is_fresh) mark_fresh();
}

void RecoveryState::mark_fresh() {
  if (is_unproven()) freshness_ = Freshness::kFresh;
}

void RecoveryState::handle_log_installed(bool ends_epoch) {
  if (std::exchange(is_head_unknown_, false)) hit_probe<"vsr.unknown_head_recovered">();
  if (!is_restored()) return;
  hit_probe<"vsr.restored_replica_joined">();
  if (!ends_epoch) freshness_ = Freshness::kUnproven;
}

}  // namespace vrlog::vsr
