#include "kafka/connection/fetch_session.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

namespace vrlog::kafka {
namespace {

using namespace protocol;

// A smaller request and its response each fit in about one packet.
constexpr std::size_t kMinPartitionCount = 32;

using TopicKey = std::tuple<std::uint64_t, std::uint64_t, std::string_view>;

TopicKey get_key(const auto& topic) {
  return {topic.topic_id.low, topic.topic_id.high, topic.name};
}

std::int32_t get_next_epoch(std::int32_t epoch) { return epoch == INT32_MAX ? 1 : epoch + 1; }

template <typename Topic>
void erase_empty_topics(std::vector<Topic>& topics) {
  std::erase_if(topics, [](const Topic& topic) { return topic.partitions.empty(); });
}

// Keeps the order within both parts.
template <typename Element>
void move_to_end(std::vector<Element>& elements, auto predicate) {
  std::vector<Element> kept;
  std::vector<Element> moved;
  kept.reserve(elements.size());
  for (Element& element : elements)
    (predicate(element) ? moved : kept).push_back(std::move(element));
  std::ranges::move(moved, std::back_inserter(kept));
  elements = std::move(kept);
}

}  // namespace

bool FetchSession::should_open(const FetchRequest& request) {
  if (request.session_epoch != 0) return false;
  std::size_t partition_count = 0;
  for (const FetchTopic& topic : request.topics) partition_count += topic.partitions.size();
  return partition_count >= kMinPartitionCount;
}

FetchSession::FetchSession(std::int32_t id, ApiVersion version, const FetchRequest& request)
    : id_(id), version_(version) {
  for (const FetchTopic& topic : request.topics) {
    topics_.push_back({topic.name, topic.topic_id});
    for (const FetchPartition& query : topic.partitions)
      topics_.back().partitions.push_back({query});
  }
}

bool FetchSession::is_next_request(const FetchRequest& request, ApiVersion version) const {
  return id_ != 0 && request.session_id == id_ && version == version_ && !is_response_pending_ &&
         request.session_epoch == get_next_epoch(epoch_);
}

FetchRequest FetchSession::expand_request(FetchRequest request) {
  epoch_ = request.session_epoch;
  is_response_pending_ = true;
  update_partitions(std::exchange(request.topics, {}));
  forget_partitions(std::exchange(request.forgotten_topics, {}));
  erase_empty_topics(topics_);
  for (const Topic& topic : topics_) {
    std::vector<FetchPartition> queries(topic.partitions.size());
    std::ranges::transform(topic.partitions, queries.begin(), &Partition::query);
    request.topics.push_back({topic.name, topic.topic_id, std::move(queries)});
  }
  return request;
}

// A topic can occur several times, in a request and in the session.
void FetchSession::update_partitions(const std::vector<FetchTopic>& changes) {
  std::map<TopicKey, std::map<std::int32_t, FetchPartition>> queries;
  for (const FetchTopic& topic : changes) {
    auto& topic_queries = queries[get_key(topic)];
    for (const FetchPartition& query : topic.partitions) topic_queries[query.index] = query;
  }
  for (Topic& topic : topics_) {
    const auto found = queries.find(get_key(topic));
    if (found == queries.end()) continue;
    for (Partition& partition : topic.partitions) {
      if (const auto change = found->second.extract(partition.query.index))
        partition.query = change.mapped();
    }
  }
  for (const FetchTopic& topic : changes) topics_.push_back({topic.name, topic.topic_id});
  for (Topic& topic : topics_) {
    const auto added = queries.extract(get_key(topic));
    if (!added) continue;
    for (const auto& [index, query] : added.mapped()) topic.partitions.push_back({query});
  }
}

void FetchSession::forget_partitions(const std::vector<FetchTopicOf<std::int32_t>>& forgotten) {
  std::map<TopicKey, std::set<std::int32_t>> indexes;
  for (const auto& topic : forgotten)
    indexes[get_key(topic)].insert(topic.partitions.begin(), topic.partitions.end());
  for (Topic& topic : topics_) {
    const auto found = indexes.find(get_key(topic));
    if (found == indexes.end()) continue;
    std::erase_if(topic.partitions, [&](const Partition& partition) {
      return found->second.contains(partition.query.index);
    });
  }
}

// A response omits the repetitions of a partition.
bool FetchSession::can_continue_after(const FetchResponse& response) const {
  return std::ranges::equal(topics_, response.topics, [](const Topic& topic, const auto& results) {
    return topic.partitions.size() == results.partitions.size() && !topic.partitions.empty() &&
           std::ranges::all_of(results.partitions, [](const FetchPartitionResponse& result) {
             return result.error == kNoError && result.preferred_read_replica < 0;
           });
  });
}

void FetchSession::reduce_response(FetchResponse& response) {
  is_response_pending_ = false;
  if (!can_continue_after(response)) {
    id_ = 0;
    topics_ = std::vector<Topic>();
    return;
  }
  response.session_id = id_;
  for (std::size_t index = 0; index < topics_.size(); ++index) {
    std::vector<Partition>& partitions = topics_[index].partitions;
    std::vector<FetchPartitionResponse>& changes = response.topics[index].partitions;
    auto next_partition = partitions.begin();
    for (FetchPartitionResponse& result : std::exchange(changes, {})) {
      Partition& partition = *next_partition++;
      partition.had_records = !result.records.empty();
      auto sent_offsets = std::tie(partition.high_watermark, partition.last_stable_offset,
                                   partition.log_start_offset);
      const std::tuple offsets(result.high_watermark, result.last_stable_offset,
                               result.log_start_offset);
      if (epoch_ != 0 && !partition.had_records && offsets == sent_offsets) continue;
      sent_offsets = offsets;
      changes.push_back(std::move(result));
    }
    // The size limit favours the first partitions, and only a full request can reorder them.
    move_to_end(partitions, std::mem_fn(&Partition::had_records));
  }
  move_to_end(topics_, [](const Topic& topic) { return topic.partitions.back().had_records; });
  erase_empty_topics(response.topics);
}

}  // namespace vrlog::kafka
