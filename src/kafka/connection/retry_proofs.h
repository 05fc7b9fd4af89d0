#pragma once

#include <map>
#include <optional>

#include "base/checksum.h"
#include "base/ids.h"
#include "base/time.h"
#include "kafka/connection/refusal_tracker.h"

namespace vrlog::kafka {

// What shows a partition::ConnectionFence that a request of one connection is not late. A request
// for which its client had to await a response was sent after that response: a repetition after
// the refusal, and a transaction's first request for a participant after its registration.
class RetryProofs {
 public:
  // Call it before the refusal is sent. request identifies what a repetition has in common.
  void record_refusal(Checksum request, std::uint64_t fence_version, MonotonicTime now);
  // Proves the next request for participant. Call it before the response to its registration.
  void record_participant(Checksum participant, std::uint64_t fence_version);
  // Call it before a response that the client awaits before it sends any other request.
  void record_handshake(MonotonicTime now) { proof_time_ = now; }
  // If request is a repetition, it and all later requests were sent after its refusal.
  void record_arrival(Checksum request);

  bool is_empty() const { return proofs_.empty(); }

  // Returns the partition::Sender::proven_version of a request or participant.
  std::uint64_t find_version(Checksum key) const;
  std::uint64_t take_version(Checksum key);
  // Whether the requests that arrive now were sent after an event that another node has reported
  // with age. The clocks of the two nodes may run at rates that differ by an eighth.
  bool is_proven_after(Duration age, MonotonicTime now) const {
    return proof_time_ && now - *proof_time_ < age - (age / 8);
  }

 private:
  struct Proof {
    std::uint64_t fence_version = 0;
    std::optional<MonotonicTime> refusal_time;
  };

  void store_proof(Checksum key, Proof proof);

  std::map<Checksum, Proof> proofs_;
  // Every request from now on was sent after this time.
  std::optional<MonotonicTime> proof_time_;
};

// What the retry of a batch has in common with it.
Checksum identify_retry(const BatchIdentity& batch);
Checksum identify_participant(GroupId participant, std::int64_t producer_id, std::int16_t epoch);

}  // namespace vrlog::kafka
