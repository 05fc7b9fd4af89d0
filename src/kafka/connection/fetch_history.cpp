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

void FetchHistory::record_read(GroupId group, Bytes batches) {
  const std::int64_t size = std::ssize(batches);
  std::int64_t record_count = 0;
  std::int64_t batch_count = 0;
  Offset& read_end_offset = get_partition(group).read_end_offset;
  for (; const auto batch = storage::take_batch(batches); ++batch_count) {
    record_count += batch->get_record_count();
    read_end_offset = batch->get_end_offset();
  }
  if (batch_count == 0 || record_count <= 0) return;
  if (topics_.size() > kMaxTopicCount) topics_.clear();
  TopicSizes& sizes = topics_[group.topic];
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
  PartitionOffsets& partition = get_partition(group);
  partition = {.offsets = offsets, .reply_time = now, .read_end_offset = partition.read_end_offset};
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

bool FetchHistory::claim_redirection(GroupId group, MonotonicTime start_time) {
  const auto [entry, is_new] = redirections_.try_emplace(group, start_time);
  return is_new || std::exchange(entry->second, start_time) != start_time;
}

bool FetchHistory::claim_foreign_position(std::string_view topic_name, GroupId group,
                                          Offset offset) {
  if (positions_.size() > kMaxPartitionCount) positions_.clear();
  const Position position{group.topic, offset};
  const auto entry = positions_.try_emplace(
      {std::hash<std::string_view>{}(topic_name), group.partition}, position);
  const Position previous = std::exchange(entry.first->second, position);
  if (const auto reset = resets_.extract(group); reset && reset.mapped().listed_offset == offset)
    return false;
  if (previous.topic == group.topic || offset == Offset{0} || offset < previous.offset)
    return false;
  // An offset that no response of the other topic has reached comes from a seek or a commit.
  const auto old_partition = partitions_.find(GroupId{previous.topic, group.partition});
  if (old_partition == partitions_.end() ||
      offset > std::max(previous.offset, old_partition->second.read_end_offset))
    return false;
  resets_[group].refused_offset = offset;
  return true;
}

Offset FetchHistory::resolve_listed_offset(GroupId group, Offset offset, bool is_latest) {
  if (positions_.empty()) return offset;
  if (resets_.size() > kMaxPartitionCount) resets_.clear();
  OffsetReset& reset = resets_[group];
  if (is_latest && reset.refused_offset) offset = std::min(offset, *reset.refused_offset);
  reset = {.listed_offset = offset};
  return offset;
}

}  // namespace vrlog::kafka
