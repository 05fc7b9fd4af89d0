#include "storage/schemas.h"

#include "format/catalog.h"
#include "storage/checkpoint_format.h"
#include "storage/wal_format.h"

namespace vrlog::storage {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<RecordSlot>("storage.RecordSlot");
  catalog.add_type<CheckpointFile>("storage.CheckpointFile");
  catalog.add_type<CheckpointPart>("storage.CheckpointPart");
  catalog.add_type<CheckpointRoot>("storage.CheckpointRoot");
  catalog.add_type<NodeFile>("storage.NodeFile");
  catalog.add_type<WalSummary>("storage.WalSummary");
}

}  // namespace vrlog::storage
