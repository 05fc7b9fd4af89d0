#include "kafka/connection/advertised_versions.h"

#include "kafka/protocol/requests.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// A release that lacks format_version supports the request api_key only up to max_version.
struct VersionLimit {
  FormatVersion format_version;
  std::int16_t api_key = 0;
  ApiVersion max_version = 0;
};

constexpr auto kVersionLimits = std::to_array<VersionLimit>({
    {FormatVersion{4}, JoinGroupRequest::kApi.key, 7},
    {FormatVersion{4}, CreateTopicsRequest::kApi.key, 5},
    {FormatVersion{5}, ListOffsetsRequest::kApi.key, 6},
    {FormatVersion{5}, MetadataRequest::kApi.key, 12},
    {FormatVersion{5}, ListGroupsRequest::kApi.key, 4},
    {FormatVersion{5}, DeleteTopicsRequest::kApi.key, 5},
    {FormatVersion{5}, DescribeClusterRequest::kApi.key, 1},
});

}  // namespace

ApiVersion get_max_advertised_version(const Api& api, FormatVersion floor) {
  ApiVersion version = api.max_version;
  for (const VersionLimit& limit : kVersionLimits) {
    if (limit.api_key == api.key && floor < limit.format_version)
      version = std::min(version, limit.max_version);
  }
  return version;
}

bool has_withdrawn_version(FormatVersion previous_floor, FormatVersion floor) {
  return std::ranges::any_of(kVersionLimits, [=](const VersionLimit& limit) {
    return floor < limit.format_version && limit.format_version <= previous_floor;
  });
}

}  // namespace vrlog::kafka
