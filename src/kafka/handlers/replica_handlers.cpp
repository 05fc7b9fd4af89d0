#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr Duration kElectionPollInterval = 100ms;
constexpr Duration kMaxElectionWait = 15s;

using PartitionSets = std::map<std::string, std::set<std::int32_t>>;

PartitionSets make_partition_sets(const TopicList<std::int32_t>& topics) {
  PartitionSets sets;
  for (const auto& [name, indexes] : topics) sets[name].insert(indexes.begin(), indexes.end());
  return sets;
}

PartitionSets list_all_partitions(const Backend& backend) {
  PartitionSets sets;
  for (const TopicInfo* topic : backend.list_topics()) {
    std::set<std::int32_t>& indexes = sets[topic->name];
    while (indexes.size() < topic->partition_count)
      indexes.insert(indexes.end(), static_cast<std::int32_t>(indexes.size()));
  }
  return sets;
}

LogDir describe_directory(const Backend& backend, const DirectoryUsage& directory,
                          const std::optional<PartitionSets>& selection) {
  if (directory.has_failed) return {.error = kStorageError, .path = directory.path};
  LogDir result{.path = directory.path,
                .total_bytes = static_cast<std::int64_t>(directory.total_bytes),
                .usable_bytes = static_cast<std::int64_t>(directory.available_bytes)};
  for (const auto& [group, size] : directory.replica_sizes) {
    const TopicInfo* topic = backend.find_topic_by_id(group.topic);
    const auto index = static_cast<std::int32_t>(group.partition);
    if (topic == nullptr) continue;
    if (selection &&
        !(selection->contains(topic->name) && selection->at(topic->name).contains(index)))
      continue;
    if (result.topics.empty() || result.topics.back().name != topic->name)
      result.topics.push_back({topic->name});
    result.topics.back().partitions.push_back({index, static_cast<std::int64_t>(size)});
  }
  return result;
}

// Returns kRequestTimedOut while the group is expected to hand over to its preferred primary.
Outcome check_election(Backend& backend, std::int8_t election_type, const std::string& name,
                       std::int32_t index) {
  const TopicInfo* topic = backend.find_topic(name);
  if (topic == nullptr || static_cast<std::uint32_t>(index) >= topic->partition_count)
    return {kUnknownTopicOrPartition, "the topic or partition does not exist"};
  const PartitionInfo info =
      backend.describe_partition({topic->id, static_cast<std::uint32_t>(index)});
  const bool has_majority = info.in_sync_replicas.size() > info.replicas.size() / 2;
  if (election_type == kUncleanElection) {
    if (has_majority) return {kElectionNotNeeded};
    return {kEligibleLeadersNotAvailable, "vrlog elects no leader without a majority of replicas"};
  }
  const NodeId preferred = info.replicas.front();
  if (has_majority && info.leader == preferred) return {kElectionNotNeeded};
  if (has_majority && info.can_preferred_replica_lead &&
      std::ranges::count(info.in_sync_replicas, preferred) > 0) {
    return {kRequestTimedOut, "the preferred replica has not taken over yet"};
  }
  return {kPreferredLeaderNotAvailable};
}

// Groups return to their preferred primaries by themselves, so the request only waits for that.
void wait_for_elections(const CallPointer& call, ElectLeadersResponse response,
                        MonotonicTime deadline) {
  bool is_pending = false;
  for (auto& [name, results] : response.topics) {
    for (ElectionResult& result : results) {
      if (result.error != kRequestTimedOut) continue;
      const Outcome outcome =
          check_election(call->context.backend, kPreferredElection, name, result.index);
      result = {outcome.error == kElectionNotNeeded ? Outcome{} : outcome, result.index};
      is_pending |= result.error == kRequestTimedOut;
    }
  }
  if (!is_pending || call->context.loop.get_monotonic_time() + kElectionPollInterval > deadline)
    return call->send_response<ElectLeadersRequest>(response);
  call->start_timer(kElectionPollInterval,
                    [call, response = std::move(response), deadline]() mutable {
                      wait_for_elections(call, std::move(response), deadline);
                    });
}

}  // namespace

void handle_request(const CallPointer& call, const DescribeLogDirsRequest& request) {
  if (!call->check_cluster_right(Right::kDescribe))
    return call->send_response<DescribeLogDirsRequest>({.error = kClusterAuthorizationFailed});
  call->is_repeatable = true;
  std::optional<PartitionSets> selection;
  if (request.topics) selection = make_partition_sets(*request.topics);
  call->context.backend.list_data_directories(
      [call, selection = std::move(selection)](const std::vector<DirectoryUsage>& directories) {
        if (!call->is_active()) return;
        DescribeLogDirsResponse response;
        for (const DirectoryUsage& directory : directories) {
          response.directories.push_back(
              describe_directory(call->context.backend, directory, selection));
        }
        call->send_response<DescribeLogDirsRequest>(response);
      });
}

void handle_request(const CallPointer& call, const ElectLeadersRequest& request) {
  Backend& backend = call->context.backend;
  Outcome refusal = check_metadata_is_current(*call);
  if (request.election_type != kPreferredElection && request.election_type != kUncleanElection)
    refusal = {kInvalidRequest, fmt::format("election_type={} is unknown", request.election_type)};
  if (!call->check_cluster_right(Right::kAdminister)) refusal = {kClusterAuthorizationFailed};
  const bool is_refused = refusal.error != kNoError;
  ElectLeadersResponse response{.error = refusal.error};
  if (is_refused && !request.topics) return call->send_response<ElectLeadersRequest>(response);
  for (const auto& [name, indexes] :
       request.topics ? make_partition_sets(*request.topics) : list_all_partitions(backend)) {
    response.topics.push_back({name});
    for (const std::int32_t index : indexes) {
      const Outcome outcome =
          is_refused ? refusal : check_election(backend, request.election_type, name, index);
      if (request.topics || outcome.error != kElectionNotNeeded)
        response.topics.back().partitions.push_back({outcome, index});
    }
  }
  call->is_repeatable = true;
  wait_for_elections(call, std::move(response),
                     call->context.loop.get_monotonic_time() +
                         std::min<Duration>(request.timeout_ms * 1ms, kMaxElectionWait));
}

}  // namespace vrlog::kafka
