#include "io/linux/linux_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <climits>
#include <cstring>

#include "base/node_problem.h"

namespace vrlog::io {
namespace {

constexpr std::uint32_t kStreamEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr std::size_t kMaxReadSize = std::size_t{256} << 10U;
// A stream with this much unconsumed input reads on in the same buffer instead of copying it.
constexpr std::size_t kLargeInputSize = std::size_t{64} << 10U;
// Copying a smaller buffer costs less than another iovec.
constexpr std::size_t kMinSharedOutputSize = 1024;
// The most bytes that a client's stream sends in one iteration. A fast reader would otherwise keep
// the thread copying a large response for milliseconds.
constexpr std::size_t kMaxClientSendSize = std::size_t{256} << 10U;
// A client's output up to this size never waits for the large outputs of other clients.
constexpr std::size_t kMaxSmallSendSize = std::size_t{32} << 10U;
// A handshake that has waited longer yields to newer ones. Otherwise, in a long burst, each would
// start just before its client's timeout, and none would finish.
constexpr Duration kMaxHandshakeWait = 500ms;
// A lookup that takes longer is not awaited if an earlier one has an answer.
constexpr Duration kMaxLookupDelay = 20ms;

tl::unexpected<Error> make_close_error(const Address& address) {
  return make_error(ErrorCode::kUnavailable, "{} closed the connection", address);
}

}  // namespace

LinuxStream::LinuxStream(LinuxNetwork& network, LinuxSocket socket, StreamHandler& handler)
    : EventTarget(network.poller_),
      network_(network),
      handler_(handler),
      has_sent_handshake_(socket.tls && socket.tls->has_output()),
      socket_(std::move(socket)) {
  for (const Buffer& buffer : socket_.output) backlog_size_ += buffer.size();
}

LinuxStream::~LinuxStream() {
  release_handshake_slot();
  if (state_ != State::kOpen) return;
  if (socket_.tls) socket_.tls->request_close();
  is_writable_ = true;
  flush_output();
}

void LinuxStream::start_connected() {
  remote_address_ = get_peer_address(socket_.descriptor.get());
  state_ = State::kOpen;
  is_writable_ = true;
  is_readable_ = socket_.tls && socket_.tls->has_ended();
  should_repeat_input_ = true;
  mark_ready();
  mark_unflushed();
  if (Result<> result = subscribe_events(socket_.descriptor.get(), kStreamEvents); !result) {
    record_failure(std::move(result.error()));
  }
}

void LinuxStream::start_connecting(const Address& address) {
  remote_address_ = address;
  if (auto candidates = resolve_address(address, Resolution::kNumericOnly)) {
    return connect_to_candidates(std::move(candidates));
  }
  resolution_timer_ = network_.loop_.create_timer([this] {
    auto candidates = get_host_resolver().find_last_answer(remote_address_);
    if (!candidates.empty()) connect_to_candidates(std::move(candidates));
  });
  resolution_timer_->start_timer(kMaxLookupDelay);
  get_host_resolver().start_lookup(
      address, &network_.workers_, [&network = network_, token = get_token()](auto candidates) {
        network.loop_.post_task([&network, token, candidates = std::move(candidates)] {
          auto* stream = static_cast<LinuxStream*>(network.poller_.find_target(token));
          if (stream != nullptr && stream->is_resolving())
            stream->connect_to_candidates(candidates);
        });
      });
}

void LinuxStream::connect_to_candidates(Result<std::vector<SocketAddress>> candidates) {
  resolution_timer_.reset();
  if (state_ != State::kConnecting) return;
  if (!candidates) return record_failure(std::move(candidates.error()));
  candidates_ = *std::move(candidates);
  connect_to_next_candidate(0);
}

void LinuxStream::connect_to_next_candidate(int previous_error_number) {
  if (candidates_.empty()) {
    return record_failure(
        make_system_error("connect to", fmt::format("{}", remote_address_), previous_error_number)
            .value());
  }
  SocketAddress candidate = candidates_.front();
  candidates_.erase(candidates_.begin());
  Result<Descriptor> descriptor = open_tcp_socket(candidate);
  if (!descriptor) return record_failure(std::move(descriptor.error()));
  if (::connect(descriptor->get(), candidate.get_pointer(), candidate.size) != 0 &&
      errno != EINPROGRESS) {
    const int error_number = errno;
    // For IPv6 the same error usually means that the machine has no such address.
    if (error_number == EADDRNOTAVAIL && candidate.storage.ss_family == AF_INET) {
      record_process_problem(
          NodeProblem::kPorts,
          "it has no local port for a connection; widen net.ipv4.ip_local_port_range");
    }
    // The first error is the most relevant: later candidates are often unroutable IPv6 addresses.
    return connect_to_next_candidate(previous_error_number != 0 ? previous_error_number
                                                                : error_number);
  }
  socket_.descriptor = *std::move(descriptor);
  if (Result<> result = subscribe_events(socket_.descriptor.get(), kStreamEvents); !result) {
    record_failure(std::move(result.error()));
  }
}

void LinuxStream::finish_connecting() {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(socket_.descriptor.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    unsubscribe_events(socket_.descriptor.get());
    return connect_to_next_candidate(error_number);
  }
  candidates_ = {};
  state_ = State::kOpen;
  mark_unflushed();
}

void LinuxStream::write_bytes(Bytes bytes) {
  if (bytes.empty()) return;
  BufferBuilder& shared = network_.write_buffer_;
  if (new_output_.empty() || !new_output_.back().buffer.empty() ||
      new_output_.back().position + new_output_.back().size != shared.size()) {
    new_output_.push_back({.position = shared.size()});
  }
  shared.append(bytes);
  new_output_.back().size += bytes.size();
  new_output_size_ += bytes.size();
  mark_unflushed();
}

void LinuxStream::write_buffer(Buffer buffer) {
  if (buffer.size() < kMinSharedOutputSize) return write_bytes(buffer);
  new_output_size_ += buffer.size();
  new_output_.push_back({.buffer = std::move(buffer)});
  mark_unflushed();
}

std::size_t LinuxStream::measure_undelivered_size() const {
  int socket_size = 0;
  ::ioctl(socket_.descriptor.get(), SIOCOUTQ, &socket_size);
  return get_queued_output_size() + socket_size;
}

bool LinuxStream::poll_writable() {
  if (get_queued_output_size() == 0) {
    // Like a refused send, a poll that finds no room makes the kernel raise EPOLLOUT later.
    pollfd request{.fd = socket_.descriptor.get(), .events = POLLOUT};
    if (::poll(&request, 1, 0) != 0) return true;
    is_writable_ = false;
  }
  should_report_drained_ = true;
  return false;
}

void LinuxStream::set_input_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused || is_paused) return;
  should_repeat_input_ = true;
  mark_ready();
}

