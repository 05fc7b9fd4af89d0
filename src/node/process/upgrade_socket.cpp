#include "node/process/upgrade_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

namespace vrlog::node {
namespace {

Result<struct stat> get_directory_status(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return io::make_system_error("open", path);
  return status;
}

// attach is bind or connect.
Result<io::Descriptor> open_socket(const std::string& data_directory, decltype(::connect)* attach) {
  const std::string name = TRY(make_upgrade_socket_name(data_directory));
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, &address.sun_path[1]);
  io::Descriptor socket =
      TRY(io::own_descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "create", "socket"));
  if (attach(socket.get(), reinterpret_cast<sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + 1 + name.size()) != 0) {
    return io::make_system_error("open the upgrade socket", name);
  }
  return socket;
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

Result<std::string> make_upgrade_socket_name(const std::string& data_directory) {
  const struct stat status = TRY(get_directory_status(data_directory));
  return fmt::format("vrlog-upgrade-{}-{}", status.st_dev, status.st_ino);
}

Result<io::Descriptor> listen_for_upgrades(const std::string& data_directory) {
  io::Descriptor socket = TRY(open_socket(data_directory, ::bind));
  if (::listen(socket.get(), SOMAXCONN) != 0) {
    return io::make_system_error("listen on", "the upgrade socket");
  }
  return socket;
}

Result<Channel> accept_upgrade_channel(const io::Descriptor& listener) {
  Channel channel(TRY(io::own_descriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC),
                                         "accept on", "the upgrade socket")));
  TRY(check_other_user(channel, ::geteuid()).or_else([&](const Error& error) {
    channel.send_failure(error);
  }));
  return channel;
}

Result<Channel> connect_upgrade_channel(const std::string& data_directory) {
  Channel channel(TRY(open_socket(data_directory, ::connect)));
  const uid_t node_user = TRY(get_directory_status(data_directory)).st_uid;
  TRY(check_other_user(channel, node_user));
  return channel;
}

}  // namespace vrlog::node
