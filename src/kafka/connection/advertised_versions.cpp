#include "kafka/connection/advertised_versions.h"

#include "format/features.h"
#include "kafka/protocol/requests.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// A release that lacks feature supports the request api_key only up to max_version.
struct VersionLimit {
  Feature feature{};
  std::int16_t api_key = 0;
  ApiVersion max_version = 0;
};

constexpr auto kVersionLimits = std::to_array<VersionLimit>({
    {Feature::kJoinGroup9, JoinGroupRequest::kApi.key, 7},
    {Feature::kJoinGroup9, CreateTopicsRequest::kApi.key, 5},
    {Feature::kKafka4Requests, ListOffsetsRequest::kApi.key, 6},
    {Feature::kKafka4Requests, MetadataRequest::kApi.key, 12},
    {Feature::kKafka4Requests, ListGroupsRequest::kApi.key, 4},
    {Feature::kKafka4Requests, DeleteTopicsRequest::kApi.key, 5},
    {Feature::kKafka4Requests, DescribeClusterRequest::kApi.key, 1},
});

}  // namespace

ApiVersion get_max_advertised_version(const Api& api, FormatVersion floor) {
  ApiVersion version = api.max_version;
  for (const VersionLimit& limit : kVersionLimits) {
    if (limit.api_key == api.key && !has_feature(floor, limit.feature))
      version = std::min(version, limit.max_version);
  }
  return version;
}

bool has_withdrawn_version(FormatVersion previous_floor, FormatVersion floor) {
  return std::ranges::any_of(kVersionLimits, [=](const VersionLimit& limit) {
    return has_feature(previous_floor, limit.feature) && !has_feature(floor, limit.feature);
  });
}

}  // namespace vrlog::kafka
