#pragma once

#include <map>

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

}  // namespace vrlog::format
