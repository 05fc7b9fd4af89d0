#include "node/routing/liveness_checker.h"

namespace vrlog::node {
namespace {

constexpr Duration kRoundTimeout = 100ms;
// A probe's ID is this prefix and the node ID. No route has this prefix.
constexpr std::uint64_t kIdPrefix = std::uint64_t{UINT32_MAX} << 32U;
// The control topic has one partition, so every node answers a probe of this group at once.
constexpr GroupId kAbsentGroup{.topic = kControlGroup.topic, .partition = 1};

}  // namespace

LivenessChecker::LivenessChecker(io::EventLoop& loop, RequestExchange& exchange)
    : loop_(loop), exchange_(exchange), timer_(loop.create_timer([this] { finish_round(); })) {}

void LivenessChecker::check_nodes(const std::vector<NodeId>& nodes, Task on_done) {
  next_round_.pending_nodes.insert(nodes.begin(), nodes.end());
  next_round_.callbacks.push_back(std::move(on_done));
  start_round();
}

void LivenessChecker::open_lanes(const std::vector<NodeId>& nodes, Duration timeout, Task on_done) {
  const MonotonicTime deadline = loop_.get_monotonic_time() + timeout;
  check_nodes(nodes, [=, this, on_done = std::move(on_done)]() mutable {
    const auto opening = openings_.insert(openings_.end(), {nodes, std::move(on_done), nullptr});
    opening->timer = loop_.create_timer([this, opening] {
      opening->nodes.clear();
      finish_openings();
    });
    opening->timer->start_timer(std::max(deadline - loop_.get_monotonic_time(), Duration{}));
    finish_openings();
  });
}

void LivenessChecker::finish_openings() {
  const auto is_finished = [this](const Opening& opening) {
    return std::ranges::none_of(opening.nodes, [this](NodeId node) { return is_probing(node); });
  };
  // A callback can change the list.
  while (true) {
    const auto opening = std::ranges::find_if(openings_, is_finished);
    if (opening == openings_.end()) return;
    Task on_done = std::move(opening->on_done);
    openings_.erase(opening);
    on_done();
  }
}

void LivenessChecker::send_keepalive_probe(NodeId node) {
  exchange_.send_request(node, {.id = kIdPrefix, .group = kAbsentGroup});
}

void LivenessChecker::handle_reply(std::uint64_t reply_id) {
  if (reply_id <= kIdPrefix) return;
  const NodeId node(static_cast<std::uint32_t>(reply_id));
  answer_times_[node] = loop_.get_monotonic_time();
  finish_probe(node);
}

MonotonicTime LivenessChecker::get_answer_time(NodeId node) const {
  const auto found = answer_times_.find(node);
  return found == answer_times_.end() ? MonotonicTime::min() : found->second;
}

void LivenessChecker::finish_probe(NodeId node) {
  probed_nodes_.erase(node);
  std::set<NodeId>& pending_nodes = current_round_.pending_nodes;
  if (pending_nodes.erase(node) > 0 && pending_nodes.empty()) finish_round();
  finish_openings();
}

void LivenessChecker::start_round() {
  if (!current_round_.callbacks.empty() || next_round_.callbacks.empty()) return;
  current_round_ = std::exchange(next_round_, {});
  std::erase_if(current_round_.pending_nodes, [this](NodeId node) { return is_probing(node); });
  if (current_round_.pending_nodes.empty()) return finish_round();
  timer_->start_timer(kRoundTimeout);
  for (const NodeId node : current_round_.pending_nodes) {
    probed_nodes_.insert(node);
    exchange_.send_request(node, {.id = kIdPrefix | node.value, .group = kAbsentGroup});
  }
}

void LivenessChecker::finish_round() {
  timer_->cancel_timer();
  Round round = std::exchange(current_round_, {});
  for (Task& callback : round.callbacks) callback();
  start_round();
}

}  // namespace vrlog::node
