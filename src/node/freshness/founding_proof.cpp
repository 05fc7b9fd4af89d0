#include "node/freshness/founding_proof.h"

namespace vrlog::node {

void FoundingProof::add_witness(storage::ShardWitness& witness) {
  witnesses_.push_back(&witness);
  min_version_ = storage::combine_founding_proofs(min_version_, witness.get_founding_proof());
}

void FoundingProof::record_lost_volume(const storage::ShardWitness& witness,
                                       const std::vector<GroupId>& groups) {
  std::erase(witnesses_, &witness);
  lost_groups_.insert(groups.begin(), groups.end());
}

void FoundingProof::establish_proof(control::MetadataVersion version) {
  if (min_version_) return;
  min_version_ = version.value;
  update_witness();
}

void FoundingProof::record_removal(control::MetadataVersion version) {
  if (!covers_version(version)) return;
  min_version_ = version.value;
  update_witness();
}

void FoundingProof::end_unproven_founding() {
  --unproven_founding_count_;
  update_witness();
}

void FoundingProof::update_witness() {
  if (!min_version_ || unproven_founding_count_ > 0) return;
  for (storage::ShardWitness* witness : witnesses_) witness->set_founding_proof(*min_version_);
}

}  // namespace vrlog::node
