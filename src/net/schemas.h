#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::net {

void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::net
