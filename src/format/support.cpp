#include "format/support.h"

namespace vrlog::format {

Result<> check_compatibility(const FormatSupport& local, const FormatSupport& other) {
  if (!local.versions.overlaps(other.versions)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "its format range={} is disjoint from this build's range={}; use a vrlog "
                      "release whose range overlaps it",
                      other.versions, local.versions);
  }
  for (const auto& [version, fingerprint] : local.fingerprints) {
    if (!other.versions.contains(version)) continue;
    const auto found = other.fingerprints.find(version);
    const Checksum other_fingerprint =
        found == other.fingerprints.end() ? Checksum{} : found->second;
    if (other_fingerprint == fingerprint) continue;
    return make_error(ErrorCode::kUnsupportedVersion,
                      "its schema fingerprint={:#x} for format version={} is not this build's "
                      "{:#x} (range={}): one build changed a schema without adding a format "
                      "version; use a released build",
                      other_fingerprint, version, fingerprint, local.versions);
  }
  return {};
}

Result<> check_support_window(VersionRange local, VersionRange other) {
  if (other.max >= kOldestPeerVersion || local.max <= kOldestPeerVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "its max_format_version={} is below {}, and a release with format range={} "
                    "runs only beside {} and later; roll every node to {} first",
                    other.max, kOldestPeerVersion, local, kOldestPeerRelease, kOldestPeerRelease);
}

}  // namespace vrlog::format
