#include "environment/endpoint.h"

#include "environment/simulated_loop.h"

namespace vrlog::environment {

Endpoint::Endpoint(Connection& connection)
    : connection_(connection), fabric_(connection.fabric), scheduler_(fabric_.get_scheduler()) {}

Endpoint& Endpoint::get_peer() const {
  return connection_.endpoints[this == connection_.endpoints.data() ? 1 : 0];
}

std::shared_ptr<Endpoint> Endpoint::share_endpoint() {
  return {connection_.shared_from_this(), this};
}

void Endpoint::start_handshake() { send_segment(SegmentKind::kOpen); }

void Endpoint::attach_handler(SimulatedLoop& loop, io::StreamHandler& handler) {
  loop_ = &loop;
  handler_ = &handler;
  process = &loop.get_process();
  if (is_closed_) abort_endpoint(ErrorCode::kUnavailable, "Closed by the death of its process");
  is_input_paused_ = true;
  set_input_paused(false);
  request_flush();
}

void Endpoint::detach_handler() {
  CHECK(is_closed_ || !is_in_input_callback_, "detach_socket was called inside handle_input");
  loop_ = nullptr;
  handler_ = nullptr;
  ++attachment_;
  is_flush_requested_ = false;
  is_input_requested_ = false;
}

void Endpoint::close_endpoint() {
  if (is_open()) {
    if (process->is_alive()) flush_output();
    if (machine->is_powered()) send_segment(SegmentKind::kClose);
  }
  is_closed_ = true;
  detach_handler();
  // A peer that waits for the window sends again, and receives a reset.
  unread_size_ = 0;
  get_peer().request_flush();
}

void Endpoint::abort_endpoint(ErrorCode code, std::string_view cause) {
  segments_.clear();
  if (close_reason_) return;
  close_reason_ = make_error(code, "address={}: {}", get_peer().address, cause).value();
  request_input();
}

void Endpoint::lose_power() {
  has_lost_power_ = true;
  segments_.resize(scheduler_.get_random().generate_between(0, segments_.size()));
}

void Endpoint::queue_output(Bytes bytes) {
  if (!is_open()) return;
  output_.insert(output_.end(), bytes.begin(), bytes.end());
  request_flush();
}

std::size_t Endpoint::get_used_window_size() const {
  return sent_size_ - delivered_size_ + get_peer().unread_size_;
}

bool Endpoint::has_blocked_output() const {
  return get_output_size() > 0 ||
         (is_awaiting_room_ && get_used_window_size() > fabric_.get_options().window_size / 2);
}

bool Endpoint::poll_writable() {
  is_awaiting_room_ = true;
  is_output_blocked_ = is_awaiting_room_ = has_blocked_output();
  return !is_output_blocked_;
}

void Endpoint::request_flush() {
  if (get_output_size() == 0 && !is_awaiting_room_) return;
  if (loop_ == nullptr || is_flush_requested_) return;
  is_flush_requested_ = true;
  loop_->defer_output([self = share_endpoint(), attachment = attachment_] {
    if (self->attachment_ == attachment) self->flush_output();
  });
}

void Endpoint::flush_output() {
  is_flush_requested_ = false;
  if (!is_open()) return;
  const NetworkOptions& options = fabric_.get_options();
  const std::size_t used_size = get_used_window_size();
  std::size_t size =
      std::min(get_output_size(), options.window_size - std::min(options.window_size, used_size));
  if (size > 0) {
    const std::optional<Buffer> replacement = fabric_.report_transmission(
        {connection_.id, connection_.kind, this == connection_.endpoints.data(), address,
         get_peer().address, Bytes(output_).subspan(sent_size_, size)});
    if (replacement) {
      const Bytes bytes = *replacement;
      const auto start = output_.begin() + static_cast<std::ptrdiff_t>(sent_size_);
      output_.insert(output_.erase(start, start + static_cast<std::ptrdiff_t>(size)), bytes.begin(),
                     bytes.end());
      size = bytes.size();
    }
  }
  sent_size_ += size;
  for (Random& random = scheduler_.get_random(); size > 0;) {
    const bool is_fragment = random.generate_bool(options.fragment_probability);
    const std::size_t segment_size = is_fragment ? random.generate_between(1, size) : size;
    send_segment(SegmentKind::kData, segment_size);
    size -= segment_size;
  }
  const bool was_blocked = std::exchange(is_output_blocked_, has_blocked_output());
  if (!was_blocked || is_output_blocked_ || loop_ == nullptr) return;
  loop_->post_task([self = share_endpoint(), attachment = attachment_] {
    if (self->attachment_ != attachment) return;
    // Output that was queued in the meantime postpones the notification.
    self->is_output_blocked_ = self->has_blocked_output();
    if (!self->is_output_blocked_) self->handler_->handle_output_drained();
  });
}

void Endpoint::send_segment(SegmentKind kind, std::size_t size) {
  constexpr int kHandshakeSegmentCount = 3;
  Duration latency = scheduler_.get_random().generate_delay(fabric_.get_options().latency);
  if (machine != nullptr && get_peer().machine != nullptr) {
    latency += machine->generate_link_latency(size, true);
    latency += get_peer().machine->generate_link_latency(size, false);
  }
  if (kind == SegmentKind::kOpen) latency *= kHandshakeSegmentCount;
  segments_.push_back({kind, size, scheduler_.get_elapsed_time() + latency});
  schedule_delivery(latency);
}

void Endpoint::schedule_delivery(Duration delay) {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  scheduler_.schedule_event(delay, [self = share_endpoint()] { self->deliver_segment(); });
}

void Endpoint::deliver_segment() {
  is_delivery_scheduled_ = false;
  if (segments_.empty()) return;
  const Segment segment = segments_.front();
  Endpoint& peer = get_peer();
  if (!fabric_.can_reach(machine, peer.machine) ||
      (segment.kind == SegmentKind::kOpen && !fabric_.can_reach(peer.machine, machine))) {
    return retransmit_segment();
  }
  if (scheduler_.get_random().generate_bool(fabric_.get_options().reset_probability)) {
    return fabric_.reset_connection(connection_.id);
  }
  segments_.pop_front();
  peer.receive_segment(segment.kind, Bytes(output_).subspan(delivered_size_, segment.size));
  delivered_size_ += segment.size;
  if (2 * delivered_size_ >= output_.size()) {
    output_.erase(output_.begin(), output_.begin() + delivered_size_);
    sent_size_ -= std::exchange(delivered_size_, 0);
  }
  if (segments_.empty()) return;
  schedule_delivery(segments_.front().arrival_time - scheduler_.get_elapsed_time());
}

void Endpoint::retransmit_segment() {
  const NetworkOptions& options = fabric_.get_options();
  const Duration age = scheduler_.get_elapsed_time() - segments_.front().arrival_time;
  if (has_lost_power_ || age >= options.retransmission_timeout) {
    return abort_endpoint(ErrorCode::kTimeout, "Connection timed out");
  }
  schedule_delivery(scheduler_.get_random().generate_delay(options.retransmission_delay));
}

void Endpoint::receive_segment(SegmentKind kind, Bytes bytes) {
  switch (kind) {
    case SegmentKind::kOpen:
      return accept_connection();
    case SegmentKind::kData:
      if (!is_open()) return send_segment(SegmentKind::kReset);
      input_.insert(input_.end(), bytes.begin(), bytes.end());
      unread_size_ += bytes.size();
      return request_input();
    case SegmentKind::kClose:
      return abort_endpoint(ErrorCode::kUnavailable, "Connection closed by peer");
    case SegmentKind::kReset:
      return abort_endpoint(ErrorCode::kUnavailable, "Connection reset by peer");
    case SegmentKind::kRefusal:
      return abort_endpoint(ErrorCode::kUnavailable, "Connection refused");
  }
}

void Endpoint::accept_connection() {
  const std::shared_ptr<Acceptor> acceptor = fabric_.find_acceptor(address);
  if (!acceptor) {
    is_closed_ = true;
    return send_segment(SegmentKind::kRefusal);
  }
  process = &acceptor->loop.get_process();
  acceptor->loop.post_task(
      [listener = std::weak_ptr(acceptor), socket = make_socket(share_endpoint())]() mutable {
        if (const auto current = listener.lock()) current->on_accept(std::move(socket));
      });
}

void Endpoint::set_input_paused(bool is_paused) {
  if (!std::exchange(is_input_paused_, is_paused) || is_paused) return;
  should_repeat_input_ = true;
  request_input();
}

void Endpoint::request_input() {
  if (loop_ == nullptr || is_input_paused_ || is_input_requested_) return;
  is_input_requested_ = true;
  loop_->post_task([self = share_endpoint(), attachment = attachment_] {
    if (self->attachment_ == attachment) self->dispatch_input();
  });
}

void Endpoint::dispatch_input() {
  is_input_requested_ = false;
  if (is_input_paused_) return;
  const bool has_input = unread_size_ > 0 || (should_repeat_input_ && !input_.empty());
  unread_size_ = 0;
  should_repeat_input_ = false;
  if (has_input) {
    get_peer().request_flush();
    is_in_input_callback_ = true;
    const std::size_t consumed_size = handler_->handle_input(input_);
    is_in_input_callback_ = false;
    CHECK(consumed_size <= input_.size(), "consumed_size={} input_size={}", consumed_size,
          input_.size());
    input_.erase(input_.begin(), input_.begin() + consumed_size);
  }
  if (!close_reason_ || handler_ == nullptr || is_input_paused_ || is_input_requested_) return;
  io::StreamHandler& handler = *handler_;
  detach_handler();
  handler.handle_close(*close_reason_);
}

}  // namespace vrlog::environment
