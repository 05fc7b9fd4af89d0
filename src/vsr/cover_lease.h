#pragma once

#include "vsr/options.h"
#include "vsr/peer_table.h"

namespace vrlog::vsr {

// The time for which two partners cover each other. A replica requests its lease with a nonce, and
// counts from that request. Its partner counts from the receipt, which is later. All times are the
// host's, which includes pauses of the process.
class CoverLease {
 public:
  static constexpr Duration kRenewalInterval = 1min;

  bool is_held(MonotonicTime now) const { return now < deadline_; }
  std::uint64_t get_nonce() const { return nonce_; }
  MonotonicTime get_renewal_time() const { return request_time_ + kRenewalInterval; }
  // A backup has no timer, and must not just miss the heartbeat of the primary's renewal.
  bool is_request_due(MonotonicTime now) const {
    return now >= request_time_ + (kRenewalInterval / 2);
  }
  void record_request(std::uint64_t nonce, MonotonicTime now) {
    nonce_ = nonce;
    request_time_ = now;
  }
  // partner keeps its promise, and echoes a valid nonce.
  void record_reply(const Peer& partner) {
    if (nonce_ != 0 && partner.heartbeat.echoed_nonce - nonce_ <= partner.nonce - nonce_)
      deadline_ = request_time_ + kProofLeaseDuration;
  }

  // This replica, or one that preceded it, may have answered a request of the partner at time.
  void record_grant(MonotonicTime time) { grant_time_ = std::max(grant_time_, time); }
  MonotonicTime get_partner_deadline() const {
    return grant_time_ + kProofLeaseDuration + kProofLeaseMargin;
  }

 private:
  std::uint64_t nonce_ = 0;
  MonotonicTime request_time_ = MonotonicTime::min();
  MonotonicTime deadline_ = MonotonicTime::min();
  MonotonicTime grant_time_ = MonotonicTime::min();
};

}  // namespace vrlog::vsr
