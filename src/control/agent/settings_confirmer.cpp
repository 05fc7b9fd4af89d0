#include "control/agent/settings_confirmer.h"

#include "base/log.h"
#include "control/admin/arguments.h"

namespace vrlog::control {
namespace {

// The control primary gets at most 1,000 calls a second from all nodes together.
constexpr Duration kCallIntervalPerNode = 1ms;
constexpr Duration kPublicationPollInterval = 5ms;

Result<BranchId> parse_branch(const AdminReply& reply) {
  const Json json = TRY(parse_json(reply.result_json));
  return TRY(Arguments::parse_object(json, "branch")).get_value<BranchId>("branch");
}

}  // namespace

AdminReply SettingsConfirmer::make_reply() const {
  const ClusterMetadata& metadata = cache_.get_latest();
  return {metadata.version, serialize_json({{"branch", metadata.lineage->branch.value}})};
}

void SettingsConfirmer::confirm_settings(const std::set<NodeId>& peers,
                                         Agent::SettingsCallback on_done) {
  next_peers_.insert(peers.begin(), peers.end());
  next_waiters_.push_back(std::move(on_done));
  schedule_call();
}

void SettingsConfirmer::schedule_call() {
  if (!waiters_.empty() || next_waiters_.empty()) return;
  const Duration interval = kCallIntervalPerNode * std::ssize(cache_.get_latest().nodes);
  call_timer_->start_timer(std::max(Duration{}, call_time_ + interval - context_.get_time()));
}

void SettingsConfirmer::start_call() {
  waiters_ = std::exchange(next_waiters_, {});
  call_time_ = context_.get_time();
  const std::set<NodeId> peers = std::exchange(next_peers_, {});
  const NodeId primary = session_.get_primary();
  if (primary == NodeId{} || context_.is_stopped) return finish_call(false);
  for (const NodeId node : peers) {
    if (node != context_.get_node_id()) request_copy(node);
  }
  context_.transport.call_node<AdminReply>(
      primary, AdminRequest{"cluster.sync_metadata", "{}", cache_.get_latest().version},
      context_.options.control.session_timeout, [this](const Result<AdminReply>& reply) {
        if (!reply) return finish_call(false);
        confirmed_version_ = reply->version;
        wait_for_topics();
      });
}

// It does not wait for the whole version: a full disk can block the write of another change, and
// only a removal frees space.
void SettingsConfirmer::wait_for_topics() {
  if (cache_.has_published_topics(confirmed_version_)) return finish_call(true);
  if (context_.get_time() - call_time_ >= 2 * context_.options.control.session_timeout)
    return finish_call(false);
  poll_timer_->start_timer(kPublicationPollInterval);
}

void SettingsConfirmer::finish_call(bool is_confirmed) {
  std::optional<std::set<NodeId>> checked_nodes;
  if (is_confirmed) {
    checked_nodes = {context_.get_node_id()};
    for (const auto& [node, copy] : copies_) {
      // Versions alone do not order two branches. A peer that was running session_timeout before
      // the call has had the time to register, which stops a control primary that lacks its copy.
      const bool is_conclusive =
          copy.branch || call_time_ - copy.reply_time >= context_.options.control.session_timeout;
      if (is_conclusive && is_copy_included(copy)) checked_nodes->insert(node);
    }
  }
  for (Agent::SettingsCallback& on_done : std::exchange(waiters_, {})) on_done(checked_nodes);
  schedule_call();
}

bool SettingsConfirmer::is_copy_included(const PeerCopy& copy) const {
  const ClusterMetadata& metadata = cache_.get_latest();
  return copy.local_branch == metadata.lineage->branch &&
         metadata.includes_version(copy.branch.value_or(copy.local_branch), copy.version);
}

void SettingsConfirmer::request_copy(NodeId node) {
  const auto known = copies_.find(node);
  if ((known != copies_.end() && is_copy_included(known->second)) ||
      !queried_nodes_.insert(node).second) {
    return;
  }
  const Duration timeout = context_.options.control.session_timeout;
  const BranchId local_branch = cache_.get_latest().lineage->branch;
  auto on_discovered = [=, this](const Result<DiscoverReply>& reply) {
    if (!reply) return record_copy(node, std::nullopt);
    record_copy(node,
                PeerCopy{std::nullopt, reply->contacts.version, context_.get_time(), local_branch});
  };
  auto on_reply = [=, this](const Result<AdminReply>& reply) {
    if (const Result<BranchId> branch = reply.and_then(parse_branch)) {
      record_copy(node, PeerCopy{*branch, reply->version, context_.get_time(), local_branch});
    } else if (context_.is_refusal(node, branch.error())) {
      // Every release answers this call.
      context_.transport.call_node<DiscoverReply>(
          node, DiscoverRequest{.node = context_.options.node}, timeout, on_discovered);
    } else {
      record_copy(node, std::nullopt);
    }
  };
  context_.transport.call_node<AdminReply>(node, AdminRequest{std::string(kOperation), "{}"},
                                           timeout, std::move(on_reply));
}

void SettingsConfirmer::record_copy(NodeId node, const std::optional<PeerCopy>& copy) {
  queried_nodes_.erase(node);
  if (!copy) return;
  const bool was_known = std::exchange(copies_[node], *copy).version == copy->version;
  if (!was_known && copy->branch && copy->branch != copy->local_branch &&
      !is_copy_included(*copy)) {
    log_warning("event=record_removal_paused node={} metadata_version={} reason={:?}", node,
                copy->version, "the node has metadata that this one lacks");
  }
}

}  // namespace vrlog::control
