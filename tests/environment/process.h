#pragma once

#include <memory>
#include <vector>

#include "io/event_loop.h"

namespace vrlog::environment {

class Machine;
class ProcessDisk;
class SimulatedLoop;

// Event loops that are paused and killed together. After its death a process runs no callback,
// sends nothing, and fails every disk operation, so its objects may be destroyed at any later time.
class Process {
 public:
  Process(Machine& machine, std::size_t loop_count);
  ~Process();

  Machine& get_machine() const { return machine_; }
  io::EventLoop& get_loop(std::size_t index = 0) const;
  std::vector<io::EventLoop*> get_loops() const;

  // Keeps object until the process dies. Objects are destroyed in reverse order.
  template <typename Object>
  Object& own_object(std::unique_ptr<Object> object) {
    Object& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  // SIGKILL: closes connections, listeners and locks, and keeps unsynced writes in the page cache.
  // Destroys the owned objects at once or, if one of its own callbacks calls it, in a later event.
  void kill_process();
  bool is_alive() const { return is_alive_; }

  // SIGSTOP and SIGCONT. The machine still accepts connections and buffers input.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }

  // SCM_RIGHTS: from now on socket survives the death of the process that detached it.
  void adopt_socket(io::Socket& socket);

  // Like kill_process, but always destroys the objects in a later event.
  void interrupt_process();

 private:
  void destroy_objects();

  Machine& machine_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::unique_ptr<ProcessDisk> disk_;
  std::vector<std::unique_ptr<SimulatedLoop>> loops_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace vrlog::environment
