#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::kafka {

void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::kafka
