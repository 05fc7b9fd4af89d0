#pragma once

#include "control/records.h"
#include "storage/shard_witness.h"

namespace vrlog::node {

// Decides whether a founder that a shard creates is fresh. A disk that was rolled back to before a
// replica existed founds it a second time, and that founder may have forgotten acknowledgements.
class FoundingProof {
 public:
  // Call it for the shard's witness on each volume, before any other method.
  void add_witness(storage::ShardWitness& witness);
  // The volume of witness has failed, with the replicas of groups.
  void record_lost_volume(const storage::ShardWitness& witness, const std::vector<GroupId>& groups);
  // Such a group must not be founded again. A boot without the volume has a new DiskId.
  bool is_replica_lost(GroupId group) const { return lost_groups_.contains(group); }

  // Whether a founder that this version of the metadata names, and that the shard does not have,
  // has never existed.
  bool covers_version(control::MetadataVersion version) const {
    return min_version_ && version.value >= *min_version_;
  }

  // Every founder that the disk can have forgotten exists or is being created.
  void establish_proof(control::MetadataVersion version);
  // Metadata below version may still name a replica that is being removed.
  void record_removal(control::MetadataVersion version);

  // Between these calls the witness gets no proof, or the next process would create the same
  // founder as a fresh one.
  void begin_unproven_founding() { ++unproven_founding_count_; }
  void end_unproven_founding();

 private:
  void update_witness();

  std::vector<storage::ShardWitness*> witnesses_;
  std::set<GroupId> lost_groups_;
  std::optional<std::uint64_t> min_version_ = 0;
  std::size_t unproven_founding_count_ = 0;
};

}  // namespace vrlog::node
