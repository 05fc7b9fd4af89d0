#include "node/routing/relaying_router.h"

#include "base/probe.h"

namespace vrlog::node {
namespace {

// A request's ID is this prefix, its sequence and the index of its relay. No route has this prefix.
constexpr std::uint64_t kIdPrefix = std::uint64_t{1} << 63U;
// These fit in request_hold_timeout, after which the direct attempt fails.
constexpr std::int64_t kMaxRelayCount = 10;

}  // namespace

RelayingRouter::RelayingRouter(RouteContext& context, vsr::RequestRouter& direct_router)
    : context_(context),
      direct_router_(direct_router),
      timer_(context.loop.create_timer([this] { relay_late_requests(); })) {}

void RelayingRouter::submit_request(GroupId group, vsr::Request request,
                                    vsr::ReplyCallback on_reply) {
  CHECK(!request.is_ordered, "group={}", group);
  const std::uint64_t sequence = next_sequence_++;
  PendingRequest& pending = pending_[sequence] = {group, request, std::move(on_reply)};
  direct_router_.submit_request(
      group, std::move(request),
      std::bind_front(&RelayingRouter::handle_direct_reply, this, sequence, group));
  if (const auto relay = relays_.find(group); relay != relays_.end())
    send_to_relay(sequence, pending, relay->second);
  schedule_relay(sequence);
}

void RelayingRouter::handle_direct_reply(std::uint64_t sequence, GroupId group, vsr::Reply reply) {
  const bool is_completed = reply.outcome == vsr::Outcome::kCompleted;
  if (is_completed) relays_.erase(group);
  const auto node = pending_.extract(sequence);
  if (node.empty()) return;
  if (!is_completed && !node.mapped().relays.empty()) reply.outcome = vsr::Outcome::kUnknown;
  node.mapped().on_reply(std::move(reply));
}

void RelayingRouter::handle_reply(replica::RoutedReply& reply) {
  if (reply.id < kIdPrefix || reply.reply.outcome != vsr::Outcome::kCompleted) return;
  const auto node = pending_.extract((reply.id - kIdPrefix) / kMaxRelayCount);
  if (node.empty()) return;
  hit_probe<"router.request_relayed">();
  PendingRequest& pending = node.mapped();
  relays_[pending.group] = pending.relays.at((reply.id - kIdPrefix) % kMaxRelayCount);
  pending.on_reply(std::move(reply.reply));
}

void RelayingRouter::send_to_relay(std::uint64_t sequence, PendingRequest& pending, NodeId relay) {
  context_.exchange.send_request(
      relay, {.id = kIdPrefix + (sequence * kMaxRelayCount) + pending.relays.size(),
              .group = pending.group,
              .token = kRelayToken,
              .request = pending.request});
  pending.relays.push_back(relay);
}

// The members of the internal groups serve for a group that has no third member.
std::vector<NodeId> RelayingRouter::list_relays(GroupId group) const {
  std::vector<NodeId> relays;
  for (const GroupId source : {group, kControlGroup, GroupId{kConsumerGroupTopic, 0}}) {
    for (const NodeId node : context_.list_candidates(source)) {
      if (node != context_.options.node_id && std::ranges::count(relays, node) == 0)
        relays.push_back(node);
    }
  }
  // The first is probably the primary, which has not answered.
  if (!relays.empty()) std::ranges::rotate(relays, relays.begin() + 1);
  return relays;
}

void RelayingRouter::schedule_relay(std::uint64_t sequence) {
  const Duration delay = context_.options.request_hold_timeout / kMaxRelayCount;
  if (relay_times_.empty()) timer_->start_timer(delay);
  relay_times_.push_element({context_.loop.get_monotonic_time() + delay, sequence});
}

void RelayingRouter::relay_late_requests() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  for (; !relay_times_.empty(); relay_times_.pop_front()) {
    const auto [time, sequence] = relay_times_.front();
    const auto found = pending_.find(sequence);
    if (found == pending_.end()) continue;
    if (time > now) return timer_->start_timer(time - now);
    PendingRequest& pending = found->second;
    const std::vector<NodeId> relays = list_relays(pending.group);
    const auto relay = std::ranges::find_if(
        relays, [&](NodeId node) { return std::ranges::count(pending.relays, node) == 0; });
    if (relay == relays.end() || std::ssize(pending.relays) == kMaxRelayCount) continue;
    send_to_relay(sequence, pending, *relay);
    schedule_relay(sequence);
  }
}

}  // namespace vrlog::node
