#include "kafka/connection/advertised_versions.h"

#include "kafka/protocol/requests.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr auto kVersionLimits = std::to_array<VersionLimit>({
    {Feature::kJoinGroup9, JoinGroupRequest::kApi.key, 7},
    {Feature::kJoinGroup9, CreateTopicsRequest::kApi.key, 5},
    {Feature::kKafka4Requests, ListOffsetsRequest::kApi.key, 6},
    {Feature::kKafka4Requests, MetadataRequest::kApi.key, 12},
    {Feature::kKafka4Requests, ListGroupsRequest::kApi.key, 4},
    {Feature::kKafka4Requests, DeleteTopicsRequest::kApi.key, 5},
    {Feature::kKafka4Requests, DescribeClusterRequest::kApi.key, 1},
    {Feature::kTransactions, AddPartitionsToTxnRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, AddOffsetsToTxnRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, EndTxnRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, TxnOffsetCommitRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, WriteTxnMarkersRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, DescribeProducersRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, DescribeTransactionsRequest::kApi.key, kNoApiVersion},
    {Feature::kTransactions, ListTransactionsRequest::kApi.key, kNoApiVersion},
});

}  // namespace

std::span<const VersionLimit> get_version_limits() { return kVersionLimits; }

std::optional<ApiVersion> find_max_advertised_version(const Api& api, FormatVersion floor,
                                                      std::span<const VersionLimit> limits) {
  ApiVersion version = api.max_version;
  for (const VersionLimit& limit : limits) {
    if (limit.api_key == api.key && !has_feature(floor, limit.feature))
      version = std::min(version, limit.max_version);
  }
  return version < api.min_version ? std::nullopt : std::optional(version);
}

bool has_withdrawn_version(FormatVersion previous_floor, FormatVersion floor) {
  return std::ranges::any_of(kVersionLimits, [=](const VersionLimit& limit) {
    // A client that cannot do without a whole request gains nothing by negotiating again.
    return limit.max_version != kNoApiVersion && has_feature(previous_floor, limit.feature) &&
           !has_feature(floor, limit.feature);
  });
}

}  // namespace vrlog::kafka
