#include "kafka/connection/advertised_versions.h"

#include <gtest/gtest.h>

#include <array>

#include "kafka/protocol/requests.h"

namespace vrlog::kafka {
namespace {

TEST(AdvertisedVersions, WithholdAnApiUntilTheFloorHasItsFeature) {
  constexpr protocol::Api kApi = protocol::JoinGroupRequest::kApi;
  constexpr std::array kLimits{VersionLimit{Feature::kDeleteRecords, kApi.key, kNoApiVersion},
                               VersionLimit{Feature::kJoinGroup9, kApi.key, 7}};
  EXPECT_EQ(find_max_advertised_version(kApi, FormatVersion{1}, kLimits), std::nullopt);
  EXPECT_EQ(find_max_advertised_version(kApi, FormatVersion{2}, kLimits), 7);
  EXPECT_EQ(find_max_advertised_version(kApi, FormatVersion{4}, kLimits), kApi.max_version);
  constexpr protocol::Api kOtherApi = protocol::MetadataRequest::kApi;
  EXPECT_EQ(find_max_advertised_version(kOtherApi, FormatVersion{1}, kLimits),
            kOtherApi.max_version);
}

}  // namespace
}  // namespace vrlog::kafka
