#include "kafka/coordinator/state.h"

namespace vrlog::kafka {

std::string get_phase_name(GroupPhase phase) {
  return std::string(format::get_enumerator_name(phase).substr(1));
}

const Buffer* MemberRecord::find_metadata(std::string_view protocol_name) const {
  const auto match = std::ranges::find(protocols, protocol_name, &protocol::GroupProtocol::name);
  return match == protocols.end() ? nullptr : &match->metadata;
}

}  // namespace vrlog::kafka
