#include "bench/drivers/nats_connection.h"

#include <charconv>

namespace vrlog::bench {

std::string_view take_token(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  return token;
}

std::int64_t parse_number(std::string_view text) {
  std::int64_t number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

NatsConnection::NatsConnection(Recorder& recorder, const io::Address& address,
                               MessageCallback on_message)
    : recorder_(recorder),
      on_message_(std::move(on_message)),
      inbox_(fmt::format("{:x}.", recorder.get_loop().generate_random())),
      stream_(
          recorder.get_loop().get_network().connect_to(address, io::StreamKind::kClient, *this)) {
  stream_->write_bytes(to_bytes(fmt::format(
      "CONNECT {{\"verbose\":false,\"pedantic\":false}}\r\nSUB {}> 1\r\nPING\r\n", inbox_)));
}

void NatsConnection::subscribe_to(std::string_view subject) {
  stream_->write_bytes(to_bytes(fmt::format("SUB {} {}\r\n", subject, ++subscription_count_)));
}

void NatsConnection::publish_message(std::string_view subject, std::string_view reply_suffix,
                                     Bytes payload) {
  fmt::memory_buffer operation;
  fmt::format_to(fmt::appender(operation), "PUB {} {}{} {}\r\n{}\r\n", subject, inbox_,
                 reply_suffix, payload.size(), to_string_view(payload));
  stream_->write_bytes(to_bytes({operation.data(), operation.size()}));
}

std::size_t NatsConnection::handle_input(Bytes input) {
  std::string_view text = to_string_view(input);
  while (const std::size_t size = handle_operation(text)) text.remove_prefix(size);
  return input.size() - text.size();
}

std::size_t NatsConnection::handle_operation(std::string_view text) {
  const std::size_t line_size = text.find('\n') + 1;
  if (line_size == 0) return 0;
  std::string_view line = text.substr(0, line_size);
  const std::string_view name = take_token(line, ' ');
  if (name == "PING\r\n") stream_->write_bytes(to_bytes("PONG\r\n"));
  if (name == "PONG\r\n") is_ready_ = true;
  if (name == "-ERR") recorder_.get_sink().submit_error(fmt::format("NATS: {:?}", line), true);
  if (name != "MSG") return line_size;

  // MSG <subject> <subscription> [reply subject] <payload size>
  NatsMessage message{.subject = take_token(line, ' ')};
  take_token(line, ' ');
  if (line.find(' ') != std::string_view::npos) message.reply_subject = take_token(line, ' ');
  const auto payload_size = static_cast<std::uint32_t>(parse_number(line));
  const std::size_t size = line_size + payload_size + 2;
  if (size > text.size()) return 0;
  message.payload = text.substr(line_size, payload_size);
  on_message_(message);
  return size;
}

void NatsConnection::handle_close(const Error& reason) {
  recorder_.get_sink().submit_error("NATS: " + reason.message, true);
}

}  // namespace vrlog::bench
