#pragma once

#include <map>
#include <string_view>

#include "base/result.h"
#include "format/version.h"

namespace vrlog::format {

// What a build declares to its peers and records in its data directory.
struct FormatSupport {
  VersionRange versions = kSupportedVersions;
  std::map<FormatVersion, Checksum> fingerprints;

  bool operator==(const FormatSupport&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("versions", self.versions);
    field("fingerprints", self.fingerprints);
  }
};

// Returns kUnsupportedVersion if the ranges are disjoint or a common version has two fingerprints.
// The caller adds the name of the peer or file that other came from.
Result<> check_compatibility(const FormatSupport& local, const FormatSupport& other);

// The oldest release that may run beside this build, and its highest format version. The releases
// before it can lose acknowledged records.
inline constexpr std::string_view kOldestPeerRelease = "1.5.0";
inline constexpr FormatVersion kOldestPeerVersion{7};

// Returns kUnsupportedVersion if a build with the range other is too old to be a peer, predecessor
// or successor of a build with the range local. It does not apply to stored data. A local range
// without a later version than kOldestPeerVersion, which only a simulated build has, accepts all.
Result<> check_support_window(VersionRange local, VersionRange other);

}  // namespace vrlog::format
