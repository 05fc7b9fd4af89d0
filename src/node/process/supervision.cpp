#include "node/process/supervision.h"

#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/log.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::node {
namespace {

std::string make_temporary_path(const std::string& path) {
  return fmt::format("{}.{}.tmp", path, ::getpid());
}

}  // namespace

SignalQueue::SignalQueue() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  // An inherited SIG_IGN would discard a successor's exit status.
  std::signal(SIGCHLD, SIG_DFL);
  descriptor_ = io::Descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  CHECK(descriptor_, "signalfd errno={}", errno);
}

bool SignalQueue::is_stop_requested() {
  read_signals();
  return is_stop_requested_;
}

bool SignalQueue::take_reload_request() {
  read_signals();
  return std::exchange(is_reload_requested_, false);
}

void SignalQueue::read_signals() {
  for (signalfd_siginfo signal{}; ::read(descriptor_.get(), &signal, sizeof(signal)) > 0;) {
    (signal.ssi_signo == SIGHUP ? is_reload_requested_ : is_stop_requested_) = true;
  }
}

Result<> write_pid_file(const std::string& path) {
  if (path.empty()) return {};
  const std::string temporary_path = make_temporary_path(path);
  if (!(std::ofstream(temporary_path) << ::getpid() << '\n' << std::flush)) {
    auto error = io::make_system_error("write", temporary_path);
    ::unlink(temporary_path.c_str());
    return error;
  }
  return io::get_linux_disk().rename_path(temporary_path, path);
}

void remove_own_pid_file(const std::string& path) {
  pid_t process = 0;
  if (std::ifstream(path) >> process && process == ::getpid()) ::unlink(path.c_str());
}

Result<> update_binary_link(const std::string& link_path, const std::string& binary) {
  std::error_code error;
  if (link_path.empty() || std::filesystem::read_symlink(link_path, error) == binary) return {};
  if (error == std::errc::invalid_argument) {
    return make_error(ErrorCode::kRefused, "binary_link={} exists and is not a symbolic link",
                      link_path);
  }
  const std::string temporary_path = make_temporary_path(link_path);
  ::unlink(temporary_path.c_str());
  if (::symlink(binary.c_str(), temporary_path.c_str()) != 0) {
    return io::make_system_error("create the symbolic link", temporary_path);
  }
  TRY(io::get_linux_disk().rename_path(temporary_path, link_path));
  return io::get_linux_disk().sync_directory(std::filesystem::path(link_path).parent_path());
}

std::optional<std::string> find_own_binary() {
  std::error_code error;
  std::string binary = std::filesystem::canonical(kOwnBinary, error);
  if (error) return std::nullopt;
  return binary;
}

bool is_main_process_of_container(const std::string& pid_file) {
  // PROC_PID_INIT_INO, the inode of the machine's own PID namespace.
  constexpr ino_t kInitialNamespaceInode = 0xEFFF'FFFC;
  if (::getpid() == 1) return true;
  struct stat status{};
  return ::getppid() == 1 && pid_file.empty() && std::getenv("NOTIFY_SOCKET") == nullptr &&
         ::stat("/proc/self/ns/pid", &status) == 0 && status.st_ino != kInitialNamespaceInode;
}

void notify_systemd(const std::string& state) {
  const char* variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size =
      std::string_view(variable).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const io::Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket ||
      ::sendto(socket.get(), state.data(), state.size(), 0, reinterpret_cast<sockaddr*>(&address),
               offsetof(sockaddr_un, sun_path) + size) < 0) {
    log_warning("event=systemd_not_notified reason={:?}",
                io::make_system_error("send to", variable).value().message);
  }
}

}  // namespace vrlog::node
