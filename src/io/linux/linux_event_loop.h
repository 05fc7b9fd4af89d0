#pragma once

#include <cstdint>
#include <memory>

#include "io/event_loop.h"
#include "io/loop_load.h"

// The Linux implementation of the io interfaces:
//
//   const auto loop = TRY(io::create_event_loop());
//   const auto stream = loop->get_network().connect_to(address, io::StreamKind::kClient, handler);
//   loop->run_until_stopped();
namespace vrlog::io {

class ListenerTable;
class TlsContext;
class WorkerPool;

// How EventLoop::start_write reaches the kernel. journal/design/durable-write-path.md compares
// them.
enum class WriteMethod : std::uint8_t { kIoUring, kThreads };

struct LoopOptions {
  // If the kernel refuses the method, the loop uses kThreads.
  WriteMethod write_method = WriteMethod::kThreads;
  // TLS for accepted and opened connections of each StreamKind. Null means plaintext.
  std::shared_ptr<TlsContext> client_tls;
  std::shared_ptr<TlsContext> peer_tls;
  // Limits the handshakes in progress of accepted kClient connections.
  std::size_t max_client_handshake_count = 1024;
  // An iteration serves only a few kClient streams, so that they delay replication little.
  bool prioritizes_peers = false;
  // If set, listen_on takes its sockets from this table, where they outlive the Listener.
  std::shared_ptr<ListenerTable> listeners;
};

// Reports that a descriptor is readable, until it is destroyed.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;
};

// While the loop is not running, any one thread may use it. Destroy its timers, streams, listeners,
// watches and disk queues before it. Its destructor waits for the disk jobs that have started.
class LinuxEventLoop : public EventLoop {
 public:
  // Runs iterations on the calling thread. It may be called again after it has returned.
  virtual void run_until_stopped() = 0;
  // Makes the current or next run_until_stopped return at the end of an iteration. Thread-safe.
  virtual void request_stop() = 0;
  // Thread-safe. It omits the running iteration.
  virtual LoopLoad get_load() = 0;

  // Starts one thread for each kind of blocking work, so that a later shortage of threads only
  // reduces concurrency. Call it after blocking signals.
  virtual Result<> reserve_threads() = 0;

  // Like start_write, but a write that needs a thread gets one of pool.
  virtual void start_pooled_write(WorkerPool& pool, std::shared_ptr<File> file,
                                  std::uint64_t position, Buffer bytes,
                                  Function<void(Result<>)> on_done) = 0;

  // Calls on_readable in every iteration in which descriptor is readable.
  virtual std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Task on_readable) = 0;
};

Result<std::unique_ptr<LinuxEventLoop>> create_event_loop(LoopOptions options = {});

// The local file system, for code that has no event loop.
Disk& get_linux_disk();

// Raises the soft limit on open descriptors to the hard limit, and returns the limit in effect.
std::uint64_t raise_descriptor_limit();

}  // namespace vrlog::io
