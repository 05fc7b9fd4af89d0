#include "replica/history/fork_monitor.h"

#include "base/completion.h"
#include "base/log.h"
#include "base/probe.h"
#include "replica/history/replica_archive.h"
#include "replica/host/hosted_replica.h"
#include "storage/replica_files.h"

namespace vrlog::replica {
namespace {

// In failure timeouts.
constexpr int kMinPollIntervalFactor = 2;
constexpr int kMaxPollIntervalFactor = 16;
constexpr int kUndecidedTimeoutFactor = 6;
constexpr int kDiscardTimeoutFactor = 20;

}  // namespace

std::string describe_fork(const vsr::Fork& fork) {
  return fmt::format(
      "it has stopped at a fork: its committed history up to op={} differs from that of node {}, "
      "and it keeps its data; "
      "copy records with `vrlog partition salvage --from-node`, then run `vrlog node "
      "resolve-forks`",
      fork.op, fork.peer);
}

ForkMonitor::ForkMonitor(ReplicaContext& context, HostedReplica& replica)
    : context_(context),
      replica_(replica),
      history_(replica),
      verifier_(context.caller, replica.get_group()),
      state_(replica.get_protocol().get_fork() ? State::kStopped : State::kRunning) {}

void ForkMonitor::archive_entries(const std::vector<format::Entry>& entries, Task on_durable) {
  hit_probe<"node.replaced_entries_archived">();
  ReplicaArchive::capture_entries(entries).submit_write(
      context_.store, replica_.get_group(), lifetime_.guard_callback(std::move(on_durable)));
}

// Uncommitted entries that may have been acknowledged are copied, unless peer has committed them.
void ForkMonitor::compare_before_discard(NodeId peer, HistoryVerifier::Callback on_done) {
  const vsr::Replica& protocol = replica_.get_protocol();
  const auto entries = protocol.list_possibly_forked_entries(protocol.get_commit_id().op);
  if (entries.empty() || replica_.is_installing())
    return compare_committed_log(peer, std::move(on_done));
  Lineage lineage = replica_.get_lineage();
  for (const format::Entry& entry : entries) lineage.add_entry(entry);
  auto on_reply =
      [=, this, on_done = std::move(on_done)](const Result<std::optional<Lineage>>& reply) mutable {
        if (!reply) return on_done(tl::make_unexpected(reply.error()));
        Task compare = [this, peer, on_done = std::move(on_done)]() mutable {
          compare_committed_log(peer, std::move(on_done));
        };
        if (*reply && lineage.head.op <= (*reply)->head.op &&
            compare_lineages(lineage, **reply) == Ancestry::kShared) {
          return compare();
        }
        archive_entries(entries, std::move(compare));
      };
  // With lineage as an argument, peer would take a difference for a fork.
  verifier_.read_lineage(peer, {}, std::move(on_reply));
}

// A state that has no records and cannot be compared is copied before a peer's replaces it.
void ForkMonitor::compare_committed_log(NodeId peer, HistoryVerifier::Callback on_done) {
  verifier_.compare_logs(
      history_, peer, [this, on_done = std::move(on_done)](Result<Ancestry> ancestry) mutable {
        if (ancestry != Ancestry::kUnknown || replica_.get_machine().get_record_store() != nullptr)
          return on_done(std::move(ancestry));
        if (replica_.is_installing())
          return on_done(
              make_error(ErrorCode::kUnavailable, "the replica is installing a snapshot"));
        const ReplicaSnapshot snapshot = replica_.save_snapshot();
        const storage::RecoveredCheckpoint checkpoint = encode_checkpoint(snapshot);
        const storage::CheckpointFile file{
            replica_.get_group(),
            {.entry = snapshot.entry, .end_offset = snapshot.end_offset},
            checkpoint.content};
        ReplicaArchive::capture_checkpoint(file, checkpoint.version)
            .submit_write(context_.store, replica_.get_group(),
                          lifetime_.guard_callback([on_done = std::move(on_done)]() mutable {
                            on_done(Ancestry::kUnknown);
                          }));
      });
}

void ForkMonitor::verify_peer(NodeId peer, Function<void(Result<>)> on_done) {
  compare_before_discard(
      peer, [this, peer, on_done = std::move(on_done)](const Result<Ancestry>& ancestry) mutable {
        if (ancestry != Ancestry::kForked) return on_done(ancestry.map([](Ancestry) {}));
        report_different_log(peer);
        on_done(make_error(ErrorCode::kFailedPrecondition, "node {} has another committed history",
                           peer));
      });
}

bool ForkMonitor::is_history_verified() const {
  return !replica_.get_protocol().get_fork() &&
         context_.loop.get_monotonic_time() < discard_deadline_;
}

void ForkMonitor::verify_history(NodeId primary) {
  if (replica_.get_protocol().get_fork() || is_history_verified() || primary == NodeId{} ||
      std::exchange(is_verifying_primary_, true))
    return;
  compare_before_discard(primary, [this, primary](const Result<Ancestry>& ancestry) {
    is_verifying_primary_ = false;
    if (!ancestry) return;
    if (*ancestry == Ancestry::kForked) return stop_replica(primary);
    discard_deadline_ = context_.loop.get_monotonic_time() +
                        (kDiscardTimeoutFactor * context_.options.replica.failure_timeout);
  });
}

void ForkMonitor::verify_digest(const vsr::RecordDigest& digest, std::shared_ptr<void> call_guard) {
  std::vector<format::Member> peers = replica_.get_protocol().get_membership().members;
  std::erase_if(peers, [&](format::Member peer) {
    return peer.node == context_.options.node_id || context_.owner.has_node_failed(peer.node);
  });
  const vsr::OffsetRange range = digest.range;
  if (peers.empty() || !replica_.is_voting() || range.start >= range.end ||
      range.end > replica_.get_protocol().get_applied_end_offset()) {
    return;
  }
  const NodeId peer = peers[context_.loop.generate_random() % peers.size()].node;
  auto on_reply = [this, digest, peer,
                   guard = std::move(call_guard)](const Result<Ancestry>& ancestry) {
    if (ancestry != Ancestry::kForked) return;
    log_error("event=records_differ group={} node={} start_offset={} end_offset={}",
              replica_.get_group(), peer, digest.range.start, digest.range.end);
    report_difference(peer, [this, digest](NodeId node, HistoryVerifier::Callback on_done) {
      verifier_.compare_range(history_, node, digest.range, std::move(on_done));
    });
  };
  verifier_.compare_digest(peer, digest, std::move(on_reply));
}

void ForkMonitor::report_different_log(NodeId peer) {
  report_difference(peer, make_log_comparison());
}

void ForkMonitor::report_different_records(NodeId peer, Offset end) {
  report_difference(peer, [this, end](NodeId node, HistoryVerifier::Callback on_done) {
    verifier_.compare_last_records(history_, node, end, std::move(on_done));
  });
}

void ForkMonitor::report_displacement(NodeId peer) {
  is_displaced_ = true;
  if (!replica_.get_protocol().get_fork()) stop_replica(peer);
}

void ForkMonitor::report_difference(NodeId peer, const Comparison& compare) {
  // A poll makes the other side report the fork, and poll in turn.
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (state_ != State::kRunning || now < next_report_time_) return;
  next_report_time_ = now + context_.options.replica.failure_timeout;
  poll_members(compare, [this, peer](const Tally& tally) { decide_fork(tally, peer); });
}

void ForkMonitor::run_periodic_tasks(bool may_poll, MonotonicTime now) {
  const Duration timeout = context_.options.replica.failure_timeout;
  const bool is_waiting = may_poll && !is_in_working_view();
  if (undecided_since_ && is_in_working_view()) undecided_since_.reset();
  if (state_ != State::kResolving && !(state_ == State::kRunning && is_waiting)) {
    next_poll_time_.reset();
  } else if (!next_poll_time_) {
    poll_interval_ = kMinPollIntervalFactor * timeout;
    next_poll_time_ = now + poll_interval_;
  } else if (*next_poll_time_ <= now) {
    poll_interval_ = std::min(2 * poll_interval_, kMaxPollIntervalFactor * timeout);
    next_poll_time_ = now + poll_interval_;
    poll_members(make_log_comparison(), [this](const Tally& tally) {
      if (state_ == State::kResolving) return resume_replica(tally);
      if (tally.forked_count > 0) decide_fork(tally, tally.forked_node);
    });
  }
}

bool ForkMonitor::is_in_working_view() const {
  return replica_.get_protocol().get_status().wait_reason.empty();
}

ForkMonitor::Comparison ForkMonitor::make_log_comparison() {
  return std::bind_front(&HistoryVerifier::compare_logs, &verifier_, std::cref(history_));
}

void ForkMonitor::poll_members(const Comparison& compare, Function<void(const Tally&)> on_done) {
  if (std::exchange(is_polling_, true)) return;
  const auto tally = std::make_shared<Tally>();
  const Completion completion([this, tally, on_done = std::move(on_done)]() mutable {
    is_polling_ = false;
    on_done(*tally);
  });
  const vsr::Replica& protocol = replica_.get_protocol();
  for (const format::Member& member : protocol.get_membership().members) {
    if (member == protocol.get_durable_state().identity) ++tally->shared_count;
    if (member.node == context_.options.node_id || context_.owner.has_node_failed(member.node))
      continue;
    compare(member.node, [tally, node = member.node, finish_part = completion.add_part()](
                             const Result<Ancestry>& ancestry) mutable {
      if (ancestry == Ancestry::kShared) ++tally->shared_count;
      if (ancestry == Ancestry::kForked) {
        ++tally->forked_count;
        tally->forked_node = node;
      }
      finish_part();
    });
  }
  completion.seal_parts();
}

// The history of a majority continues, so that the return of one member stops no group.
void ForkMonitor::decide_fork(const Tally& tally, NodeId peer) {
  const format::Membership& membership = replica_.get_protocol().get_membership();
  if (membership.members.size() < tally.forked_count + membership.get_majority_size()) {
    return stop_replica(peer);
  }
  if (tally.shared_count >= membership.get_majority_size() || is_in_working_view()) {
    undecided_since_.reset();
    return;
  }
  const MonotonicTime now = context_.loop.get_monotonic_time();
  undecided_since_ = undecided_since_.value_or(now);
  next_poll_time_.reset();
  if (now - *undecided_since_ >=
      kUndecidedTimeoutFactor * context_.options.replica.failure_timeout) {
    stop_replica(peer);
  }
}

void ForkMonitor::stop_replica(NodeId peer) {
  hit_probe<"node.fork_found">();
  replica_.send_event([peer](vsr::Replica& protocol, MonotonicTime now) {
    protocol.report_fork({.peer = peer, .op = protocol.get_status().commit}, now);
  });
}

void ForkMonitor::store_fork() {
  const std::optional<vsr::Fork>& fork = replica_.get_protocol().get_fork();
  if (!fork || state_ != State::kRunning) return;
  state_ = State::kStopped;
  context_.store.submit_replica_work(
      replica_.get_group(),
      [marker = storage::ForkMarker{fork->peer, fork->op}](io::Disk& disk,
                                                           const std::string& path) {
        return storage::write_fork_marker(disk, path, marker);
      },
      [group = replica_.get_group(), reason = describe_fork(*fork)] {
        log_error("event=replica_stopped group={} reason={:?}", group, reason);
      });
  // The checkpoint records which entries are committed, and has a version of its own.
  replica_.get_checkpointer().rewrite_checkpoint();
}

void ForkMonitor::handle_heartbeat(const vsr::Heartbeat& heartbeat) {
  if (state_ != State::kResolving) return;
  const auto* start_view = heartbeat.find_message<vsr::StartView>();
  if (start_view != nullptr && start_view->is_serving) state_ = State::kArchiving;
}

void ForkMonitor::request_resolution() {
  store_fork();
  if (state_ == State::kStopped) state_ = State::kResolving;
  next_poll_time_.reset();
}

void ForkMonitor::resume_replica(const Tally& tally) {
  if (is_displaced_ ||
      tally.shared_count < replica_.get_protocol().get_membership().get_majority_size())
    return;
  state_ = State::kResuming;
  context_.store.submit_replica_work(
      replica_.get_group(), &storage::remove_fork_markers, lifetime_.guard_callback([this] {
        log_info("event=fork_resolved group={} outcome=resumed", replica_.get_group());
        state_ = State::kRunning;
        undecided_since_.reset();
        replica_.send_event(std::mem_fn(&vsr::Replica::clear_fork));
        replica_.get_checkpointer().rewrite_checkpoint();
      }));
}

}  // namespace vrlog::replica
