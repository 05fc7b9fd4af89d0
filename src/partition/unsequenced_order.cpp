#include "partition/unsequenced_order.h"

namespace vrlog::partition {
namespace {

constexpr std::size_t kMaxRefusedConnectionCount = 4096;
// A handover may lose this much log time, so that a busy partition needs no further entry.
constexpr std::int64_t kMaxLostLogTimeMs = 100;
// The entry can make an attempt at a handover fail, so the next attempts must not propose another.
constexpr std::int64_t kMinCommitIntervalMs = 10'000;

}  // namespace

void UnsequencedOrder::start_leading() {
  origins_ = context_.state.log.origins.copy_for_primary();
  next_commit_time_ = {};
}

LogTime UnsequencedOrder::estimate_connect_time(const vsr::Origin& origin) const {
  if (origin.previous_offset || !origin.connect_time_ms) return {};
  // Log time never runs ahead of real time, so the result can only be too early.
  const LogTime log_time = context_.get_log_time();
  const std::int64_t now_ms = context_.loop.get_monotonic_time().time_since_epoch() / 1ms;
  return log_time - (now_ms + 1 - *origin.connect_time_ms);
}

bool UnsequencedOrder::admit_batch(const vsr::Origin& origin, Offset next_offset) {
  auto& [refused, previously_refused] = refused_connections_;
  if (refused.contains(origin.connection_nonce) ||
      previously_refused.contains(origin.connection_nonce))
    return false;
  if (!origins_.may_be_overtaken(origin, estimate_connect_time(origin))) return true;
  refused.insert(origin.connection_nonce);
  if (refused.size() == kMaxRefusedConnectionCount) previously_refused = std::exchange(refused, {});
  // Producers that share a client ID could otherwise keep this one out for as long as they are
  // forwarded. They are refused instead, and then look for the leader.
  if (!origin.is_forwarded)
    origins_.record_batch({origin.client_hash, origin.node}, next_offset, context_.get_log_time());
  return false;
}

void UnsequencedOrder::record_batch(const vsr::Origin& origin, Offset end_offset,
                                    LogTime log_time) {
  const BatchOrigin recorded{origin.client_hash, origin.node};
  if (entry_origins_.empty() || entry_origins_.back() != recorded)
    entry_origins_.push_back(recorded);
  origins_.record_batch(recorded, end_offset, log_time);
}

void UnsequencedOrder::prepare_handover() {
  const LogState& log = context_.state.log;
  const LogTime now = context_.get_log_time();
  vsr::StateMachineHost& host = context_.host;
  if (log.origins.is_empty() || now - log.log_time <= kMaxLostLogTimeMs ||
      now < next_commit_time_ || !host.can_propose())
    return;
  next_commit_time_ = now + kMinCommitIntervalMs;
  const Command command = ExpireCommand{.log_time = now, .start_offset = log.start_offset};
  host.propose_command(format::encode_value(command, host.get_format_version()), 0,
                       [](vsr::Outcome) {});
}

}  // namespace vrlog::partition
