#include "node/load/lag_meter.h"

#include "kafka/coordinator/coordinator_state.h"
#include "kafka/coordinator/deleted_offsets.h"
#include "kafka/protocol/consumer_assignment.h"
#include "kafka/protocol/utf8.h"
#include "partition/requests.h"

namespace vrlog::node {
namespace {

using States = std::map<GroupId, std::shared_ptr<const kafka::CoordinatorState>>;

constexpr Duration kCacheLifetime = 5s;
// The oldest result that replaces a measurement which takes longer than kMaxWait.
constexpr Duration kMaxResultAge = 2min;
constexpr std::size_t kBatchSize = 256;
constexpr Duration kBatchTimeout = 1s;
constexpr std::size_t kMaxGroupIdSize = 256;

States freeze_led_coordinators(Shard& shard) {
  States states;
  if (shard.get_replicas() == nullptr) return states;
  shard.get_replicas()->for_each_replica([&](const replica::HostedReplica& replica) {
    if (replica.get_group().topic != kConsumerGroupTopic || !replica.is_leading()) return;
    states.emplace(replica.get_group(), std::static_pointer_cast<const kafka::CoordinatorState>(
                                            replica.get_machine().freeze_state()));
  });
  return states;
}

}  // namespace

struct LagMeter::Measurement {
  std::shared_ptr<const control::ClusterMetadata> metadata;
  States states;
  std::vector<GroupId> unqueried_partitions;
  absl::flat_hash_map<GroupId, partition::FetchReply> ranges;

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
  GroupLags compute_lags() const {
    GroupLags lags;
    visit_groups([&](const std::string& group_id, const kafka::GroupContent& content,
                     const auto& topics) {
      GroupLag& group = lags.groups.emplace_back(GroupLag{0, group_id.substr(0, kMaxGroupIdSize)});
      kafka::protocol::replace_invalid_utf8(group.group_id);
      for (const control::Topic* topic : topics) {
        for (GroupId partition{topic->id}; partition.partition < topic->partitions.size();
             ++partition.partition) {
          const auto range = ranges.find(partition);
          lags.is_complete &= range != ranges.end();
          if (range == ranges.end()) continue;
          const auto commit = content.offsets.find(partition);
          Offset position = range->second.start_offset;
          if (commit != content.offsets.end())
            position = std::max(position, Offset{commit->second.offset});
          group.lag += std::max<std::int64_t>(range->second.end_offset - position, 0);
        }
      }
    });
    std::ranges::sort(lags.groups, std::greater{});
    lags.groups.resize(std::min(lags.groups.size(), kMaxLabelValueCount));
    return lags;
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
        query_next_partitions();
      });
}

// Unlike a ListOffsetRequest, an empty fetch does not make an idle group confirm its primary.
void LagMeter::query_next_partitions() {
  const std::uint64_t batch_number = ++batch_number_;
  std::vector<GroupId>& partitions = measurement_->unqueried_partitions;
  if (partitions.empty()) return compute_lags();
  batch_timer_->start_timer(kBatchTimeout);
  const Completion completion([this, batch_number] {
    if (batch_number == batch_number_) batch_timer_->start_timer(Duration::zero());
  });
  for (std::size_t count = 0; count < kBatchSize && !partitions.empty(); ++count) {
    const GroupId group = partitions.back();
    partitions.pop_back();
    auto on_reply = [=, this,
                     finish_part = completion.add_part()](const vsr::Reply& reply) mutable {
      const auto body = partition::parse_reply<partition::FetchReply>(reply);
      if (batch_number == batch_number_ && body &&
          (body->status == partition::Status::kOk ||
           body->status == partition::Status::kOffsetOutOfRange)) {
        measurement_->ranges[group] = *body;
      }
      finish_part();
    };
    shards_.shards.front()->get_router().submit_request(
        group, partition::make_request(partition::FetchRequest{.max_size = 0}),
        std::move(on_reply));
  }
  completion.seal_parts();
}

void LagMeter::compute_lags() {
  queue_->submit_job(
      [measurement = measurement_](io::Disk& /*disk*/) {
        return std::exchange(*measurement, {}).compute_lags();
      },
      [this](GroupLags lags) {
        measurement_.reset();
        result_ = std::move(lags);
        result_partitions_ = std::exchange(measured_partitions_, {});
        result_time_ = loop_.get_monotonic_time();
        answer_callers();
      });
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
