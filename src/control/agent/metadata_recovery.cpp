#include "control/agent/metadata_recovery.h"

#include <deque>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "control/policy/history.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

struct Offer {
  std::size_t pending_count = 0;
  Agent::AdminCallback on_done;
  Result<Json> result = make_error(ErrorCode::kUnavailable, "no control node is the primary");
};

// Each node costs a connection, and session_timeout if it is silent.
constexpr std::size_t kMaxSourceCount = 64;

// Returns false if snapshot belongs to another history than the metadata in cache.
bool adopt_snapshot(MetadataCache& cache, const MetadataDelta& snapshot) {
  const ClusterMetadata& metadata = cache.get_latest();
  ClusterMetadata later;
  return later.apply_delta(snapshot) &&
         later.includes_version(metadata.lineage->branch, metadata.version) &&
         cache.apply_deltas({snapshot});
}

// A node, and the lowest version of its metadata that is of use.
using MetadataSource = std::pair<NodeId, MetadataVersion>;

// Asks the sources in turn. on_done receives whether the node has adopted and published the
// metadata of one.
void fetch_metadata(AgentContext& context, MetadataCache& cache, std::deque<MetadataSource> sources,
                    Function<void(bool)> on_done) {
  if (sources.empty() || context.is_stopped) return on_done(false);
  const NodeId source = sources.front().first;
  const MetadataVersion version = sources.front().second;
  sources.pop_front();
  context.transport.call_node<DiscoverReply>(
      source, AdminRequest{std::string(kSnapshotOperation), "{}", version},
      context.options.control.session_timeout,
      [&context, &cache, source, sources, version,
       on_done = std::move(on_done)](const Result<DiscoverReply>& reply) mutable {
        if (!reply || !reply->founding_snapshot || context.is_stopped ||
            !adopt_snapshot(cache, *reply->founding_snapshot))
          return fetch_metadata(context, cache, std::move(sources), std::move(on_done));
        log_warning("event=metadata_adopted node={} metadata_version={}", source,
                    reply->founding_snapshot->version);
        cache.wait_for_version(version,
                               [on_done = std::move(on_done)]() mutable { on_done(true); });
      });
}

}  // namespace

DiscoverReply make_snapshot_reply(const ClusterMetadata& metadata, const AdminRequest& request) {
  if (metadata.version < request.base_version) return {};
  return {.founding_snapshot = metadata.make_snapshot()};
}

void publish_to_control_nodes(AgentContext& context, MetadataCache& cache,
                              const ClusterMetadata& committed) {
  if (cache.get_latest().version < committed.version &&
      !adopt_snapshot(cache, committed.make_snapshot()))
    return;
  cache.expedite_version(committed.version);
  for (const NodeId node : committed.find_assignment(kControlGroup)->list_member_nodes()) {
    if (node == context.get_node_id()) continue;
    context.transport.call_node<Acknowledgement>(
        node, AdminRequest{std::string(kAdoptOperation), "{}", committed.version},
        context.options.control.session_timeout, [](const Result<Acknowledgement>&) {});
  }
}

void adopt_metadata(AgentContext& context, MetadataCache& cache, NodeId source,
                    MetadataVersion version) {
  if (cache.get_latest().version < version)
    fetch_metadata(context, cache, {{source, version}}, [](bool) {});
}

Failure make_incompatibility_failure(NodeId caller, const RequestBody& request) {
  const auto* found = std::get_if<FoundRequest>(&request);
  if (found == nullptr || found->snapshot.version <= MetadataVersion{1})
    return {FailureCode::kUnavailable, "the caller cannot read the cluster's format version"};
  return {
      FailureCode::kFailedPrecondition,
      fmt::format(
          "the release of node {} cannot read the format version of the restored control group; "
          "start that node with the release of the control nodes, and repeat this command",
          caller)};
}

