#include "format/version.h"

namespace vrlog::format {

constinit const VersionRange kSupportedVersions{.min = FormatVersion{1}, .max = FormatVersion{9}};

}  // namespace vrlog::format
