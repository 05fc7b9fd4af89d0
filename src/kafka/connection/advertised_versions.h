#pragma once

#include <optional>
#include <span>

#include "format/features.h"
#include "kafka/protocol/types.h"

// A rollback passes each connection to an older release, and its client does not negotiate again.
// A node therefore advertises only the request versions of every release that can run at the
// cluster's format floor.
namespace vrlog::kafka {

inline constexpr protocol::ApiVersion kNoApiVersion = -1;

// A release that lacks feature supports the request api_key only up to max_version, or not at all
// if that is kNoApiVersion.
struct VersionLimit {
  Feature feature{};
  std::int16_t api_key = 0;
  protocol::ApiVersion max_version = 0;
};

std::span<const VersionLimit> get_version_limits();
// Returns nothing if api is withheld at floor.
std::optional<protocol::ApiVersion> find_max_advertised_version(
    const protocol::Api& api, FormatVersion floor,
    std::span<const VersionLimit> limits = get_version_limits());
// Whether a version that was advertised at previous_floor is not at floor.
bool has_withdrawn_version(FormatVersion previous_floor, FormatVersion floor);

}  // namespace vrlog::kafka
