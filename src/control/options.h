#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace vrlog::control {

// From this many nodes on, the control group has its nodes to itself and limits its message rate.
inline constexpr std::size_t kMinLargeClusterSize = 128;

struct ControlOptions {
  Duration heartbeat_interval = 500ms;
  // The control primary considers a node down, and a node tries another control node, after this
  // long with no message. A closed connection has the same effect at once.
  Duration session_timeout = 2s;
  // How long an admin operation waits for a control primary. One that only reads waits for
  // session_timeout, and is then answered from the node's own metadata.
  Duration admin_timeout = 8s;
  // The replicas of a node that has been down for this long are rebuilt on other nodes.
  Duration rereplication_delay = 30min;
  // How long a deleted topic can be restored.
  Duration topic_purge_delay = 24h;
  // How long a shorter retention or a DeleteRecords request can be undone.
  Duration record_deletion_delay = 5min;
  // The one switch of log compaction. While it is false, cleanup.policy=compact is refused. See
  // journal/design/log-compaction.md.
  bool allows_compaction = true;
  // A permit for `node upgrade` ends if the process that holds it still runs after this long.
  Duration permit_timeout = 5min;
  // A rebalance copies at most this many replicas to one node at a time.
  std::uint32_t max_moves_per_node = 4;
  // 0 means one for each node, at least 4 and at most 64.
  std::uint32_t consumer_group_partition_count = 0;
};

}  // namespace vrlog::control
