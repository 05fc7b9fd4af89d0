#include "node/problem_monitor.h"

#include "base/log.h"
#include "control/policy/health.h"
#include "node/health/health_monitor.h"

namespace vrlog::node {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kMaxWriteDuration = 3s;
constexpr Duration kRefusalLifetime = 5s;

struct ShardProblems {
  NodeProblems problems;
  // See control::get_low_space_key.
  std::set<GroupId> low_space_keys;
  std::uint64_t refused_connection_count = 0;
};

void add_low_space_keys(const replica::ReplicaSet& set, std::set<GroupId>& keys) {
  keys.insert(control::kLowSpaceListKey);
  for (const GroupId group : set.list_groups()) {
    if (group != kControlGroup) keys.insert(control::get_low_space_key(group));
  }
}

void add_disk_problems(const NodeOptions& options, replica::ReplicaSet& set,
                       ShardProblems& result) {
  NodeProblems& problems = result.problems;
  const replica::ReplicaContext& context = set.get_context();
  const bool has_several_disks = options.data_directories.size() > 1;
  const std::string disk =
      has_several_disks ? fmt::format("its disk {:?}", set.get_volume().get_path()) : "its disk";
  const bool is_full = context.store.is_disk_full();
  if (is_full)
    problems[NodeProblem::kDiskSpace] = disk + " is full: " + context.store.get_space_shortage();
  // NodeReport::is_disk_full has the same effect, but only once all disks are full.
  if (is_full ? has_several_disks : context.store.is_disk_nearly_full()) {
    problems[NodeProblem::kLowDiskSpace] =
        disk +
        " is nearly full, so deleting its topics or shortening their retention cannot be undone";
    if (has_several_disks) add_low_space_keys(set, result.low_space_keys);
  }
  if (const std::string& failure = context.store.get_witness().get_failure(); !failure.empty())
    problems[NodeProblem::kWitness] =
        "it has no witness, so each restart counts as a reboot: " + failure;
  if (context.store.has_write_older_than(context.loop.get_monotonic_time() - kMaxWriteDuration)) {
    problems[NodeProblem::kDiskStall] = fmt::format(
        "{} has not completed within {} s",
        has_several_disks ? "a write to " + disk : "a disk write", kMaxWriteDuration / 1s);
  } else if (set.get_segment_cache().get_read_monitor().has_stalled_read()) {
    problems[NodeProblem::kDiskStall] =
        fmt::format("a read from {} has not completed within {} s", disk,
                    storage::ReadMonitor::kMaxReadDuration / 1s);
  }
}

void add_disk_failures(const NodeVolumes& volumes, NodeProblems& problems) {
  for (const replica::VolumeStatus& volume : volumes.list_statuses()) {
    if (volume.failure.empty()) continue;
    std::string& description = problems[NodeProblem::kDiskFailure];
    description += fmt::format("{}its disk {:?} has failed: {}", description.empty() ? "" : "; ",
                               volume.path, volume.failure);
  }
}

ShardProblems list_shard_problems(Shard& shard) {
  ShardProblems result{.refused_connection_count =
                           shard.get_server().get_statistics().refused_connection_count};
  if (shard.get_replicas() == nullptr) return result;
  if (const HealthMonitor* health = shard.get_health_monitor();
      health != nullptr && health->is_slow())
    result.problems[NodeProblem::kSlow] = health->describe_problem();
  shard.get_replicas()->for_each_set(
      [&](replica::ReplicaSet& set) { add_disk_problems(shard.get_options(), set, result); });
  if (const std::optional<GroupId> group = shard.get_replicas()->find_full_producer_table()) {
    const control::Topic* topic = shard.get_view().metadata->find_topic(group->topic);
    result.problems[NodeProblem::kProducerTable] = fmt::format(
        "topic={:?} partition={} refuses new idempotent producers until others expire; reuse "
        "producers, or add partitions",
        topic != nullptr ? topic->name : "", group->partition);
  }
  return result;
}

}  // namespace

ProblemMonitor::ProblemMonitor(const ShardSet& all_shards, const NodeVolumes& volumes,
                               NodeEnvironment& environment, control::Agent& agent, Task on_change)
    : shards_(all_shards),
      volumes_(volumes),
      environment_(environment),
      agent_(agent),
      on_change_(std::move(on_change)),
      refusal_expiry_time_(all_shards.loop.get_monotonic_time()),
      timer_(all_shards.loop.create_timer([this] { poll_problems(); })) {
  // Such a node must not count as ready or willing to lead until the first poll.
  timer_->start_timer(
      environment.list_problems().contains(NodeProblem::kNewAddress) ? Duration{} : kPollInterval);
}

std::string ProblemMonitor::describe_append_problem() const {
  return problems_.empty() || !can_fail_appends(problems_.begin()->first)
             ? ""
             : problems_.begin()->second;
}

void ProblemMonitor::poll_problems() {
  shards_.query_all(list_shard_problems, [this](std::vector<ShardProblems> shards) {
    timer_->start_timer(kPollInterval);
    NodeProblems problems = environment_.list_problems();
    add_disk_failures(volumes_, problems);
    std::set<GroupId> low_space_keys;
    std::uint64_t refused_count = 0;
    for (ShardProblems& shard : shards) {
      problems.merge(shard.problems);
      low_space_keys.merge(shard.low_space_keys);
      refused_count += shard.refused_connection_count;
    }
    const MonotonicTime now = shards_.loop.get_monotonic_time();
    if (std::exchange(refused_connection_count_, refused_count) != refused_count)
      refusal_expiry_time_ = now + kRefusalLifetime;
    if (now < refusal_expiry_time_)
      problems[NodeProblem::kConnectionLimit] =
          "it refuses connections; raise max_connection_count";
    publish_low_space_keys(std::move(low_space_keys));
    publish_problems(std::move(problems));
  });
}

void ProblemMonitor::publish_low_space_keys(std::set<GroupId> keys) {
  for (const GroupId key : low_space_keys_) {
    if (!keys.contains(key)) agent_.report_replica_problem(key, "");
  }
  for (const GroupId key : keys) agent_.report_replica_problem(key, "low space");
  low_space_keys_ = std::move(keys);
}

void ProblemMonitor::publish_problems(NodeProblems problems) {
  if (problems == problems_) return;
  for (const auto& [problem, name] : kNodeProblemNames) {
    const bool is_present = problems.contains(problem);
    const std::string description = is_present ? problems.at(problem) : "";
    agent_.report_replica_problem(control::get_problem_key(problem), description);
    if (is_present == problems_.contains(problem)) continue;
    if (is_present) {
      log_warning("event=problem_started problem={} description={:?}", name, description);
    } else {
      log_info("event=problem_ended problem={}", name);
    }
  }
  problems_ = std::move(problems);
  on_change_();
}

}  // namespace vrlog::node
