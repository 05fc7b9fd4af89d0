#include "kafka/connection/fetch_history.h"

#include "storage/segment/batch_view.h"

namespace vrlog::kafka {
namespace {

constexpr Duration kMinQueryTimeout = 20ms;
constexpr Duration kMaxQueryTimeout = 1s;
// Bounds the entries of deleted topics on a long-lived connection.
constexpr std::size_t kMaxTopicCount = 50'000;
constexpr std::size_t kMaxPartitionCount = 100'000;

void update_estimate(std::int64_t& estimate, std::int64_t sample) {
  estimate = std::max(sample, (estimate + sample) / 2);
}

}  // namespace

void FetchHistory::record_read(TopicId topic, Bytes batches) {
  const std::int64_t size = std::ssize(batches);
  std::int64_t record_count = 0;
  std::int64_t batch_count = 0;
  for (; const auto batch = storage::take_batch(batches); ++batch_count) {
    record_count += batch->get_record_count();
  }
  if (batch_count == 0 || record_count <= 0) return;
  if (topics_.size() > kMaxTopicCount) topics_.clear();
  TopicSizes& sizes = topics_[topic];
  update_estimate(sizes.record_size, (size + record_count - 1) / record_count);
  update_estimate(sizes.batch_size, size / batch_count);
}

std::optional<std::int64_t> FetchHistory::estimate_read_size(TopicId topic,
                                                             std::int64_t record_count,
                                                             std::int64_t max_size) const {
  const auto found = topics_.find(topic);
  if (found == topics_.end()) return std::nullopt;
  const std::int64_t limit = std::max(max_size, found->second.batch_size);
  return std::min(limit, std::min(limit, record_count) * found->second.record_size);
}

void FetchHistory::record_query(Duration latency) {
  max_query_latency_ = std::max(max_query_latency_, latency);
}

Duration FetchHistory::take_query_timeout() {
  return std::clamp(2 * std::exchange(max_query_latency_, {}), kMinQueryTimeout, kMaxQueryTimeout);
}

FetchHistory::PartitionOffsets& FetchHistory::get_partition(GroupId group) {
  if (partitions_.size() > kMaxPartitionCount) partitions_.clear();
  return partitions_[group];
}

void FetchHistory::record_offsets(GroupId group, const partition::FetchReply& offsets,
                                  MonotonicTime now) {
  get_partition(group) = {.offsets = offsets, .reply_time = now};
}

std::optional<partition::FetchReply> FetchHistory::find_offsets(GroupId group, Offset fetch_offset,
                                                                MonotonicTime min_time) const {
  const auto found = partitions_.find(group);
  if (found == partitions_.end() || found->second.reply_time <= min_time) return std::nullopt;
  const partition::FetchReply& offsets = found->second.offsets;
  if (fetch_offset < offsets.start_offset || fetch_offset > offsets.end_offset) return std::nullopt;
  return offsets;
}

MonotonicTime FetchHistory::record_silence(GroupId group, MonotonicTime query_time) {
  MonotonicTime& start = get_partition(group).silence_start;
  return start = std::min(start, query_time);
}

MonotonicTime FetchHistory::record_fence(GroupId group, LeaderEpoch epoch, MonotonicTime now) {
  if (fences_.size() > kMaxPartitionCount) fences_.clear();
  auto& fence = fences_.try_emplace(group, epoch, now).first->second;
  if (fence.first != epoch) fence = {epoch, now};
  return fence.second;
}

bool FetchHistory::claim_redirection(GroupId group, MonotonicTime start_time) {
  const auto [entry, is_new] = redirections_.try_emplace(group, start_time);
  return is_new || std::exchange(entry->second, start_time) != start_time;
}

}  // namespace vrlog::kafka
