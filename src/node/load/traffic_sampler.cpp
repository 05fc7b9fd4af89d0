#include "node/load/traffic_sampler.h"

#include "control/cluster_settings.h"
#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

using TopicSizes = std::map<TopicId, std::uint64_t>;

void measure_topic_sizes(Shard& shard, Function<void(TopicSizes)> on_done) {
  const auto sizes = std::make_shared<TopicSizes>();
  scan_replicas(
      shard,
      [sizes](const replica::HostedReplica& replica, const replica::ReplicaSet& /*set*/) {
        if (const vsr::RecordStore* records = replica.get_machine().get_record_store())
          (*sizes)[replica.get_group().topic] += records->get_stored_size();
      },
      [sizes, on_done = std::move(on_done)](bool /*is_complete*/) mutable {
        on_done(std::move(*sizes));
      });
}

// Returns the LoadReport::kMaxRowCount entries with the most bytes, so that only those get names.
template <typename Key>
auto select_busiest(const absl::flat_hash_map<Key, kafka::Traffic>& traffic) {
  std::vector<std::pair<Key, kafka::Traffic>> entries(traffic.begin(), traffic.end());
  const std::size_t count = std::min(entries.size(), LoadReport::kMaxRowCount);
  std::ranges::partial_sort(
      entries, entries.begin() + count, std::greater{},
      [](const auto& entry) { return std::pair(entry.second.get_total_bytes(), entry.first); });
  entries.resize(count);
  return entries;
}

}  // namespace

TrafficSampler::TrafficSampler(NodeId node, const ShardSet& shards) : node_(node), shards_(shards) {
  timer_->start_timer(kInterval);
}

void TrafficSampler::take_samples() {
  shards_.query_all([](Shard& shard) { return shard.get_server().take_traffic_sample(); },
                    [this](std::vector<kafka::TrafficSample> samples) {
                      const MonotonicTime now = shards_.loop.get_monotonic_time();
                      sample_duration_ = now - std::exchange(sample_time_, now);
                      samples_ = std::move(samples);
                      update_topic_totals();
                      update_primary_traffic();
                      timer_->start_timer(kInterval);
                    });
}

void TrafficSampler::update_topic_totals() {
  std::erase_if(topic_totals_, [this](const auto& entry) { return !find_topic_name(entry.first); });
  for (const kafka::TrafficSample& sample : samples_) {
    for (const auto& [partition, traffic] : sample.partitions) {
      const bool has_entry =
          topic_totals_.size() < kMaxLabelValueCount || topic_totals_.contains(partition.topic);
      (has_entry ? topic_totals_[partition.topic] : other_total_) += traffic;
    }
  }
}

void TrafficSampler::update_primary_traffic() {
  const ClusterView& view = shards_.shards.front()->get_view();
  if (!has_feature(view.metadata->formats.level, Feature::kAutoBalance)) return;
  // A burst that is much shorter than the delay must not look like a lasting imbalance.
  average_.start_sample(sample_duration_, control::get_auto_balance_delay(*view.metadata) / 5);
  for (const kafka::TrafficSample& sample : samples_) {
    for (const auto& [group, traffic] : sample.partitions) {
      // What a backup serves to the consumers of its rack does not follow the primary.
      const control::LeaderInfo* leader =
          traffic.fetched_bytes > 0 ? view.find_leader(group) : nullptr;
      average_.add_bytes(group, leader != nullptr && leader->leader == node_
                                    ? traffic.get_total_bytes()
                                    : traffic.appended_bytes);
    }
  }
  primary_traffic_ = average_.make_report();
}

const std::string* TrafficSampler::find_topic_name(TopicId topic) const {
  const control::Topic* found = shards_.shards.front()->get_view().metadata->find_topic(topic);
  return found == nullptr || topic < kFirstUserTopic || found->config.deletion ? nullptr
                                                                               : &found->name;
}

std::optional<LoadReport> TrafficSampler::make_report() const {
  if (samples_.empty()) return std::nullopt;
  const auto compute_rates = [this](const kafka::Traffic& traffic) {
    const auto divide = [this](std::uint64_t count) -> std::uint64_t {
      return std::llround(static_cast<double>(count) / (sample_duration_ / 1.0s));
    };
    return kafka::Traffic{divide(traffic.appended_bytes), divide(traffic.appended_records),
                          divide(traffic.fetched_bytes)};
  };
  absl::flat_hash_map<GroupId, kafka::Traffic> partitions;
  absl::flat_hash_map<std::uint32_t, kafka::Traffic> topics;
  kafka::Traffic total;
  LoadReport report{.node_count = 1};
  for (const kafka::TrafficSample& sample : samples_) {
    for (const auto& [partition, traffic] : sample.partitions) {
      partitions[partition] += traffic;
      topics[partition.topic.value] += traffic;
      total += traffic;
    }
    for (const auto& [hash, user] : sample.users)
      report.users[{user.identity->user_name, ""}].rates += compute_rates(user.traffic);
    for (const auto& [identity, traffic] : sample.clients)
      report.clients[{identity->user_name, identity->client_id}].rates += compute_rates(traffic);
  }
  report.total_rates = compute_rates(total);
  for (const auto& [topic, traffic] : select_busiest(topics)) {
    if (const std::string* name = find_topic_name(TopicId{topic}))
      report.topics[{*name, ""}].rates = compute_rates(traffic);
  }
  for (const auto& [group, traffic] : select_busiest(partitions)) {
    if (const std::string* name = find_topic_name(group.topic))
      report.partitions[{*name, std::to_string(group.partition)}].rates = compute_rates(traffic);
  }
  return report;
}

void TrafficSampler::collect_topic_usage(Function<void(NodeUsage)> on_done) const {
  shards_.collect_from_all<TopicSizes>(
      &measure_topic_sizes,
      [this, on_done = std::move(on_done)](const std::vector<TopicSizes>& shards) mutable {
        NodeUsage usage{.topic_traffic = {{kOtherTopics, other_total_}},
                        .topic_sizes = {{kOtherTopics, 0}}};
        for (const auto& [topic, traffic] : topic_totals_) {
          if (const std::string* name = find_topic_name(topic))
            usage.topic_traffic[*name] = traffic;
        }
        TopicSizes sizes;
        for (const TopicSizes& shard : shards) {
          for (const auto& [topic, size] : shard) sizes[topic] += size;
        }
        std::multimap<std::uint64_t, const std::string*, std::greater<>> names_by_size;
        for (const auto& [topic, size] : sizes) {
          if (const std::string* name = find_topic_name(topic)) names_by_size.emplace(size, name);
        }
        for (const auto& [size, name] : names_by_size)
          usage
              .topic_sizes[usage.topic_sizes.size() > kMaxLabelValueCount ? kOtherTopics : *name] +=
              size;
        on_done(std::move(usage));
      });
}

}  // namespace vrlog::node