bool LinuxStream::has_peer_closed() const {
  pollfd request{.fd = socket_.descriptor.get(), .events = POLLRDHUP};
  return state_ == State::kFailed || state_ == State::kClosed || ::poll(&request, 1, 0) > 0;
}

bool LinuxStream::has_unread_input() const {
  int size = 0;
  ::ioctl(socket_.descriptor.get(), SIOCINQ, &size);
  return size > 0;
}

Duration LinuxStream::measure_connection_age() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket_.descriptor.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // tcpi_last_data_sent starts at the end of the handshake, and counts whole ticks of the kernel.
  timespec tick{};
  ::clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
  // The peer can send once it has a SYN-ACK, which is repeated after 1 s, 3 s, 7 s and so on.
  const Duration handshake_duration = info.tcpi_total_retrans == 0
                                          ? info.tcpi_rtt * 1us
                                          : (2U << std::min(info.tcpi_total_retrans, 8U)) * 1s;
  return handshake_duration + (info.tcpi_last_data_sent * 1ms) + (tick.tv_nsec * 1ns);
}

Duration LinuxStream::get_handshake_delay() const {
  if (handshake_step_ != HandshakeStep::kRunning) return handshake_delay_;
  return handshake_delay_ + (network_.loop_.get_monotonic_time() - handshake_step_start_);
}

