#pragma once

#include "node/node_services.h"
#include "node/options.h"
#include "replica/host/hosted_replica.h"

namespace vrlog::node {

// Asks the other members of a coordinator partition which topics are deleted, when the local
// replica becomes its primary. A name is reused only after a majority of them knows of the
// deletion, so a node that is cut off from the control group learns of it before it accepts a
// commit. The primary repeats the survey twice in each session_timeout, which the confirmation of a
// deletion relies on (control/policy/topic_fencing.h).
class DeletionSurvey {
 public:
  DeletionSurvey(const replica::ReplicaContext& context, NodeServices& node,
                 replica::HostedReplica& replica, Duration session_timeout)
      : context_(context), node_(node), replica_(replica), session_timeout_(session_timeout) {}

  // Advances the survey by one step. Returns true once a majority has answered in the leading view.
  bool poll_members();
  // Returns whether a member with metadata after local_version has reported topic as deleted.
  bool is_deleted(TopicId topic, control::MetadataVersion local_version) const {
    return latest_.version > local_version && latest_.is_deleted(topic);
  }

 private:
  void query_member(NodeId member);
  void repeat_queries();
  void start_repeat_timer();
  void handle_reply(std::optional<format::EpochView> view, NodeId member,
                    Result<control::PeerTopics> topics);

  const replica::ReplicaContext& context_;
  NodeServices& node_;
  replica::HostedReplica& replica_;
  const Duration session_timeout_;
  std::optional<format::EpochView> view_;
  // Their replies are outstanding.
  std::set<NodeId> queried_nodes_;
  std::set<NodeId> answered_nodes_;
  control::PeerTopics latest_;
  std::unique_ptr<io::Timer> timer_ = context_.loop.create_timer([this] { repeat_queries(); });
  Lifetime lifetime_;
};

}  // namespace vrlog::node
