#pragma once

#include "node/load/load_report.h"
#include "node/load/traffic_average.h"
#include "node/load/usage.h"
#include "node/shard_set.h"

namespace vrlog::node {

// Periodically takes the traffic samples of all event loops of a node. It runs on shard 0.
class TrafficSampler {
 public:
  static constexpr Duration kInterval = 2s;

  TrafficSampler(NodeId node, const ShardSet& shards);

  const control::TrafficReport& get_primary_traffic() const { return primary_traffic_; }
  // Returns the rates of the last complete interval, or nothing during the first one.
  std::optional<LoadReport> make_report() const;
  // Reports all but NodeUsage::lags. The traffic is at most kInterval old.
  void collect_topic_usage(Function<void(NodeUsage)> on_done) const;

 private:
  void take_samples();
  void update_topic_totals();
  void update_primary_traffic();
  // Returns null for an internal or deleted topic.
  const std::string* find_topic_name(TopicId topic) const;

  NodeId node_;
  const ShardSet& shards_;
  std::unique_ptr<io::Timer> timer_ = shards_.loop.create_timer([this] { take_samples(); });
  MonotonicTime sample_time_ = shards_.loop.get_monotonic_time();
  Duration sample_duration_{};
  std::vector<kafka::TrafficSample> samples_;
  // A topic keeps its entry until it is deleted, so that no counter decreases.
  std::map<TopicId, kafka::Traffic> topic_totals_;
  kafka::Traffic other_total_;
  TrafficAverage average_;
  control::TrafficReport primary_traffic_;
};

}  // namespace vrlog::node
