#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::partition {

// Also registers the index files of storage/segment.
void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::partition
