#pragma once

#include "replica/host/hosted_replica.h"

namespace vrlog::replica {

// Answers a call from a ReplicaCaller. on_done is dropped if the replica is destroyed first.
void serve_call(HostedReplica& replica, const CallArguments& arguments, CallCallback on_done);

}  // namespace vrlog::replica
