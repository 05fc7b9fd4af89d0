#pragma once

namespace vrlog::format {
class Catalog;
}

namespace vrlog::node {

void register_process_schemas(format::Catalog& catalog);

}  // namespace vrlog::node
