#include "replica/transfer/range_replicator.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::replica {
namespace {

constexpr Duration kPollInterval = 10ms;
// How long the primary waits for a reachable minority, and for a majority that reports failures.
constexpr Duration kPeerTimeout = 5s;
constexpr Duration kRetryDelay = 500ms;
// Once every member has reported damage this often, the repair goes on, but nothing waits for it.
constexpr std::size_t kMaxAwaitedFailureCount = 4;
// The interval between two combinations of damaged copies doubles up to this many attempts.
constexpr std::size_t kMaxCombinationInterval = 64;

}  // namespace

RangeReplicator::RangeReplicator(ReplicaContext& context, const vsr::Replica& protocol,
                                 vsr::RangeStore& store)
    : context_(context),
      protocol_(protocol),
      store_(store),
      group_(protocol.get_durable_state().group),
      copier_(context, context.limiter, group_, store),
      poll_timer_(context.loop.create_timer([this] { poll_peers(); })),
      retry_timer_(context.loop.create_timer([this] {
        is_retry_scheduled_ = false;
        copy_next_file();
      })) {}

void RangeReplicator::replicate_file(const format::RangeFile& file,
                                     vsr::RangeStore::Callback on_done) {
  replication_ = std::make_unique<Replication>();
  replication_->file = file;
  replication_->on_done = std::move(on_done);
  replication_->progress_time = context_.loop.get_monotonic_time();
  poll_timer_->start_timer(Duration::zero());
}

// The members are counted anew each time, because a reconfiguration can overlap the copies.
void RangeReplicator::poll_peers() {
  if (protocol_.get_role() != vsr::Role::kPrimary || !store_.has_file(replication_->file))
    return finish_replication(make_error(ErrorCode::kUnavailable, "the replica cannot supply it"));
  std::size_t stored_count = 1;
  std::size_t copying_count = 0;
  bool is_peer_copying = false;
  for (const vsr::ReplicaProgress& progress : protocol_.get_progress()) {
    const format::Member& member = progress.identity;
    if (member.node == context_.options.node_id) continue;
    Peer& peer = replication_->peers[{member.node, member.incarnation}];
    const bool is_copying = progress.is_reachable && peer.state == PeerState::kCopying;
    is_peer_copying |= is_copying;
    copying_count += progress.is_voting && is_copying ? 1 : 0;
    stored_count += progress.is_voting && peer.state == PeerState::kStored ? 1 : 0;
    if (progress.is_reachable && peer.state != PeerState::kStored) send_offer(member.node, peer);
  }
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const std::size_t majority_size = protocol_.get_membership().get_majority_size();
  if (stored_count + copying_count >= majority_size) replication_->progress_time = now;
  if (stored_count >= majority_size) {
    replication_->majority_time = replication_->majority_time.value_or(now);
    if (!is_peer_copying || now - *replication_->majority_time > kPeerTimeout)
      return finish_replication({});
  } else if (now - replication_->progress_time > kPeerTimeout) {
    return finish_replication(make_error(ErrorCode::kUnavailable, "only {} of {} members store it",
                                         stored_count, protocol_.get_membership().members.size()));
  }
  poll_timer_->start_timer(kPollInterval);
}

void RangeReplicator::send_offer(NodeId node, Peer& peer) {
  if (std::exchange(peer.is_call_pending, true)) return;
  const auto on_reply = [&peer](const Result<OfferRangeFile::Reply>& reply) {
    peer.is_call_pending = false;
    if (!reply) peer.state = PeerState::kFailed;
    if (reply && reply->is_stored) peer.state = PeerState::kStored;
  };
  context_.caller.call_replica(node, group_,
                               OfferRangeFile{replication_->file, context_.options.node_id},
                               replication_->lifetime.guard_callback(on_reply));
}

void RangeReplicator::finish_replication(Result<> result) {
  std::exchange(replication_, nullptr)->on_done(std::move(result));
}

Result<OfferRangeFile::Reply> RangeReplicator::handle_offer(const OfferRangeFile& offer) {
  if (store_.has_file(offer.file)) return OfferRangeFile::Reply{.is_stored = true};
  if (const auto failed = std::exchange(offer_error_, std::nullopt);
      failed && failed->first == offer.file)
    return tl::make_unexpected(failed->second);
  TRY(store_.check_offer(offer.file));
  if (copied_file_ != offer.file) offer_ = offer;
  copy_next_file();
  return OfferRangeFile::Reply{};
}

