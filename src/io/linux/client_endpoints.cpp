#include "io/linux/client_endpoints.h"

#include <netinet/in.h>

#include <condition_variable>
#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/socket_address.h"
#include "io/linux/thread_class.h"

namespace vrlog::io {
namespace {

constexpr Duration kMinInterval = 250ms;
// Limits the scans of many connections to about 2% of a core.
constexpr Duration kIntervalPerConnection = 100us;
// A SYN can be lost, and Linux answers only one in 500 ms on each connection.
constexpr std::array<std::uint64_t, 4> kResetRounds{0, 3, 10, 30};

// One record of the file. Its size divides a sector, so an interrupted write damages none.
struct Endpoints {
  // They also hold IPv4 addresses.
  sockaddr_in6 local{};
  sockaddr_in6 remote{};
  Checksum checksum;

  Checksum compute_own_checksum() const {
    return compute_checksum({reinterpret_cast<const std::uint8_t*>(this), 2 * sizeof(local)});
  }
};
static_assert(sizeof(Endpoints) == 64);

MutableBytes view_bytes(std::vector<Endpoints>& records) {
  return {reinterpret_cast<std::uint8_t*>(records.data()), records.size() * sizeof(Endpoints)};
}

Result<std::vector<Endpoints>> list_connections(std::uint16_t port) {
  std::vector<Endpoints> records;
  for (const std::string& name : TRY(get_linux_disk().list_directory("/proc/self/fd"))) {
    const auto read_address = [descriptor = std::stoi(name)](auto get_name, sockaddr_in6& address) {
      socklen_t size = sizeof(address);
      return get_name(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
             (address.sin6_family == AF_INET || address.sin6_family == AF_INET6);
    };
    Endpoints record;
    if (read_address(::getsockname, record.local) && record.local.sin6_port == htons(port) &&
        read_address(::getpeername, record.remote)) {
      record.checksum = record.compute_own_checksum();
      records.push_back(record);
    }
  }
  return records;
}

// Returns the number of connections.
Result<std::size_t> write_connections(const std::string& path, std::uint16_t port) {
  std::vector<Endpoints> records = TRY(list_connections(port));
  const std::size_t connection_count = records.size();
  const auto file =
      TRY(get_linux_disk().open_file(path, {.is_writable = true, .should_create = true}));
  // While the size stays the same, the sync needs no commit of the file system's journal.
  records.resize(std::max(std::bit_ceil(connection_count), kBlockSize / sizeof(Endpoints)));
  const Bytes content = view_bytes(records);
  TRY(file->write_at(0, content));
  if (TRY(file->get_size()) > content.size()) TRY(file->set_size(content.size()));
  TRY(file->sync_data());
  return connection_count;
}

Result<std::vector<Endpoints>> read_connections(const std::string& path, std::uint16_t port) {
  const auto file = TRY(get_linux_disk().open_file(path, {}));
  std::vector<Endpoints> records(TRY(file->get_size()) / sizeof(Endpoints));
  TRY(file->read_at(0, view_bytes(records)));
  std::erase_if(records, [port](const Endpoints& record) {
    return record.checksum != record.compute_own_checksum() ||
           record.local.sin6_port != htons(port);
  });
  return records;
}

// The client answers a SYN on an open connection with an ACK, to which the listener sends a reset
// that the client accepts (RFC 9293, section 3.5.1).
Result<> send_syn(const Endpoints& record) {
  const Descriptor socket =
      TRY(open_tcp_socket({.storage = {.ss_family = record.local.sin6_family}}));
  set_port_reuse(socket, true);
  // They fail if the address belongs to another machine, or if the endpoints are in use again.
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&record.local),
             sizeof(record.local)) == 0) {
    std::ignore = ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&record.remote),
                            sizeof(record.remote));
  }
  return {};
}

Result<> reset_connections(const std::vector<Endpoints>& records) {
  for (const Endpoints& record : records) TRY(send_syn(record));
  return {};
}

}  // namespace

ClientEndpoints::ClientEndpoints(std::string path, ListenerTable& listeners, Address address,
                                 bool should_reset)
    : path_(std::move(path)),
      listeners_(listeners),
      address_(std::move(address)),
      thread_(std::bind_front(&ClientEndpoints::maintain_file, this), should_reset) {}

ClientEndpoints::~ClientEndpoints() {
  thread_.request_stop();
  start_tracking();
}

void ClientEndpoints::start_tracking() {
  if (!start_latch_.try_wait()) start_latch_.count_down();
}

void ClientEndpoints::maintain_file(const std::stop_token& stop_token, bool should_reset) {
  start_latch_.wait();
  if (stop_token.stop_requested()) return;
  ::pthread_setname_np(::pthread_self(), "vrlog-endpoints");
  set_thread_class(ThreadClass::kComputation);
  std::vector<Endpoints> former_connections;
  if (should_reset) {
    former_connections = read_connections(path_, address_.port).value_or(former_connections);
  }
  // The predecessor may have written the file while it passed its connections on.
  std::uint64_t recorded_count = should_reset ? 0 : UINT64_MAX;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::uint64_t round = 0; !stop_token.stop_requested(); ++round) {
    Result<> result;
    Duration interval = kMinInterval;
    if (!former_connections.empty() && std::ranges::count(kResetRounds, round) > 0) {
      // With the option set for good, a second process could listen on the same address.
      listeners_.set_port_reuse(address_, true);
      result = reset_connections(former_connections);
      listeners_.set_port_reuse(address_, false);
    } else if (const std::uint64_t count = listeners_.get_client_count();
               round > 0 && count != recorded_count) {
      result = write_connections(path_, address_.port).map([&](std::int64_t connection_count) {
        recorded_count = count;
        interval = std::max(interval, kIntervalPerConnection * connection_count);
      });
    }
    if (!result) log_debug("event=client_endpoints_failed reason={:?}", result.error().message);
    std::condition_variable_any().wait_for(lock, stop_token, interval, [] { return false; });
  }
}

}  // namespace vrlog::io
