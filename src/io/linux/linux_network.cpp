#include "io/linux/linux_network.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/log.h"
#include "io/linux/descriptor_budget.h"
#include "io/linux/linux_stream.h"
#include "io/linux/listener_table.h"
#include "io/linux/tls_context.h"

namespace vrlog::io {
namespace {

// Bounds an iteration, and with it the time for which clients can delay replication and
// responses. See journal/design/client-scheduling.md.
constexpr std::size_t kMaxClientReadsPerIteration = 32;
constexpr int kMaxAcceptsPerIteration = 64;
// Creating a TLS session takes several times as long as the accept.
constexpr int kMaxTlsAcceptsPerIteration = 4;
constexpr Duration kAcceptRetryDelay = 50ms;
// Connections are refused only once no descriptor has become free for this many retries.
constexpr std::uint64_t kMaxAttemptsAtBound = 2s / kAcceptRetryDelay;
constexpr Duration kWarningInterval = 10s;

// Accepted sockets inherit the options of their listener.
void set_client_socket_options(const Descriptor& listener) {
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(listener.get(), level, name, &value, sizeof(value));
  };
  // Without it, each client that stops reading holds 4 MiB of the kernel memory that all TCP
  // connections share.
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 << 10);
  // Without them, a client that loses power or its network holds a descriptor forever.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 300);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 60);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 5);
}

class LinuxListener final : public Listener, private EventTarget {
 public:
  LinuxListener(EventLoop& loop, Poller& poller, Descriptor socket, StreamKind kind,
                std::shared_ptr<TlsContext> tls, Network::AcceptCallback on_accept)
      : EventTarget(poller),
        loop_(loop),
        poller_(poller),
        socket_(std::move(socket)),
        kind_(kind),
        tls_(std::move(tls)),
        on_accept_(std::make_shared<Network::AcceptCallback>(std::move(on_accept))),
        retry_timer_(loop.create_timer([this] { accept_connections(); })) {}
  ~LinuxListener() override { unsubscribe_events(socket_.get()); }

  Result<> start_accepting() { return subscribe_events(socket_.get(), EPOLLIN | EPOLLET); }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    if (!delayed_connection_) accept_connections();
  }

  // Returns the next connection under the lowest free descriptor number.
  Descriptor accept_connection() {
    if (const Descriptor delayed = std::exchange(delayed_connection_, {})) {
      return Descriptor(::fcntl(delayed.get(), F_DUPFD_CLOEXEC, 0));
    }
    return Descriptor(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  }

  void accept_connections() {
    // The callback may destroy the listener.
    const Poller& poller = poller_;
    const Token token = get_token();
    const auto on_accept = on_accept_;
    const int max_count = tls_ ? kMaxTlsAcceptsPerIteration : kMaxAcceptsPerIteration;
    for (int count = 0; count < max_count; ++count) {
      Descriptor accepted = accept_connection();
      if (!accepted && errno == EAGAIN) return;
      if (!accepted && errno == ECONNABORTED) continue;
      if (!accepted) {
        log_refusal(make_system_error("accept", "connection").value().message);
        return retry_timer_->start_timer(kAcceptRetryDelay);
      }
      const bool is_at_bound =
          !is_within_budget(accepted.get(), kind_ == StreamKind::kClient ? ConnectionClass::kKafka
                                                                         : ConnectionClass::kPeer);
      attempts_at_bound_ = is_at_bound ? attempts_at_bound_ + 1 : 0;
      if (is_at_bound && attempts_at_bound_ <= kMaxAttemptsAtBound) {
        // When many clients reconnect at once, their old connections are about to be closed.
        delayed_connection_ = std::move(accepted);
        return retry_timer_->start_timer(kAcceptRetryDelay);
      }
      if (is_at_bound) {
        log_refusal(record_descriptor_shortage());
        continue;
      }
      auto socket = std::make_unique<LinuxSocket>();
      socket->descriptor = std::move(accepted);
      socket->kind = kind_;
      if (tls_) socket->tls = tls_->create_server_session();
      (*on_accept)(std::move(socket));
      if (poller.find_target(token) == nullptr) return;
    }
    retry_timer_->start_timer({});
  }

  void log_refusal(const std::string& reason) {
    const MonotonicTime now = loop_.get_monotonic_time();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    log_warning("event=connections_refused reason={:?}", reason);
  }

  EventLoop& loop_;
  Poller& poller_;
  Descriptor socket_;
  StreamKind kind_;
  std::uint64_t attempts_at_bound_ = 0;
  Descriptor delayed_connection_;
  std::shared_ptr<TlsContext> tls_;
  std::shared_ptr<Network::AcceptCallback> on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  MonotonicTime next_warning_time_;
};

}  // namespace

