#include "node/routing/route.h"

#include <ranges>

#include "base/probe.h"

namespace vrlog::node {
namespace {

using vsr::Outcome;

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kProbeTimeout = 250ms;
// How long a former primary on another node may still answer, once its successor is known.
constexpr Duration kFormerPrimaryTimeout = 250ms;
// How long a blocking request whose timeout has passed still waits for the answer to a probe.
constexpr Duration kMinHoldDuration = 100ms;
constexpr std::uint32_t kImmediateProbeCount = 4;
// That of a link with 2 Mbit/s.
constexpr Duration kMaxByteTransferTime = 4us;
// A request that has waited for this long is checked at this interval for a client that has left.
constexpr Duration kClientCheckInterval = 250ms;

bool has_client_left(const vsr::Requester& requester) {
  return requester.connection != nullptr && requester.connection->has_client_left();
}

}  // namespace

Route::Route(GroupId group, std::uint64_t id_prefix, RouteContext& context,
             InterruptionMonitor& interruptions)
    : group_(group),
      id_prefix_(id_prefix),
      context_(context),
      interruptions_(interruptions),
      timer_(context.loop.create_timer([this] { check_deadlines(); })) {}

std::uint64_t Route::make_id(IdKind kind, std::uint32_t sequence) const {
  return id_prefix_ | (static_cast<std::uint64_t>(kind) << 32U) | sequence;
}

void Route::submit_request(vsr::Request&& request, const std::optional<vsr::Arrival>& arrival,
                           vsr::ReplyCallback&& on_reply) {
  resume_checks();
  const bool is_ordered = request.is_ordered;
  const std::uint32_t sequence =
      is_ordered ? first_ordered_sequence_ + ordered_.size() : next_unordered_sequence_++;
  PendingRequest submitted{.request = std::move(request),
                           .on_reply = std::move(on_reply),
                           .arrival = arrival,
                           .arrival_epoch = primary_.leader_epoch};
  PendingRequest& pending = is_ordered ? ordered_.push_element(std::move(submitted))
                                       : unordered_[sequence] = std::move(submitted);
  if (is_ordered && withdrawn_nonces_.contains(pending.request.requester.connection_nonce)) {
    pending.is_withdrawn = true;
  } else if (has_primary() && !has_waiting_requests_ && ordered_token_ == primary_.token &&
             !is_stale(pending)) {
    send_request(pending, is_ordered ? IdKind::kOrdered : IdKind::kUnordered, sequence);
  } else if (!std::exchange(has_waiting_requests_, true)) {
    send_waiting_requests();
  }
}

void Route::submit_blocking_request(vsr::Request&& request, MonotonicTime queue_time,
                                    vsr::ReplyCallback&& on_reply) {
  const std::uint32_t sequence = next_unordered_sequence_;
  submit_request(std::move(request), std::nullopt, std::move(on_reply));
  PendingRequest& pending = unordered_.at(sequence);
  if (pending.node != NodeId{}) return;
  const MonotonicTime min_deadline = context_.loop.get_monotonic_time() + kMinHoldDuration;
  pending.deadline =
      has_search_failed_
          ? min_deadline
          : std::max(min_deadline, queue_time + context_.options.request_hold_timeout);
}

void Route::cancel_resubmissions() {
  for (PendingRequest& pending : std::views::reverse(ordered_)) {
    if (std::exchange(pending.is_resubmission_cancelled, true)) break;
  }
}

void Route::send_request(PendingRequest& pending, IdKind kind, std::uint32_t sequence) {
  if (kind == IdKind::kUnordered && pending.token == replica::AdmissionToken{})
    pending.send_time = context_.loop.get_monotonic_time();
  pending.node = primary_.node;
  pending.token = primary_.token;
  if (kind == IdKind::kOrdered) {
    ++ordered_in_flight_count_;
  } else {
    // A long poll waits for as long as its primary leads.
    pending.deadline = MonotonicTime::max();
  }
  if (primary_.node != context_.options.node_id) ++context_.statistics.forwarded_request_count;
  Duration timeout = context_.options.replica.failure_timeout;
  // Without an origin, only the timeout keeps a slow batch from being stored behind a later one.
  if (pending.request.origin) timeout += kMaxByteTransferTime * std::ssize(pending.request.body);
  const std::int64_t deadline_ms =
      pending.arrival ? context_.exchange.get_deadline_ms(primary_.node, timeout) : 0;
  context_.exchange.send_request(primary_.node, {.id = make_id(kind, sequence),
                                                 .group = group_,
                                                 .token = primary_.token,
                                                 .request = pending.request,
                                                 .deadline_ms = deadline_ms});
}

void Route::send_waiting_requests() {
  if (!has_waiting_requests_) return;
  if (!has_primary()) {
    probe_next_candidate();
    return;
  }
  for (auto& [sequence, pending] : unordered_) {
    if (pending.node == NodeId{}) send_request(pending, IdKind::kUnordered, sequence);
  }
  if (ordered_in_flight_count_ > 0) return;
  if (!ordered_.empty() && ordered_.front().is_resubmission_cancelled) {
    return fail_ordered_requests();
  }
  const auto must_fail = [this](const PendingRequest& pending) {
    return (pending.on_reply && pending.is_withdrawn) || is_stale(pending);
  };
  if (std::ranges::any_of(ordered_, must_fail)) {
    // No callback may run inside submit_request.
    return schedule_check({});
  }
  ordered_token_ = primary_.token;
  has_waiting_requests_ = false;
  std::uint32_t sequence = first_ordered_sequence_;
  for (PendingRequest& pending : ordered_) {
    if (pending.on_reply) send_request(pending, IdKind::kOrdered, sequence);
    ++sequence;
  }
}

void Route::handle_reply(replica::RoutedReply& reply) {
  const auto sequence = static_cast<std::uint32_t>(reply.id);
  if (reply.id == make_id(IdKind::kOrdered, sequence)) {
    handle_ordered_reply(sequence, reply.reply);
  } else if (reply.id == make_id(IdKind::kUnordered, sequence)) {
    handle_unordered_reply(sequence, reply);
  } else if (reply.id == make_id(IdKind::kWithdrawal, sequence)) {
    // Each withdrawn request gets a reply of its own.
  } else if (reply.location.token != replica::AdmissionToken{} ||
             (probed_node_ != NodeId{} && sequence == probe_sequence_)) {
    handle_location(reply.location);
  }
}

void Route::handle_ordered_reply(std::uint32_t sequence, vsr::Reply& reply) {
  const std::uint32_t index = sequence - first_ordered_sequence_;
  if (index >= ordered_.size() || ordered_[index].node == NodeId{}) return;
  PendingRequest& pending = ordered_[index];
  --ordered_in_flight_count_;
  if (reply.outcome == Outcome::kUnknown) {
    hit_probe<"router.unknown_outcome">();
    fail_ordered_requests();
    return;
  }
  if (reply.outcome == Outcome::kNotExecuted && pending.is_withdrawn) {
    hit_probe<"router.request_withdrawn">();
    pending.node = {};
    remove_answered_requests();
    schedule_check({});
  } else if (reply.outcome == Outcome::kNotExecuted) {
    hit_probe<"router.ordered_request_resubmitted">();
    requeue_request(pending);
    remove_answered_requests();
  } else {
    has_primary_answered_ = true;
    pending.node = {};
    vsr::ReplyCallback on_reply = std::exchange(pending.on_reply, nullptr);
    remove_answered_requests();
    if (on_reply) on_reply(std::move(reply));
  }
  if (ordered_in_flight_count_ == 0 || !has_primary()) send_waiting_requests();
}

void Route::handle_unordered_reply(std::uint32_t sequence, replica::RoutedReply& routed) {
  const auto found = unordered_.find(sequence);
  if (found == unordered_.end()) return;
  if (vsr::Reply& reply = routed.reply; reply.outcome == Outcome::kCompleted) {
    if (routed.sender != NodeId{})
      reply.answer_time = context_.exchange.estimate_answer_time(routed, found->second.send_time);
    unordered_.extract(found).mapped().on_reply(std::move(reply));
  } else if (found->second.node != NodeId{}) {
    requeue_request(found->second);
    send_waiting_requests();
  }
}

void Route::requeue_request(PendingRequest& pending) {
  resume_checks();
  if (pending.token == primary_.token) primary_ = {};
  pending.node = {};
  if (!pending.request.is_ordered) pending.deadline.reset();
  has_waiting_requests_ = true;
}

bool Route::is_stale(const PendingRequest& pending) {
  if (!pending.arrival || !pending.on_reply) return false;
  const vsr::Arrival& arrival = *pending.arrival;
  if (has_waited_during_remote_leadership(arrival)) return true;
  // The client may be using another connection, whose requests another shard holds.
  if (pending.deadline && has_client_left(pending.request.requester)) return true;
  const bool is_local = primary_.node == context_.options.node_id;
  // A local primary stores nothing in an epoch that has ended, so only a new one needs a check.
  if (is_local &&
      arrival.receive_time > epoch_change_time_ + InterruptionMonitor::kMaxBacklogDuration)
    return false;
  if (interruptions_.was_interrupted(arrival, is_local ? epoch_change_time_ : MonotonicTime::max()))
    return true;
  const MonotonicTime cutoff = context_.loop.get_monotonic_time() - interruptions_.get_max_delay();
  if (arrival.receive_time >= cutoff) return false;
  const bool has_missed_primary =
      pending.arrival_epoch != LeaderEpoch{} && primary_.leader_epoch > pending.arrival_epoch + 1;
  if (is_local || has_missed_primary) return has_missed_primary;
  return known_epoch_time_ < cutoff ||
         interruptions_.was_silent_since(primary_.node, arrival.receive_time);
}

bool Route::has_waited_during_remote_leadership(const vsr::Arrival& arrival) const {
  const Duration max_delay = interruptions_.get_max_delay();
  if (remote_leadership_.measure_overlap(arrival.backlog) > max_delay) return true;
  // An idle client is silent too, so silence counts only if the client's leader is out of date.
  return remote_leadership_.end == MonotonicTime::max() &&
         remote_leadership_.start > arrival.accept_time &&
         remote_leadership_.measure_overlap(arrival.silence) > max_delay;
}

void Route::record_leader(NodeId node) {
  const bool is_remote = node != context_.options.node_id;
  if (is_remote == (remote_leadership_.end == MonotonicTime::max())) return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (is_remote) {
    remote_leadership_ = {now, MonotonicTime::max()};
  } else {
    // A new route does not know for how long this node has been leading.
    remote_leadership_.end =
        remote_leadership_.start == MonotonicTime::min() ? MonotonicTime::min() : now;
  }
}

void Route::fail_stale_requests() {
  if (!has_waiting_requests_ || !has_primary() || ordered_in_flight_count_ > 0) return;
  if (fail_selected_requests(std::bind_front(&Route::is_stale, this)) > 0)
    hit_probe<"router.stale_request_refused">();
}

std::size_t Route::fail_selected_requests(
    absl::FunctionRef<bool(const PendingRequest&)> is_selected) {
  if (ordered_in_flight_count_ > 0) withdraw_requests(is_selected);
  std::set<std::uint64_t> nonces;
  std::vector<vsr::ReplyCallback> callbacks;
  for (PendingRequest& pending : ordered_) {
    if (!pending.on_reply) continue;
    // The later requests of a connection must not overtake the retry of a failed one.
    const std::uint64_t nonce = pending.request.requester.connection_nonce;
    if (is_selected(pending)) nonces.insert(nonce);
    if (!nonces.contains(nonce)) continue;
    callbacks.push_back(std::exchange(pending.on_reply, nullptr));
    pending.request.body = {};
  }
  for (const std::uint64_t nonce : nonces) withdrawn_nonces_.erase(nonce);
  remove_answered_requests();
  context_.statistics.failed_request_count += callbacks.size();
  // After the error for kNotExecuted, librdkafka would send a batch again even with retries=0.
  for (vsr::ReplyCallback& on_reply : callbacks) on_reply({.outcome = Outcome::kUnknown});
  return callbacks.size();
}

void Route::withdraw_requests(absl::FunctionRef<bool(const PendingRequest&)> is_selected) {
  std::set<std::uint64_t> nonces;
  replica::Withdrawal withdrawal;
  NodeId node;
  for (std::uint32_t index = 0; index < ordered_.size(); ++index) {
    PendingRequest& pending = ordered_[index];
    const vsr::Requester& requester = pending.request.requester;
    if (!pending.on_reply || requester.timeout == vsr::Requester::kNoTimeout) continue;
    if (is_selected(pending)) nonces.insert(requester.connection_nonce);
    if (!nonces.contains(requester.connection_nonce) || std::exchange(pending.is_withdrawn, true) ||
        pending.node == NodeId{})
      continue;
    node = pending.node;
    withdrawal.request_ids.push_back(make_id(IdKind::kOrdered, first_ordered_sequence_ + index));
  }
  withdrawn_nonces_.merge(nonces);
  if (node == NodeId{}) return;
  // Sequences wrap around.
  std::ranges::sort(withdrawal.request_ids);
  context_.exchange.withdraw_requests(node, group_, make_id(IdKind::kWithdrawal, 0), withdrawal);
}

Duration Route::get_timeout(const PendingRequest& pending) const {
  return std::max(context_.options.request_hold_timeout, pending.request.requester.timeout);
}

void Route::withdraw_unawaited_requests(MonotonicTime now) {
  const bool should_check_clients = now >= next_client_check_time_;
  if (should_check_clients) next_client_check_time_ = now + kClientCheckInterval;
  const Duration hold_timeout = context_.options.request_hold_timeout;
  const bool is_overloaded = now < overload_end_time_;
  withdraw_requests([&](const PendingRequest& pending) {
    const Duration age = now - pending.start_time;
    if (pending.is_withdrawn || age < std::min(kClientCheckInterval, hold_timeout)) return false;
    // An overloaded primary would otherwise admit each request just before its client gives up.
    const Duration timeout = get_timeout(pending);
    const Duration max_age = is_overloaded ? std::max(hold_timeout, timeout / 4 * 3) : timeout;
    if (age < max_age && !(should_check_clients && has_client_left(pending.request.requester)))
      return false;
    if (age >= timeout / 4 * 3) overload_end_time_ = std::max(overload_end_time_, now + age);
    return true;
  });
}

// An admitted request has request_hold_timeout more, so that its client need not repeat it.
void Route::fail_withdrawn_requests(MonotonicTime now) {
  if (std::ranges::none_of(ordered_, &PendingRequest::is_withdrawn))
    return withdrawn_nonces_.clear();
  fail_selected_requests([&](const PendingRequest& pending) {
    return pending.is_withdrawn &&
           (pending.node == NodeId{} ||
            now - pending.start_time - context_.options.request_hold_timeout >=
                get_timeout(pending));
  });
  const std::set<std::uint64_t> nonces = std::exchange(withdrawn_nonces_, {});
  for (const PendingRequest& pending : ordered_) {
    const std::uint64_t nonce = pending.request.requester.connection_nonce;
    if (pending.on_reply && pending.is_withdrawn && nonces.contains(nonce))
      withdrawn_nonces_.insert(nonce);
  }
}

void Route::watch_candidates() {
  std::vector<NodeId> nodes = context_.list_candidates(group_);
  std::erase(nodes, context_.options.node_id);
  interruptions_.watch_nodes(nodes);
}

void Route::remove_answered_requests() {
  while (!ordered_.empty() && !ordered_.front().on_reply && ordered_.front().node == NodeId{}) {
    ordered_.pop_front();
    ++first_ordered_sequence_;
  }
}

void Route::fail_ordered_requests() {
  if (ordered_token_ == primary_.token) primary_ = {};
  RingQueue<PendingRequest> failed = std::exchange(ordered_, {});
  first_ordered_sequence_ += failed.size();
  ordered_in_flight_count_ = 0;
  withdrawn_nonces_.clear();
  for (PendingRequest& pending : failed) {
    if (!pending.on_reply) continue;
    ++context_.statistics.failed_request_count;
    pending.on_reply(
        {.outcome = pending.node == NodeId{} ? Outcome::kNotExecuted : Outcome::kUnknown});
  }
  send_waiting_requests();
}

void Route::fail_unordered_request(std::uint32_t sequence) {
  PendingRequest pending = std::move(unordered_.extract(sequence).mapped());
  ++context_.statistics.failed_request_count;
  const bool was_sent = pending.token != replica::AdmissionToken{};
  pending.on_reply({.outcome = was_sent ? Outcome::kUnknown : Outcome::kNotExecuted});
}

void Route::fail_requests() {
  while (!unordered_.empty()) fail_unordered_request(unordered_.begin()->first);
  fail_ordered_requests();
}

void Route::handle_disconnection(const net::Disconnection& disconnection) {
  const NodeId node = disconnection.node;
  if (primary_.node == node) primary_ = {};
  for (auto& [sequence, pending] : unordered_) {
    if (pending.node == node) requeue_request(pending);
  }
  if (std::ranges::count(ordered_, node, &PendingRequest::node) > 0) {
    hit_probe<"router.connection_lost_in_flight">();
    if (disconnection.was_connected) fail_ordered_requests();
    for (PendingRequest& pending : ordered_) {
      if (pending.node != node) continue;
      --ordered_in_flight_count_;
      requeue_request(pending);
    }
    remove_answered_requests();
  }
  if (probed_node_ == node) handle_location({});
  send_waiting_requests();
}

void Route::handle_primary_hint(NodeId node) {
  if (node == NodeId{}) return;
  record_leader(node);
  if (node == primary_.node || node == probed_node_) return;
  // A hint can be stale, so the current primary stays in use until node confirms that it leads.
  if (is_idle()) {
    primary_ = {};
  } else {
    send_probe(node);
  }
}

void Route::send_probe(NodeId node) {
  resume_checks();
  probed_node_ = node;
  probe_deadline_ = context_.loop.get_monotonic_time() + kProbeTimeout;
  context_.exchange.send_request(
      node, {.id = make_id(IdKind::kProbe, ++probe_sequence_), .group = group_});
}

void Route::probe_next_candidate() {
  if (is_idle() || probed_node_ != NodeId{} ||
      context_.loop.get_monotonic_time() < probe_deadline_) {
    return;
  }
  const std::vector<NodeId> candidates = context_.list_candidates(group_);
  if (!candidates.empty()) send_probe(candidates[candidate_index_++ % candidates.size()]);
}

void Route::handle_location(replica::PrimaryLocation location) {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  probed_node_ = {};
  probe_deadline_ = now;
  if (location.token != replica::AdmissionToken{}) {
    failed_probe_count_ = 0;
    has_search_failed_ = false;
    candidate_index_ = 0;
    resume_checks();
    if (location.leader_epoch >= primary_.leader_epoch) {
      primary_ = location;
      has_primary_answered_ = true;
    }
    if (location.leader_epoch >= known_epoch_) record_leader(location.node);
    if (location.leader_epoch > known_epoch_) {
      if (std::exchange(known_epoch_, location.leader_epoch) != LeaderEpoch{} ||
          context_.has_moved_clients)
        epoch_change_time_ = now;
      known_epoch_time_ = now;
    }
  } else if (has_primary()) {
    return;
  } else if (++failed_probe_count_ % kImmediateProbeCount == 0) {
    const std::uint32_t round = std::min(failed_probe_count_ / kImmediateProbeCount, 8U);
    const Duration delay = std::min<Duration>(250us * (1U << round), kCheckInterval);
    probe_deadline_ = now + delay;
    schedule_check(delay);
  } else if (location.node != NodeId{}) {
    send_probe(location.node);
  }
  send_waiting_requests();
}

void Route::schedule_check(Duration delay) {
  is_check_scheduled_ = true;
  timer_->start_timer(delay);
}

void Route::resume_checks() {
  if (!is_check_scheduled_) schedule_check(kCheckInterval);
}

bool Route::has_only_long_polls() const {
  return ordered_.empty() && !has_waiting_requests_ && probed_node_ == NodeId{} &&
         std::ranges::all_of(unordered_, [](const auto& entry) {
           return entry.second.deadline == MonotonicTime::max();
         });
}

bool Route::check_expiry(PendingRequest& pending, MonotonicTime now) const {
  const Duration hold_timeout = context_.options.request_hold_timeout;
  if (!pending.deadline) {
    pending.deadline = now + hold_timeout;
    pending.start_time = now;
  }
  const bool is_ordered = pending.request.is_ordered;
  const bool is_in_flight = pending.node != NodeId{};
  // A primary that has only changed its token still answers the ordered requests that it admitted.
  const bool has_former_primary =
      is_in_flight && has_primary() &&
      (is_ordered ? pending.node != primary_.node : pending.token != primary_.token);
  if (has_former_primary && pending.node != context_.options.node_id) {
    pending.deadline = std::min(*pending.deadline, now + kFormerPrimaryTimeout);
  } else if (is_ordered && has_primary_answered_ && !has_former_primary) {
    pending.deadline = now + hold_timeout;
  }
  return (pending.on_reply || is_in_flight) && *pending.deadline <= now;
}

void Route::check_ordered_deadlines(MonotonicTime now) {
  const auto is_delayed = [](const PendingRequest& pending) {
    return pending.arrival && pending.deadline;
  };
  if (std::ranges::any_of(ordered_, is_delayed)) watch_candidates();
  fail_stale_requests();
  const auto expired_count = std::ranges::count_if(
      ordered_, [&](PendingRequest& pending) { return check_expiry(pending, now); });
  has_primary_answered_ = false;
  if (expired_count > 0) {
    hit_probe<"router.request_timed_out">();
    withdraw_requests([](const PendingRequest& /*pending*/) { return true; });
    return fail_ordered_requests();
  }
  withdraw_unawaited_requests(now);
  fail_withdrawn_requests(now);
  // An overloaded primary can take longer than request_hold_timeout between two completions.
  const MonotonicTime min_deadline = now + (context_.options.request_hold_timeout * 3 / 4);
  if (has_primary() && probed_node_ == NodeId{} && !ordered_.empty() &&
      ordered_.front().deadline.value_or(min_deadline) < min_deadline)
    send_probe(primary_.node);
}

void Route::check_deadlines() {
  is_check_scheduled_ = false;
  ordered_.shrink_if_empty();
  const MonotonicTime now = context_.loop.get_monotonic_time();
  check_ordered_deadlines(now);
  for (auto next = unordered_.begin(); next != unordered_.end();) {
    const auto current = next++;
    if (!check_expiry(current->second, now)) continue;
    if (current->second.node != NodeId{}) {
      requeue_request(current->second);
    } else {
      has_search_failed_ = true;
      fail_unordered_request(current->first);
    }
  }
  if (is_idle()) {
    has_waiting_requests_ = false;
    probed_node_ = {};
    probe_deadline_ = now;
    return;
  }
  if (has_only_long_polls()) return;
  schedule_check(kCheckInterval);
  if (probed_node_ != NodeId{} && probe_deadline_ <= now) handle_location({});
  send_waiting_requests();
}

}  // namespace vrlog::node
