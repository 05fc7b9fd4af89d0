#include "cli/mirror/source_groups.h"

#include <random>

#include "cli/kafka/coordinator.h"
#include "cli/mirror/group_coordinators.h"
#include "cli/mirror/rdkafka_groups.h"
#include "cli/mirror/share_offsets.h"
#include "cli/mirror/source_client.h"
#include "cli/mirror/source_properties.h"
#include "kafka/handlers/authorized_operations.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

// Returns kPermissionDenied for a denial, and kUnavailable for any other error.
Result<> check_group_error(protocol::KafkaError error, const std::string& group) {
  Result<> result = check_kafka_error(error, fmt::format("group {:?}", group));
  if (result) return result;
  const bool is_denied =
      error == protocol::kGroupAuthorizationFailed || error == protocol::kTopicAuthorizationFailed;
  result.error().code = is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable;
  return result;
}

Result<GroupCommits> parse_commits(const protocol::OffsetFetchResponse& response,
                                   const std::string& group) {
  GroupCommits commits;
  // Kafka reports this for a group of another type, such as a share group.
  if (response.error == protocol::kGroupIdNotFound) return commits;
  TRY(check_group_error(response.error, group));
  for (const auto& topic : response.topics) {
    for (const protocol::OffsetFetchPartition& entry : topic.partitions) {
      TRY(check_group_error(entry.error, group));
      if (entry.offset >= 0) commits[{topic.name, entry.index}] = {entry.offset, entry.metadata};
    }
  }
  return commits;
}

class ProtocolGroups final : public SourceGroups {
 public:
  explicit ProtocolGroups(KafkaClient client) : client_(std::move(client)) {}

  Result<GroupListing> list_groups(const std::vector<PartitionId>& ids) override {
    GroupListing listing;
    TRY(run_with_retries([&]() -> Result<> {
      listing = {};
      const GroupCoordinators::Leaders leaders = TRY(offset_partitions_.fetch_leaders(client_));
      for (const io::Address& address : TRY(client_.list_brokers())) {
        const auto response = TRY(client_.call_broker(address, protocol::ListGroupsRequest{}));
        TRY(check_kafka_error(response.error, fmt::format("ListGroups of {}", address)));
        for (const protocol::ListedGroup& group : response.groups) {
          coordinators_.try_emplace(group.group_id, address);
          TRY(add_group(group, ids, listing));
        }
      }
      listing.has_unavailable_coordinator =
          std::ranges::count(leaders, -1) > 0 ||
          leaders != TRY(offset_partitions_.fetch_leaders(client_));
      if (!incompleteness_reason_) incompleteness_reason_ = TRY(probe_rights(listing));
      return {};
    }));
    listing.incompleteness_reason = *incompleteness_reason_;
    std::erase_if(coordinators_,
                  [&](const auto& entry) { return !listing.groups.contains(entry.first); });
    return listing;
  }

  Result<SourceCommits> fetch_commits(std::span<const std::string> groups,
                                      const std::vector<PartitionId>& ids) override {
    SourceCommits commits;
    TRY(run_with_retries([&]() -> Result<> {
      std::map<io::Address, std::vector<std::string>> groups_by_coordinator;
      for (const std::string& group : groups) {
        if (!commits.contains(group))
          groups_by_coordinator[TRY(get_coordinator(group))].push_back(group);
      }
      for (const auto& [address, names] : groups_by_coordinator)
        TRY(fetch_from_coordinator(address, names, ids, commits));
      return {};
    }));
    return commits;
  }

 private:
  Result<> run_with_retries(absl::FunctionRef<Result<>()> attempt) {
    const Result<> result = client_.run_with_retries([&] {
      Result<> attempt_result = attempt();
      if (!attempt_result && attempt_result.error().code == ErrorCode::kUnavailable)
        is_cache_stale_ = true;
      return attempt_result;
    });
    if (result) return {};
    const ErrorCode code = result.error().code;
    const bool is_refusal =
        code == ErrorCode::kPermissionDenied || code == ErrorCode::kUnsupportedVersion;
    return make_error(is_refusal ? code : ErrorCode::kUnavailable, "source: {}",
                      result.error().message);
  }

  Result<io::Address> get_coordinator(const std::string& group) {
    if (std::exchange(is_cache_stale_, false)) coordinators_.clear();
    if (!coordinators_.contains(group)) {
      const auto response = TRY(client_.call_any_broker(protocol::FindCoordinatorRequest{group}));
      TRY(check_group_error(response.error, group));
      coordinators_[group] = get_address({response.node_id, response.host, response.port});
    }
    return coordinators_.at(group);
  }

