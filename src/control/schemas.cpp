#include "control/schemas.h"

#include "control/messages.h"
#include "control/stored_types.h"
#include "format/catalog.h"

namespace vrlog::control {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<Register>("control.Register");
  catalog.add_type<Heartbeat>("control.Heartbeat");
  catalog.add_type<Update>("control.Update");
  catalog.add_type<SessionStart>("control.SessionStart");
  catalog.add_type<SessionEnd>("control.SessionEnd");
  catalog.add_type<Call>("control.Call");
  catalog.add_type<CallReply>("control.CallReply");
  catalog.add_type<Command>("control.Command");
  catalog.add_type<MetadataFile>("control.MetadataFile");
  catalog.add_type<ProducerIdFile>("control.ProducerIdFile");
}

}  // namespace vrlog::control
