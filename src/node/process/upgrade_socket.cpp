#include "node/process/upgrade_socket.h"
#include "base/checksum.h"
#include "base/log.h"
#include "node/config/stored_settings.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <fstream>

namespace vrlog::node {
namespace {

Result<struct stat> get_directory_status(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return io::make_system_error("open", path);
  return status;
}

Result<std::string> make_name_from_directory(const std::string& path) {
  const struct stat status = TRY(get_directory_status(path));
  return fmt::format("vrlog-upgrade-{}-{}", status.st_dev, status.st_ino);
}

std::string make_name_from_address(const NodeOptions& options) {
  return fmt::format("vrlog-upgrade-node-{}-{:x}", options.node_id,
                     compute_checksum(to_bytes(fmt::format("{}", options.peer_listen_address))));
}

// attach is bind or connect, which does not wait for a listener whose backlog is full.
Result<io::Descriptor> open_socket(const std::string& name, decltype(::connect)* attach) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, &address.sun_path[1]);
  io::Descriptor socket = TRY(io::own_descriptor(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "create", "socket"));
  if (attach(socket.get(), reinterpret_cast<sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + 1 + name.size()) != 0) {
    return io::make_system_error("open the upgrade socket", name);
  }
  ::fcntl(socket.get(), F_SETFL, 0);
  return socket;
}

Result<io::Descriptor> listen_on_name(const std::string& name) {
  io::Descriptor socket = TRY(open_socket(name, ::bind));
  if (::listen(socket.get(), SOMAXCONN) != 0) {
    return io::make_system_error("listen on", "the upgrade socket");
  }
  return socket;
}

std::string add_suffix(const std::string& name, std::uint64_t suffix) {
  return fmt::format("{}+{:016x}", name, suffix);
}

// Returns names, and then the bound names that add_suffix can have made from them.
std::vector<std::string> add_suffixed_names(const std::vector<std::string>& names) {
  std::vector<std::string> result = names;
  std::ifstream sockets("/proc/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::string_view bound_name = std::string_view(line).substr(line.rfind('@') + 1);
    for (const std::string& name : names) {
      if (bound_name.starts_with(name + '+') && bound_name.size() == add_suffix(name, 0).size())
        result.emplace_back(bound_name);
    }
  }
  return result;
}

Result<> check_other_user(const Channel& channel, uid_t node_user) {
  ucred other{};
  socklen_t size = sizeof(other);
  if (::getsockopt(channel.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &other, &size) != 0) {
    return io::make_system_error("get credentials of", "the upgrade socket");
  }
  if (other.uid == 0 || other.uid == node_user || other.uid == ::geteuid()) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "only root and the node's user (uid={}) may use its upgrade socket, but pid={} "
                    "has uid={}",
                    node_user, other.pid, other.uid);
}

}  // namespace

Result<std::string> make_upgrade_socket_name(const NodeOptions& options) {
  const std::vector<std::string> paths = options.list_data_directories();
  if (paths.size() > 1) return make_name_from_address(options);
  return make_name_from_directory(paths.front());
}

std::vector<std::string> list_upgrade_socket_names(const NodeOptions& options) {
  std::vector<std::string> names;
  for (const std::string& path : options.list_data_directories()) {
    if (const Result<std::string> name = make_name_from_directory(path)) names.push_back(*name);
  }
  names.insert(options.data_directories.size() > 1 ? names.begin() : names.end(),
               make_name_from_address(options));
  return names;
}

Result<io::Descriptor> listen_for_upgrades(const NodeOptions& options) {
  return listen_on_name(TRY(make_upgrade_socket_name(options)));
}

Result<io::Descriptor> listen_under_free_name(const NodeOptions& options) {
  const std::string name = TRY(make_upgrade_socket_name(options));
  Result<io::Descriptor> socket = listen_on_name(name);
  if (socket) return socket;
  log_warning("event=upgrade_socket_name_unavailable reason={:?}", socket.error().message);
  std::uint64_t suffix = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&suffix), sizeof(suffix)) == 1);
  return listen_on_name(add_suffix(name, suffix));
}

Result<Channel> accept_upgrade_channel(const io::Descriptor& listener) {
  Channel channel(TRY(io::own_descriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC),
                                         "accept on", "the upgrade socket")));
  TRY(check_other_user(channel, ::geteuid()).or_else([&](const Error& error) {
    channel.send_failure(error);
  }));
  return channel;
}

Result<Channel> connect_upgrade_channel(const NodeOptions& options) {
  const uid_t node_user = TRY(get_directory_status(choose_data_directory(options))).st_uid;
  Error error;
  for (const std::string& name : add_suffixed_names(list_upgrade_socket_names(options))) {
    Result<io::Descriptor> socket = open_socket(name, ::connect);
    if (!socket) {
      if (error.code != ErrorCode::kPermissionDenied)
        error = {ErrorCode::kUnavailable, socket.error().message};
      continue;
    }
    Channel channel(*std::move(socket));
    const Result<> checked = check_other_user(channel, node_user);
    if (checked) return channel;
    error = checked.error();
  }
  return tl::make_unexpected(error);
}

}  // namespace vrlog::node
