#pragma once

#include <set>

#include "environment/fabric.h"
#include "environment/random.h"

namespace vrlog::simulation {

// Loses, duplicates, delays and reorders single protocol messages, which TCP alone never does. A
// delayed message can arrive on a later connection, after its sender or receiver has restarted.
class MessageFaults {
 public:
  explicit MessageFaults(environment::Random& random) : random_(random) {}

  // The probability of each kind of fault for each message.
  void set_probability(double probability) { probability_ = probability; }
  // An environment::Fabric::Filter.
  std::optional<Buffer> filter_transmission(const environment::Transmission& transmission);

 private:
  void filter_frame(Bytes frame, std::vector<Buffer>& held_frames, BufferBuilder& output);

  environment::Random& random_;
  double probability_ = 0;
  // The directions of connections on which a transmission ended inside a frame. They get no faults.
  std::set<std::pair<std::uint64_t, bool>> unaligned_streams_;
  // By source and destination host.
  std::map<std::pair<std::string, std::string>, std::vector<Buffer>> held_frames_;
};

}  // namespace vrlog::simulation
