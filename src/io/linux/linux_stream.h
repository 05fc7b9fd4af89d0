#pragma once

#include <absl/container/inlined_vector.h>

#include "io/linux/linux_network.h"
#include "io/linux/linux_socket.h"
#include "io/linux/socket_address.h"

namespace vrlog::io {

// A TCP connection under edge-triggered epoll. A request and its response cost one recv and one
// send, and an idle stream holds no buffer.
class LinuxStream final : public Stream, public EventTarget, private HandshakeLimiter::Participant {
 public:
  LinuxStream(LinuxNetwork& network, LinuxSocket socket, StreamHandler& handler);
  ~LinuxStream() override;

  void start_connecting(const Address& address);
  void start_connected();

  void write_bytes(Bytes bytes) override;
  void write_buffer(Buffer buffer) override;
  std::size_t get_queued_output_size() const override { return new_output_size_ + backlog_size_; }
  std::size_t measure_undelivered_size() const override;
  bool poll_writable() override;
  void set_input_paused(bool is_paused) override;
  void pace_next_read() override { pacing_ = Pacing::kRequested; }
  bool has_peer_closed() const override;
  bool has_unread_input() const override;
  bool is_resolving() const override { return resolution_timer_ != nullptr; }
  Duration get_handshake_delay() const override;
  Duration measure_connection_age() const override;
  Address get_remote_address() const override { return remote_address_; }
  std::optional<std::string> get_certificate_name() const override;
  std::unique_ptr<Socket> detach_socket() override;

  void handle_events(std::uint32_t events) override;
  // Reads once, and reports whatever is due to the handler, which may destroy the stream.
  void run_callbacks();
  void resume_paced_read();
  // Sends the queued output, or as much of it as one iteration allows.
  void flush_iteration_output();
  // Sends one turn's share of a client's output. The stream is not among the large senders.
  void flush_large_output();

 private:
  using Pieces = absl::InlinedVector<Bytes, 64>;

  enum class State : std::uint8_t { kConnecting, kOpen, kFailed, kClosed };
  // kRunning: the TLS handshake waits for a slot, or a worker processes its input. The stream reads
  // nothing meanwhile.
  enum class Pacing : std::uint8_t { kNone, kRequested, kDelayed };
  enum class HandshakeStep : std::uint8_t { kNone, kRunning, kDone };

  // Output of this iteration: buffer, or if that is empty, a range of the shared write buffer.
  struct Chunk {
    Buffer buffer;
    std::size_t position = 0;
    std::size_t size = 0;
  };

  void connect_to_candidates(Result<std::vector<SocketAddress>> candidates);
  void connect_to_next_candidate(int previous_error_number);
  void finish_connecting();

  void read_input();
  Result<> receive_plaintext(BufferBuilder& plaintext);
  // Returns false if an accepted connection must wait before it reads more of its handshake.
  bool acquire_handshake_slot();
  void release_handshake_slot();
  void handle_slot_granted() override;
  bool close_if_stalled() override;
  void start_handshake_step(Bytes records);
  void finish_handshake_step(HandshakeStep next_step);
  Result<> receive_bytes(BufferBuilder& output);
  void retain_input(BufferBuilder buffer, std::size_t consumed_size);

  void flush_output(std::size_t max_size = SIZE_MAX);
  // Removes and returns the new output that follows its first kept_size bytes.
  std::vector<Buffer> take_output_after(std::size_t kept_size);
  Bytes get_chunk_bytes(const Chunk& chunk) const;
  void send_plaintext();
  void send_encrypted();
  void send_backlog();
  // Returns how many bytes the kernel accepted.
  std::size_t send_pieces(const Pieces& pieces);
  void append_to_backlog(Buffer buffer);

  void mark_ready();
  void mark_unflushed();
  void mark_large_sender();
  void record_failure(Error error);

  LinuxNetwork& network_;
  StreamHandler& handler_;
  State state_ = State::kConnecting;
  Pacing pacing_ = Pacing::kNone;
  HandshakeStep handshake_step_ = HandshakeStep::kNone;
  // The handshake has sent a message, so a server has done its public-key operations.
  bool has_sent_handshake_ = false;
  bool is_urgent_ = false;
  bool is_in_ready_list_ = false;
  bool is_in_unflushed_list_ = false;
  bool is_in_sender_list_ = false;
  bool is_readable_ = false;
  bool is_writable_ = false;
  // The kernel reported the end of input, so a short read does not prove that nothing follows.
  bool has_hangup_ = false;
  bool is_paused_ = false;
  bool should_repeat_input_ = false;
  bool should_report_drained_ = false;
  std::vector<Chunk> new_output_;
  std::size_t new_output_size_ = 0;
  std::size_t backlog_size_ = 0;
  // What the running flush_output may still send.
  std::size_t send_budget_ = 0;
  // The duration of the finished handshake steps, and the start of the latest one.
  Duration handshake_delay_{};
  MonotonicTime handshake_step_start_;
  MonotonicTime slot_request_time_;
  LinuxSocket socket_;
  Address remote_address_;
  std::unique_ptr<Timer> resolution_timer_;
  std::vector<SocketAddress> candidates_;
  Error failure_;
};

}  // namespace vrlog::io
