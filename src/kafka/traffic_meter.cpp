#include "kafka/traffic_meter.h"

#include <boost/container_hash/hash.hpp>

#include <algorithm>
#include <span>

#include "base/checksum.h"

namespace vrlog::kafka {

void update_identity(ClientIdentityPointer& identity, std::string_view user_name,
                     std::string_view client_id) {
  client_id = client_id.substr(0, ClientIdentity::kMaxClientIdSize);
  if (identity && identity->client_id == client_id && identity->user_name == user_name) return;
  identity = std::make_shared<const ClientIdentity>(ClientIdentity{
      .user_name = std::string(user_name),
      .client_id = std::string(client_id),
      .user_hash = boost::hash_value(user_name),
      .hash = compute_checksum(to_bytes(client_id), compute_checksum(to_bytes(user_name))).value});
}

void TrafficMeter::record_traffic(GroupId partition, const ClientIdentityPointer& identity,
                                  const Traffic& traffic) {
  sample_.partitions[partition] += traffic;
  ClientTraffic& user = sample_.users[identity->user_hash];
  if (!user.identity) user.identity = identity;
  user.traffic += traffic;

  if (slots_.empty()) {
    slots_.resize(kMaxClientCount);
    sample_.clients.resize(kMaxClientCount);
  }
  const std::size_t set_index = identity->hash % (kMaxClientCount / kSetSize);
  const std::span<Slot> set = std::span(slots_).subspan(set_index * kSetSize, kSetSize);
  auto slot = std::ranges::find(set, identity->hash, &Slot::hash);
  if (slot == set.end()) slot = std::ranges::min_element(set, {}, &Slot::weight);
  ClientTraffic& client = sample_.clients[&*slot - slots_.data()];
  if (std::exchange(slot->hash, identity->hash) != identity->hash) client = {identity, {}};
  slot->weight += traffic.get_total_bytes();
  client.traffic += traffic;
}

TrafficSample TrafficMeter::take_sample() {
  slots_.clear();
  std::erase_if(sample_.clients, [](const ClientTraffic& client) { return !client.identity; });
  return std::exchange(sample_, {});
}

}  // namespace vrlog::kafka
