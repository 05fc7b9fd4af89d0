#include "replica/host/hosted_replica.h"

// The part of HostedReplica that admits requests and proposes their entries.
namespace vrlog::replica {
namespace {

// The bytes of request bodies that share one entry. A larger request gets an entry of its own.
constexpr std::size_t kMaxPackedSize = 512 << 10;
// For how long backups leave a share of the WAL queue to a primary that has waited for a period.
constexpr Duration kQueueSharingDuration = 2s;

}  // namespace

void HostedReplica::set_deleted(bool is_deleted) {
  if (!std::exchange(is_deleted_, is_deleted) && is_deleted) proposals_.abandon_proposals();
}

void HostedReplica::drain_proposals(Task on_done) {
  if (!is_leading()) proposals_.abandon_proposals();
  if (!proposals_.has_proposals()) return on_done();
  ++drain_count_;
  proposals_.add_follower([this, on_done = std::move(on_done)](vsr::Outcome) mutable {
    --drain_count_;
    on_done();
  });
}

void HostedReplica::handle_request(RoutedRequest& request, ReplyAddress reply_address,
                                   AdmissionPacer& pacer) {
  begin_replay();
  const bool is_ordered = request.request.is_ordered;
  if (is_ordered) {
    pacer.record_request(pacing_waiter_, request.request.body.size(),
                         admission_.get_requests().empty());
  }
  admission_.add_request(request, std::move(reply_address));
  if (!is_ordered || !pacing_waiter_.is_linked()) schedule_advance();
}

void HostedReplica::execute_request(AdmissionQueue::WaitingRequest& waiting) {
  if (waiting.request.version <= context_.options.format_versions.max) {
    machine_->handle_request(std::move(waiting.request), std::move(waiting.reply_address));
  } else {
    waiting.reply_address({.outcome = vsr::Outcome::kNotExecuted});
  }
}

void HostedReplica::admit_requests() {
  for (AdmissionQueue::WaitingRequest& read : admission_.get_reads()) execute_request(read);
  admission_.get_reads().clear();
  auto& requests = admission_.get_requests();
  // Requests would otherwise take all space before each tick, for as long as they saturate the
  // group.
  if (has_refused_proposal_ && has_proposal_space()) {
    has_refused_proposal_ = false;
    machine_->handle_tick();
    context_.owner.reconcile_primary(group_);
  }
  while (!requests.empty() && !pacing_waiter_.is_linked() && has_proposal_space()) {
    const std::size_t max_size = std::min(kMaxPackedSize, context_.max_command_size / 2);
    std::size_t count = 0;
    std::size_t size = 0;
    std::uint64_t offset_count = 0;
    for (const AdmissionQueue::WaitingRequest& waiting : requests) {
      size += waiting.request.body.size();
      if (count > 0 && size > max_size) break;
      offset_count += waiting.request.offset_count;
      ++count;
    }
    if (!replica_.reserve_offsets(offset_count, get_time())) return;
    admission_stall_start_.reset();
    is_admitting_ = true;
    for (; count > 0; --count) {
      execute_request(requests.front());
      requests.pop_front();
    }
    machine_->flush_requests();
    is_admitting_ = false;
  }
}

// The senders of the waiting requests have timed out. A new token refuses those requests.
// Before that, the entries of other nodes' primaries make room for them.
void HostedReplica::expire_requests(MonotonicTime now) {
  admission_.get_requests().shrink_if_empty();
  if (admission_.get_requests().empty()) {
    admission_stall_start_.reset();
  } else if (!admission_stall_start_) {
    admission_stall_start_ = now;
  } else if (now - *admission_stall_start_ > context_.options.request_hold_timeout) {
    publish_location();
  } else if (context_.store.exceeds_queue_limit()) {
    context_.shared_queue_end_time = now + kQueueSharingDuration;
  }
}

// The protocol detects a stall by its own writes, and it gets none while other groups fill the WAL
// queue. A kBarrier entry bypasses that backlog.
void HostedReplica::probe_stalled_disk(MonotonicTime now) {
  const bool is_waiting = !admission_.get_requests().empty() || has_refused_proposal_;
  if (is_waiting && context_.store.is_backlogged(group_) &&
      context_.store.has_write_older_than(now - context_.options.replica.failure_timeout)) {
    probe_member_disks();
  }
}

void HostedReplica::probe_member_disks() {
  if (!wal_sequences_.empty() || lifecycle_ != Lifecycle::kServing || !is_leading() ||
      leading_view_ != replica_.get_leading_view() || !replica_.can_propose())
    return;
  propose_entry(format::EntryKind::kBarrier, {}, 0, nullptr);
}

bool HostedReplica::has_proposal_space() const {
  return is_leading() && leading_view_ == replica_.get_leading_view() && replica_.can_propose() &&
         !context_.store.is_backlogged(group_);
}

bool HostedReplica::can_propose() const {
  if (is_admitting_ || has_proposal_space()) return true;
  has_refused_proposal_ = true;
  return false;
}

void HostedReplica::propose_command(Buffer body, std::uint32_t offset_count,
                                    vsr::ProposalCallback on_outcome) {
  propose_entry(format::EntryKind::kCommand, std::move(body), offset_count, std::move(on_outcome));
}

void HostedReplica::propose_entry(format::EntryKind kind, Buffer body, std::uint32_t offset_count,
                                  vsr::ProposalCallback on_outcome) {
  CHECK(is_leading(), "group={}", group_);
  const format::EntryId id =
      replica_.propose_entry(kind, std::move(body), offset_count, get_time());
  last_proposal_ = {*leading_view_, id.op};
  proposals_.add_proposal(*leading_view_, id, std::move(on_outcome));
  schedule_advance();
}

}  // namespace vrlog::replica
