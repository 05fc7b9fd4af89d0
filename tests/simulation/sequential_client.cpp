#include "sequential_client.h"

#include "plan.h"

namespace vrlog::simulation {
namespace {

constexpr std::size_t kMaxConnectionCount = 8;
constexpr Duration kResponseTimeout = 3s;

}  // namespace

SequentialClient::SequentialClient(ClientContext context, double delay_probability)
    : context_(std::move(context)),
      delay_probability_(delay_probability),
      timer_(context_.loop.create_timer([this] { std::exchange(timer_task_, nullptr)(); })) {}

std::size_t SequentialClient::Connection::handle_input(Bytes input) {
  const std::optional<std::size_t> size = protocol::peek_frame_size(input);
  if (!size || *size > input.size()) return 0;
  if (client != nullptr) {
    CHECK(std::exchange(client->is_in_flight_, false), "a broker sent a response to no request");
    client->run_after({}, [handle_frame = client->handle_frame_,
                           frame = Buffer::copy_from(input.first(*size))] { handle_frame(frame); });
  }
  return *size;
}

void SequentialClient::Connection::handle_close(const Error& reason) {
  stream.reset();
  if (client != nullptr) client->abandon_connection(reason.message);
}

void SequentialClient::run_after(Duration delay, Task task) {
  timer_task_ = std::move(task);
  timer_->start_timer(delay);
}

void SequentialClient::send_request() {
  environment::Random& random = context_.random;
  if (connections_.empty() || connections_.back().client == nullptr) {
    if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
    Connection& added = connections_.emplace_back();
    added.client = this;
    added.stream = context_.loop.get_network().connect_to(random.choose_element(context_.brokers),
                                                          io::StreamKind::kClient, added);
  }
  Connection& connection = connections_.back();
  Buffer frame = encode_request_(++correlation_id_);
  is_in_flight_ = true;
  if (!random.generate_bool(delay_probability_)) {
    connection.stream->write_bytes(frame);
    return run_after(kResponseTimeout, [this] { abandon_connection("the response timed out"); });
  }
  connection.delivery_timer = context_.loop.create_timer([&connection, frame = std::move(frame)] {
    if (connection.stream) connection.stream->write_bytes(frame);
  });
  connection.delivery_timer->start_timer(
      random.generate_duration({}, choose_value<Duration>(random, {20ms, 100ms, 500ms})));
  abandon_connection("the request is delayed");
}

void SequentialClient::retry_request(std::string_view api_name, protocol::KafkaError error) {
  std::string reason = fmt::format("{} returned {}", api_name, protocol::get_error_name(error));
  const bool is_redirection = error == protocol::kNotLeaderOrFollower ||
                              error == protocol::kNotCoordinator ||
                              error == protocol::kRequestTimedOut;
  if (is_redirection && context_.random.generate_bool()) connections_.back().client = nullptr;
  last_failure_ = std::move(reason);
  schedule_attempt([this] { send_request(); });
}

void SequentialClient::abandon_connection(std::string reason) {
  connections_.back().client = nullptr;
  last_failure_ = std::move(reason);
  if (!std::exchange(is_in_flight_, false)) return;
  if (on_unanswered_ && context_.random.generate_bool()) return run_after({}, on_unanswered_);
  schedule_attempt([this] { send_request(); });
}

void SequentialClient::schedule_attempt(Task attempt) {
  backoff_ = std::min<Duration>((2 * backoff_) + 2ms, 1s);
  run_after(context_.random.generate_duration({}, backoff_), std::move(attempt));
}

}  // namespace vrlog::simulation
