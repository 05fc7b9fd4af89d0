#include "node/load/lag_meter.h"

#include "kafka/coordinator/coordinator_state.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/protocol/consumer_assignment.h"
#include "kafka/protocol/utf8.h"
#include "partition/requests.h"
#include "storage/segment/batch_view.h"

namespace vrlog::node {
namespace {

using States = std::map<GroupId, std::shared_ptr<const kafka::CoordinatorState>>;

constexpr Duration kCacheLifetime = 5s;
// The oldest result that replaces a measurement which takes longer than kMaxWait.
constexpr Duration kMaxResultAge = 2min;
constexpr std::size_t kBatchSize = 256;
constexpr Duration kBatchTimeout = 1s;
constexpr std::size_t kMaxGroupIdSize = 256;
// The batches that one measurement reads for their timestamps, in all and at once.
constexpr std::size_t kMaxProbeCount = 2 * kMaxLabelValueCount;
constexpr std::size_t kProbeBatchSize = 32;
// After this many consecutive markers, the timestamp of the next one stands for that of a record.
constexpr int kMaxSkippedMarkerCount = 16;

// A partition in which a group lags, and the group's position in it.
struct Position {
  std::uint64_t lag = 0;
  GroupId partition;
  Offset offset;
  int skipped_marker_count = 0;

  auto operator<=>(const Position&) const = default;
};

struct TopicPositions {
  TopicLag total;
  std::vector<Position> positions;
};

void keep_highest(auto& values, std::size_t max_count, auto projection) {
  std::ranges::sort(values, std::greater{}, projection);
  values.resize(std::min(values.size(), max_count));
}

States freeze_led_coordinators(Shard& shard) {
  States states;
  if (shard.get_replicas() == nullptr) return states;
  const control::Topic* topic = shard.get_view().metadata->find_topic(kConsumerGroupTopic);
  for (std::uint32_t index = 0; topic != nullptr && index < topic->partitions.size(); ++index) {
    const GroupId group{kConsumerGroupTopic, index};
    const replica::HostedReplica* replica = shard.get_replicas()->find_replica(group);
    if (replica == nullptr || !replica->is_leading()) continue;
    states.emplace(group, std::static_pointer_cast<const kafka::CoordinatorState>(
                              replica->get_machine().freeze_state()));
  }
  return states;
}

}  // namespace

struct LagMeter::Measurement {
  std::shared_ptr<const control::ClusterMetadata> metadata;
  States states;
  std::vector<GroupId> unqueried_partitions;
  absl::flat_hash_map<GroupId, partition::FetchReply> ranges;
  bool has_lags = false;
  GroupLags lags;
  // Each position has the index of its element of lags.topics.
  std::vector<std::pair<std::size_t, Position>> unread_positions;

  // Calls visit(group_id, content, topics) with the topics that each group is assigned or has
  // committed in.
  void visit_groups(auto visit) const {
    const auto visit_group = [&](const std::string& group_id, const kafka::GroupContent& content) {
      if (kafka::is_deleted_copy(group_id)) return;
      std::set<const control::Topic*> topics;
      for (const auto& [partition, commit] : content.offsets)
        topics.insert(metadata->find_topic(partition.topic));
      for (const auto& [member_id, member] : content.record.members) {
        for (const auto& assigned :
             kafka::protocol::decode_assignment(content.record.protocol_type, member.assignment))
          topics.insert(metadata->find_topic(assigned.name));
      }
      std::erase_if(topics, [](const control::Topic* topic) {
        return topic == nullptr || topic->id < kFirstUserTopic || topic->config.deletion;
      });
      visit(group_id, content, topics);
    };
    for (const auto& [partition, state] : states) state->visit_groups("", SIZE_MAX, visit_group);
  }

  std::vector<GroupId> list_partitions() const {
    std::set<const control::Topic*> all_topics;
    visit_groups([&](const auto& /*group_id*/, const auto& /*content*/, const auto& topics) {
      all_topics.insert(topics.begin(), topics.end());
    });
    std::vector<GroupId> partitions;
    for (const control::Topic* topic : all_topics) {
      for (std::uint32_t index = 0; index < topic->partitions.size(); ++index)
        partitions.push_back({topic->id, index});
    }
    std::ranges::sort(partitions);
    return partitions;
  }