std::optional<std::string> LinuxStream::get_certificate_name() const {
  return socket_.tls ? socket_.tls->get_certificate_name() : std::nullopt;
}

std::unique_ptr<Socket> LinuxStream::detach_socket() {
  release_handshake_slot();
  // The session keeps an error for the next owner.
  if (handshake_step_ != HandshakeStep::kNone)
    std::ignore = socket_.tls->decrypt_input({}, socket_.input);
  flush_output();
  unsubscribe_events(socket_.descriptor.get());
  // The next owner must see the failure too.
  if (state_ != State::kOpen) ::shutdown(socket_.descriptor.get(), SHUT_RDWR);
  state_ = State::kClosed;
  backlog_size_ = 0;
  return std::make_unique<LinuxSocket>(std::move(socket_));
}

void LinuxStream::handle_events(std::uint32_t events) {
  if (state_ == State::kConnecting) finish_connecting();
  if (state_ != State::kOpen) return;
  has_hangup_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if (has_hangup_ || (events & EPOLLIN) != 0) {
    is_readable_ = true;
    if (!is_paused_) mark_ready();
  }
  if (has_hangup_ || (events & EPOLLOUT) != 0) {
    is_writable_ = true;
    if (backlog_size_ > 0) {
      mark_unflushed();
    } else if (should_report_drained_) {
      mark_ready();
    }
  }
}

void LinuxStream::run_callbacks() {
  is_in_ready_list_ = false;
  if (state_ == State::kFailed) {
    state_ = State::kClosed;
    return handler_.handle_close(std::exchange(failure_, {}));
  }
  if (state_ != State::kOpen) return;
  if (should_report_drained_ && get_queued_output_size() == 0) {
    should_report_drained_ = false;
    const Poller& poller = network_.poller_;
    const Token token = get_token();
    handler_.handle_output_drained();
    if (poller.find_target(token) == nullptr || state_ != State::kOpen) return;
  }
  if (handshake_step_ == HandshakeStep::kRunning && has_hangup_ && !has_sent_handshake_) {
    // The client has timed out, and its retry is probably in the same queue.
    return record_failure(make_close_error(remote_address_).value());
  }
  if (is_paused_ || handshake_step_ == HandshakeStep::kRunning) return;
  if (is_readable_ && pacing_ == Pacing::kRequested)
    pacing_ = network_.read_pacer_.admit_read(get_token()) ? Pacing::kNone : Pacing::kDelayed;
  if (pacing_ != Pacing::kDelayed && (is_readable_ || should_repeat_input_)) read_input();
}

void LinuxStream::resume_paced_read() {
  pacing_ = Pacing::kNone;
  mark_ready();
}

void LinuxStream::read_input() {
  // The buffer is local, so it stays valid if the handler destroys the stream.
  BufferBuilder buffer = std::move(socket_.input);
  if (buffer.size() < kLargeInputSize) {
    network_.read_buffer_.reserve(kLargeInputSize + kMaxReadSize);
    network_.read_buffer_.append(buffer);
    buffer = std::move(network_.read_buffer_);
  }
  // Retained input goes first, so a handler that pauses often does not accumulate more of it.
  const std::size_t retained_size = buffer.size();
  const bool is_repeat = std::exchange(should_repeat_input_, false) && retained_size > 0;
  Result<> result;
  if (is_readable_ && !is_repeat) result = receive_plaintext(buffer);

  std::size_t consumed_size = 0;
  if (is_repeat || buffer.size() > retained_size) {
    const Poller& poller = network_.poller_;
    const Token token = get_token();
    consumed_size = handler_.handle_input(buffer);
    if (poller.find_target(token) == nullptr) return;
    is_urgent_ = handler_.is_input_urgent();
  }
  retain_input(std::move(buffer), consumed_size);
  if (!result && is_paused_) {
    // The handler gets the input that precedes the end of the TLS session first.
    is_readable_ = true;
  } else if (!result) {
    if (socket_.tls && socket_.tls->has_ended()) socket_.tls->request_close();
    flush_output();
    record_failure(std::move(result.error()));
  } else if (is_readable_ && !is_paused_) {
    mark_ready();
  }
}