void check_control_nodes(AgentContext& context, MetadataCache& cache, const Contacts& contacts,
                         const std::vector<NodeId>& unregistered_nodes,
                         Function<void(Result<>)> on_done) {
  const ClusterMetadata& metadata = cache.get_latest();
  if (contacts.version <= metadata.version) return on_done(Result<>());
  const Assignment* known = metadata.find_assignment(kControlGroup);
  const std::vector<NodeId> members =
      known != nullptr ? known->list_member_nodes() : std::vector<NodeId>();
  const auto keys = std::views::keys(contacts.control_nodes);
  const std::vector<NodeId> nodes(keys.begin(), keys.end());
  if (std::ranges::is_permutation(nodes, members)) return on_done(Result<>());
  const NodeId local_node = context.get_node_id();
  const bool has_new_peer = std::ranges::any_of(nodes, [&](NodeId node) {
    return node != local_node && std::ranges::count(members, node) == 0;
  });
  std::deque<MetadataSource> sources;
  // Any other empty node joins through the control primary.
  if (known != nullptr || contacts.control_nodes.contains(local_node)) {
    for (const NodeId node : nodes) sources.emplace_back(node, contacts.version);
  }
  // An empty node knows only the control nodes, which can all lack contacts.version. With their
  // older metadata it is like a restored node.
  if (known == nullptr && !sources.empty()) {
    for (const NodeId node : nodes) sources.emplace_back(node, MetadataVersion{1});
  }
  const auto add_source = [&](NodeId node) {
    if (sources.size() < kMaxSourceCount && !contacts.control_nodes.contains(node))
      sources.emplace_back(node, contacts.version);
  };
  // A node that joined after the backup can be the only one with contacts.version.
  if (known != nullptr) std::ranges::for_each(unregistered_nodes, add_source);
  std::ranges::for_each(std::views::keys(metadata.nodes), add_source);
  std::erase_if(sources, [&](const MetadataSource& source) { return source.first == local_node; });
  fetch_metadata(context, cache, std::move(sources),
                 [nodes, has_new_peer, on_done = std::move(on_done)](bool is_adopted) mutable {
                   if (!is_adopted && !has_new_peer) return on_done(Result<>());
                   on_done(make_error(
                       ErrorCode::kFailedPrecondition,
                       "another node has newer metadata, in which the control group is on nodes "
                       "[{}]; this node rejoins once it reaches them{}",
                       join_values(nodes, ", "),
                       is_adopted ? ". It has now copied that metadata; if a majority of those "
                                    "nodes was restored or emptied, repeat this command"
                                  : ""));
                 });
}

void offer_metadata(AgentContext& context, const ClusterMetadata& metadata,
                    const Contacts& contacts, const Json& arguments, Agent::AdminCallback on_done) {
  if (const auto parsed = Arguments::parse_object(arguments, ""); !parsed)
    return on_done(tl::make_unexpected(parsed.error()));
  if (metadata.version <= MetadataVersion{1}) {
    return on_done(make_error(ErrorCode::kFailedPrecondition, "node {} has no metadata to recover",
                              context.get_node_id()));
  }
  for (const auto& [node, address] : contacts.control_nodes) {
    if (context.transport.can_peer_read(node, metadata.formats.floor)) continue;
    return on_done(
        make_error(ErrorCode::kFailedPrecondition,
                   "the node's metadata uses format version {}, which the release of control node "
                   "{} does not support; start that node with a newer release",
                   metadata.formats.floor, node));
  }
  const auto offer = std::make_shared<Offer>();
  offer->pending_count = contacts.control_nodes.size();
  offer->on_done = std::move(on_done);
  const auto on_reply = [offer](const Result<AdminReply>& reply) {
    if (reply) {
      offer->result = Json{{"metadata_version", reply->version}};
      // A control primary before release 1.5.0 lists no changes.
      if (const Json report = Json::parse(reply->result_json, nullptr, false); report.is_object())
        offer->result->update(report);
    } else if (!offer->result && offer->result.error().code == ErrorCode::kUnavailable &&
               (reply.error().code != ErrorCode::kUnavailable ||
                reply.error().message.starts_with(kConversionMessagePrefix))) {
      offer->result = tl::make_unexpected(reply.error());
    }
    if (--offer->pending_count == 0) offer->on_done(std::move(offer->result));
  };
  for (const auto& [node, address] : contacts.control_nodes) {
    context.transport.call_node<AdminReply>(node, FoundRequest{metadata.make_snapshot()},
                                            context.options.control.admin_timeout, on_reply);
  }
}

}  // namespace vrlog::control
