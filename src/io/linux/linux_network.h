#pragma once

#include <array>
#include <deque>

#include "io/linux/client_handshake_pool.h"
#include "io/linux/client_slice.h"
#include "io/linux/handshake_limiter.h"
#include "io/linux/host_resolver.h"
#include "io/linux/poller.h"
#include "io/linux/read_pacer.h"
#include "io/linux/worker_pool.h"

namespace vrlog::io {

struct NetworkWorkers {
  ~NetworkWorkers() { get_host_resolver().cancel_lookups(this); }

  // Separate, so that a burst of clients delays no peer.
  ClientHandshakePool client_handshakes;
  WorkerPool peer_handshakes{"vrlog-peer-tls", 2, ThreadClass::kComputation};
  // A burst of peers runs at full priority, so that it ends within handshake_timeout.
  WorkerPool peer_handshake_overflow{"vrlog-peer-tls", 2};

  WorkerPool& select_handshake_pool(StreamKind kind) {
    constexpr std::size_t kMaxWaitingCount = 16;
    if (kind != StreamKind::kPeer) return client_handshakes.get_pool();
    return peer_handshakes.count_waiting_tasks() < kMaxWaitingCount ? peer_handshakes
                                                                    : peer_handshake_overflow;
  }
};

// The streams and listeners of one loop, and the buffers that they share.
class LinuxNetwork final : public Network {
 public:
  LinuxNetwork(EventLoop& loop, Poller& poller, NetworkWorkers& workers, LoopOptions options)
      : loop_(loop), poller_(poller), workers_(workers), options_(std::move(options)) {}

  Result<std::unique_ptr<Listener>> listen_on(const Address& address, StreamKind kind,
                                              AcceptCallback on_accept) override;
  std::unique_ptr<Stream> connect_to(const Address& address, StreamKind kind,
                                     StreamHandler& handler) override;
  std::unique_ptr<Stream> attach_socket(std::unique_ptr<Socket> socket,
                                        StreamHandler& handler) override;

  Result<> reserve_threads();
  // Runs the callbacks of every ready peer stream, and of a bounded number of client streams.
  // Returns that number.
  std::int64_t read_streams();
  std::int64_t count_ready_clients() const {
    return std::ssize(clients_.urgent) + std::ssize(clients_.ready);
  }
  // Sends the queued output of every peer stream, or of a slice of the client streams. It runs no
  // callback.
  void flush_streams(StreamKind kind);
  Duration get_client_time() const { return client_slice_.get_client_time(); }
  void finish_iteration(Duration duration) { client_slice_.finish_iteration(duration); }
  bool has_work() const;

 private:
  friend class LinuxStream;

  // A shared buffer that grew past this size is freed after use.
  static constexpr std::size_t kMaxRetainedBufferSize = std::size_t{2} << 20U;

  // The bytes of large outputs that one iteration sends to all clients, beyond those it received.
  static constexpr std::size_t kClientSendBudget = std::size_t{512} << 10U;

  static constexpr std::size_t kMaxPeerHandshakeCount = 1024;

  using ReadyQueue = std::deque<EventTarget::Token>;

  struct WorkLists {
    ReadyQueue urgent;
    ReadyQueue ready;
    ReadyQueue unflushed;

    bool has_work() const { return !urgent.empty() || !ready.empty() || !unflushed.empty(); }
  };

  WorkLists& get_work_lists(StreamKind kind) {
    return kind == StreamKind::kPeer ? peers_ : clients_;
  }
  const std::shared_ptr<TlsContext>& get_tls_context(StreamKind kind) const {
    return kind == StreamKind::kPeer ? options_.peer_tls : options_.client_tls;
  }
  HandshakeLimiter& get_handshake_limiter(StreamKind kind) {
    return kind == StreamKind::kPeer ? peer_handshakes_ : client_handshakes_;
  }
  std::size_t get_client_slice_size() const {
    return options_.prioritizes_peers ? client_slice_.get_stream_count() : SIZE_MAX;
  }
  std::size_t run_ready_streams(WorkLists& lists, std::size_t max_count);
  void run_first_streams(ReadyQueue& queue, std::size_t count);
  void flush_first_streams(ReadyQueue& queue, std::size_t max_count);
  void flush_clients();
  void flush_large_senders(std::size_t max_count);
  void resume_paced_read(EventTarget::Token token);

  EventLoop& loop_;
  Poller& poller_;
  NetworkWorkers& workers_;
  LoopOptions options_;
  HandshakeLimiter peer_handshakes_{loop_, kMaxPeerHandshakeCount};
  HandshakeLimiter client_handshakes_{loop_, options_.max_client_handshake_count};
  ReadPacer read_pacer_{loop_, [this](EventTarget::Token token) { resume_paced_read(token); }};
  WorkLists peers_;
  WorkLists clients_;
  ClientSlice client_slice_;
  // The last slice left output in clients_.unflushed. No client is read until that is sent, so the
  // queue empties regularly, which write_buffer_ needs.
  bool has_postponed_output_ = false;
  // Client streams that could send more. They take turns within client_send_budget_.
  ReadyQueue large_senders_;
  std::size_t client_send_budget_ = kClientSendBudget;
  // A stream borrows it for one read, and keeps it while it holds a large partial message.
  BufferBuilder read_buffer_;
  // The small writes of all streams that are not flushed yet.
  BufferBuilder write_buffer_;
  // TLS records, during one read or one flush.
  BufferBuilder record_buffer_;
};

}  // namespace vrlog::io