Result<> LinuxStream::receive_plaintext(BufferBuilder& plaintext) {
  if (!socket_.tls) return receive_bytes(plaintext);
  BufferBuilder& records = network_.record_buffer_;
  records.truncate(0);
  if (handshake_step_ == HandshakeStep::kDone) {
    handshake_step_ = HandshakeStep::kNone;
  } else if (!socket_.tls->has_ended()) {
    if (!acquire_handshake_slot()) return {};
    TRY(receive_bytes(records));
    if (socket_.tls->get_handshake() && !records.empty()) {
      start_handshake_step(records);
      return {};
    }
  }
  Result<> result = socket_.tls->decrypt_input(records, plaintext);
  if (!socket_.tls->get_handshake()) release_handshake_slot();
  has_sent_handshake_ |= socket_.tls->has_output();
  // A peer that requests key updates and reads nothing must not grow the backlog.
  if (socket_.tls->has_output() && backlog_size_ == 0) mark_unflushed();
  return result;
}

bool LinuxStream::acquire_handshake_slot() {
  HandshakeLimiter& limiter = network_.get_handshake_limiter(socket_.kind);
  if (!socket_.tls->get_handshake() || !socket_.tls->is_server() || limiter.has_slot(*this))
    return true;
  slot_request_time_ = handshake_step_start_ = network_.loop_.get_monotonic_time();
  if (limiter.acquire_slot(*this)) return true;
  handshake_step_ = HandshakeStep::kRunning;
  return false;
}

void LinuxStream::release_handshake_slot() {
  network_.get_handshake_limiter(socket_.kind).remove_participant(*this);
}

void LinuxStream::handle_slot_granted() { finish_handshake_step(HandshakeStep::kNone); }

bool LinuxStream::close_if_stalled() {
  const Duration peer_delay =
      network_.loop_.get_monotonic_time() - slot_request_time_ - handshake_delay_;
  if (handshake_step_ != HandshakeStep::kNone || peer_delay < HandshakeLimiter::kMaxPeerDelay ||
      has_unread_input()) {
    return false;
  }
  record_failure({ErrorCode::kTimeout, "the TLS handshake stalled while others waited"});
  return true;
}

void LinuxStream::finish_handshake_step(HandshakeStep next_step) {
  handshake_delay_ = get_handshake_delay();
  handshake_step_ = next_step;
  handle_events(EPOLLIN);
}

void LinuxStream::start_handshake_step(Bytes records) {
  handshake_step_ = HandshakeStep::kRunning;
  handshake_step_start_ = network_.loop_.get_monotonic_time();
  socket_.tls->get_handshake()->add_input(records);
  const auto resume_input = [&poller = network_.poller_, token = get_token()] {
    if (auto* stream = static_cast<LinuxStream*>(poller.find_target(token)))
      stream->finish_handshake_step(HandshakeStep::kDone);
  };
  WorkerPool& pool = network_.workers_.select_handshake_pool(socket_.kind);
  // A connection that is closed while it waits costs nothing more.
  Task step = [&loop = network_.loop_, resume_input,
               weak_handshake = std::weak_ptr(socket_.tls->get_handshake())] {
    if (const auto handshake = weak_handshake.lock()) handshake->process_input();
    loop.post_task(resume_input);
  };
  if (socket_.kind != StreamKind::kPeer)
    step = network_.workers_.client_handshakes.guard_task(std::move(step));
  // In a burst, each handshake completes before later ones start.
  has_sent_handshake_
      ? pool.enqueue_urgent_task(std::move(step))
      : pool.enqueue_task(std::move(step), handshake_step_start_ + kMaxHandshakeWait);
}