Result<std::unique_ptr<Listener>> LinuxNetwork::listen_on(const Address& address, StreamKind kind,
                                                          AcceptCallback on_accept) {
  Descriptor socket = TRY(options_.listeners ? options_.listeners->open_listener(address)
                                             : ListenerTable().open_listener(address));
  if (kind == StreamKind::kClient) set_client_socket_options(socket);
  if (kind == StreamKind::kClient && options_.listeners) {
    on_accept = [table = options_.listeners,
                 on_accept = std::move(on_accept)](std::unique_ptr<Socket> accepted) mutable {
      table->count_client();
      on_accept(std::move(accepted));
    };
  }
  auto listener = std::make_unique<LinuxListener>(loop_, poller_, std::move(socket), kind,
                                                  get_tls_context(kind), std::move(on_accept));
  TRY(listener->start_accepting());
  return listener;
}

std::unique_ptr<Stream> LinuxNetwork::connect_to(const Address& address, StreamKind kind,
                                                 StreamHandler& handler) {
  LinuxSocket socket;
  socket.kind = kind;
  if (const auto& tls = get_tls_context(kind))
    socket.tls = tls->create_client_session(address.host);
  auto stream = std::make_unique<LinuxStream>(*this, std::move(socket), handler);
  stream->start_connecting(address);
  return stream;
}

std::unique_ptr<Stream> LinuxNetwork::attach_socket(std::unique_ptr<Socket> socket,
                                                    StreamHandler& handler) {
  auto stream =
      std::make_unique<LinuxStream>(*this, std::move(dynamic_cast<LinuxSocket&>(*socket)), handler);
  stream->start_connected();
  return stream;
}

Result<> LinuxNetwork::reserve_threads() {
  if (options_.client_tls) TRY(workers_.client_handshakes.get_pool().reserve_thread());
  if (options_.peer_tls) {
    TRY(workers_.peer_handshakes.reserve_thread());
    TRY(workers_.peer_handshake_overflow.reserve_thread());
  }
  return get_host_resolver().reserve_thread();
}

std::int64_t LinuxNetwork::read_streams() {
  run_ready_streams(peers_, SIZE_MAX);
  if (has_postponed_output_ || count_ready_clients() == 0) return 0;
  const MonotonicTime start_time = loop_.get_monotonic_time();
  const std::size_t count =
      run_ready_streams(clients_, std::min(get_client_slice_size(), kMaxClientReadsPerIteration));
  client_slice_.add_client_time(loop_.get_monotonic_time() - start_time);
  return static_cast<std::int64_t>(count);
}

std::size_t LinuxNetwork::run_ready_streams(WorkLists& lists, std::size_t max_count) {
  const std::size_t ready_count = lists.ready.size();
  // Urgent streams leave half of max_count to the others, which therefore never starve.
  const std::size_t urgent_count =
      std::min(lists.urgent.size(), max_count - std::min(ready_count, max_count / 2));
  const std::size_t other_count = std::min(ready_count, max_count - urgent_count);
  run_first_streams(lists.urgent, urgent_count);
  run_first_streams(lists.ready, other_count);
  return urgent_count + other_count;
}

void LinuxNetwork::run_first_streams(ReadyQueue& queue, std::size_t count) {
  for (; count > 0; --count) {
    EventTarget* target = poller_.find_target(queue.front());
    queue.pop_front();
    if (target != nullptr) static_cast<LinuxStream*>(target)->run_callbacks();
  }
}

void LinuxNetwork::flush_streams(StreamKind kind) {
  kind == StreamKind::kPeer ? flush_first_streams(peers_.unflushed, SIZE_MAX) : flush_clients();
  if (!peers_.unflushed.empty() || !clients_.unflushed.empty()) return;
  if (write_buffer_.size() > kMaxRetainedBufferSize) write_buffer_ = {};
  write_buffer_.truncate(0);
}

void LinuxNetwork::flush_first_streams(ReadyQueue& queue, std::size_t max_count) {
  for (; max_count > 0 && !queue.empty(); queue.pop_front()) {
    auto* stream = static_cast<LinuxStream*>(poller_.find_target(queue.front()));
    if (stream == nullptr) continue;
    if (stream->get_queued_output_size() > 0) --max_count;
    stream->flush_iteration_output();
    if (record_buffer_.size() > kMaxRetainedBufferSize) record_buffer_ = {};
  }
}

void LinuxNetwork::flush_clients() {
  const MonotonicTime start_time = loop_.get_monotonic_time();
  const std::size_t large_sender_count = large_senders_.size();
  flush_first_streams(clients_.unflushed, get_client_slice_size());
  has_postponed_output_ = !clients_.unflushed.empty();
  flush_large_senders(large_sender_count);
  client_slice_.add_client_time(loop_.get_monotonic_time() - start_time);
}

void LinuxNetwork::flush_large_senders(std::size_t max_count) {
  for (; max_count > 0 && client_send_budget_ > 0; --max_count) {
    EventTarget* target = poller_.find_target(large_senders_.front());
    large_senders_.pop_front();
    if (target != nullptr) static_cast<LinuxStream*>(target)->flush_large_output();
  }
  client_send_budget_ = kClientSendBudget;
}

void LinuxNetwork::resume_paced_read(EventTarget::Token token) {
  if (EventTarget* target = poller_.find_target(token))
    static_cast<LinuxStream*>(target)->resume_paced_read();
}

bool LinuxNetwork::has_work() const {
  return peers_.has_work() || clients_.has_work() || !large_senders_.empty();
}

}  // namespace vrlog::io
