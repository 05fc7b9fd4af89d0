#pragma once

#include <optional>
#include <string>

#include "io/linux/descriptor.h"

// What a node exchanges with whoever started it.
namespace vrlog::node {

// Receives SIGTERM, SIGINT and SIGHUP through a descriptor. Create it before any thread.
class SignalQueue {
 public:
  SignalQueue();

  // Readable while a signal is pending.
  int get_descriptor() const { return descriptor_.get(); }
  // Whether SIGTERM or SIGINT has ever arrived.
  bool is_stop_requested();
  // Whether SIGHUP has arrived since the last call.
  bool take_reload_request();

 private:
  void read_signals();

  io::Descriptor descriptor_;
  bool is_stop_requested_ = false;
  bool is_reload_requested_ = false;
};

// The next three functions do nothing if their first argument is empty.
Result<> write_pid_file(const std::string& path);
void remove_own_pid_file(const std::string& path);
// Atomic and durable.
Result<> update_binary_link(const std::string& link_path, const std::string& binary);

// Runs this process's binary even after the file has been deleted or replaced.
inline constexpr const char* kOwnBinary = "/proc/self/exe";

// Returns the path of this process's binary, unless the file has been deleted or replaced.
std::optional<std::string> find_own_binary();

// Sends an sd_notify(3) message if systemd started the node.
void notify_systemd(const std::string& state);

// Whether this is process 1, or the child of a container's process 1 that has no way to follow a
// successor. tini, dumb-init and a shell script exit with their child.
bool is_main_process_of_container(const std::string& pid_file);

}  // namespace vrlog::node
