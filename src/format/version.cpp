#include "format/version.h"

namespace vrlog::format {

constinit const VersionRange kSupportedVersions{.min = FormatVersion{1}, .max = FormatVersion{8}};

}  // namespace vrlog::format
