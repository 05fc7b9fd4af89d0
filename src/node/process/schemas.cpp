#include "node/process/schemas.h"

#include "format/catalog.h"
#include "node/process/messages.h"

namespace vrlog::node {

void register_process_schemas(format::Catalog& catalog) {
  catalog.add_type<ChannelHello>("node.ChannelHello");
  catalog.add_type<ChannelFailure>("node.ChannelFailure");
  catalog.add_type<UpgradeRequest>("node.UpgradeRequest");
  catalog.add_type<UpgradeProgress>("node.UpgradeProgress");
  catalog.add_type<PreflightRequest>("node.PreflightRequest");
  catalog.add_type<BootRequest>("node.BootRequest");
  catalog.add_type<StepReport>("node.StepReport");
  catalog.add_type<ConnectionTransfer>("node.ConnectionTransfer");
}

}  // namespace vrlog::node
