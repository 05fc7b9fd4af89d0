#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/function.h"
#include "base/result.h"
#include "base/time.h"

// Byte streams. No callback is ever invoked from inside the call that registers or causes it.
namespace vrlog::io {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("host", self.host);
    field("port", self.port);
  }
};

// Selects the TLS settings of a connection. The Network applies them; a Stream carries plaintext.
enum class StreamKind : std::uint8_t { kClient, kPeer };

class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Receives all unconsumed input, and returns how many leading bytes it consumed. The stream keeps
  // the remainder and passes it again with the next input. input is valid only during the call.
  virtual std::size_t handle_input(Bytes input) = 0;
  // Limits the next read from the socket, so that a handler that lacks memory can pause early.
  virtual std::size_t get_read_limit() const { return SIZE_MAX; }
  // Called after handle_input: whether the client probably holds back requests. A loop with more
  // ready streams than it reads in one iteration prefers the next input of such a stream.
  virtual bool is_input_urgent() const { return false; }
  // The output queue became empty after the socket had refused some of it, or after
  // Stream::poll_writable had returned false.
  virtual void handle_output_drained() {}
  // The peer closed or reset the connection, or it failed. No other callback follows.
  virtual void handle_close(const Error& reason) = 0;
};

// A connection that belongs to no event loop, with its unconsumed input and unsent output.
// It may be passed to another thread. Destroying it closes the connection.
class Socket {
 public:
  virtual ~Socket() = default;
};

// A connection on one event loop. Destroying it sends what the socket accepts without blocking,
// closes it and ends its callbacks, and is allowed inside them.
class Stream {
 public:
  virtual ~Stream() = default;

  // Queue output. All output of one event-loop iteration is sent together at its end.
  virtual void write_bytes(Bytes bytes) = 0;
  virtual void write_buffer(Buffer buffer) = 0;
  virtual std::size_t get_queued_output_size() const = 0;
  // The queued output, and what the socket holds without an acknowledgement from the peer's
  // machine. It costs a system call.
  virtual std::size_t measure_undelivered_size() const = 0;
  // Whether no output is queued and the socket has room for more. If not, handle_output_drained
  // follows when that may have changed. It can cost a system call.
  virtual bool poll_writable() = 0;

  // Resuming passes any unconsumed input to the handler again, even if nothing more arrives.
  virtual void set_input_paused(bool is_paused) = 0;
  // The next read from the socket may be delayed by up to 10 ms while many streams ask for this.
  virtual void pace_next_read() {}

  // Whether the peer's close or reset has reached this machine, even behind unread input. It costs
  // a system call.
  virtual bool has_peer_closed() const = 0;
  // Whether input has reached this machine that the handler has not seen. It costs a system call.
  virtual bool has_unread_input() const { return false; }

  // Whether the stream still waits for the address of its host. The resolver limits that time.
  virtual bool is_resolving() const { return false; }
  // The total time for which the TLS handshake has waited for this process's worker threads.
  virtual Duration get_handshake_delay() const { return {}; }
  // Returns an upper bound on the time since the peer connected, provided that nothing was sent to
  // it yet. It costs a system call.
  virtual Duration measure_connection_age() const { return {}; }
  virtual Address get_remote_address() const = 0;
  // The common name of the peer's verified certificate. It is set before the first input.
  virtual std::optional<std::string> get_certificate_name() const = 0;

  // Ends the callbacks and returns the connection. Not allowed inside handle_input.
  virtual std::unique_ptr<Socket> detach_socket() = 0;
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Network {
 public:
  using AcceptCallback = Function<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen_on(const Address& address, StreamKind kind,
                                                      AcceptCallback on_accept) = 0;
  // The stream accepts output at once. A failure to connect is reported through handle_close, with
  // kUnavailable if the host refused or reset the connection.
  virtual std::unique_ptr<Stream> connect_to(const Address& address, StreamKind kind,
                                             StreamHandler& handler) = 0;
  virtual std::unique_ptr<Stream> attach_socket(std::unique_ptr<Socket> socket,
                                                StreamHandler& handler) = 0;
};

}  // namespace vrlog::io

template <>
struct fmt::formatter<vrlog::io::Address> : fmt::formatter<fmt::string_view> {
  static auto format(const vrlog::io::Address& address, format_context& context) {
    const bool is_ipv6 = address.host.find(':') != std::string::npos;
    return fmt::format_to(context.out(), fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), address.host,
                          address.port);
  }
};
