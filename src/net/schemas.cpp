#include "net/schemas.h"

#include "format/catalog.h"
#include "net/messages.h"

namespace vrlog::net {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<Hello>("net.Hello");
  catalog.add_type<StartSending>("net.StartSending");
  catalog.add_type<ClusterJoined>("net.ClusterJoined");
  catalog.add_type<Keepalive>("net.Keepalive");
  catalog.add_type<CloseNotice>("net.CloseNotice");
}

}  // namespace vrlog::net
