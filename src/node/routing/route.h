#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "base/ring_queue.h"
#include "node/options.h"
#include "node/routing/interruption_monitor.h"
#include "node/statistics.h"

namespace vrlog::node {

// What the routes of one shard share.
struct RouteContext {
  const NodeOptions& options;
  io::EventLoop& loop;
  RequestExchange& exchange;
  // Returns the nodes that may hold a replica of the group, the likeliest primary first.
  Function<std::vector<NodeId>(GroupId)> list_candidates;
  RouterStatistics statistics;
  // See Router::record_moved_client.
  bool has_moved_clients = false;
};

// One shard's requests to one group, and the search for that group's primary.
//
// Invariant: all ordered requests in flight carry the same token. A request is sent again only
// after a kNotExecuted reply, and only once none is in flight, so they execute at most once and in
// order.
//
// An ordered request that has reached its timeout, or whose client has left, is withdrawn together
// with the later ones of its Requester. The primary then refuses it unless it has admitted it, so
// it holds no request that is not counted in a sender's input budget.
class Route {
 public:
  // The bits of a request ID that the route assigns. id_prefix supplies the higher ones.
  static constexpr unsigned kLocalIdBits = 36;

  Route(GroupId group, std::uint64_t id_prefix, RouteContext& context,
        InterruptionMonitor& interruptions);

  // Only an unsequenced request has an arrival.
  void submit_request(vsr::Request&& request, const std::optional<vsr::Arrival>& arrival,
                      vsr::ReplyCallback&& on_reply);
  // See vsr::RequestRouter::submit_blocking_request.
  void submit_blocking_request(vsr::Request&& request, MonotonicTime queue_time,
                               vsr::ReplyCallback&& on_reply);
  void cancel_resubmissions();
  // Answers every request. The callbacks must not submit to this route.
  void fail_requests();
  GroupId get_group() const { return group_; }
  // The next request looks for the primary again if it was node.
  void forget_primary(NodeId node) {
    if (primary_.node == node) primary_ = {};
  }
  void handle_reply(replica::RoutedReply& reply);
  // node may have become the primary.
  void handle_primary_hint(NodeId node);
  void handle_disconnection(const net::Disconnection& disconnection);

 private:
  enum class IdKind : std::uint8_t { kOrdered, kUnordered, kProbe, kWithdrawal };

  struct PendingRequest {
    vsr::Request request;
    // Null once the request is answered.
    vsr::ReplyCallback on_reply;
    // Both are set by the first check of deadlines that sees the request, to keep the clock off the
    // hot path. Each answer of a serving primary postpones the deadline of an ordered request.
    std::optional<MonotonicTime> deadline;
    MonotonicTime start_time;
    // When an unordered request was first sent.
    MonotonicTime send_time;
    // NodeId{} unless the request is in flight.
    NodeId node;
    // The requests with this flag form a prefix of ordered_.
    bool is_resubmission_cancelled = false;
    // It is not sent again, and fails unless a primary has admitted it.
    bool is_withdrawn = false;
    replica::AdmissionToken token;
    std::optional<vsr::Arrival> arrival;
    // That of the primary that the route was using when the request arrived, or LeaderEpoch{}.
    LeaderEpoch arrival_epoch;
  };

  bool has_primary() const { return primary_.token != replica::AdmissionToken{}; }
  bool is_idle() const { return ordered_.empty() && unordered_.empty(); }
  std::uint64_t make_id(IdKind kind, std::uint32_t sequence) const;

  void send_request(PendingRequest& pending, IdKind kind, std::uint32_t sequence);
  void send_waiting_requests();
  void handle_ordered_reply(std::uint32_t sequence, vsr::Reply& reply);
  void handle_unordered_reply(std::uint32_t sequence, replica::RoutedReply& routed);
  // Makes a request that was in flight wait for a primary again.
  void requeue_request(PendingRequest& pending);
  // Whether later requests of the same client may have reached a primary through another node.
  bool is_stale(const PendingRequest& pending);
  // Whether the request may have waited for its dispatch while another node was leading.
  bool has_waited_during_remote_leadership(const vsr::Arrival& arrival) const;
  void record_leader(NodeId node);
  void fail_stale_requests();
  // Answers kUnknown to the selected ordered requests, and to the later ones of their requesters.
  // Those in flight stay in ordered_ until their replies arrive. Returns the number of answers.
  std::size_t fail_selected_requests(absl::FunctionRef<bool(const PendingRequest&)> is_selected);
  // Withdraws the selected ordered requests, and the later ones of their requesters.
  void withdraw_requests(absl::FunctionRef<bool(const PendingRequest&)> is_selected);
  void withdraw_unawaited_requests(MonotonicTime now);
  void fail_withdrawn_requests(MonotonicTime now);
  Duration get_timeout(const PendingRequest& pending) const;
  void watch_candidates();
  void remove_answered_requests();
  void fail_ordered_requests();
  void fail_unordered_request(std::uint32_t sequence);

  void send_probe(NodeId node);
  void probe_next_candidate();
  void handle_location(replica::PrimaryLocation location);

  void schedule_check(Duration delay);
  // Checks stop while has_only_long_polls(). Whatever can set a deadline must resume them.
  void resume_checks();
  bool has_only_long_polls() const;
  void check_deadlines();
  void check_ordered_deadlines(MonotonicTime now);
  // Updates the deadline of pending, and returns whether it has passed.
  bool check_expiry(PendingRequest& pending, MonotonicTime now) const;

  GroupId group_;
  std::uint64_t id_prefix_;
  RouteContext& context_;
  InterruptionMonitor& interruptions_;
  replica::PrimaryLocation primary_;
  // The highest leader epoch that the route has seen, and when it first did.
  LeaderEpoch known_epoch_;
  MonotonicTime known_epoch_time_;
  // When one known epoch last replaced another.
  MonotonicTime epoch_change_time_ = MonotonicTime::min();
  // The latest period in which other nodes led. It starts at min() unless this node led before it,
  // and ends at max() while it lasts.
  vsr::TimePeriod remote_leadership_{MonotonicTime::min(), MonotonicTime::max()};

  RingQueue<PendingRequest> ordered_;
  std::uint32_t first_ordered_sequence_ = 0;
  std::size_t ordered_in_flight_count_ = 0;
  replica::AdmissionToken ordered_token_;
  // Of the requesters with withdrawn requests, which a new one must not overtake.
  std::set<std::uint64_t> withdrawn_nonces_;
  MonotonicTime next_client_check_time_;
  // Until then, the primary's queue is known to outlast the timeouts of requests.
  MonotonicTime overload_end_time_;
  std::map<std::uint32_t, PendingRequest> unordered_;
  std::uint32_t next_unordered_sequence_ = 0;
  bool has_waiting_requests_ = false;
  // Since the last check of deadlines, a primary has completed an ordered request or sent a token.
  bool has_primary_answered_ = false;
  // An unordered request has timed out since a primary last sent a token.
  bool has_search_failed_ = false;

  // The node whose answer to a probe is awaited, or NodeId{}.
  NodeId probed_node_;
  std::uint32_t probe_sequence_ = 0;
  std::uint32_t failed_probe_count_ = 0;
  std::uint32_t candidate_index_ = 0;
  // When the awaited probe times out, or the next one may be sent.
  MonotonicTime probe_deadline_ = MonotonicTime::min();

  std::unique_ptr<io::Timer> timer_;
  bool is_check_scheduled_ = false;
};

}  // namespace vrlog::node
