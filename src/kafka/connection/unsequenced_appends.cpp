#include "kafka/connection/unsequenced_appends.h"

#include "base/probe.h"
#include "kafka/connection/connection.h"

namespace vrlog::kafka {
namespace {

constexpr std::size_t kMaxPreviousOffsetCount = 16384;
// A misdirected connection counts as at least this old. It therefore stores nothing, and causes no
// refusal of another connection, while its client ID keeps appending through another node.
constexpr Duration kPrecedencePeriod = 1s;
// A client that still uses the connection after this time may have its leader from another node.
constexpr Duration kRedirectionTimeout = 3s;

}  // namespace

vsr::Origin UnsequencedAppends::make_origin(GroupId partition) {
  vsr::Origin origin{.client_hash = connection_.get_identity().hash,
                     .node = context_.options.node_id,
                     .connection_nonce = session_.nonce,
                     .connect_time_ms = session_.connect_time_ms};
  const auto previous = session_.previous_offsets.find(partition);
  if (previous != session_.previous_offsets.end()) {
    origin.previous_offset = previous->second;
    return origin;
  }
  const std::int64_t latest_time_ms =
      (context_.get_coarse_time() - kPrecedencePeriod).time_since_epoch() / 1ms;
  if (origin.connect_time_ms > latest_time_ms && is_misdirected(partition))
    origin.connect_time_ms = latest_time_ms;
  return origin;
}

void UnsequencedAppends::record_stored_batch(GroupId partition, Offset base_offset) {
  std::map<GroupId, Offset>& offsets = session_.previous_offsets;
  // Without its entry, a partition judges the connection by its age.
  if (offsets.size() > kMaxPreviousOffsetCount) {
    const auto evicted = std::ranges::find_if(
        offsets, [](const auto& entry) { return entry.second != vsr::Origin::kRefusedOffset; });
    if (evicted != offsets.end()) offsets.erase(evicted);
  }
  offsets[partition] = base_offset;
}

std::optional<protocol::KafkaError> UnsequencedAppends::redirect_client(GroupId partition) {
  if (session_.previous_offsets.size() >= kMaxPreviousOffsetCount || !is_misdirected(partition))
    return std::nullopt;
  const MonotonicTime now = context_.get_coarse_time();
  const auto [redirection, is_first] = redirection_times_.try_emplace(partition, now);
  if (now - redirection->second > kRedirectionTimeout) return std::nullopt;
  protocol::KafkaError error = protocol::kNotLeaderOrFollower;
  if (const ClientHints& hints = connection_.get_hints(); !hints.counts_every_retry()) {
    // A close has made it refresh its metadata, so only a client that returns needs more.
    const bool has_returned = !session_.previous_offsets.contains(partition) &&
                              now - connection_.get_accept_time() < kRedirectionTimeout;
    if (!hints.is_librdkafka() || (is_first && !has_returned)) return std::nullopt;
    // The only error on which librdkafka both counts a retry and refreshes its metadata.
    error = protocol::kStorageError;
    stuck_partitions_.insert(partition);
  }
  hit_probe<"kafka.unsequenced_client_redirected">();
  session_.previous_offsets[partition] = vsr::Origin::kRefusedOffset;
  return error;
}

bool UnsequencedAppends::is_misdirected(GroupId partition) {
  const NodeId local_node = context_.options.node_id;
  const PartitionInfo info = context_.backend.describe_partition(partition);
  if (info.leader == NodeId{} || context_.migration.get_advertised_leader(info) == local_node)
    return false;
  // Nothing in a Produce request shows whether the client needs a single leader.
  return connection_.get_hints().has_software_name() ||
         context_.migration.choose_single_leader(
             context_.backend.list_brokers(), connection_.get_identity().client_id) != local_node;
}

}  // namespace vrlog::kafka
