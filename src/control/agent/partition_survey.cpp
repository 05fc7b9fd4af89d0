#include "control/agent/partition_survey.h"

#include "control/admin/arguments.h"

namespace vrlog::control {
namespace {

// The first survey after a boot precedes the first Metadata response without a session.
constexpr Duration kMinInterval = 700ms;
constexpr Duration kIntervalPerNode = 10ms;
constexpr std::size_t kMaxPeerCount = 3;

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
      if (topic->partitions.size() > 1) counts[std::to_string(id.value)] = topic->partitions.size();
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
  return !reply && reply.error().code != ErrorCode::kTimeout &&
         context_.network.is_connected(node, net::Lane::kRequest);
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
  timer_->start_timer(
      std::max(kMinInterval, kIntervalPerNode * (has_reply_ ? std::ssize(metadata.nodes) : 0)));
  if (session_.is_recently_confirmed()) return record_reply();
  std::vector<NodeId> peers;
  for (const auto& [id, node] : metadata.nodes) {
    if (node->state != NodeState::kDecommissioned) peers.push_back(id);
  }
  // The nodes of a cluster start at different peers.
  std::ranges::rotate(peers, std::ranges::upper_bound(peers, context_.get_node_id()));
  std::erase(peers, context_.get_node_id());
  for (std::size_t count = 0; count < std::min(peers.size(), kMaxPeerCount); ++count) {
    const NodeId peer = peers[query_count_++ % peers.size()];
    context_.transport.call_node<AdminReply>(
        peer,
        AdminRequest{std::string(kOperation), "{}", std::max(surveyed_version_, metadata.version)},
        context_.options.control.session_timeout,
        std::bind_front(&PartitionSurvey::handle_reply, this, peer));
  }
}

void PartitionSurvey::handle_reply(NodeId node, const Result<AdminReply>& reply) {
  if (reply) publish_counts(*reply);
  if (reply || is_refusal(node, reply)) record_reply();
}

void PartitionSurvey::record_reply() {
  if (!std::exchange(has_reply_, true)) context_.host.publish_partition_counts({});
}

void PartitionSurvey::publish_counts(const AdminReply& reply) {
  const ClusterMetadata& metadata = cache_.get_latest();
  if (reply.version <= std::max(surveyed_version_, metadata.version)) return;
  const Result<Json> json = parse_json(reply.result_json);
  if (!json || !json->is_object()) return;
  surveyed_version_ = reply.version;
  std::map<TopicId, std::uint32_t> counts;
  for (const auto& [id, topic] : metadata.topics) {
    const Json count = json->value(std::to_string(id.value), Json());
    if (count.is_number_unsigned() && count > topic->partitions.size()) counts[id] = count;
  }
  if (!counts.empty()) context_.host.publish_partition_counts(std::move(counts));
}

}  // namespace vrlog::control
