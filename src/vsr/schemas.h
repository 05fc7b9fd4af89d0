#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::vsr {

void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::vsr