  // A partition lags by the retained records after its commit, if it has one, as in `group list`.
  std::vector<Position> list_positions(const kafka::GroupContent& content,
                                       const control::Topic& topic, bool& is_complete) const {
    std::vector<Position> positions;
    for (GroupId partition{topic.id}; partition.partition < topic.partitions.size();
         ++partition.partition) {
      const auto range = ranges.find(partition);
      is_complete &= range != ranges.end();
      if (range == ranges.end()) continue;
      const auto commit = content.offsets.find(partition);
      Offset offset = range->second.start_offset;
      if (commit != content.offsets.end()) offset = std::max(offset, Offset{commit->second.offset});
      if (const std::int64_t lag = range->second.end_offset - offset; lag > 0)
        positions.push_back({static_cast<std::uint64_t>(lag), partition, offset});
    }
    return positions;
  }

  // Also selects unread_positions.
  GroupLags compute_lags() {
    GroupLags result;
    std::vector<TopicPositions> rows;
    visit_groups(
        [&](const std::string& group_id, const kafka::GroupContent& content, const auto& topics) {
          GroupLag& group =
              result.groups.emplace_back(GroupLag{0, group_id.substr(0, kMaxGroupIdSize)});
          kafka::protocol::replace_invalid_utf8(group.group_id);
          for (const control::Topic* topic : topics) {
            TopicPositions row{{0, group.group_id, topic->name},
                               list_positions(content, *topic, result.is_complete)};
            for (const Position& position : row.positions) row.total.lag += position.lag;
            if (row.positions.empty()) row.total.age = Duration{};
            group.lag += row.total.lag;
            keep_highest(row.positions, kMaxProbeCount, std::identity{});
            rows.push_back(std::move(row));
            if (rows.size() > 2 * kMaxLabelValueCount)
              keep_highest(rows, kMaxLabelValueCount, &TopicPositions::total);
          }
        });
    keep_highest(result.groups, kMaxLabelValueCount, std::identity{});
    keep_highest(rows, kMaxLabelValueCount, &TopicPositions::total);
    select_positions(rows);
    for (TopicPositions& row : rows) result.topics.push_back(std::move(row.total));
    states.clear();
    ranges.clear();
    return result;
  }

