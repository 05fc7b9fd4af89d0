#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::storage {

// Registers every stored type except those of segments, which the partition library registers.
void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::storage
