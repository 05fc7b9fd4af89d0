#pragma once

#include "format/support.h"

namespace vrlog::format {
class Catalog;
}

namespace vrlog::node {

// Returns every type that this build stores or sends.
format::Catalog make_catalog();

format::FormatSupport make_format_support(
    format::VersionRange versions = format::kSupportedVersions);

}  // namespace vrlog::node
