#include "cli/mirror/login_relay.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "cli/mirror/source_client.h"
#include "cli/mirror/source_properties.h"
#include "node/config/values.h"

namespace vrlog::cli {

bool has_faulty_scram(const Properties& properties) {
  constexpr int kFirstCorrectVersion = 0x02'06'01'00;
  const auto mechanism = properties.find(kMechanismProperty);
  return rdkafka::rd_kafka_version() < kFirstCorrectVersion && mechanism != properties.end() &&
         mechanism->second.starts_with("SCRAM");
}

bool can_relay_login(const Properties& properties) {
  const Result<KafkaCredentials> credentials = convert_to_credentials(properties);
  const auto addresses = node::parse_addresses(properties.at(kBootstrapProperty));
  return credentials && addresses && std::ranges::any_of(*addresses, [&](const auto& address) {
           return KafkaConnection::open_connection(address, *credentials, kSourceTimeoutMs * 1ms)
               .has_value();
         });
}

int LoginRelay::connect_socket(int socket, std::string_view broker) {
  // Some releases append "/" and the broker's ID.
  const auto addresses = node::parse_addresses(std::string(broker.substr(0, broker.find('/'))));
  if (!addresses) return EINVAL;
  auto connection =
      KafkaConnection::open_connection(addresses->front(), credentials_, kSourceTimeoutMs * 1ms);
  if (!connection)
    return connection.error().code == ErrorCode::kUnavailable ? ECONNREFUSED : EACCES;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return errno;
  const bool is_replaced =
      fcntl(ends[0], F_SETFL, O_NONBLOCK) == 0 && dup3(ends[0], socket, O_CLOEXEC) >= 0;
  const int error = is_replaced ? 0 : errno;
  close(ends[0]);
  const std::scoped_lock lock(mutex_);
  relays_.remove_if(
      [](const auto& relay) { return relay.wait_for(0s) == std::future_status::ready; });
  relays_.push_back(std::async(
      std::launch::async, [connection = *std::move(connection), local_end = ends[1]]() mutable {
        KafkaConnection(std::move(connection)).relay_bytes(local_end);
        close(local_end);
      }));
  return error;
}

}  // namespace vrlog::cli
