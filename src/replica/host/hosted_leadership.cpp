#include "base/probe.h"
#include "format/features.h"
#include "replica/host/hosted_replica.h"
#include "replica/host/min_leader_epoch.h"

// The part of HostedReplica that starts, confirms and ends the leadership of the state machine.
namespace vrlog::replica {

// One check at a time serves all reads that arrived during the previous one.
void HostedReplica::advance_leadership_check() {
  if (!proposals_.has_leadership_check()) {
    proposals_.start_leadership_check();
    replica_.start_leadership_check(get_time());
  }
  if (!replica_.is_leadership_confirmed()) return;
  hit_probe<"node.leadership_checked_without_entry">();
  proposals_.finish_leadership_check(*leading_view_, replica_.get_applied_id());
  if (proposals_.has_waiting_barriers()) schedule_advance();
}

bool HostedReplica::can_start_leading() const {
  if (context_.disk_check_deadline && group_ != kControlGroup) return false;
  // After an isolation the view is the same, and its earlier proposals must be applied first.
  const std::optional<format::EpochView> view = replica_.get_leading_view();
  return view && !is_isolated_ && std::pair(*view, replica_.get_applied_id().op) >= last_proposal_;
}

LeaderEpoch HostedReplica::get_min_leader_epoch() const {
  return derive_min_leader_epoch(replica_.get_view().view);
}

// Returns true once the replica may lead. A format without RaiseEpochCommand takes one kViewStart
// entry for each epoch.
bool HostedReplica::skip_lost_leader_epochs() {
  constexpr std::int32_t kMaxEntryCount = 1000;
  const std::optional<LeaderEpoch> epoch = machine_->find_client_epoch();
  const FormatVersion version = replica_.get_format_version();
  if (!epoch || *epoch >= get_min_leader_epoch() || has_feature(version, Feature::kMinLeaderEpoch))
    return true;
  if (!replica_.can_propose() || replica_.get_status().head > replica_.get_applied_id().op)
    return false;
  const Buffer body = format::encode_value(context_.loop.generate_random(), version);
  const std::int32_t entry_count = std::min(get_min_leader_epoch() - *epoch, kMaxEntryCount);
  for (std::int32_t index = 0; index < entry_count; ++index)
    replica_.propose_entry(format::EntryKind::kViewStart, body, 0, get_time());
  return false;
}

void HostedReplica::stop_leading() {
  leading_view_.reset();
  machine_->stop_leading();
  proposals_.drop_waiting_barriers();
  proposals_.resolve_proposals({}, {});
  // Without a majority, the replica would not learn their outcome.
  if (drain_count_ > 0) proposals_.abandon_proposals();
  publish_location();
}

void HostedReplica::publish_location() {
  PrimaryLocation location{.node = replica_.get_primary()};
  if (is_leading()) {
    location = {.node = context_.options.node_id,
                .leader_epoch = leader_epoch_,
                .token = AdmissionToken{context_.loop.generate_random() | 1U}};
  }
  admission_.set_location(location);
  context_.owner.handle_primary_change(*this);
}

void HostedReplica::confirm_leadership(vsr::ProposalCallback on_outcome) {
  proposals_.add_barrier(std::move(on_outcome));
  schedule_advance();
}

void HostedReplica::confirm_view(vsr::ProposalCallback on_outcome) {
  proposals_.add_read(std::move(on_outcome));
  schedule_advance();
}

}  // namespace vrlog::replica
