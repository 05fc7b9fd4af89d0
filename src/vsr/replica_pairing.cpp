// How two of three members agree to form no majority without each other while the third is absent,
// so that either can reboot. See journal/design/reboots.md.
#include "base/log.h"
#include "base/probe.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

using format::Pairing;
using enum format::PairingPhase;

constexpr std::size_t kPairingMemberCount = 3;

bool is_absent_member(const Peer& peer) {
  return peer.member_incarnation && !(peer.is_member() && peer.is_heard());
}

}  // namespace

// The promise is kept by recording no heartbeat of the third member. Its votes, acknowledgements
// and views then have no effect.
bool Replica::is_excluded_by_pairing(NodeId sender, const Heartbeat& heartbeat) const {
  return pairing_.has_partner() && sender != pairing_.partner &&
         membership_.contains({sender, heartbeat.incarnation});
}

// The replica on node then reads pairings, and keeps its promise until it sees the end of the
// round. FormatPolicy::floor must not hide that end: it can come from outdated metadata.
bool Replica::is_partner_of(NodeId node) const {
  const Peer* peer = peers_.find_peer(node);
  return peer != nullptr && peer->is_heard() && peer->heartbeat.pairing.partner == identity_.node;
}

// Whether this replica has promised the sender in the round of its heartbeat.
bool Replica::shares_pairing(const Peer& peer) const {
  const Pairing& other = peer.heartbeat.pairing;
  return pairing_.partner == peer.node && other.partner == identity_.node &&
         other.round == pairing_.round;
}

// The peer can rely on a promise that an old disk has forgotten, so it must release that first.
bool Replica::awaits_release_by(const Peer& peer) const {
  const Pairing& other = peer.heartbeat.pairing;
  return !is_fresh() && other.is_active() && other.partner == identity_.node &&
         !shares_pairing(peer);
}

NodeId Replica::find_third_member() const {
  if (!pairing_.has_partner() && !(absence_start_time_ && allows_pairing())) return {};
  const auto found = std::ranges::find_if(peers_, [this](const Peer& peer) {
    return peer.node != pairing_.partner && is_absent_member(peer);
  });
  return found == peers_.end() ? NodeId{} : found->node;
}

void Replica::set_registration(const Registration& registration, MonotonicTime now) {
  advance_clock(now);
  registration_ = registration;
  advance_protocol();
}

// Every later boot learns this too before it uses the pairing, so the partner need not.
bool Replica::is_promise_outdated() const {
  return registration_.version > pairing_.registration_version &&
         registration_.node == find_third_member();
}

// The partner can end its promise alone, and a restore of its disk would bring that promise back.
// It does so only after this replica has stopped, or after its lease has expired.
bool Replica::covers_partner() const {
  return is_fresh() && pairing_.phase == kPaired && cover_lease_.is_held(host_time_);
}

Duration Replica::get_remaining_cover_duration(MonotonicTime now) const {
  if (!awaits_partner()) return {};
  return std::max(cover_lease_.get_partner_deadline() - now, Duration::zero());
}

// If true, the partner holds every committed entry, and knows of every view that has started.
bool Replica::is_covered_by_partner() const {
  if (!recovery_.is_unproven() || !pairing_.has_partner()) return false;
  const bool has_kept_promise =
      group_ == kControlGroup || (registration_.is_current && !is_promise_outdated() &&
                                  registration_.node == find_third_member());
  const Peer* partner = peers_.find_peer(pairing_.partner);
  return has_kept_promise && partner != nullptr && partner->is_member() &&
         partner->echoes_nonce() && partner->has_reported_view && shares_pairing(*partner) &&
         partner->heartbeat.covers_partner;
}

// After a release, a covered vote could form a majority with the third member's.
VoteScope Replica::get_vote_scope(const Peer& peer) const {
  return peer.heartbeat.is_covered && !shares_pairing(peer) ? VoteScope::kStrictQuorum
                                                            : peer.heartbeat.vote_scope;
}

// The third member has returned, and only the partner can release this replica from its promise.
bool Replica::awaits_partner() const {
  const Peer* partner = peers_.find_peer(pairing_.partner);
  return pairing_.phase == kReleasing && (partner == nullptr || !partner->is_connected_member());
}

bool Replica::has_unreleased_pairing() const {
  const auto has_partner = [](const Peer& peer) {
    return peer.is_connected_member() && peer.heartbeat.pairing.has_partner();
  };
  return pairing_.has_partner() || peers_.count_peers(has_partner) > 0;
}

bool Replica::allows_pairing() const {
  return options_.cold_start_quorum == ColdStartQuorum::kStrict &&
         membership_.members.size() == kPairingMemberCount &&
         has_feature(std::min({format_version_, format_policy_.target, format_policy_.floor}),
                     Feature::kPairings);
}

// Both are fresh and work in a view that one of them leads, so neither has voted in a later one.
bool Replica::works_in_view_with(const Peer& peer) const {
  const Heartbeat& heartbeat = peer.heartbeat;
  const bool is_peer_operating = is_view_primary()
                                     ? heartbeat.find_message<StartViewOk>() != nullptr
                                     : heartbeat.find_message<StartView>() != nullptr;
  return is_fresh() && is_member() && is_operating() && peer.is_connected_member() &&
         is_peer_operating && heartbeat.view == view_ && peer.is_fresh();
}

