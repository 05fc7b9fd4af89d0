#include "base/log.h"
#include "base/probe.h"
#include "replica/host/hosted_replica.h"

// The part of HostedReplica that applies committed entries and acts on changes of the protocol
// state.
namespace vrlog::replica {
namespace {

constexpr std::size_t kPinnedCacheFactor = 4;
// A primary keeps a member's backlog up to entry_cache_size / kRetainedSizeDivisor, while the
// excess of all primaries over their own limits is below kRetainedSizeFactor * entry_cache_size.
constexpr std::size_t kRetainedSizeDivisor = 32;
constexpr std::size_t kRetainedSizeFactor = 4;
// Applying this many entries takes about as long as visiting one replica of a batch.
constexpr std::size_t kAppliedEntriesPerReplica = 8;

}  // namespace

bool HostedReplica::is_applying_paused() const {
  return (transfer_ && transfer_->has_started()) || is_suspended_ ||
         snapshot_worker_.is_loading() || machine_->is_backlogged();
}

void HostedReplica::schedule_advance() {
  activate_replica();
  if (!is_replay_postponed_) advance_call_.schedule_call();
}

void HostedReplica::postpone_replay() {
  is_replay_postponed_ = true;
  context_.owner.schedule_background_advance(group_);
}

void HostedReplica::continue_replay() {
  is_replay_postponed_ = false;
  activate_replica();
  advance_replica();
}

void HostedReplica::update_witness() {
  const storage::WitnessedReplica current{
      .fresh_incarnation =
          replica_.is_fresh()
              ? storage::encode_freshness(replica_.get_durable_state().identity.incarnation,
                                          replica_.is_attested())
              : Incarnation{},
      .commit = replica_.get_commit_id()};
  if (!is_closed() && std::exchange(witnessed_, current) != current)
    context_.store.witness_replica(group_, current);
}

void HostedReplica::advance_replica() {
  // A request or a peer's message does not wait for the sweep that reports a failed node.
  if ((liveness_generation_ != context_.liveness_generation || should_resume_entries_) &&
      !is_closed())
    return handle_tick(get_time());
  if (replica_.get_fork() && !is_closed()) {
    if (!is_installing()) transfer_.reset();
    fork_monitor_->store_fork();
  }
  if (is_transfer_obsolete()) {
    hit_probe<"node.state_transfer_cancelled">();
    log_info("event=state_transfer_cancelled group={} commit={}", group_,
             replica_.get_commit_id().op);
    transfer_.reset();
  }
  update_witness();
  apply_entries();
  if (is_closed()) return;
  report_staged_size(replica_.get_staged_size());
  if (!is_leading() && can_start_leading() && context_.owner.prepare_leading(*this) &&
      skip_lost_leader_epochs()) {
    leading_view_ = replica_.get_leading_view();
    led_epoch_ = leader_epoch_;
    if (vsr::RecordStore* records = machine_->get_record_store())
      records->discard_unapplied_records({});
    machine_->start_leading();
    publish_location();
  } else if (!is_leading() && replica_.get_primary() != get_primary()) {
    publish_location();
  }
  if (is_leading() && lifecycle_ == Lifecycle::kServing) admit_requests();
  if (!proposals_.has_waiting_barriers()) return;
  if (!is_leading()) {
    proposals_.drop_waiting_barriers();
    proposals_.resolve_proposals({}, {});
  } else if (group_ != kControlGroup || context_.store.is_disk_full() || replica_.has_full_peer()) {
    // On a full disk, no checkpoint may be able to free the WAL space of a kBarrier entry.
    advance_leadership_check();
  } else if (replica_.can_propose()) {
    // The control primary also relies on a majority being able to write.
    propose_entry(format::EntryKind::kBarrier, {}, 0, nullptr);
  }
}

void HostedReplica::apply_entries() {
  // The appends in flight can still commit, but the salvaged copy may lack them.
  if (is_sealed() && !std::exchange(is_seal_handled_, true)) proposals_.abandon_proposals();
  const std::size_t max_count = kAppliedEntriesPerReplica * context_.options.replica_batch_size;
  for (std::size_t count = 0; !is_closed(); ++count) {
    if (is_leading() && (is_isolated_ || leading_view_ != replica_.get_leading_view())) {
      stop_leading();
    }
    if (is_applying_paused()) break;
    if (count == max_count && type_.has_records()) {
      hit_probe<"node.replay_continued_in_background">();
      context_.owner.schedule_background_advance(group_);
      break;
    }
    const format::Entry* entry = replica_.take_committed_entry();
    if (entry == nullptr) break;
    if (entry->kind == format::EntryKind::kViewStart) ++leader_epoch_;
    lineage_.add_entry(*entry);
    if (const Result<> applied = machine_->apply_entry(*entry); !applied) {
      report_fatal_error(applied.error());
      return;
    }
    context_.store.mark_applied(*entry);
    if (entry->kind == format::EntryKind::kCommand) {
      checkpointer_.record_applied_command(entry->frame.size());
    } else if (entry->kind == format::EntryKind::kDigest) {
      snapshot_worker_.compute_latest_digest(*machine_, replica_.get_applied_state().format_version,
                                             [this, op = entry->op](Checksum digest) {
                                               replica_.report_digest({op, digest}, get_time());
                                               activate_replica();
                                             });
    } else if (entry->kind == format::EntryKind::kSetFormat) {
      format_change_op_ = entry->op;
      // leader_epoch_ is replicated state, and 1.5.0 replaces it at this entry too.
      const LeaderEpoch client_epoch = machine_->find_client_epoch().value_or(leader_epoch_);
      if (was_last_to_lead()) led_epoch_ = client_epoch;
      leader_epoch_ = client_epoch;
      checkpointer_.schedule_checkpoint();
    }
    proposals_.resolve_proposals(entry->prepared_in, entry->get_id());
  }
  if (is_leading() && !is_sealed() && replica_.get_replicated_op() >= replica_.get_applied_id().op)
    machine_->handle_full_replication();
  trim_entry_cache();
}

// Among thousands of replicas a share holds a few entries, and a state transfer of a short backlog
// costs far more than its entries do. See journal/design/dense-rolls.md.
void HostedReplica::trim_entry_cache() {
  const std::size_t total_size = context_.options.entry_cache_size;
  const std::size_t max_size =
      cache_pin_deadline_ ? kPinnedCacheFactor * total_size : context_.entry_cache_share;
  const std::size_t own_size = vsr::Replica::kUnreplicatedSizeFactor * max_size;
  const bool may_retain = context_.retained_size < kRetainedSizeFactor * total_size;
  has_untrimmed_entries_ =
      !replica_.trim_cache(max_size, may_retain ? total_size / kRetainedSizeDivisor : 0);
  const std::size_t size = replica_.get_cache_size();
  report_retained_size(is_closed() ? 0 : size - std::min(size, own_size));
}

}  // namespace vrlog::replica
