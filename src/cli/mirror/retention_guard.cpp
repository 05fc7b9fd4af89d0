#include "cli/mirror/retention_guard.h"

#include "control/topic_settings.h"

namespace vrlog::cli {
namespace {

constexpr const char* kLimitKey = "retention.bytes";
// Smaller extents are merged, which bounds the memory for small appends.
constexpr std::int64_t kMinExtentSize = std::int64_t{64} << 10U;

// The headroom keeps the number of changes logarithmic in copy_size.
std::int64_t add_headroom(std::int64_t copy_size) { return copy_size + (copy_size / 4); }

}  // namespace

void RetentionGuard::RetainedCopy::add_extent(const CopyExtent& extent) {
  if (!extents.empty() && std::max(extents.back().size, extent.size) < kMinExtentSize) {
    extents.back().source_end = std::max(extents.back().source_end, extent.source_end);
    extents.back().end_offset = extent.end_offset;
    extents.back().size += extent.size;
  } else {
    extents.push_back(extent);
  }
  size += extent.size;
  end_offset = extent.end_offset;
}

void RetentionGuard::RetainedCopy::remove_extents_from(std::int64_t offset) {
  for (; !extents.empty() && extents.back().start_offset >= offset; extents.pop_back()) {
    size -= extents.back().size;
    end_offset = extents.back().start_offset;
  }
}

void RetentionGuard::RetainedCopy::remove_expired_extents(std::int64_t source_start) {
  for (; !extents.empty() && extents.front().source_end <= source_start; extents.pop_front())
    size -= extents.front().size;
}

void RetentionGuard::record_source_starts(const OffsetMap& start_offsets) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, start_offset] : start_offsets) {
    // The source has restored deleted records, whose extents were removed.
    if (std::exchange(source_starts_[id], start_offset) > start_offset)
      topics_[id.topic].partitions.erase(id.index);
  }
}

Result<> RetentionGuard::apply_settings(const Json& topic, Properties settings,
                                        absl::FunctionRef<Result<>(Properties)> alter_topic) {
  // With --skip-settings, the limit is the target's own.
  if (!options_.should_copy_settings && !settings.contains(kLimitKey))
    return alter_topic(std::move(settings));
  std::unique_lock lock(mutex_);
  TopicState& state = topics_[topic.at("name")];
  const std::uint64_t topic_id = topic.at("topic_id");
  if (std::exchange(state.topic_id, topic_id) != topic_id) state.partitions.clear();
  const std::int64_t current_limit =
      control::get_integer_setting(topic.at("config").get<Properties>(), kLimitKey);
  std::int64_t limit = current_limit;
  if (settings.contains(kLimitKey)) {
    limit = control::get_integer_setting(settings, kLimitKey);
    if (limit >= 0 && (current_limit < 0 || limit < current_limit))
      limit = TRY(choose_lower_limit(topic, current_limit, limit));
    settings[kLimitKey] = std::to_string(limit);
  }
  // If alter_topic fails, either limit can be in force. As unsigned, -1 is the highest.
  state.limit = static_cast<std::int64_t>(std::min<std::uint64_t>(limit, current_limit));
  if (limit == current_limit) {
    lock.unlock();
    return alter_topic(std::move(settings));
  }
  TRY(alter_topic(std::move(settings)));
  state.limit = limit;
  return {};
}

Result<> RetentionGuard::reserve_extent(const PartitionId& id, const CopyExtent& extent) {
  const std::scoped_lock lock(mutex_);
  TopicState& state = topics_[id.topic];
  RetainedCopy& copy = state.partitions[id.index];
  // An append that has failed is reserved again.
  copy.remove_extents_from(extent.start_offset);
  if (state.limit < 0) return {};
  TRY(measure_copy(id, extent.start_offset));
  if (copy.size + extent.size > state.limit) {
    // state.limit can come from a listing that precedes a raise for a larger partition.
    std::int64_t copy_size = copy.size + extent.size;
    for (const auto& [index, partition] : state.partitions)
      copy_size = std::max(copy_size, partition.size);
    const std::int64_t limit = TRY(choose_raised_limit(id.topic, state.limit, copy_size));
    TRY(admin_.call_operation(
        "topic.alter",
        {{"name", id.topic}, {"config", Properties{{kLimitKey, std::to_string(limit)}}}}));
    state.limit = limit;
  }
  copy.add_extent(extent);
  return {};
}

Result<> RetentionGuard::measure_copy(const PartitionId& id, std::int64_t end_offset) {
  RetainedCopy& copy = topics_.at(id.topic).partitions[id.index];
  const std::int64_t source_start = source_starts_[id];
  if (!options_.should_renumber) copy.end_offset = std::max(copy.end_offset, source_start);
  while (copy.end_offset < end_offset)
    copy.add_extent(TRY(target_.fetch_extent(id, copy.end_offset, options_.should_renumber)));
  copy.remove_expired_extents(source_start);
  return {};
}

Result<std::int64_t> RetentionGuard::choose_lower_limit(const Json& topic,
                                                        std::int64_t current_limit,
                                                        std::int64_t requested_limit) {
  const std::string name = topic.at("name");
  const TopicSizes sizes{{name, topic.at("partition_count").get<std::int32_t>()}};
  const auto ranges = TRY(
      target_.list_ranges(sizes).map_error([](const MirrorError& error) { return error.reason; }));
  std::int64_t copy_size = 0;
  for (const auto& [id, range] : ranges) {
    TRY(measure_copy(id, range.end));
    copy_size = std::max(copy_size, topics_.at(name).partitions.at(id.index).size);
  }
  if (add_headroom(copy_size) <= requested_limit) return requested_limit;
  // A raised limit stays until the copy has halved, so that it does not alternate.
  if (!options_.setting_overrides.contains(kLimitKey) && copy_size <= current_limit &&
      copy_size > current_limit / 2)
    return current_limit;
  if (copy_size <= requested_limit) return requested_limit;
  return choose_raised_limit(name, requested_limit, copy_size);
}

Result<std::int64_t> RetentionGuard::choose_raised_limit(const std::string& topic,
                                                         std::int64_t limit,
                                                         std::int64_t copy_size) {
  if (options_.setting_overrides.contains(kLimitKey)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "topic {:?}: --config {}={} would delete records that the source retains, "
                      "whose copy needs at least {} bytes in one partition; raise or omit it",
                      topic, kLimitKey, limit, copy_size);
  }
  status_.print_notice(fmt::format(
      "topic {:?}: the target needs {}={}, because the copy of the records that the source retains "
      "exceeds {}; the mirror raises it",
      topic, kLimitKey, add_headroom(copy_size), limit));
  return add_headroom(copy_size);
}

}  // namespace vrlog::cli
