#pragma once

#include "format/features.h"
#include "partition/partition_state.h"

// The encoding of a partition's replicated state.
namespace vrlog::partition {

// The schema. The functions below read and write it one producer at a time.
struct Snapshot {
  LogState log;
  // Ordered by producer ID.
  std::vector<ProducerState> producers;
  // The output of ProducerRows::pack_producers.
  Buffer packed_producers;

  static void visit_fields(auto& self, auto& field) {
    field("log", self.log);
    field("producers", self.producers, {.max = get_first_version(Feature::kIncrementalState) - 1});
    field("packed_producers", self.packed_producers, Feature::kIncrementalState);
  }
};

struct StoredState {
  LogState log;
  ProducerRows producers;
};

std::size_t estimate_producers_size(const ProducerRows& producers, FormatVersion version);
// See vsr::FrozenState::encode_snapshot.
Buffer encode_snapshot(const LogState& log, const ProducerRows& producers, FormatVersion version,
                       vsr::StateGeneration parent = {});
// chain is a whole snapshot and then its deltas. Checks that each is consistent, and that this
// build reads its layouts.
Result<StoredState> decode_snapshots(const std::vector<Buffer>& chain, FormatVersion version);

class FrozenPartition final : public vsr::FrozenState {
 public:
  explicit FrozenPartition(StoredState state) : state_(std::move(state)) {}

  vsr::StateGeneration get_generation() const override { return state_.producers.get_generation(); }
  bool can_encode_delta(vsr::StateGeneration parent) const override {
    return !state_.producers.has_removal_after(parent);
  }
  Buffer encode_snapshot(FormatVersion version, vsr::StateGeneration parent) const override {
    return partition::encode_snapshot(state_.log, state_.producers, version, parent);
  }

 private:
  const StoredState state_;
};

}  // namespace vrlog::partition