// Returns the member with which this replica could pair now, or null.
const Peer* Replica::find_pairing_candidate() const {
  if (!absence_start_time_ || !allows_pairing() || current_.blocking_op > commit_) return nullptr;
  const auto found =
      std::ranges::find_if(peers_, [this](const Peer& peer) { return works_in_view_with(peer); });
  return found == peers_.end() ? nullptr : &*found;
}

Duration Replica::get_pairing_delay(MonotonicTime now) const {
  if (is_primary() && pairing_.is_active())
    return std::max(cover_lease_.get_renewal_time(), now) - now;
  if (!is_primary() || pairing_.has_partner() || !absence_start_time_ || !allows_pairing())
    return Duration::max();
  return *absence_start_time_ + options_.pairing_delay - now;
}

void Replica::set_pairing(Pairing pairing) {
  if (pairing.phase == kPaired || (pairing_.has_partner() && !pairing.has_partner())) {
    log_info("event={} group={} partner={}", pairing.has_partner() ? "paired" : "pairing_ended",
             group_, pairing_.partner);
  }
  if (!pairing.has_partner()) absence_start_time_.reset();
  if (pairing.phase == kPromised) {
    cover_lease_ = {};
    cover_lease_.record_grant(host_time_);
  }
  pairing_ = pairing;
  writes_.mark_state_changed();
  needs_advance_ = true;
}

void Replica::promise_partner(std::uint32_t round, NodeId partner) {
  const std::uint64_t version =
      registration_.node == find_third_member() ? registration_.version : 0;
  for (Peer& peer : peers_) {
    if (peer.is_member() && peer.node != partner) peers_.forget_peer(peer);
  }
  set_pairing({round, kPromised, partner, version});
}

void Replica::release_partner() {
  if (pairing_.is_active())
    set_pairing({pairing_.round, kReleasing, pairing_.partner, pairing_.registration_version});
}

void Replica::end_pairing() {
  if (pairing_.has_partner()) set_pairing({.round = pairing_.round + 1});
}

// The primary promises first. A backup follows it, or refuses by leaving that round.
void Replica::start_pairing() {
  const Peer* candidate = find_pairing_candidate();
  for (const Peer& peer : peers_) {
    const Pairing& other = peer.heartbeat.pairing;
    if (other.partner != identity_.node || other.round < pairing_.round) continue;
    if (&peer != candidate || other.phase != kPromised)
      return set_pairing({.round = other.round + 1});
    // A kSetFormat entry that is still to be committed here could remove the promise.
    if (commit_ >= peer.heartbeat.commit.op) promise_partner(other.round, peer.node);
    return;
  }
  if (candidate != nullptr && get_pairing_delay(host_time_) <= Duration::zero())
    promise_partner(std::max(pairing_.round, candidate->heartbeat.pairing.round), candidate->node);
}

// A partner that has rebooted within the lease stays covered for as long as it is heard.
void Replica::renew_cover(const Peer& partner) {
  if (!pairing_.is_active() || !shares_pairing(partner)) return;
  if (partner.is_fresh() || covers_partner()) cover_lease_.record_reply(partner);
  if (!partner.is_heard() || !cover_lease_.is_request_due(host_time_)) return;
  peers_.advance_nonces();
  cover_lease_.record_request(partner.nonce, host_time_);
}

void Replica::continue_pairing() {
  // The host supplies the target some time after the boot.
  if (format_policy_.target != FormatVersion{} && !allows_pairing()) release_partner();
  // ColdStartQuorum::kMajority states for good what confirm_freshness states once.
  if (options_.cold_start_quorum == ColdStartQuorum::kMajority || is_promise_outdated())
    return end_pairing();
  const Peer* partner = peers_.find_peer(pairing_.partner);
  if (partner == nullptr) return;
  if (get_durable_state().pairing.is_active())
    cover_lease_.record_grant(partner->receive_host_time);
  if (!partner->echoes_nonce()) return;
  const Pairing& other = partner->heartbeat.pairing;
  // A durable record never returns to an earlier phase, unless it is restored and so not fresh.
  const bool is_released =
      other.round > pairing_.round || (other.round == pairing_.round && other.phase == kReleasing);
  if (is_released || !partner->is_member()) return end_pairing();
  renew_cover(*partner);
  // Before its promise, the partner may have committed with the third member.
  const bool holds_commits = get_durable_op() >= partner->heartbeat.commit.op || is_primary();
  if (pairing_.phase == kPromised && shares_pairing(*partner) && works_in_view_with(*partner) &&
      holds_commits) {
    hit_probe<"vsr.paired">();
    set_pairing({pairing_.round, kPaired, pairing_.partner, pairing_.registration_version});
  }
}

void Replica::advance_pairing() {
  if (!has_feature(format_version_, Feature::kPairings)) return;
  if (peers_.count_peers(is_absent_member) != 1) {
    absence_start_time_.reset();
  } else if (!absence_start_time_) {
    absence_start_time_ = host_time_;
  }
  if (pairing_.has_partner()) {
    continue_pairing();
  } else {
    start_pairing();
  }
}

}  // namespace vrlog::vsr