void RangeReplicator::review_files() {
  // The call can come from inside the store or the application of an entry.
  if (!copied_file_ && !std::exchange(is_retry_scheduled_, true))
    retry_timer_->start_timer(Duration::zero());
}

bool RangeReplicator::is_file_lost(const format::RangeFile& file) const {
  const auto found = repairs_.find(file);
  return found != repairs_.end() && found->second.exhausted_count >= kMaxAwaitedFailureCount;
}

bool RangeReplicator::has_repairable_damage() const {
  return !std::ranges::all_of(store_.list_missing_files(),
                              std::bind_front(&RangeReplicator::is_file_lost, this));
}

void RangeReplicator::copy_next_file() {
  if (copied_file_ || protocol_.get_fork()) return;
  if (const std::optional<OfferRangeFile> offer = std::exchange(offer_, std::nullopt)) {
    copied_file_ = offer->file;
    return copier_.copy_file(offer->file, {offer->donor}, [this](const Result<>& result) {
      if (!result) offer_error_.emplace(copied_file_.value(), result.error());
      copied_file_.reset();
      copy_next_file();
    });
  }
  const std::vector<format::RangeFile> missing = store_.list_missing_files();
  std::erase_if(repairs_, [&](const auto& item) {
    return !std::ranges::binary_search(missing, item.first.end, {}, &format::RangeFile::end);
  });
  if (missing.empty() || is_retry_scheduled_) return;
  const format::RangeFile file = std::ranges::min(
      missing, {}, [this](const auto& other) { return repairs_[other].failure_count; });
  const std::size_t failure_count = repairs_[file].failure_count;
  std::vector<NodeId> donors;
  for (const format::Member& member : protocol_.get_membership().members) {
    if (member.node != context_.options.node_id) donors.push_back(member.node);
  }
  // The replica's own copy can supply the blocks that are damaged on all others.
  donors.push_back(context_.options.node_id);
  std::ranges::rotate(donors,
                      donors.begin() + static_cast<std::ptrdiff_t>(failure_count % donors.size()));
  copied_file_ = file;
  const bool should_combine =
      std::has_single_bit(failure_count + 1) || failure_count % kMaxCombinationInterval == 0;
  copier_.copy_file(
      file, donors,
      std::bind_front(&RangeReplicator::handle_copy_result, this, file, donors.size()),
      should_combine);
}

// A rebuild can read the whole partition, so the interval between two doubles without limit.
void RangeReplicator::handle_copy_result(const format::RangeFile& file, std::size_t donor_count,
                                         const Result<>& result) {
  const std::size_t damaged_count = result ? 0 : copier_.get_damaged_donors().size();
  Repair& repair = repairs_[file];
  if (2 * damaged_count > donor_count && store_.can_rebuild_file(file) &&
      std::has_single_bit(++repair.rebuild_request_count)) {
    return store_.rebuild_file(file, lifetime_.guard_callback([this,
                                                               file](const Result<>& rebuilt) {
      log_info("event=range_file_rebuild_ended group={} start_offset={} end_offset={} error={:?}",
               group_, file.start, file.end, rebuilt ? "" : rebuilt.error().message);
      handle_repair_result(file, rebuilt);
    }));
  }
  if (damaged_count == donor_count) ++repair.exhausted_count;
  handle_repair_result(file, result);
}

void RangeReplicator::handle_repair_result(const format::RangeFile& file, const Result<>& result) {
  copied_file_.reset();
  if (result) {
    hit_probe<"node.range_file_repaired">();
    log_info("event=range_file_repaired group={} start_offset={} end_offset={}", group_, file.start,
             file.end);
  } else if (!store_.is_obsolete(file)) {
    // Only the first file frees the kept segments, so the later ones must not take its space.
    if (result.error().code != ErrorCode::kNoSpace) ++repairs_[file].failure_count;
    if (++repairs_[file].attempt_count == kMaxAwaitedFailureCount) {
      log_warning("event=repair_waiting group={} start_offset={} end_offset={} reason={:?}", group_,
                  file.start, file.end, result.error().message);
    }
    is_retry_scheduled_ = true;
    retry_timer_->start_timer(kRetryDelay);
  }
  copy_next_file();
}

}  // namespace vrlog::replica
