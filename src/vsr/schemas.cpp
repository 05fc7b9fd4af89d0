#include "vsr/schemas.h"

#include "format/catalog.h"
#include "vsr/boot_state.h"
#include "vsr/messages.h"

namespace vrlog::vsr {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<Heartbeat>("vsr.Heartbeat");
  catalog.add_type<Prepare>("vsr.Prepare");
  catalog.add_type<PrepareOk>("vsr.PrepareOk");
  catalog.add_type<GetEntries>("vsr.GetEntries");
  catalog.add_type<Entries>("vsr.Entries");
  catalog.add_type<AppliedState>("vsr.AppliedState");
  catalog.add_type<format::Membership>("vsr.ReconfigureBody");
  catalog.add_type<FormatVersion>("vsr.SetFormatBody");
}

}  // namespace vrlog::vsr
