#include "kafka/connection/retry_proofs.h"

#include <algorithm>

namespace vrlog::kafka {
namespace {

constexpr std::size_t kMaxProofCount = 4096;

}  // namespace

void RetryProofs::store_proof(Checksum key, Proof proof) {
  if (proofs_.size() == kMaxProofCount) proofs_.erase(proofs_.begin());
  proofs_[key] = proof;
}

void RetryProofs::record_refusal(Checksum request, std::uint64_t fence_version, MonotonicTime now) {
  store_proof(request, {fence_version, now});
}

void RetryProofs::record_participant(Checksum participant, std::uint64_t fence_version) {
  store_proof(participant, {fence_version});
}

void RetryProofs::record_arrival(Checksum request) {
  if (const auto found = proofs_.find(request); found != proofs_.end())
    proof_time_ = std::max(proof_time_, found->second.refusal_time);
}

std::uint64_t RetryProofs::find_version(Checksum key) const {
  const auto found = proofs_.find(key);
  return found != proofs_.end() ? found->second.fence_version : 0;
}

std::uint64_t RetryProofs::take_version(Checksum key) {
  const auto node = proofs_.extract(key);
  return node ? node.mapped().fence_version : 0;
}

Checksum identify_retry(const BatchIdentity& batch) {
  return compute_checksum(to_bytes(fmt::format("{} {} {} {}", batch.group, batch.producer_id,
                                               batch.producer_epoch, batch.base_sequence)));
}

Checksum identify_participant(GroupId participant, std::int64_t producer_id, std::int16_t epoch) {
  return compute_checksum(to_bytes(fmt::format("{} {} {}", participant, producer_id, epoch)));
}

}  // namespace vrlog::kafka
