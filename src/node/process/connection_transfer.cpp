#include "node/process/connection_transfer.h"

#include <sys/socket.h>

#include <thread>

#include "base/log.h"
#include "io/linux/linux_event_loop.h"
#include "io/linux/linux_socket.h"

namespace vrlog::node {
namespace {

constexpr Duration kHandshakeTimeout = 1s;

// Leaves all input in the socket.
struct RetainingHandler final : io::StreamHandler {
  std::size_t handle_input(Bytes /*input*/) override { return 0; }
  void handle_close(const Error& /*reason*/) override {}
};

// Returns false, and leaves connection unchanged, during its TLS handshake. It skips a connection
// whose TLS session has failed.
Result<bool> send_connection(Channel& channel, const ExportedConnection& connection) {
  auto& socket = dynamic_cast<io::LinuxSocket&>(*connection.socket);
  if (socket.tls && !socket.tls->can_export()) return socket.tls->has_ended();
  // The successor handles the input that preceded close_notify, and then reads the end of the
  // stream.
  if (socket.tls && socket.tls->has_ended()) ::shutdown(socket.descriptor.get(), SHUT_RD);
  BufferBuilder output;
  for (const Buffer& buffer : socket.output) output.append(buffer);
  ConnectionState state{.unconsumed_input = socket.input.finish(),
                        .unsent_output = output.finish(),
                        .session = connection.session};
  if (socket.tls) state.tls = io::TlsSession::export_session(std::move(socket.tls));
  TRY(channel.send_message(ConnectionTransfer{state}, std::array{socket.descriptor.get()}));
  return true;
}

// libssl holds the state of a handshake, so only this process can complete it.
Result<> send_after_handshakes(Channel& channel, std::list<ExportedConnection> connections) {
  const auto loop = TRY(io::create_event_loop());
  const MonotonicTime deadline = get_current_time() + kHandshakeTimeout;
  RetainingHandler handler;
  while (!connections.empty() && get_current_time() < deadline) {
    std::this_thread::sleep_for(1ms);
    for (auto connection = connections.begin(); connection != connections.end();) {
      const auto stream = loop->get_network().attach_socket(std::move(connection->socket), handler);
      loop->request_stop();
      loop->run_until_stopped();
      const bool has_closed = stream->has_peer_closed();
      connection->socket = stream->detach_socket();
      const bool was_sent = TRY(send_connection(channel, *connection));
      connection = was_sent || has_closed ? connections.erase(connection) : std::next(connection);
    }
  }
  if (!connections.empty()) {
    log_warning("event=tls_handshakes_abandoned connection_count={}", connections.size());
  }
  return {};
}

Result<ExportedConnection> import_state(Channel& channel, const ConnectionState& state,
                                        bool requires_tls) {
  auto socket = std::make_unique<io::LinuxSocket>();
  socket->descriptor = std::move(TRY(channel.take_descriptors(1)).front());
  if (requires_tls && !state.tls)
    return make_error(ErrorCode::kRefused, "kafka_security_protocol now requires TLS");
  socket->input.append(state.unconsumed_input);
  if (!state.unsent_output.empty()) socket->output.push_back(state.unsent_output);
  if (state.tls) socket->tls = TRY(io::TlsSession::import_session(*state.tls));
  return ExportedConnection{std::move(socket), state.session};
}

}  // namespace

void ConnectionSender::add_connection(ExportedConnection connection) {
  const std::lock_guard lock(mutex_);
  connections_.push_back(std::move(connection));
  has_changed_.notify_one();
}

void ConnectionSender::finish_connections() {
  const std::lock_guard lock(mutex_);
  is_finished_ = true;
  has_changed_.notify_one();
}

Result<> ConnectionSender::send_connections(Channel& channel, MonotonicTime deadline) {
  std::size_t connection_count = 0;
  std::list<ExportedConnection> handshakes;
  while (std::optional<ExportedConnection> connection = take_connection(deadline)) {
    const bool was_sent = TRY(send_connection(channel, *connection));
    if (!was_sent) handshakes.push_back(*std::move(connection));
    ++connection_count;
  }
  TRY(send_after_handshakes(channel, std::move(handshakes)));
  log_info("event=connections_transferred connection_count={}", connection_count);
  return channel.send_message(ConnectionTransfer{});
}

std::optional<ExportedConnection> ConnectionSender::take_connection(MonotonicTime deadline) {
  std::unique_lock lock(mutex_);
  has_changed_.wait_until(lock, deadline, [this] { return is_finished_ || !connections_.empty(); });
  if (connections_.empty()) return std::nullopt;
  ExportedConnection connection = std::move(connections_.front());
  connections_.pop_front();
  return connection;
}

Result<> receive_connections(Channel& channel, bool requires_tls,
                             Function<void(ExportedConnection)> on_connection) {
  while (true) {
    const auto transfer = TRY(channel.receive_message<ConnectionTransfer>());
    if (!transfer.connection) return {};
    if (Result<ExportedConnection> connection =
            import_state(channel, *transfer.connection, requires_tls)) {
      on_connection(*std::move(connection));
    } else {
      log_warning("event=connection_not_transferred reason={:?}", connection.error().message);
    }
  }
}

}  // namespace vrlog::node
