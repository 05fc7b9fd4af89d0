#include "control/agent/discovery.h"

#include "base/log.h"

namespace vrlog::control {
namespace {

// The interval is a tenth of the time since the start, within these bounds.
constexpr Duration kMinUnjoinedSearchInterval = 100ms;
constexpr Duration kMaxUnjoinedSearchInterval = 800ms;
constexpr Duration kJoinedSearchInterval = 2s;
constexpr Duration kCandidateLifetime = 3s;
constexpr Duration kSeedIdentityLifetime = 30s;
constexpr Duration kConnectionPeriodPerNode = 10ms;

}  // namespace

std::optional<io::Address> Discovery::find_address(NodeId node) const {
  if (node == context_.get_node_id()) return context_.options.node.peer_address;
  const NodeInfo* known = cache_.get_latest().find_node(node);
  const auto learned = addresses_.find(node);
  if (learned != addresses_.end() &&
      (known == nullptr || known->registration_version <= learned->second.version)) {
    return learned->second.address;
  }
  if (known == nullptr) return std::nullopt;
  return known->peer_address;
}

void Discovery::learn_address(NodeId node, const io::Address& address, MetadataVersion version) {
  if (find_address(node) != address) addresses_[node] = {address, version};
}

void Discovery::learn_peer(const net::PeerIdentity& peer) {
  const ClusterMetadata& metadata = cache_.get_latest();
  if (metadata.version == MetadataVersion{}) {
    context_.transport.set_format_version(
        std::max(context_.options.node.format_versions.min, peer.format_support.versions.min));
  }
  if (peer.cluster_id != ClusterId{}) {
    // An empty node may have the address of a dead node of a cluster that its seeds are not in.
    (cache_.get_cluster_id() != ClusterId{} ? joined_peer_ : foreign_member_) = peer.node_id;
    context_.transport.set_peer_max_version(peer.node_id, peer.format_support.versions.max);
  } else if (metadata.nodes.contains(peer.node_id)) {
    // It may be a second process with the same node ID.
    return;
  }
  learn_address(peer.node_id, peer.advertised_address, metadata.version);
  if (peer.cluster_id != ClusterId{} && peer.format_support.versions.max < metadata.formats.floor)
    check_missed_revert(peer.node_id);
}

void Discovery::check_missed_revert(NodeId node) {
  if (!pending_revert_checks_.insert(node).second) return;
  context_.transport.call_node<ReportSet>(
      node, ReportRequest{}, context_.options.control.session_timeout,
      [this, node](const Result<ReportSet>& reports) {
        pending_revert_checks_.erase(node);
        if (!reports) return;
        // Unlike Contacts::version, converted_version is that of the peer's own metadata.
        const MissedRevert revert{reports->node.converted_version, reports->node.format_floor};
        const ClusterMetadata& metadata = cache_.get_latest();
        if (revert.metadata_version <=
                std::max(metadata.version, missed_revert_.metadata_version) ||
            revert.format_floor >= metadata.formats.floor ||
            !context_.options.node.format_versions.contains(revert.format_floor))
          return;
        log_warning("event=revert_missed node={} metadata_version={} format_floor={}", node,
                    revert.metadata_version, revert.format_floor);
        missed_revert_ = revert;
        context_.host.publish_missed_revert(revert);
      });
}

void Discovery::learn_contacts(const Contacts& contacts) {
  if (contacts.version > std::max(contacts_.version, cache_.get_latest().version)) {
    contacts_ = contacts;
    for (const auto& [node, address] : contacts.control_nodes)
      learn_address(node, address, contacts.version);
  }
  if (contacts.primary != NodeId{}) contacts_.primary = contacts.primary;
  // Frames for the local node ID never leave the process, so a duplicate of the control primary
  // cannot ask it for a refusal.
  const auto own_entry = contacts.control_nodes.find(context_.get_node_id());
  if (contacts.primary != context_.get_node_id() || own_entry == contacts.control_nodes.end() ||
      own_entry->second == context_.options.node.peer_address) {
    return;
  }
  context_.network.probe_address(
      own_entry->second, lifetime_.guard_callback([this](const Result<net::PeerIdentity>& peer) {
        if (peer && peer->cluster_id != ClusterId{} && peer->node_id == context_.get_node_id() &&
            peer->process_id != context_.options.node.process_id) {
          context_.refuse_join({ErrorCode::kRefused,
                                describe_duplicate_node(peer->node_id, peer->advertised_address)});
        }
      }));
}

void Discovery::handle_unreachable_node(NodeId node) {
  const auto learned = addresses_.find(node);
  const ClusterMetadata& metadata = cache_.get_latest();
  if (learned != addresses_.end() && learned->second.version <= metadata.version &&
      metadata.nodes.contains(node)) {
    addresses_.erase(learned);
  }
}

NodeId Discovery::choose_control_node() {
  if (has_primary_hint()) return std::exchange(contacts_.primary, {});
  const std::map<NodeId, io::Address> nodes = make_contacts({}).control_nodes;
  if (nodes.empty()) return {};
  const std::size_t index = (context_.get_node_id().value + attempt_count_++) % nodes.size();
  return std::next(nodes.begin(), static_cast<std::ptrdiff_t>(index))->first;
}

Contacts Discovery::make_contacts(NodeId primary) const {
  const ClusterMetadata& metadata = cache_.get_latest();
  const Assignment* assignment = metadata.find_assignment(kControlGroup);
  if (assignment == nullptr || contacts_.version > metadata.version)
    return {contacts_.version, primary, contacts_.control_nodes};
  Contacts contacts{.version = metadata.version, .primary = primary};
  for (const std::vector<NodeId>& nodes :
       {assignment->list_member_nodes(), assignment->target_nodes}) {
    for (const NodeId node : nodes) {
      if (const std::optional<io::Address> address = find_address(node))
        contacts.control_nodes[node] = *address;
    }
  }
  return contacts;
}

std::vector<NodeId> Discovery::list_unregistered_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, address] : addresses_) {
    if (cache_.get_latest().find_node(node) == nullptr) nodes.push_back(node);
  }
  return nodes;
}