Result<> LinuxStream::receive_bytes(BufferBuilder& output) {
  const std::size_t start = output.size();
  const std::size_t read_size = std::min(kMaxReadSize, handler_.get_read_limit());
  const ssize_t count = ::recv(socket_.descriptor.get(), output.extend(read_size), read_size, 0);
  const int error_number = errno;
  output.truncate(start + std::max<ssize_t>(count, 0));
  network_.client_send_budget_ += output.size() - start;
  is_readable_ = count > 0 && (has_hangup_ || std::cmp_equal(count, read_size));
  if (count > 0 || (count < 0 && error_number == EAGAIN)) return {};
  if (count < 0)
    return make_system_error("read from", fmt::format("{}", remote_address_), error_number);
  return make_close_error(remote_address_);
}

void LinuxStream::retain_input(BufferBuilder buffer, std::size_t consumed_size) {
  CHECK(consumed_size <= buffer.size(), "consumed_size={} size={}", consumed_size, buffer.size());
  const Bytes remainder = Bytes(buffer).subspan(consumed_size);
  if (remainder.size() >= kLargeInputSize) {
    if (consumed_size > 0) std::memmove(buffer.data(), remainder.data(), remainder.size());
    buffer.truncate(remainder.size());
    socket_.input = std::move(buffer);
    return;
  }
  if (!remainder.empty()) socket_.input.append(remainder);
  if (buffer.size() > LinuxNetwork::kMaxRetainedBufferSize) return;
  buffer.truncate(0);
  network_.read_buffer_ = std::move(buffer);
}

void LinuxStream::flush_iteration_output() {
  if (socket_.kind != StreamKind::kClient || get_queued_output_size() <= kMaxSmallSendSize) {
    flush_output();
  } else if (network_.large_senders_.empty() && network_.client_send_budget_ > 0) {
    flush_large_output();
  } else {
    flush_output(0);
  }
}

void LinuxStream::flush_large_output() {
  is_in_sender_list_ = false;
  std::size_t& budget = network_.client_send_budget_;
  budget -= std::min({budget, get_queued_output_size(), kMaxClientSendSize});
  flush_output(kMaxClientSendSize);
}

void LinuxStream::flush_output(std::size_t max_size) {
  send_budget_ = max_size;
  is_in_unflushed_list_ = false;
  std::vector<Buffer> postponed;
  if (state_ == State::kConnecting || state_ == State::kOpen) {
    send_backlog();
    if (socket_.tls) {
      if (new_output_size_ > max_size) postponed = take_output_after(max_size);
      send_encrypted();
    } else {
      send_plaintext();
    }
    if (backlog_size_ == 0 && should_report_drained_) mark_ready();
    // A socket that stays writable gets no further event.
    if (backlog_size_ > 0 && is_writable_) mark_large_sender();
  }
  new_output_.clear();
  new_output_size_ = 0;
  for (Buffer& buffer : postponed) {
    new_output_size_ += buffer.size();
    new_output_.push_back({.buffer = std::move(buffer)});
    should_report_drained_ = true;
    mark_large_sender();
  }
}

std::vector<Buffer> LinuxStream::take_output_after(std::size_t kept_size) {
  std::vector<Buffer> rest;
  for (Chunk& chunk : new_output_) {
    const Bytes bytes = get_chunk_bytes(chunk);
    const std::size_t size = std::min(kept_size, bytes.size());
    kept_size -= size;
    if (size == bytes.size()) continue;
    const Buffer buffer = chunk.buffer.empty() ? Buffer::copy_from(bytes) : chunk.buffer;
    rest.push_back(buffer.slice(size, bytes.size() - size));
    chunk = {.buffer = buffer.slice(0, size)};
  }
  return rest;
}

Bytes LinuxStream::get_chunk_bytes(const Chunk& chunk) const {
  if (!chunk.buffer.empty()) return chunk.buffer;
  return Bytes(network_.write_buffer_).subspan(chunk.position, chunk.size);
}

