#include "control/agent/partition_survey.h"

#include "control/admin/arguments.h"

namespace vrlog::control {
namespace {

// The first survey after a boot precedes the first Metadata response without a session.
constexpr Duration kMinInterval = 700ms;
constexpr Duration kIntervalPerNode = 10ms;
constexpr std::size_t kMaxPeerCount = 3;
constexpr std::size_t kMaxMemberCount = 16;

Result<PeerTopics> parse_peer_topics(const AdminReply& reply) {
  const Json json = TRY(parse_json(reply.result_json));
  if (!json.contains("topics")) return PeerTopics{reply.version};
  const Arguments topics = TRY(Arguments::parse_object(json.at("topics"), "next_id live_ids"));
  const auto live_ids = TRY(topics.get_value<std::vector<TopicId>>("live_ids"));
  const auto next_id = TRY(topics.get_value<TopicId>("next_id"));
  return PeerTopics{reply.version, next_id, {live_ids.begin(), live_ids.end()}};
}

}  // namespace

PartitionSurvey::PartitionSurvey(AgentContext& context, const MetadataCache& cache,
                                 const Session& session)
    : context_(context), cache_(cache), session_(session) {
  timer_->start_timer(kMinInterval);
}

AdminReply PartitionSurvey::make_reply(const AdminRequest& request) const {
  const ClusterMetadata& metadata = cache_.get_latest();
  Json counts = Json::object();
  if (metadata.version > request.base_version) {
    std::vector<TopicId> live_ids;
    for (const auto& [id, topic] : metadata.topics) {
      // An announced growth may have happened.
      const std::size_t count = topic->partitions.size() + (topic->state.growth_version ? 1 : 0);
      if (count > 1) counts[std::to_string(id.value)] = count;
      if (id >= kFirstUserTopic && !topic->config.deletion) live_ids.push_back(id);
    }
    counts["topics"] = {{"next_id", metadata.next_topic_id}, {"live_ids", live_ids}};
  }
  return {metadata.version, serialize_json(counts)};
}

void PartitionSurvey::request_topics(NodeId node, Function<void(Result<PeerTopics>)> on_done) {
  context_.transport.call_node<AdminReply>(
      node, AdminRequest{std::string(kOperation), "{}", cache_.get_published()->version},
      context_.options.control.session_timeout,
      [this, node, on_done = std::move(on_done)](const Result<AdminReply>& reply) mutable {
        if (!is_refusal(node, reply)) return on_done(reply.and_then(parse_peer_topics));
        request_version(node, std::move(on_done));
      });
}

bool PartitionSurvey::is_refusal(NodeId node, const Result<AdminReply>& reply) const {
  return !reply && context_.is_refusal(node, reply.error());
}

// Every release answers this call.
void PartitionSurvey::request_version(NodeId node, Function<void(Result<PeerTopics>)> on_done) {
  context_.transport.call_node<DiscoverReply>(
      node, DiscoverRequest{.node = context_.options.node},
      context_.options.control.session_timeout,
      [on_done = std::move(on_done)](const Result<DiscoverReply>& reply) mutable {
        on_done(
            reply.map([](const DiscoverReply& body) { return PeerTopics{body.contacts.version}; }));
      });
}

void PartitionSurvey::query_peers() {
  if (context_.is_stopped) return;
  const ClusterMetadata& metadata = cache_.get_latest();
  const bool is_booting = !has_reply_ || !unconfirmed_topics_.empty();
  timer_->start_timer(
      std::max(kMinInterval, kIntervalPerNode * (is_booting ? 0 : std::ssize(metadata.nodes))));
  if (session_.is_recently_confirmed()) {
    unconfirmed_topics_.clear();
    surveyed_counts_.clear();
    if (!std::exchange(has_reply_, true)) context_.host.publish_partition_counts({});
    return;
  }
  if (!has_reply_) {
    unconfirmed_topics_.clear();
    for (const auto& [id, topic] : metadata.topics) {
      if (!topic->is_internal() && !topic->config.deletion) unconfirmed_topics_.insert(id);
    }
  }
  std::vector<NodeId> peers;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->state != NodeState::kDecommissioned) peers.push_back(id);
  }
  // The nodes of a cluster start at different peers.
  std::ranges::rotate(peers, std::ranges::upper_bound(peers, context_.get_node_id()));
  std::erase(peers, context_.get_node_id());
  query_nodes(peers, kMaxPeerCount, query_count_);
  if (peers.size() > kMaxPeerCount)
    query_nodes(list_awaited_members(), kMaxMemberCount, member_query_count_);
}

