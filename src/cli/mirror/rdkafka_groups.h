#pragma once

#include "cli/mirror/source_groups.h"

namespace vrlog::cli {

// For a source whose authentication only librdkafka supports, as reason says. librdkafka cuts group
// IDs and metadata at U+0000, and reports neither rights nor share groups.
std::unique_ptr<SourceGroups> create_rdkafka_groups(const Properties& properties,
                                                    std::string reason);

}  // namespace vrlog::cli
