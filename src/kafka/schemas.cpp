#include "kafka/schemas.h"

#include "format/catalog.h"
#include "kafka/connection/session.h"
#include "kafka/coordinator/queries.h"

namespace vrlog::kafka {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<Session>("kafka.Session");
  catalog.add_type<CoordinatorCommand>("kafka.CoordinatorCommand");
  catalog.add_type<CoordinatorSnapshot>("kafka.CoordinatorState");
  catalog.add_type<CoordinatorRequest>("kafka.CoordinatorRequest");
  using Indexes = boost::mp11::mp_iota<std::variant_size<CoordinatorQuery>>;
  boost::mp11::mp_for_each<Indexes>([&](auto index) {
    catalog.add_type<typename std::variant_alternative_t<index, CoordinatorQuery>::Response>(
        fmt::format("kafka.CoordinatorResponse{}", index()));
  });
}

}  // namespace vrlog::kafka
