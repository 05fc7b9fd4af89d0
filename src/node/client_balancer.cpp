#include "node/client_balancer.h"

namespace vrlog::node {
namespace {

// A loop needs about 5 ms to serve this many busy connections once. Beyond that, the shard's help
// gains more latency than it costs replication. See journal/client-scheduling.md.
constexpr std::size_t kBusyFrontendClientCount = 320;
// Keeps the socket work of many thousand connections off the shard.
constexpr std::size_t kMaxHelpingShardClientCount = 384;

}  // namespace

std::size_t ClientBalancer::choose_loop(std::size_t client_number,
                                        std::size_t shard_client_count) const {
  const std::size_t shard_index = choose_shard(client_number);
  if (frontend_count_ == 0 || shard_client_count < max_shard_client_count_) return shard_index;
  const std::size_t frontend_index = shard_count_ + (client_number % frontend_count_);
  // The other rounds refresh client_counts_, which does not follow closed connections.
  const bool is_shard_round = client_number / (shard_count_ * frontend_count_) % 2 == 0;
  // A shard that replicates for several frontends has no time for further clients.
  const bool can_shard_help =
      frontend_count_ <= shard_count_ && shard_client_count < kMaxHelpingShardClientCount;
  const bool is_frontend_busy = client_counts_[frontend_index] >= kBusyFrontendClientCount;
  return is_shard_round && can_shard_help && is_frontend_busy ? shard_index : frontend_index;
}

}  // namespace vrlog::node
