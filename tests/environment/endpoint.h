#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "environment/fabric.h"

namespace vrlog::environment {

// One end of a TCP connection: the kernel's socket and the queues of the stream above it.
class Endpoint {
 public:
  explicit Endpoint(Connection& connection);

  Endpoint& get_peer() const;
  bool is_open() const { return !is_closed_ && !close_reason_; }

  void start_handshake();
  void attach_handler(SimulatedLoop& loop, io::StreamHandler& handler);
  void detach_handler();
  void queue_output(Bytes bytes);
  std::size_t get_output_size() const { return output_.size() - sent_size_; }
  std::size_t get_used_window_size() const;
  // As on Linux, a socket is writable while at least half of its window is free.
  bool poll_writable();
  void set_input_paused(bool is_paused);
  bool has_unread_input() const { return unread_size_ > 0; }

  // Sends what the window admits, followed by the end of the stream.
  void close_endpoint();
  // Drops the segments in flight and reports the error to the handler.
  void abort_endpoint(ErrorCode code, std::string_view cause);
  // Keeps a random prefix of the data in flight, without retransmission or the end of the stream.
  void lose_power();

  io::Address address;
  // Null for an unknown host.
  Machine* machine = nullptr;
  // Null until the connection is accepted.
  Process* process = nullptr;

 private:
  enum class SegmentKind : std::uint8_t { kOpen, kData, kClose, kReset, kRefusal };

  struct Segment {
    SegmentKind kind;
    std::size_t size;
    Duration arrival_time;
  };

  std::shared_ptr<Endpoint> share_endpoint();
  bool has_blocked_output() const;
  void request_flush();
  void flush_output();
  void send_segment(SegmentKind kind, std::size_t size = 0);
  void schedule_delivery(Duration delay);
  void deliver_segment();
  void retransmit_segment();
  void receive_segment(SegmentKind kind, Bytes bytes);
  void accept_connection();
  void request_input();
  void dispatch_input();

  Connection& connection_;
  Fabric& fabric_;
  Scheduler& scheduler_;
  SimulatedLoop* loop_ = nullptr;
  io::StreamHandler* handler_ = nullptr;
  // Changes with loop_, and cancels the tasks that were queued on the previous loop.
  std::uint32_t attachment_ = 0;

  // Delivered up to delivered_size_, in flight up to sent_size_, and queued beyond.
  std::vector<std::uint8_t> output_;
  std::size_t delivered_size_ = 0;
  std::size_t sent_size_ = 0;
  std::deque<Segment> segments_;
  bool is_flush_requested_ = false;
  bool is_output_blocked_ = false;
  // The latest poll_writable returned false.
  bool is_awaiting_room_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_lost_power_ = false;

  // The handler has not yet seen the last unread_size_ bytes.
  std::vector<std::uint8_t> input_;
  std::size_t unread_size_ = 0;
  bool should_repeat_input_ = false;
  bool is_input_requested_ = false;
  bool is_input_paused_ = false;
  bool is_in_input_callback_ = false;

  bool is_closed_ = false;
  std::optional<Error> close_reason_;
};

struct Connection : std::enable_shared_from_this<Connection> {
  Connection(Fabric& fabric, std::uint64_t id, io::StreamKind kind)
      : fabric(fabric), id(id), kind(kind) {}
  ~Connection() { fabric.remove_connection(id); }

  Fabric& fabric;
  std::uint64_t id;
  io::StreamKind kind;
  // The initiator, then the responder.
  std::array<Endpoint, 2> endpoints{Endpoint(*this), Endpoint(*this)};
};

}  // namespace vrlog::environment
