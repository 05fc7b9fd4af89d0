#include "kafka/coordinator/state.h"

#include "kafka/protocol/decoder.h"

namespace vrlog::kafka {

std::string get_phase_name(GroupPhase phase) {
  return std::string(format::get_enumerator_name(phase).substr(1));
}

const Buffer* MemberRecord::find_metadata(std::string_view protocol_name) const {
  const auto match = std::ranges::find(protocols, protocol_name, &protocol::GroupProtocol::name);
  return match == protocols.end() ? nullptr : &match->metadata;
}

std::optional<std::set<std::string>> MemberRecord::list_subscribed_topics() const {
  std::set<std::string> topics;
  for (const protocol::GroupProtocol& supported : protocols) {
    // Every version of ConsumerProtocolSubscription starts with its version and the topics.
    protocol::Decoder decoder(supported.metadata, 0, 0, /*is_flexible=*/false);
    decoder.read_as<std::int16_t>();
    const auto names = decoder.read_as<std::vector<std::string>>();
    if (!decoder.get_result()) return std::nullopt;
    topics.insert(names.begin(), names.end());
  }
  return topics;
}

std::optional<std::set<std::string>> GroupRecord::list_subscribed_topics() const {
  std::set<std::string> topics;
  for (const auto& [member_id, member] : members) {
    auto names = member.list_subscribed_topics();
    if (!names) return std::nullopt;
    topics.merge(*names);
  }
  return topics;
}

}  // namespace vrlog::kafka