void LinuxStream::send_plaintext() {
  Pieces pieces;
  for (const Chunk& chunk : new_output_) pieces.push_back(get_chunk_bytes(chunk));
  std::size_t sent_size = send_pieces(pieces);
  if (sent_size == new_output_size_) return;
  for (const Chunk& chunk : new_output_) {
    const Bytes bytes = get_chunk_bytes(chunk);
    const std::size_t skipped_size = std::min(sent_size, bytes.size());
    sent_size -= skipped_size;
    append_to_backlog(chunk.buffer.empty()
                          ? Buffer::copy_from(bytes.subspan(skipped_size))
                          : chunk.buffer.slice(skipped_size, bytes.size() - skipped_size));
  }
}

void LinuxStream::send_encrypted() {
  Pieces pieces;
  for (const Chunk& chunk : new_output_) pieces.push_back(get_chunk_bytes(chunk));
  network_.record_buffer_.truncate(0);
  socket_.tls->encrypt_output({pieces.data(), pieces.size()}, network_.record_buffer_);
  const Bytes records = network_.record_buffer_;
  if (records.empty()) return;
  append_to_backlog(Buffer::copy_from(records.subspan(send_pieces({records}))));
}

void LinuxStream::send_backlog() {
  while (is_writable_ && send_budget_ > 0 && backlog_size_ > 0) {
    Pieces pieces;
    for (const Buffer& buffer : socket_.output) {
      if (pieces.size() == IOV_MAX) break;
      pieces.emplace_back(buffer);
    }
    std::size_t sent_size = send_pieces(pieces);
    backlog_size_ -= sent_size;
    while (sent_size > 0) {
      Buffer& first = socket_.output.front();
      const std::size_t size = std::min(sent_size, first.size());
      sent_size -= size;
      first = first.slice(size, first.size() - size);
      if (first.empty()) socket_.output.pop_front();
    }
  }
}

std::size_t LinuxStream::send_pieces(const Pieces& pieces) {
  std::size_t sent_size = 0;
  for (std::size_t index = 0; is_writable_ && send_budget_ > 0 && index < pieces.size();) {
    std::array<iovec, IOV_MAX> vectors;
    msghdr message{.msg_iov = vectors.data()};
    std::size_t size = 0;
    while (index < pieces.size() && message.msg_iovlen < vectors.size() && size < send_budget_) {
      const Bytes piece = pieces[index++];
      const std::size_t length = std::min(piece.size(), send_budget_ - size);
      vectors[message.msg_iovlen++] = {const_cast<std::uint8_t*>(piece.data()), length};
      size += length;
    }
    send_budget_ -= size;
    const int descriptor = socket_.descriptor.get();
    const ssize_t count = message.msg_iovlen == 1
                              ? ::send(descriptor, vectors[0].iov_base, size, MSG_NOSIGNAL)
                              : ::sendmsg(descriptor, &message, MSG_NOSIGNAL);
    if (const int error_number = errno; count < 0 && error_number != EAGAIN) {
      record_failure(
          make_system_error("write to", fmt::format("{}", remote_address_), error_number).value());
    }
    is_writable_ = std::cmp_equal(count, size);
    sent_size += std::max<ssize_t>(count, 0);
  }
  return sent_size;
}

void LinuxStream::append_to_backlog(Buffer buffer) {
  if (buffer.empty()) return;
  should_report_drained_ = true;
  backlog_size_ += buffer.size();
  socket_.output.push_back(std::move(buffer));
}

void LinuxStream::mark_ready() {
  if (std::exchange(is_in_ready_list_, true)) return;
  LinuxNetwork::WorkLists& lists = network_.get_work_lists(socket_.kind);
  (is_urgent_ ? lists.urgent : lists.ready).push_back(get_token());
}

void LinuxStream::mark_unflushed() {
  if (std::exchange(is_in_unflushed_list_, true)) return;
  network_.get_work_lists(socket_.kind).unflushed.push_back(get_token());
}

void LinuxStream::mark_large_sender() {
  if (!std::exchange(is_in_sender_list_, true)) network_.large_senders_.push_back(get_token());
}

void LinuxStream::record_failure(Error error) {
  if (state_ == State::kFailed || state_ == State::kClosed) return;
  state_ = State::kFailed;
  failure_ = std::move(error);
  mark_ready();
}

}  // namespace vrlog::io