std::vector<NodeId> PartitionSurvey::list_awaited_members() const {
  std::vector<NodeId> members;
  std::set<NodeId> skipped_nodes = answered_nodes_;
  for (const TopicId id : unconfirmed_topics_) {
    const Topic* topic = cache_.get_latest().find_topic(id);
    if (topic == nullptr) continue;
    for (const auto& assignment : topic->partitions) {
      for (const format::Member& member : assignment->membership.members) {
        if (skipped_nodes.insert(member.node).second) members.push_back(member.node);
      }
    }
  }
  return members;
}

void PartitionSurvey::query_nodes(const std::vector<NodeId>& nodes, std::size_t max_count,
                                  std::size_t& next_index) {
  const MetadataVersion version = std::max(surveyed_version_, cache_.get_latest().version);
  for (std::size_t count = 0; count < std::min(nodes.size(), max_count); ++count) {
    const NodeId node = nodes[next_index++ % nodes.size()];
    context_.transport.call_node<AdminReply>(
        node, AdminRequest{std::string(kOperation), "{}", version},
        context_.options.control.session_timeout,
        std::bind_front(&PartitionSurvey::handle_reply, this, node));
  }
}

bool PartitionSurvey::has_majority_answered(const Topic& topic) const {
  return std::ranges::any_of(topic.partitions, [&](const auto& assignment) {
    const format::Membership& membership = assignment->membership;
    const auto answer_count = std::ranges::count_if(
        membership.members,
        [&](const format::Member& member) { return answered_nodes_.contains(member.node); });
    return std::cmp_greater_equal(answer_count, membership.get_majority_size());
  });
}

void PartitionSurvey::handle_reply(NodeId node, const Result<AdminReply>& reply) {
  if (!reply && !is_refusal(node, reply)) return;
  std::map<TopicId, std::uint32_t> counts;
  if (reply) counts = record_counts(*reply);
  if (session_.is_recently_confirmed()) unconfirmed_topics_.clear();
  const bool is_first_reply = !std::exchange(has_reply_, true);
  answered_nodes_.insert(node);
  std::erase_if(unconfirmed_topics_, [&](TopicId id) {
    const Topic* topic = cache_.get_latest().find_topic(id);
    const bool is_confirmed =
        topic == nullptr || (!topic->state.growth_version && has_majority_answered(*topic));
    if (is_confirmed) {
      counts[id] = surveyed_counts_[id];
    } else if (is_first_reply || counts.contains(id)) {
      counts[id] = UINT32_MAX;
    }
    return is_confirmed;
  });
  if (is_first_reply || !counts.empty()) context_.host.publish_partition_counts(std::move(counts));
}

std::map<TopicId, std::uint32_t> PartitionSurvey::record_counts(const AdminReply& reply) {
  const ClusterMetadata& metadata = cache_.get_latest();
  std::map<TopicId, std::uint32_t> counts;
  if (reply.version <= std::max(surveyed_version_, metadata.version)) return counts;
  const Result<Json> json = parse_json(reply.result_json);
  if (!json || !json->is_object()) return counts;
  surveyed_version_ = reply.version;
  for (const auto& [id, topic] : metadata.topics) {
    const Json count = json->value(std::to_string(id.value), Json());
    if (count.is_number_unsigned() && count > topic->partitions.size())
      surveyed_counts_[id] = counts[id] = count;
  }
  return counts;
}

}  // namespace vrlog::control
