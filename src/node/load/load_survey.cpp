#include "node/load/load_survey.h"

#include "control/admin/arguments.h"

namespace vrlog::node {
namespace {

constexpr std::size_t kDefaultRowCount = 10;
constexpr Duration kResultLifetime = 1s;
constexpr Duration kNodeTimeout = LagMeter::kMaxWait + 800ms;
constexpr Duration kRelayTimeout = kNodeTimeout + 500ms;

Result<std::size_t> parse_row_count(const control::Json& json) {
  const auto arguments = TRY(control::Arguments::parse_object(json, "limit"));
  const std::size_t row_count = TRY(arguments.get_value("limit", kDefaultRowCount));
  if (row_count >= 1 && row_count <= LoadReport::kMaxRowCount) return row_count;
  return make_error(ErrorCode::kInvalidArgument, "limit={} is not in [1, {}]", row_count,
                    LoadReport::kMaxRowCount);
}

}  // namespace

void LoadSurvey::survey_cluster(const control::Json& arguments,
                                control::Agent::AdminCallback on_done) {
  const Result<std::size_t> row_count = parse_row_count(arguments);
  if (!row_count) return on_done(tl::unexpected(row_count.error()));
  if (view_.metadata->cluster_id == ClusterId{})
    return on_done(make_error(ErrorCode::kUnavailable, "the node has joined no cluster"));
  if (result_ && shards_.loop.get_monotonic_time() - result_time_ < kResultLifetime)
    return on_done(result_->make_response(*row_count));
  callers_.emplace_back([this, row_count = *row_count, on_done = std::move(on_done)]() mutable {
    on_done(result_->make_response(row_count));
  });
  if (callers_.size() == 1) start_survey();
}

void LoadSurvey::start_survey() {
  const auto report = std::make_shared<PartialReport>();
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : view_.metadata->nodes) {
    if (node->state == control::NodeState::kDecommissioned || id == options_.node_id) continue;
    if (view_.down_nodes.contains(id)) {
      report->missing_nodes[id.value] = "down";
    } else {
      nodes.push_back(id);
    }
  }
  const Completion completion(
      [this, report] { merge_replies(report, [this, report] { finish_survey(report); }); });
  add_local_report(report, completion);
  const std::ptrdiff_t batch_size =
      nodes.size() < kMaxFullyCheckedNodeCount ? 1 : std::lround(std::sqrt(nodes.size()));
  for (auto start = nodes.begin(); start != nodes.end();) {
    const auto end = std::ranges::next(start, batch_size, nodes.end());
    request_reports(std::vector(std::exchange(start, end), end), report, completion);
  }
  completion.seal_parts();
}

void LoadSurvey::merge_replies(const ReportPointer& report, Task on_done) {
  queue_->enqueue_job([report, on_done = std::move(on_done)](io::Disk& /*disk*/) mutable {
    for (const auto& [nodes, text] : std::exchange(report->replies, {})) {
      if (const Result<LoadReport> decoded = LoadReport::decode_report(text)) {
        report->merge_report(*decoded);
      } else {
        for (const NodeId node : nodes) report->missing_nodes[node.value] = decoded.error().message;
      }
    }
    report->truncate_tables(LoadReport::kMaxRowCount);
    return std::move(on_done);
  });
}

void LoadSurvey::finish_survey(const ReportPointer& report) {
  const control::Topic* topic = view_.metadata->find_topic(kConsumerGroupTopic);
  for (std::uint32_t index = 0; topic != nullptr && index < topic->partitions.size(); ++index) {
    const control::LeaderInfo* coordinator = view_.find_leader({kConsumerGroupTopic, index});
    report->is_lag_complete &= coordinator != nullptr && coordinator->leader != NodeId{} &&
                               !report->missing_nodes.contains(coordinator->leader.value);
  }
  result_ = report;
  result_time_ = shards_.loop.get_monotonic_time();
  for (Task& answer_caller : std::exchange(callers_, {})) answer_caller();
}

void LoadSurvey::report_load(const std::vector<NodeId>& nodes,
                             Function<void(std::string)> on_done) {
  const auto report = std::make_shared<PartialReport>();
  const Completion completion([this, report, on_done = std::move(on_done)]() mutable {
    merge_replies(report, [report, on_done = std::move(on_done)]() mutable {
      on_done(report->encode_report());
    });
  });
  add_local_report(report, completion);
  for (const NodeId node : nodes) {
    if (node != options_.node_id) request_reports({node}, report, completion);
  }
  completion.seal_parts();
}

void LoadSurvey::add_local_report(const ReportPointer& report, const Completion& completion) {
  if (std::optional<LoadReport> local = traffic_.make_report()) {
    local->nodes[{options_.rack, std::to_string(options_.node_id.value)}] = {
        local->total_rates, load_.add_load({}).append_p99_us};
    local->truncate_tables(LoadReport::kMaxRowCount);
    report->merge_report(*local);
  } else {
    report->missing_nodes[options_.node_id.value] =
        fmt::format("started less than {} s ago", TrafficSampler::kInterval / 1s);
  }
  lags_.measure_lags([report, finish_part = completion.add_part()](const GroupLags& lags) mutable {
    LoadReport local{.is_lag_complete = lags.is_complete};
    for (const auto& [lag, group_id] : lags.groups)
      local.groups.try_emplace({group_id, ""}, LoadRow{.level = lag});
    report->merge_report(local);
    finish_part();
  });
}

void LoadSurvey::request_reports(const std::vector<NodeId>& nodes, const ReportPointer& report,
                                 const Completion& completion) {
  auto on_reply = [=, this,
                   finish_part = completion.add_part()](const Result<std::string>& text) mutable {
    if (text) {
      report->replies.emplace_back(nodes, *text);
    } else if (nodes.size() == 1) {
      report->missing_nodes[nodes.front().value] = "no response";
    } else {
      for (const NodeId node : nodes) request_reports({node}, report, completion);
    }
    finish_part();
  };
  agent_.request_load(nodes, nodes.size() == 1 ? kNodeTimeout : kRelayTimeout, std::move(on_reply));
}

void LoadSurvey::collect_usage(Function<void(NodeUsage)> on_done) {
  lags_.measure_lags([this, on_done = std::move(on_done)](const GroupLags& lags) mutable {
    traffic_.collect_topic_usage([lags, on_done = std::move(on_done)](NodeUsage usage) mutable {
      usage.lags = lags;
      on_done(std::move(usage));
    });
  });
}

}  // namespace vrlog::node