  Result<> add_group(const protocol::ListedGroup& group, const std::vector<PartitionId>& ids,
                     GroupListing& listing) {
    const std::string& name = group.group_id;
    if (group.protocol_type == "share") {
      if (!TRY(has_share_offsets(name, ids))) return {};
      listing.omissions.push_back(fmt::format(
          "the offsets of share group {:?} are not copied, because vrlog has no share groups",
          name));
    } else if (TRY(has_replaced_characters(name))) {
      listing.omissions.push_back(fmt::format(
          "the offsets of group {:?} are not copied, because its ID is not UTF-8; --group names it",
          name));
    } else {
      listing.groups.insert(name);
    }
    return {};
  }

  Result<bool> has_share_offsets(const std::string& group, const std::vector<PartitionId>& ids) {
    const auto response = client_.call_broker(TRY(get_coordinator(group)),
                                              DescribeShareGroupOffsetsRequest{{{group}}});
    if (!response && response.error().code == ErrorCode::kUnsupportedVersion) return true;
    for (const ShareGroupOffsets& result : TRY(response).results) {
      TRY(check_group_error(result.error, group));
      for (const ShareTopic& topic : result.topics) {
        if (std::ranges::count(ids, topic.name, &PartitionId::topic) > 0) return true;
      }
    }
    return false;
  }

  // A listing has U+FFFD in place of each invalid byte, and no group has the resulting ID.
  Result<bool> has_replaced_characters(const std::string& group) {
    if (group.find("\uFFFD") == std::string::npos) return false;
    const auto response = TRY(
        client_.call_broker(TRY(get_coordinator(group)), protocol::DescribeGroupsRequest{{group}}));
    return std::ranges::count(response.groups, "Dead", &protocol::DescribedGroup::state) > 0;
  }

  // A source omits the groups that the user may not describe, and reports no error for them.
  Result<std::string> probe_rights(const GroupListing& listing) {
    // Only a right on all groups covers two random IDs without a common prefix. Any broker checks
    // it before the coordinator.
    const std::string probe_id = fmt::format("{:08x}.vrlog-mirror-probe", std::random_device()());
    const protocol::DescribeGroupsRequest request{{probe_id, "~" + probe_id}};
    for (const auto& group : TRY(client_.call_any_broker(request)).groups) {
      if (group.error == protocol::kGroupAuthorizationFailed)
        return "the source's user may not describe every group";
    }
    // With Kafka's allow.everyone.if.no.acl.found, each ACL of another user hides its group.
    if (!listing.groups.empty()) return "";
    const auto cluster = client_.call_any_broker(
        protocol::DescribeClusterRequest{.includes_cluster_operations = true});
    if (!cluster && cluster.error().code == ErrorCode::kUnsupportedVersion) return "";
    if ((TRY(cluster).authorized_operations & kafka::kDescribeOperation) != 0) return "";
    return "the source lists no group, and its user may not describe the cluster";
  }

  Result<> fetch_from_coordinator(const io::Address& address,
                                  const std::vector<std::string>& groups,
                                  const std::vector<PartitionId>& ids, SourceCommits& commits) {
    // The requests in flight must fit the socket's buffer while their responses are not read.
    constexpr std::size_t kMaxInFlightPartitionCount = 4096;
    constexpr std::size_t kMaxInFlightCount = 64;
    protocol::OffsetFetchRequest request;
    auto& topics = request.topics.emplace();
    for (const PartitionId& id : ids) {
      if (topics.empty() || topics.back().name != id.topic) topics.push_back({.name = id.topic});
      topics.back().partitions.push_back(id.index);
    }
    auto next_requested = groups.begin();
    auto next_answered = groups.begin();
    return client_.pipeline_requests<protocol::OffsetFetchRequest>(
        address,
        [&]() -> std::optional<protocol::OffsetFetchRequest> {
          if (next_requested == groups.end()) return std::nullopt;
          request.group_id = *next_requested++;
          return request;
        },
        [&](const protocol::OffsetFetchResponse& response) -> Result<> {
          const std::string& group = *next_answered++;
          commits.emplace(group, TRY(parse_commits(response, group)));
          return {};
        },
        std::clamp<std::size_t>(kMaxInFlightPartitionCount / (ids.size() + 1), 1,
                                kMaxInFlightCount));
  }

  KafkaClient client_;
  GroupCoordinators offset_partitions_;
  // A broker that lists a group is its coordinator, or one that forwards to it.
  std::map<std::string, io::Address> coordinators_;
  bool is_cache_stale_ = false;
  // It is probed once, because the source logs each denial.
  std::optional<std::string> incompleteness_reason_;
};

}  // namespace

Result<std::unique_ptr<SourceGroups>> create_source_groups(const Properties& properties) {
  const Result<KafkaCredentials> credentials = convert_to_credentials(properties);
  if (!credentials) return create_rdkafka_groups(properties, credentials.error().message);
  return std::make_unique<ProtocolGroups>(
      KafkaClient(TRY(node::parse_addresses(properties.at(kBootstrapProperty))), *credentials,
                  kSourceTimeoutMs * 1ms));
}

}  // namespace vrlog::cli
