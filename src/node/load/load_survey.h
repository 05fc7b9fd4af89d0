#pragma once

#include "control/agent.h"
#include "node/load/lag_meter.h"
#include "node/load/traffic_sampler.h"
#include "node/load_meter.h"

namespace vrlog::node {

// Answers `cluster.top` by merging the reports of all nodes. In a large cluster, it asks a few
// relays that ask the others, so that no node connects to all. It runs on shard 0.
class LoadSurvey {
 public:
  LoadSurvey(const NodeOptions& options, const ShardSet& shards, control::Agent& agent,
             const LoadMeter& load)
      : options_(options), shards_(shards), agent_(agent), load_(load) {}

  void survey_cluster(const nlohmann::json& arguments, control::Agent::AdminCallback on_done);
  // See control::AgentHost::report_load.
  void report_load(const std::vector<NodeId>& nodes, Function<void(std::string)> on_done);
  void collect_usage(Function<void(NodeUsage)> on_done);
  const control::TrafficReport& get_primary_traffic() const {
    return traffic_.get_primary_traffic();
  }

 private:
  struct PartialReport : LoadReport {
    // The encoded reports that are not merged yet, each with the nodes that it covers.
    std::vector<std::pair<std::vector<NodeId>, std::string>> replies;
  };
  using ReportPointer = std::shared_ptr<PartialReport>;

  void start_survey();
  // Merges the replies and truncates the tables. That can take 40 ms, so it runs off the event
  // loop.
  void merge_replies(const ReportPointer& report, Task on_done);
  void finish_survey(const ReportPointer& report);
  // Each of these adds to report, and holds a part of completion until then.
  void add_local_report(const ReportPointer& report, const Completion& completion);
  // nodes.front() is the relay of the others.
  void request_reports(const std::vector<NodeId>& nodes, const ReportPointer& report,
                       const Completion& completion);

  const NodeOptions& options_;
  const ShardSet& shards_;
  control::Agent& agent_;
  const LoadMeter& load_;
  const ClusterView& view_ = shards_.shards.front()->get_view();
  std::unique_ptr<io::DiskQueue> queue_ =
      shards_.loop.create_disk_queue(io::DiskPriority::kSnapshot);
  TrafficSampler traffic_{options_.node_id, shards_};
  LagMeter lags_{options_.node_id, shards_};
  // Concurrent callers share one survey, and later ones reuse its result for a second.
  std::vector<Task> callers_;
  ReportPointer result_;
  MonotonicTime result_time_;
};

}  // namespace vrlog::node
