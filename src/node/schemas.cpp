#include "node/schemas.h"

#include "control/schemas.h"
#include "format/catalog.h"
#include "kafka/schemas.h"
#include "net/schemas.h"
#include "node/freshness/peer_generations.h"
#include "node/health/messages.h"
#include "node/process/schemas.h"
#include "node/silence_notice.h"
#include "partition/schemas.h"
#include "replica/host/routed_messages.h"
#include "replica/transfer/messages.h"
#include "storage/schemas.h"
#include "vsr/schemas.h"

namespace vrlog::node {

format::Catalog make_catalog() {
  format::Catalog catalog;
  catalog.add_type<format::EntryContent>("format.Entry");
  vsr::register_schemas(catalog);
  storage::register_schemas(catalog);
  net::register_schemas(catalog);
  partition::register_schemas(catalog);
  control::register_schemas(catalog);
  kafka::register_schemas(catalog);
  register_process_schemas(catalog);
  catalog.add_type<PeerGenerations>("node.PeerGenerations");
  catalog.add_type<replica::ForwardedRequests>("node.ForwardedRequests");
  catalog.add_type<replica::ForwardedReplies>("node.ForwardedReplies");
  catalog.add_type<replica::ReplicaCall>("node.ReplicaCall");
  catalog.add_type<replica::ReplicaCallReply>("node.ReplicaCallReply");
  catalog.add_type<replica::HeartbeatBundle>("node.HeartbeatBundle");
  catalog.add_type<replica::RollbackNotice>("node.RollbackNotice");
  catalog.add_type<SilenceNotice>("node.SilenceNotice");
  catalog.add_type<HealthReport>("node.HealthReport");
  catalog.add_type<replica::ReplicaSnapshot>("node.ReplicaSnapshot");
  catalog.add_type<replica::CheckpointAnnex>("node.CheckpointAnnex");
  return catalog;
}

format::FormatSupport make_format_support(format::VersionRange versions) {
  // The simulator boots many nodes in one thread, and a fingerprint is a constant of the build.
  thread_local std::map<FormatVersion, Checksum> fingerprints;
  format::FormatSupport support{.versions = versions};
  for (FormatVersion version = versions.min; version <= versions.max; ++version) {
    if (!fingerprints.contains(version)) {
      fingerprints[version] = make_catalog().compute_fingerprint(version);
    }
    support.fingerprints[version] = fingerprints[version];
  }
  return support;
}

}  // namespace vrlog::node
