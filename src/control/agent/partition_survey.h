#pragma once

#include "control/agent/session.h"

namespace vrlog::control {

// While a node has no session, it asks its peers whether topics have grown. A producer that is told
// the former partition count would send keys to other partitions.
class PartitionSurvey {
 public:
  static constexpr std::string_view kOperation = "node.count_partitions";

  PartitionSurvey(AgentContext& context, const MetadataCache& cache, const Session& session);

  // Has no counts unless the local metadata is newer than request.base_version.
  AdminReply make_reply(const AdminRequest& request) const;
  // See Agent::request_topics.
  void request_topics(NodeId node, Function<void(Result<PeerTopics>)> on_done);

 private:
  void request_version(NodeId node, Function<void(Result<PeerTopics>)> on_done);
  void query_peers();
  void handle_reply(NodeId node, const Result<AdminReply>& reply);
  void record_reply();
  // Whether node has answered with an error, as a release without kOperation does.
  bool is_refusal(NodeId node, const Result<AdminReply>& reply) const;
  void publish_counts(const AdminReply& reply);

  AgentContext& context_;
  const MetadataCache& cache_;
  const Session& session_;
  MetadataVersion surveyed_version_;
  std::size_t query_count_ = 0;
  // A peer or the control group has answered since the boot.
  bool has_reply_ = false;
  std::unique_ptr<io::Timer> timer_ = context_.loop.create_timer([this] { query_peers(); });
};

}  // namespace vrlog::control
