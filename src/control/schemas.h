#pragma once

namespace vrlog::format {
class Catalog;
}  // namespace vrlog::format

namespace vrlog::control {

void register_schemas(format::Catalog& catalog);

}  // namespace vrlog::control
