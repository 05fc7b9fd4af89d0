#pragma once

#include <optional>

#include "format/durable_state.h"
#include "vsr/fork.h"

namespace vrlog::vsr {

// Whether a replica's disk holds everything that the replica has acknowledged or promised.
//
//   kRestored --handle_log_installed--> kUnproven --mark_fresh--> kFresh
//       ^----------------mark_restored------'------------------------'
enum class Freshness : std::uint8_t {
  // The disk is known to be an old copy. The durable record says so.
  kRestored,
  // The disk may have been rolled back without evidence.
  kUnproven,
  kFresh,
};

// What a replica may have forgotten, and whether it has stopped at a fork. The Replica decides when
// a transition is due, and docs/internals/protocol.md gives the reasons.
class RecoveryState {
 public:
  // damage.is_restored overrides is_fresh.
  RecoveryState(const format::LogDamage& damage, bool is_fresh, std::optional<Fork> fork,
                format::EpochView boot_view);

  bool is_fresh() const { return freshness_ == Freshness::kFresh; }
  bool is_unproven() const { return freshness_ == Freshness::kUnproven; }
  bool is_restored() const { return freshness_ == Freshness::kRestored; }
  // Acknowledged entries may be missing from the end of the log. Views are not affected.
  bool is_head_unknown() const { return is_head_unknown_; }
  // The head is unknown, and the lost writes had completed, so they may have been acknowledged.
  bool has_lost_completed_writes() const { return is_head_unknown_ && were_writes_completed_; }
  bool is_recovering() const { return is_head_unknown_ || is_restored(); }
  // The highest view that the replica had at boot or that a peer first reported afterwards. A view
  // above it began after the boot.
  format::EpochView get_view_floor() const { return view_floor_; }
  bool is_epoch_confirmed(MembershipEpoch epoch) const { return confirmed_epoch_ == epoch; }
  bool is_loss_confirmed() const { return is_loss_confirmed_; }
  const std::optional<Fork>& get_fork() const { return fork_; }

  void mark_restored() { freshness_ = Freshness::kRestored; }
  void mark_completed_writes_lost() { is_head_unknown_ = were_writes_completed_ = true; }
  // Has no effect in Freshness::kRestored.
  void mark_fresh();
  // The replica has the log of a view that it may join. If that log ends the epoch, the replica may
  // have acted in the next one and forgotten it.
  void handle_log_installed(bool ends_epoch);
  // The earlier epochs are decided, and nothing was acknowledged in the new one.
  void handle_epoch_entered() { is_head_unknown_ = false; }
  void raise_view_floor(format::EpochView view) { view_floor_ = std::max(view_floor_, view); }
  void confirm_epoch(MembershipEpoch epoch) { confirmed_epoch_ = epoch; }
  void set_loss_confirmed(bool is_confirmed) { is_loss_confirmed_ = is_confirmed; }
  void set_fork(std::optional<Fork> fork) { fork_ = fork; }

 private:
  Freshness freshness_;
  bool is_head_unknown_;
  format::EpochView view_floor_;
  std::optional<MembershipEpoch> confirmed_epoch_;
  bool is_loss_confirmed_ = false;
  std::optional<Fork> fork_;
  bool were_writes_completed_;
};

}  // namespace vrlog::vsr
