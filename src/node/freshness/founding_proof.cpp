#include "node/freshness/founding_proof.h"

namespace vrlog::node {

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
  if (min_version_ && unproven_founding_count_ == 0) witness_.set_founding_proof(*min_version_);
}

}  // namespace vrlog::node
