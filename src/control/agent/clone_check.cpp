#include "control/agent/clone_check.h"

namespace vrlog::control {

CloneCheck::CloneCheck(AgentContext& context, const MetadataCache& cache)
    : context_(context),
      cache_(cache),
      timeout_timer_(context.loop.create_timer([this] { finish_check(); })) {
  const NodeInfo* registered = cache.get_latest().find_node(context.get_node_id());
  if (registered == nullptr) return;
  registered_address_ = registered->peer_address;
  if (registered_address_ == context.options.node.peer_address &&
      (context.options.has_local_predecessor || cache.get_latest().nodes.size() == 1))
    return;
  context.may_register = false;
  timeout_timer_->start_timer(context.options.control.session_timeout / 2);
  context.loop.post_task(lifetime_.guard_callback([this] { probe_registered_address(); }));
}

void CloneCheck::probe_registered_address() {
  context_.network.probe_address(
      registered_address_, lifetime_.guard_callback([this](const Result<net::PeerIdentity>& peer) {
        const NodeRegistration& local = context_.options.node;
        if (peer && peer->cluster_id != ClusterId{} && peer->node_id == local.id &&
            peer->process_id != local.process_id) {
          context_.refuse_join(
              {ErrorCode::kRefused, describe_duplicate_node(local.id, registered_address_)});
        }
        finish_check();
      }));
}

void CloneCheck::finish_check() {
  if (!context_.is_stopped && !std::exchange(context_.may_register, true))
    context_.host.publish_metadata(cache_.get_published());
}

}  // namespace vrlog::control