Duration Discovery::get_connection_period() const {
  return kConnectionPeriodPerNode * std::ssize(cache_.get_latest().nodes);
}

void Discovery::search_cluster() {
  const MonotonicTime now = context_.get_time();
  if (now < next_search_time_) return;
  const auto& nodes = cache_.get_latest().nodes;
  next_search_time_ =
      now + (nodes.empty() ? std::clamp((now - start_time_) / 10, kMinUnjoinedSearchInterval,
                                        kMaxUnjoinedSearchInterval)
                           : std::max(kJoinedSearchInterval, get_connection_period()));
  for (const io::Address& seed : context_.options.seeds) search_seed(seed);
  // The seeds may be gone, or be this node itself.
  if (joined_peer_ != NodeId{}) {
    query_node(nodes.empty() ? joined_peer_ : std::exchange(joined_peer_, {}), nullptr);
  } else if (!nodes.empty()) {
    const auto index = static_cast<std::ptrdiff_t>(context_.loop.generate_random() % nodes.size());
    query_node(std::next(nodes.begin(), index)->first, nullptr);
  }
}

void Discovery::search_seed(const io::Address& address) {
  SeedSearch& search = seed_searches_[address];
  if (std::exchange(search.is_pending, true)) return;
  const auto on_done = [&search](const Result<std::pair<NodeId, DiscoverReply>>& reply) {
    search.is_pending = false;
    search.node = reply ? reply->first : NodeId{};
  };
  if (search.node != NodeId{} && context_.get_time() < search.next_probe_time) {
    query_node(search.node, on_done, /*includes_candidates=*/false);
    return;
  }
  search.next_probe_time = context_.get_time() + kSeedIdentityLifetime;
  query_seed(address, on_done, /*includes_candidates=*/false);
}

void Discovery::query_seed(const io::Address& address, SeedCallback on_done,
                           bool includes_candidates) {
  auto on_probed = [this, address, includes_candidates,
                    on_done = std::move(on_done)](Result<net::PeerIdentity> peer) mutable {
    const NodeRegistration& local = context_.options.node;
    if (peer && peer->node_id == local.id && peer->disk_id != local.disk_id) {
      peer = make_error(ErrorCode::kRefused, "{}", describe_duplicate_node(local.id, address));
    }
    if (peer) {
      learn_peer(*peer);
      query_node(peer->node_id, std::move(on_done), includes_candidates);
      return;
    }
    const ErrorCode code = peer.error().code;
    const Error error{code, fmt::format("seed {}: {}", address, peer.error().message)};
    // A misconfigured seed must not stop a node that has joined.
    if (cache_.get_cluster_id() == ClusterId{} &&
        (code == ErrorCode::kRefused || code == ErrorCode::kUnsupportedVersion)) {
      context_.refuse_join(error);
    }
    if (on_done) on_done(tl::make_unexpected(error));
  };
  context_.network.probe_address(address, lifetime_.guard_callback(std::move(on_probed)));
}

void Discovery::query_node(NodeId node, SeedCallback on_done, bool includes_candidates) {
  const DiscoverRequest request{.node = context_.options.node,
                                .includes_candidates = includes_candidates && on_done != nullptr};
  context_.transport.call_node<DiscoverReply>(
      node, request, context_.options.control.session_timeout,
      [this, node, on_done = std::move(on_done)](const Result<DiscoverReply>& reply) mutable {
        if (reply) learn_reply(*reply);
        if (on_done)
          on_done(reply.map([&](const DiscoverReply& value) { return std::pair(node, value); }));
      });
}

void Discovery::learn_reply(const DiscoverReply& reply) {
  learn_contacts(reply.contacts);
  if (!reply.founding_snapshot ||
      (cache_.get_cluster_id() != ClusterId{} && !accepts_founding_snapshot_))
    return;
  // Completes a `cluster init` whose second phase did not reach this node.
  if (std::ranges::count(reply.founding_snapshot->nodes, context_.options.node.disk_id,
                         &NodeInfo::disk_id) == 0)
    return;
  if (const Result<> result = cache_.apply_deltas({*reply.founding_snapshot}); !result) {
    log_warning("event=founding_snapshot_refused reason={:?}", result.error().message);
  }
}

DiscoverReply Discovery::handle_discover(const DiscoverRequest& request, NodeId primary) {
  DiscoverReply reply{.cluster_id = cache_.get_cluster_id(), .contacts = make_contacts(primary)};
  if (reply.cluster_id != ClusterId{}) {
    candidates_.clear();
    const ClusterMetadata& metadata = cache_.get_latest();
    if (metadata.version == MetadataVersion{1} &&
        request.node.format_versions.contains(metadata.formats.level)) {
      reply.founding_snapshot = metadata.make_snapshot();
    }
    return reply;
  }
  const MonotonicTime now = context_.get_time();
  candidates_[request.node.id] = {request.node, now};
  candidates_[context_.get_node_id()] = {context_.options.node, now};
  if (!request.includes_candidates) return reply;
  for (const auto& [id, candidate] : candidates_) {
    if (now - candidate.last_heard_time < kCandidateLifetime)
      reply.candidates.push_back(candidate.node);
  }
  return reply;
}

}  // namespace vrlog::control