  // The rows take turns, each with its partitions in the order of their lag.
  void select_positions(const std::vector<TopicPositions>& rows) {
    for (std::size_t rank = 0; rank < kMaxProbeCount; ++rank) {
      for (std::size_t index = 0; index < rows.size(); ++index) {
        if (unread_positions.size() == kMaxProbeCount) return;
        if (rank < rows[index].positions.size())
          unread_positions.emplace_back(index, rows[index].positions[rank]);
      }
    }
  }
};

void LagMeter::measure_lags(Function<void(const GroupLags&)> on_done) {
  if (has_result_within(kCacheLifetime)) return on_done(result_);
  if (callers_.empty()) wait_timer_->start_timer(kMaxWait);
  callers_.push_back(std::move(on_done));
  if (measurement_) return;
  measurement_ = std::make_shared<Measurement>();
  measurement_->metadata = shards_.shards.front()->get_view().metadata;
  shards_.query_all(&freeze_led_coordinators, [this](const std::vector<States>& shards) {
    for (const States& states : shards) {
      measurement_->states.insert(states.begin(), states.end());
      for (const auto& [partition, state] : states) measured_partitions_.insert(partition);
    }
    list_partitions();
  });
}

void LagMeter::list_partitions() {
  queue_->submit_job(
      [measurement = measurement_](io::Disk& /*disk*/) { return measurement->list_partitions(); },
      [this](std::vector<GroupId> partitions) {
        measurement_->unqueried_partitions = std::move(partitions);
        run_next_batch();
      });
}

void LagMeter::run_next_batch() {
  ++batch_number_;
  if (!measurement_->has_lags && measurement_->unqueried_partitions.empty()) return compute_lags();
  if (measurement_->has_lags && measurement_->unread_positions.empty()) return finish_measurement();
  batch_timer_->start_timer(kBatchTimeout);
  const Completion completion([this, batch_number = batch_number_] {
    if (batch_number == batch_number_) batch_timer_->start_timer(Duration::zero());
  });
  if (measurement_->has_lags) {
    read_timestamps(completion);
  } else {
    query_ranges(completion);
  }
  completion.seal_parts();
}

void LagMeter::send_fetch(GroupId group, const partition::FetchRequest& request,
                          const Completion& completion, FetchCallback on_reply) {
  shards_.shards.front()->get_router().submit_request(
      group, partition::make_request(request),
      [this, batch_number = batch_number_, on_reply = std::move(on_reply),
       finish_part = completion.add_part()](const vsr::Reply& reply) mutable {
        const auto body = partition::parse_reply<partition::FetchReply>(reply);
        if (batch_number == batch_number_ && body) on_reply(*body, reply.data);
        finish_part();
      });
}

// Unlike a ListOffsetRequest, an empty fetch does not make an idle group confirm its primary.
void LagMeter::query_ranges(const Completion& completion) {
  std::vector<GroupId>& partitions = measurement_->unqueried_partitions;
  for (std::size_t count = 0; count < kBatchSize && !partitions.empty(); ++count) {
    const GroupId group = partitions.back();
    partitions.pop_back();
    send_fetch(group, {.max_size = 0}, completion,
               [this, group](const partition::FetchReply& reply, const Buffer& /*batches*/) {
                 if (reply.status == partition::Status::kOk ||
                     reply.status == partition::Status::kOffsetOutOfRange)
                   measurement_->ranges[group] = reply;
               });
  }
}

// Neither does a fetch that may wait.
void LagMeter::read_timestamps(const Completion& completion) {
  auto& positions = measurement_->unread_positions;
  const partition::Isolation isolation =
      measurement_->metadata->formats.floor < partition::kTransactionVersion
          ? partition::Isolation::kUnknown
          : partition::Isolation::kUncommitted;
  for (std::size_t count = 0; count < kProbeBatchSize && !positions.empty(); ++count) {
    const auto [index, position] = positions.back();
    positions.pop_back();
    send_fetch(
        position.partition,
        {.offset = position.offset, .max_size = 1, .max_wait_ms = 1, .isolation = isolation},
        completion,
        [this, index = index, position = position](const partition::FetchReply& reply,
                                                   const Buffer& batches) mutable {
          if (!storage::starts_with_batch(batches)) return;
          const storage::BatchView batch(batches);
          std::optional<Duration>& oldest = measurement_->lags.topics[index].age;
          // Consumers commit the offset before a marker, which is no unread record.
          if (batch.is_marker() && position.skipped_marker_count++ < kMaxSkippedMarkerCount) {
            position.offset = batch.get_end_offset();
            if (position.offset < reply.end_offset) {
              measurement_->unread_positions.emplace_back(index, position);
            } else {
              oldest = oldest.value_or(Duration::zero());
            }
            return;
          }
          const std::int64_t timestamp = batch.get_max_timestamp();
          if (timestamp < 0) return;
          const std::int64_t now_ms = loop_.get_wall_time().time_since_epoch() / 1ms;
          const Duration age = std::chrono::milliseconds(now_ms - std::min(now_ms, timestamp));
          oldest = std::max(oldest.value_or(age), age);
        });
  }
}

void LagMeter::compute_lags() {
  queue_->submit_job(
      [measurement = measurement_](io::Disk& /*disk*/) { return measurement->compute_lags(); },
      [this](GroupLags lags) {
        measurement_->lags = std::move(lags);
        measurement_->has_lags = true;
        run_next_batch();
      });
}

void LagMeter::finish_measurement() {
  result_ = std::move(measurement_->lags);
  measurement_.reset();
  result_partitions_ = std::exchange(measured_partitions_, {});
  result_time_ = loop_.get_monotonic_time();
  answer_callers();
}

void LagMeter::answer_callers() {
  if (!has_result_within(kMaxResultAge)) {
    result_ = {.is_complete = false};
    result_time_.reset();
  }
  for (auto& on_done : std::exchange(callers_, {})) on_done(result_);
}

bool LagMeter::has_result_within(Duration max_age) const {
  const Shard& shard = *shards_.shards.front();
  const control::Topic* topic = shard.get_view().metadata->find_topic(kConsumerGroupTopic);
  for (std::uint32_t index = 0; topic != nullptr && index < topic->partitions.size(); ++index) {
    const control::LeaderInfo* leader = shard.get_view().find_leader({topic->id, index});
    if (leader != nullptr && leader->leader == node_id_ &&
        !result_partitions_.contains(leader->group))
      return false;
  }
  return result_time_ && loop_.get_monotonic_time() - *result_time_ < max_age;
}

}  // namespace vrlog::node
