#include "control/agent/metadata_recovery.h"

#include "control/admin/arguments.h"

namespace vrlog::control {
namespace {

struct Offer {
  std::size_t pending_count = 0;
  Agent::AdminCallback on_done;
  Result<Json> result = make_error(ErrorCode::kUnavailable, "no control node is the primary");
};

}  // namespace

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
               reply.error().code != ErrorCode::kUnavailable) {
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
