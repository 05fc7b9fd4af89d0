#pragma once

#include <functional>

#include "replica/history/history_verifier.h"
#include "replica/history/running_history.h"
#include "replica/replica_context.h"
#include "vsr/fork.h"

namespace vrlog::replica {

// Looks for a difference between one replica's committed history and its peers', decides whether
// this replica is the one that stops, and keeps it stopped until an operator resolves the fork.
class ForkMonitor {
 public:
  ForkMonitor(ReplicaContext& context, HostedReplica& replica);

  // Fails unless peer answers and is not known to have another history. It precedes each use of a
  // peer's records or snapshot.
  void verify_peer(NodeId peer, Function<void(Result<>)> on_done);
  // Compares the log with that of the serving primary. If the histories differ, the replica stops.
  void verify_history(NodeId primary);
  // Whether verify_history has succeeded recently, so that the log may be discarded.
  bool is_history_verified() const;
  // Compares records that the scrubber has read with those of another member. It keeps
  // call_guard until that member has answered.
  void verify_digest(const vsr::RecordDigest& digest, std::shared_ptr<void> call_guard);
  // Each stops the replica unless a majority shares its log, or its last records below end.
  void report_different_log(NodeId peer);
  void report_different_records(NodeId peer, Offset end);
  // Stops the replica for good, because another group with its ID, on peer, has replaced its own.
  void report_displacement(NodeId peer);
  // Copies consecutive entries to an archive.
  void archive_entries(const std::vector<format::Entry>& entries, Task on_durable);
  // See HistoryVerifier::compare_last_records.
  void compare_last_records(NodeId peer, Offset end, HistoryVerifier::Callback on_done) {
    verifier_.compare_last_records(history_, peer, end, std::move(on_done));
  }

  // If may_poll, a replica that has no working view asks whether a fork is the cause.
  void run_periodic_tasks(bool may_poll, MonotonicTime now);
  // Makes a stop durable. Call it after each event of the protocol.
  void store_fork();
  void handle_heartbeat(const vsr::Heartbeat& heartbeat);

  // The stopped replica is archived as soon as its group serves without it. Until then it resumes
  // if a majority shares its history. The request ends with the process.
  void request_resolution();
  bool should_archive() const {
    return state_ == State::kArchiving || (is_displaced_ && state_ == State::kResolving);
  }

 private:
  enum class State : std::uint8_t { kRunning, kStopped, kResolving, kResuming, kArchiving };

  // The members whose history equals this replica's, itself included, and those whose differs.
  struct Tally {
    std::size_t shared_count = 0;
    std::size_t forked_count = 0;
    NodeId forked_node;
  };

  using Comparison = std::function<void(NodeId, HistoryVerifier::Callback)>;

  void compare_before_discard(NodeId peer, HistoryVerifier::Callback on_done);
  void compare_committed_log(NodeId peer, HistoryVerifier::Callback on_done);
  bool is_in_working_view() const;
  Comparison make_log_comparison();
  // Does nothing while an earlier call is incomplete.
  void poll_members(const Comparison& compare, Function<void(const Tally&)> on_done);
  void report_difference(NodeId peer, const Comparison& compare);
  void decide_fork(const Tally& tally, NodeId peer);
  void stop_replica(NodeId peer);
  void resume_replica(const Tally& tally);

  ReplicaContext& context_;
  HostedReplica& replica_;
  RunningHistory history_;
  HistoryVerifier verifier_;
  State state_;
  bool is_displaced_ = false;
  bool is_polling_ = false;
  MonotonicTime next_report_time_ = MonotonicTime::min();
  // Both are set while the replica waits. The interval doubles after each poll.
  std::optional<MonotonicTime> next_poll_time_;
  Duration poll_interval_{};
  // Since when a fork has been known of which too few members have taken a side.
  std::optional<MonotonicTime> undecided_since_;
  bool is_verifying_primary_ = false;
  MonotonicTime discard_deadline_ = MonotonicTime::min();
  Lifetime lifetime_;
};

// The reason that `node status`, `cluster status` and `cluster verify` give for a stopped replica.
std::string describe_fork(const vsr::Fork& fork);

}  // namespace vrlog::replica
