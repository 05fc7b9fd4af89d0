#include "node/process/connection_transfer.h"

#include "base/log.h"
#include "io/linux/linux_socket.h"

namespace vrlog::node {
namespace {

Result<ConnectionState> export_state(io::LinuxSocket& socket, Buffer session) {
  BufferBuilder output;
  for (const Buffer& buffer : socket.output) output.append(buffer);
  ConnectionState state{.unconsumed_input = socket.input.finish(),
                        .unsent_output = output.finish(),
                        .session = std::move(session)};
  if (socket.tls) state.tls = TRY(io::TlsSession::export_session(std::move(socket.tls)));
  return state;
}

Result<ExportedConnection> import_state(Channel& channel, const ConnectionState& state) {
  auto socket = std::make_unique<io::LinuxSocket>();
  socket->descriptor = std::move(TRY(channel.take_descriptors(1)).front());
  socket->input.append(state.unconsumed_input);
  if (!state.unsent_output.empty()) socket->output.push_back(state.unsent_output);
  if (state.tls) socket->tls = TRY(io::TlsSession::import_session(*state.tls));
  return ExportedConnection{std::move(socket), state.session};
}

void log_dropped_connection(const Error& error) {
  log_warning("event=connection_not_transferred reason={:?}", error.message);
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
  while (std::optional<ExportedConnection> connection = take_connection(deadline)) {
    auto& socket = dynamic_cast<io::LinuxSocket&>(*connection->socket);
    if (const Result<ConnectionState> state = export_state(socket, connection->session)) {
      TRY(channel.send_message(ConnectionTransfer{*state}, std::array{socket.descriptor.get()}));
      ++connection_count;
    } else {
      log_dropped_connection(state.error());
    }
  }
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

Result<> receive_connections(Channel& channel, Function<void(ExportedConnection)> on_connection) {
  while (true) {
    const auto transfer = TRY(channel.receive_message<ConnectionTransfer>());
    if (!transfer.connection) return {};
    if (Result<ExportedConnection> connection = import_state(channel, *transfer.connection)) {
      on_connection(*std::move(connection));
    } else {
      log_dropped_connection(connection.error());
    }
  }
}

}  // namespace vrlog::node
