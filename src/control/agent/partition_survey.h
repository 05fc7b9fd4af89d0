#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/agent/session.h"

namespace vrlog::control {

// While a node has no session, it asks its peers whether topics have grown. A producer that is told
// the former partition count would send keys to other partitions. A majority of each partition
// knows of a growth or its announcement, so after a boot a topic is described once a majority of
// one has answered.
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
  // Returns the members of unconfirmed_topics_ that have not answered.
  std::vector<NodeId> list_awaited_members() const;
  void query_nodes(const std::vector<NodeId>& nodes, std::size_t max_count,
                   std::size_t& next_index);
  bool has_majority_answered(const Topic& topic) const;
  // Whether node has answered with an error, as a release without kOperation does.
  bool is_refusal(NodeId node, const Result<AdminReply>& reply) const;
  // Returns the counts that reply has raised.
  std::map<TopicId, std::uint32_t> record_counts(const AdminReply& reply);

  AgentContext& context_;
  const MetadataCache& cache_;
  const Session& session_;
  MetadataVersion surveyed_version_;
  std::size_t query_count_ = 0;
  std::size_t member_query_count_ = 0;
  std::map<TopicId, std::uint32_t> surveyed_counts_;
  // Includes this node.
  std::set<NodeId> answered_nodes_{context_.get_node_id()};
  // From the first answer after a boot until the first session.
  std::set<TopicId> unconfirmed_topics_;
  // A peer or the control group has answered since the boot.
  bool has_reply_ = false;
  std::unique_ptr<io::Timer> timer_ = context_.loop.create_timer([this] { query_peers(); });
};

}  // namespace vrlog::control
